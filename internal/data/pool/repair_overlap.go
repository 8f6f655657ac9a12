package pool

import (
	"encoding/binary"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	repairAgeSize = 8
	// clockRateDivisor lets the monotonic clock of a server run faster than a client's by one part in this many.
	clockRateDivisor = 16
)

// RecordRepairStart must precede this node's first answer to the repair of a new loss.
// The lost copy may belong to a put whose other copies arrive after that answer, so
// the clients repeat this node's blocks of the puts that are in progress now, on all their holders.
func (s *Server) RecordRepairStart() { s.lastRepairStart.Store(int64(readMonotonic())) }

// encodeRepairAge returns the reply to a put whose blocks are stored.
func (s *Server) encodeRepairAge() []byte {
	start := time.Duration(s.lastRepairStart.Load())
	if start == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(nil, uint64(readMonotonic()-start))
}

// decodeRepairStart returns a value of readMonotonic that is not before the server's
// last RecordRepairStart, or zero if there was none.
func decodeRepairStart(reply []byte) time.Duration {
	if len(reply) != repairAgeSize {
		return 0
	}
	age := time.Duration(binary.LittleEndian.Uint64(reply))
	return readMonotonic() - age + age/clockRateDivisor
}

// GetLastPutAge returns a lower bound, valid on any node's clock, of the time since a process
// called name last confirmed a copy or a stamp to this client.
func (c *Client) GetLastPutAge(name id.Node) (age time.Duration, hasPut bool) {
	confirmedAt := time.Duration(c.router.getRouting().getOrCreatePeer(name).lastConfirmation.Load())
	age = readMonotonic() - confirmedAt
	return age - age/clockRateDivisor, confirmedAt != 0
}
