package transport

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// handlerBudget bounds the memory of one connection's running handlers, each
	// of which counts as its request plus handlerOverhead bytes.
	handlerBudget   = 128 << 20
	handlerOverhead = 16 << 10
	// maxQueuedReplies is the backlog in bytes at which a caller is disconnected.
	maxQueuedReplies = 256 << 20
)

// inbound is the serving side of one connection. It passes requests to handlers.
type inbound struct {
	endpoint *Endpoint
	sink     frameSink
	peer     id.Node
	check    *inboundCheck // Nil for calls from the endpoint itself.
	memory   *frameMemory
	budget   *semaphore.Weighted
	cancels  sync.Map // From callID to context.CancelFunc.
}

// Responder answers one request. Exactly one call of Reply or Fail must follow, from
// any goroutine. For a request from the same node, that call runs the caller's Callback.
type Responder struct {
	sink frameSink
	call callID
}

// Reply sends the concatenation of parts, which it copies.
func (r Responder) Reply(parts ...[]byte) {
	if err := checkMessageSize(bufferpool.SumLengths(parts)); err != nil {
		r.Fail(err)
		return
	}
	r.writeFrame(frameReply, 0, parts)
}

// Fail sends err.
func (r Responder) Fail(err error) {
	flattened := flattenError(err)
	text := flattened.message[:min(len(flattened.message), MaxMessageSize)]
	r.writeFrame(frameError, flattened.code, [][]byte{[]byte(text)})
}

func (r Responder) writeFrame(kind frameKind, code uint16, parts [][]byte) {
	if r.sink.writeFrame(frameHeader{kind: kind, code: code, call: r.call}, parts, maxQueuedReplies) != nil {
		r.sink.close()
	}
}

func newInbound(endpoint *Endpoint, sink frameSink) *inbound {
	return &inbound{endpoint: endpoint, sink: sink, budget: semaphore.NewWeighted(handlerBudget)}
}

// handleFrame takes ownership of body.
func (in *inbound) handleFrame(ctx context.Context, header frameHeader, body *bufferpool.Buffer) {
	responder := Responder{sink: in.sink, call: header.call}
	switch header.kind {
	case frameHello:
		if in.endpoint.config.Identify == nil {
			in.peer = id.Node(body.Bytes)
		}
	case framePing:
		responder.writeFrame(framePong, 0, nil)
	case frameCancel:
		if cancel, ok := in.cancels.Load(header.call); ok {
			cancel.(context.CancelFunc)()
		}
	case frameRequest:
		registered := in.endpoint.findHandler(header.code)
		isAdmitted := in.admitRequest(registered.method, body.Bytes, responder)
		if !isAdmitted {
			break
		}
		switch handler := registered.handler.(type) {
		case InlineHandler:
			handler(in.peer, body.Bytes, responder)
		case Handler:
			in.startHandler(ctx, handler, body, responder)
			return
		default:
			responder.Fail(fmt.Errorf("%w: code %#04x", ErrUnknownMethod, header.code))
		}
	default:
		in.sink.close()
	}
	body.Release()
	in.memory.releaseFrame()
}

// startHandler blocks while the budget is used up, which stops reading from the peer.
func (in *inbound) startHandler(ctx context.Context, handler Handler, body *bufferpool.Buffer, responder Responder) {
	cost, peer := int64(len(body.Bytes)+handlerOverhead), in.peer
	if in.budget.Acquire(ctx, cost) != nil {
		return // The connection is closing, which fails the call.
	}
	handlerContext, cancel := context.WithCancel(context.WithValue(ctx, classKey{}, responder.GetClass()))
	in.cancels.Store(responder.call, cancel)
	reservedBytes := in.memory.takeReservation()
	in.endpoint.goroutines.Go(func() {
		reply, err := handler(handlerContext, peer, body.Bytes)
		switch {
		case err == nil:
			responder.Reply(reply)
		case in.endpoint.lifetime.Err() == nil: // Otherwise the caller gets ErrUnreachable.
			responder.Fail(err)
		}
		in.cancels.Delete(responder.call)
		cancel()
		body.Release()
		in.budget.Release(cost)
		in.memory.releaseBytes(reservedBytes)
	})
}
