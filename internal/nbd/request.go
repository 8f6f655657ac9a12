package nbd

import (
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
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
	payload           *bufferpool.Buffer // counted in connection.readMemory
}

func newRequest(c *connection) *request {
	r := &request{connection: c}
	r.completeWriteFunc, r.reply.onSent = r.completeWrite, r.releaseResources
	return r
}

func (r *request) releasePayload() {
	if r.payload != nil {
		r.connection.readMemory.Release(int64(len(r.payload.Bytes)))
		r.payload.Release()
		r.payload = nil
	}
}

func (r *request) releaseResources() {
	r.releasePayload()
	r.reply.parts = [2][]byte{}
	r.connection.freeRequests <- r
}

// acquirePayload waits for the connection's memory budget and returns a reply buffer.
func (r *request) acquirePayload(length int) ([]byte, error) {
	if err := r.connection.readMemory.Acquire(r.connection.ctx, int64(length)); err != nil {
		return nil, err
	}
	r.payload = bufferpool.Get(length)
	return r.payload.Bytes, nil
}

// completeWrite is the Backend's completion callback.
func (r *request) completeWrite(err error) {
	remainingWrites := r.connection.pendingWrites.Add(-1)
	if err != nil {
		r.sendError(err)
		return
	}
	r.sendEmptyReply(remainingWrites < maxInlineDepth)
}

func (r *request) serveRead() {
	buffer, err := r.acquirePayload(int(r.length))
	if err == nil {
		err = r.connection.backend.Read(r.connection.ctx, block.Offset(r.offset), buffer)
	}
	if err != nil {
		r.sendError(err)
		return
	}
	r.sendData(buffer)
}

// tryRead is serveRead for a goroutine that should not wait.
func (r *request) tryRead() {
	buffer, err := r.acquirePayload(int(r.length))
	if err != nil {
		r.sendError(err)
		return
	}
	r.connection.backend.TryRead(block.Offset(r.offset), buffer, func(isRead bool) {
		if isRead {
			r.sendData(buffer)
		} else {
			r.releasePayload()
			r.connection.queueRead(r)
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
	descriptors, err := r.acquirePayload(maxExtentsPerReply * extentDescriptorSize)
	if err == nil {
		descriptors, err = r.appendExtents(descriptors[:0])
	}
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
