package fusefile

import (
	"errors"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/poller"
)

// fallocateOperations has the two modes that the loop driver uses.
var fallocateOperations = map[uint32]blockio.Operation{
	unix.FALLOC_FL_PUNCH_HOLE: blockio.OperationTrim, unix.FALLOC_FL_ZERO_RANGE: blockio.OperationWriteZeroes,
}

// request is a FUSE request for the Backend.
type request struct {
	*blockio.Request
	server *Server
	id     uint64
}

func (s *Server) startRequest(requestID uint64, operation blockio.Operation, offset, length uint64, data []byte) {
	r := &request{server: s, id: requestID}
	r.Request = s.queue.NewRequest(r)
	r.Operation, r.Offset, r.Length = operation, block.Offset(offset), length
	if err := s.queue.Accept(r.Request); err != nil {
		r.SendResult(nil, err)
		return
	}
	if operation.IsChange() && s.refusals.refuseFencedChange(r) {
		return
	}
	s.queue.Start(r.Request, data)
}

func (r *request) sendError(errno unix.Errno) {
	r.server.config.Metrics.CountErrorReply()
	r.server.sendReply(r.id, nil, errno)
}

// SendResult implements blockio.Replier.
func (r *request) SendResult(payload []byte, err error) {
	switch {
	case errors.Is(err, unix.ENOSPC):
		r.server.refusals.refuseChange(r)
	case err != nil:
		r.sendError(unix.EIO)
	case r.Operation == blockio.OperationWrite:
		r.server.confirmations.addWrite(r)
	case len(payload) > 0 && r.server.queue.CountActiveRequests() >= maxInlineDepth:
		// A confirmation completes many reads on the reader of a log connection, where commits would wait for their replies.
		if isDeferred := poller.Defer(func() { r.sendPayload(payload) }); !isDeferred {
			r.sendPayload(payload)
		}
	default:
		r.sendPayload(payload)
	}
}

func (r *request) sendPayload(payload []byte) {
	r.server.sendReply(r.id, payload, 0)
	r.ReleasePayload(true)
}
