package writelog_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/writelog"
)

// history checks that all acknowledgements and all reads describe one gap-free log.
type history struct {
	reportViolation func(error)

	mutex sync.Mutex
	// authors holds, at index sequence-1, the epoch that wrote the record.
	authors      []id.Epoch
	servingEpoch id.Epoch
}

// encodePayload returns size bytes, at least 16, that identify a record.
func encodePayload(sequence id.Sequence, epoch id.Epoch, size int) []byte {
	pattern := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(epoch)), uint64(sequence))
	return bytes.Repeat(pattern, size/len(pattern)+1)[:size]
}

func (h *history) verifyRecord(record writelog.Record) error {
	epoch := id.Epoch(binary.LittleEndian.Uint64(record.Payload))
	if !bytes.Equal(record.Payload, encodePayload(record.Sequence, epoch, len(record.Payload))) {
		return fmt.Errorf("sequence %d has a wrong payload", record.Sequence)
	}
	h.noteDurable(record.Sequence, epoch)
	return nil
}

func (h *history) noteDurable(sequence id.Sequence, epoch id.Epoch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch index := int(sequence - 1); {
	case index == len(h.authors):
		h.authors = append(h.authors, epoch)
	case index > len(h.authors):
		h.reportViolation(fmt.Errorf("sequence %d is durable before sequence %d", sequence, len(h.authors)+1))
	case h.authors[index] != epoch:
		h.reportViolation(fmt.Errorf("sequence %d is durable from both epoch %d and epoch %d", sequence, h.authors[index], epoch))
	}
}

func (h *history) getEnd() id.Sequence {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return id.Sequence(len(h.authors) + 1)
}

func (h *history) noteServing(epoch id.Epoch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.servingEpoch = max(h.servingEpoch, epoch)
}

func (h *history) getServingEpoch() id.Epoch {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.servingEpoch
}
