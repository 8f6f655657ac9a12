package nbd

import (
	"errors"
	"syscall"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/scheduling"
)

const (
	extentDescriptorSize = 8
	// maxExtentsPerReply bounds a block status reply. The client asks again for the remainder.
	maxExtentsPerReply = 8192
)

// request is one request in flight on the server. A connection reuses these objects, so a
// request must not be used after its reply was passed to the sender.
type request struct {
	requestHeader
	connection *connection
	receivedAt time.Time

	completeWriteFunc func(error) // completeWrite, bound once
	reply             message
	replyHeader       [chunkHeaderSize + 8]byte
	payload           *bufferpool.Buffer // reserved by connection.reads
}

func newRequest(c *connection) *request {
	r := &request{connection: c}
	r.completeWriteFunc, r.reply.onSent = r.completeWrite, r.releaseResources
	return r
}

// getReplyLength returns the size of the payload buffer of a read or block status request.
func (r *request) getReplyLength() int {
	if r.command == commandRead {
		return int(r.length)
	}
	return maxExtentsPerReply * extentDescriptorSize
}

// allocatePayload returns the reply buffer, whose memory must be reserved.
func (r *request) allocatePayload() []byte {
	r.payload, r.reply.repeatable = bufferpool.Get(r.getReplyLength()), r
	return r.payload.Bytes
}

// freePayload keeps the reservation.
func (r *request) freePayload() {
	r.payload.Release()
	r.payload, r.reply.repeatable, r.reply.parts = nil, nil, [2][]byte{}
}

func (r *request) releasePayload(wasSent bool) {
	if r.payload != nil {
		r.freePayload()
		r.connection.reads.releaseMemory(r, wasSent)
	}
}

func (r *request) releaseResources() {
	r.releasePayload(true)
	r.reply.parts = [2][]byte{}
	r.connection.freeRequests <- r
}

// completeWrite is the Backend's completion callback.
func (r *request) completeWrite(err error) {
	remainingWrites := r.connection.addPendingWrites(-1)
	if err != nil {
		r.connection.refusals.refuseChange(r, err)
		return
	}
	r.sendEmptyReply(remainingWrites < maxInlineDepth)
}

// serveQuery answers a read or block status request whose memory is reserved.
func (r *request) serveQuery() {
	if r.command == commandRead {
		r.serveRead()
	} else {
		r.serveBlockStatus()
	}
}

func (r *request) serveRead() {
	buffer := r.allocatePayload()
	if err := r.connection.backend.Read(r.connection.ctx, block.Offset(r.offset), buffer); err != nil {
		r.sendError(err)
		return
	}
	r.sendData(buffer)
}

// tryRead starts a read on a goroutine that should not wait.
func (r *request) tryRead() {
	reads := r.connection.reads
	isReserved := reads.tryReserveMemory(r)
	if !isReserved {
		reads.queueRequest(r)
		return
	}
	buffer := r.allocatePayload()
	r.connection.backend.TryRead(block.Offset(r.offset), buffer, func(isRead bool) {
		if isRead {
			r.sendData(buffer)
		} else {
			r.freePayload()
			reads.startRequest(r)
		}
	})
}

func (r *request) sendData(buffer []byte) {
	if r.connection.features.structuredReplies {
		header := appendFinalChunkHeader(r.replyHeader[:0], r.cookie, chunkOffsetData, 8+len(buffer))
		r.sendSuccess(wire.AppendUint64(header, r.offset), buffer, true)
	} else {
		r.sendSuccess(appendSimpleReply(r.replyHeader[:0], r.cookie, 0), buffer, true)
	}
}

func (r *request) serveBlockStatus() {
	descriptors, err := r.appendExtents(r.allocatePayload()[:0])
	if err != nil {
		r.sendError(err)
		return
	}
	header := appendFinalChunkHeader(r.replyHeader[:0], r.cookie, chunkBlockStatus, 4+len(descriptors))
	r.sendSuccess(wire.AppendUint32(header, allocationContextID), descriptors, true)
}

// appendExtents encodes the extents of the requested range, merging neighbors of equal state.
func (r *request) appendExtents(descriptors []byte) ([]byte, error) {
	remaining, maxExtents := uint64(r.length), maxExtentsPerReply
	if r.flags&flagRequestOne != 0 {
		maxExtents = 1
	}
	visit := func(length uint64, allocated bool) bool {
		length = min(length, remaining)
		state := stateHole | stateZero
		if allocated {
			state = 0
		}
		switch last := len(descriptors) - extentDescriptorSize; {
		case last >= 0 && wire.Uint32(descriptors[last+4:]) == state:
			wire.PutUint32(descriptors[last:], wire.Uint32(descriptors[last:])+uint32(length))
		case len(descriptors) == maxExtents*extentDescriptorSize:
			return false
		case length > 0:
			descriptors = wire.AppendUint32(wire.AppendUint32(descriptors, uint32(length)), state)
		}
		remaining -= length
		return remaining > 0
	}
	err := r.connection.backend.ListExtents(r.connection.ctx, block.Offset(r.offset), remaining, visit)
	if err == nil && len(descriptors) == 0 {
		err = newReplyError(ErrIO, "backend reported no extent at offset %d", r.offset)
	}
	return descriptors, err
}

// sendEmptyReply reports success without a payload. Only a read needs the structured form.
func (r *request) sendEmptyReply(inline bool) {
	if r.command == commandRead && r.connection.features.structuredReplies {
		r.sendSuccess(appendFinalChunkHeader(r.replyHeader[:0], r.cookie, chunkNone, 0), nil, inline)
		return
	}
	r.sendSuccess(appendSimpleReply(r.replyHeader[:0], r.cookie, 0), nil, inline)
}

func (r *request) sendSuccess(header, payload []byte, inline bool) {
	r.connection.metrics.recordSuccess(r.command, r.receivedAt)
	r.reply.parts = [2][]byte{header, payload}
	r.connection.sender.send(&r.reply, inline)
}

func (r *request) sendError(err error) {
	if errors.Is(err, scheduling.ErrClientClosed) || errors.Is(err, syscall.ESHUTDOWN) {
		_ = r.connection.Close() // The sender then discards the reply.
	}
	r.releasePayload(false)
	r.connection.metrics.errors.Inc()
	code := getErrorCode(err)
	if r.connection.features.structuredReplies {
		text := sanitizeString(err.Error())
		header := appendFinalChunkHeader(r.replyHeader[:0], r.cookie, chunkError, 6+len(text))
		header = wire.AppendUint16(wire.AppendUint32(header, uint32(code)), uint16(len(text)))
		r.reply.parts = [2][]byte{header, []byte(text)}
	} else {
		r.reply.parts = [2][]byte{appendSimpleReply(r.replyHeader[:0], r.cookie, code)}
	}
	r.connection.sender.send(&r.reply, true)
}
