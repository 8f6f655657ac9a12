package nbd

import (
	"context"
	"errors"
	"syscall"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	extentDescriptorSize = 8
	// maxExtentsPerReply bounds a block status reply. The client asks again for the remainder.
	maxExtentsPerReply = blockio.MaxExtentReplyLength / extentDescriptorSize
)

// request is one request in flight on the server. A connection reuses these objects, so a
// request must not be used after its reply was passed to the sender.
type request struct {
	*blockio.Request
	requestHeader
	connection *connection

	reply       message
	replyHeader [chunkHeaderSize + 8]byte
}

var _ blockio.ExtentEncoder = (*request)(nil)

var operations = map[command]blockio.Operation{
	commandRead: blockio.OperationRead, commandWrite: blockio.OperationWrite, commandFlush: blockio.OperationFlush,
	commandTrim: blockio.OperationTrim, commandWriteZeroes: blockio.OperationWriteZeroes, commandBlockStatus: blockio.OperationBlockStatus,
}

func newRequest(c *connection) *request {
	r := &request{connection: c}
	r.Request, r.reply.onSent = c.queue.NewRequest(r), r.releaseResources
	return r
}

func (r *request) setHeader(header requestHeader) {
	r.requestHeader = header
	r.Operation, r.Offset, r.Length = operations[header.command], block.Offset(header.offset), uint64(header.length)
}

// clearReply must precede the release of the payload.
func (r *request) clearReply() { r.reply.repeatable, r.reply.parts = nil, [2][]byte{} }

func (r *request) releasePayload(wasSent bool) {
	r.clearReply()
	r.ReleasePayload(wasSent)
}

func (r *request) releaseResources() {
	r.releasePayload(true)
	r.connection.freeRequests <- r
}

// SendResult implements blockio.Replier.
func (r *request) SendResult(payload []byte, err error) {
	if payload != nil {
		r.reply.repeatable = r
	}
	switch {
	case r.Operation.IsChange():
		r.completeChange(err)
	case err != nil:
		r.sendError(err)
	case payload == nil:
		r.sendEmptyReply(true)
	case r.command == commandRead:
		r.sendData(payload)
	default:
		header := appendFinalChunkHeader(r.replyHeader[:0], r.cookie, chunkBlockStatus, 4+len(payload))
		r.sendSuccess(wire.AppendUint32(header, allocationContextID), payload, true)
	}
}

func (r *request) completeChange(err error) {
	remainingWrites := r.connection.addPendingWrites(-1)
	if err != nil {
		r.connection.refusals.refuseChange(r, err, 0)
		return
	}
	r.sendEmptyReply(remainingWrites < maxInlineDepth)
}

func (r *request) sendData(buffer []byte) {
	isInline := r.connection.queue.CountActiveRequests() < maxInlineDepth || len(buffer) > poller.MaxSerialLength
	if r.connection.features.structuredReplies {
		header := appendFinalChunkHeader(r.replyHeader[:0], r.cookie, chunkOffsetData, 8+len(buffer))
		r.sendSuccess(wire.AppendUint64(header, r.offset), buffer, isInline)
	} else {
		r.sendSuccess(appendSimpleReply(r.replyHeader[:0], r.cookie, 0), buffer, isInline)
	}
}

// AppendExtents implements blockio.ExtentEncoder. It encodes the extents of the requested range, merging neighbors of equal state.
func (r *request) AppendExtents(ctx context.Context, descriptors []byte) ([]byte, error) {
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
	err := r.connection.backend.ListExtents(ctx, block.Offset(r.offset), remaining, visit)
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
	r.reply.parts = [2][]byte{header, payload}
	r.connection.sender.send(&r.reply, inline)
}

func (r *request) sendError(err error) {
	if errors.Is(err, scheduling.ErrClientClosed) || errors.Is(err, syscall.ESHUTDOWN) {
		_ = r.connection.Close() // The sender then discards the reply.
	}
	r.connection.metrics.CountErrorReply()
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
