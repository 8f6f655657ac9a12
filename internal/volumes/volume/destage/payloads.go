package destage

import (
	"context"
	"sync"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const (
	// A log read returns whole batches of up to 320 KiB, so these counts bound the memory of a node's reads.
	maxLogReadCount   = 32
	recentRecordCount = 16
)

// OpenLog returns the payloads of a volume's unpublished records, for destage.
// getVolume must return a record that lists the segments of all durable ones.
func (s *Service) OpenLog(getVolume func() catalog.Volume) tail.Log {
	return &payloadReader{reader: s.config.Log.NewReader(transport.LaneBulk), getVolume: getVolume}
}

// OpenLogForReads is OpenLog for the reads of clients.
func (s *Service) OpenLogForReads(getVolume func() catalog.Volume) tail.Log {
	return &foregroundReader{service: s, source: payloadReader{reader: s.config.Log.NewReader(transport.LaneRead), getVolume: getVolume}}
}

type payloadReader struct {
	reader    *writelog.Reader
	getVolume func() catalog.Volume
}

func (r *payloadReader) ReadPayloads(ctx context.Context, from, end id.Sequence, visit func(id.Sequence, []byte) error) error {
	return r.reader.ReadRange(ctx, r.getVolume(), from, end, func(record writelog.Record) error { return visit(record.Sequence, record.Payload) })
}

// limitedLog holds one of slots during each read.
type limitedLog struct {
	source tail.Log
	slots  scheduling.ExpiringSlots
}

func (l limitedLog) ReadPayloads(ctx context.Context, from, end id.Sequence, visit func(id.Sequence, []byte) error) error {
	return l.slots.RunOperation(ctx, scheduling.BlockedOperationTimeout, func() error { return l.source.ReadPayloads(ctx, from, end, visit) })
}

type foregroundReader struct {
	service *Service
	source  payloadReader
}

func (r *foregroundReader) ReadPayloads(ctx context.Context, from, end id.Sequence, visit func(id.Sequence, []byte) error) error {
	s := r.service
	if payload := s.recentRecords.findPayload(recordKey{r.source.reader, from}); payload != nil {
		if err := visit(from, payload); err != nil || from+1 == end {
			return err
		}
		from++
	}
	s.logReadCount.Inc()
	return limitedLog{&r.source, s.logReadSlots}.ReadPayloads(ctx, from, end, func(sequence id.Sequence, payload []byte) error {
		if sequence+1 == end && len(payload) > 2*block.Size {
			s.recentRecords.addPayload(recordKey{r.source.reader, sequence}, payload)
		}
		return visit(sequence, payload)
	})
}

type recordKey struct {
	reader   *writelog.Reader
	sequence id.Sequence
}

// recordRing keeps the long records at which the latest reads ended, so that a scan in short reads fetches each once.
type recordRing struct {
	mutex     sync.Mutex
	keys      [recentRecordCount]recordKey
	payloads  [recentRecordCount][]byte
	nextIndex int
}

func (r *recordRing) findPayload(key recordKey) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.keys {
		if r.keys[index] == key {
			return r.payloads[index]
		}
	}
	return nil
}

func (r *recordRing) addPayload(key recordKey, payload []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.keys[r.nextIndex], r.payloads[r.nextIndex] = key, payload
	r.nextIndex = (r.nextIndex + 1) % recentRecordCount
}
