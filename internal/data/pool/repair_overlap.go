package pool

import (
	"encoding/binary"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
)

const (
	repairAgeSize = 8
	// clockRateDivisor lets the monotonic clock of a server run faster than a client's by one part in this many.
	clockRateDivisor = 16
)

// repairStarts has the values of readMonotonic at the calls of RecordRepairStart.
type repairStarts struct {
	mutex       sync.Mutex
	last        time.Duration
	byPartition map[id.Partition]time.Duration
}

// RecordRepairStart must precede this node's first answer about partition to the repair of a new loss.
// The lost copy may belong to a put whose other copies arrive after that answer, so the clients
// repeat the partition's blocks of the puts that are in progress now, on all their holders.
func (s *Server) RecordRepairStart(partition id.Partition) {
	starts := &s.repairStarts
	starts.mutex.Lock()
	defer starts.mutex.Unlock()
	starts.last = readMonotonic()
	starts.byPartition[partition] = starts.last
}

// encodeRepairAges returns the reply to a put whose blocks are stored: for each of blockCount hashes, the time since the
// last RecordRepairStart of its partition. Before cluster version 3 it has one age, for any partition. It is empty if there was none.
func (s *Server) encodeRepairAges(blockCount int, getHash func(position int) block.Hash) (reply []byte) {
	table, starts := s.config.Tables.GetTable(), &s.repairStarts
	starts.mutex.Lock()
	defer starts.mutex.Unlock()
	now := readMonotonic()
	if starts.last == 0 {
		return nil
	}
	if s.config.Members.GetSnapshot().GetClusterVersion() < version.Cluster3 {
		return binary.LittleEndian.AppendUint64(nil, uint64(now-starts.last))
	}
	reply = make([]byte, 0, blockCount*repairAgeSize)
	for position := range blockCount {
		reply = binary.LittleEndian.AppendUint64(reply, uint64(now-starts.byPartition[table.GetPartition(getHash(position))]))
	}
	return reply
}

// overlapsRepair reports whether the repair of the block at position of a request may have started
// between start and now, which are values of readMonotonic. now must follow the reply.
func overlapsRepair(reply []byte, position int, start, now time.Duration) bool {
	if len(reply) < repairAgeSize {
		return false
	}
	age := time.Duration(binary.LittleEndian.Uint64(reply[min(position*repairAgeSize, len(reply)-repairAgeSize):]))
	return now-age+age/clockRateDivisor >= start
}

// GetLastPutAge returns a lower bound, valid on any node's clock, of the time since a process
// called name last confirmed a copy or a stamp to this client.
func (c *Client) GetLastPutAge(name id.Node) (age time.Duration, hasPut bool) {
	confirmedAt := time.Duration(c.router.getRouting().getOrCreatePeer(name).lastConfirmation.Load())
	age = readMonotonic() - confirmedAt
	return age - age/clockRateDivisor, confirmedAt != 0
}
