package transport

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
)

const fullQueueRetryDelay = 2 * time.Millisecond

// Callback receives the outcome of a request on a goroutine of the transport, and
// must not block. reply is valid only during the call.
type Callback func(reply []byte, err error)

// Send sends the concatenation of parts without blocking. It copies them, unless method.HasImmutableParts.
// If the result is nil, done runs exactly once, on another goroutine; otherwise never.
func (e *Endpoint) Send(to id.Node, method Method, done Callback, parts ...[]byte) error {
	_, _, err := e.startCall(to, method, done, parts)
	return err
}

// StartConnecting opens the connection of lane in the background, unless it is open.
func (e *Endpoint) StartConnecting(to id.Node, lane Lane) {
	_, _ = e.getOutbound(route{peer: to, lane: lane}) // It fails only after Close.
}

// HasRepliedSince reports whether the open connection of lane, if there is one, has delivered a reply of peer after since.
func (e *Endpoint) HasRepliedSince(peer id.Node, lane Lane, since time.Time) bool {
	e.mutex.RLock()
	caller := e.routes[route{peer: peer, lane: lane}]
	e.mutex.RUnlock()
	if caller == nil {
		return false
	}
	caller.mutex.Lock()
	defer caller.mutex.Unlock()
	return caller.repliedAt.After(since)
}

func (e *Endpoint) startCall(to id.Node, method Method, done Callback, parts [][]byte) (*outbound, callID, error) {
	caller, err := e.getOutbound(route{peer: to, lane: method.Lane})
	if err != nil {
		return nil, 0, err
	}
	call, err := caller.sendRequest(method, done, parts)
	if errors.Is(err, errIdle) {
		return e.startCall(to, method, done, parts)
	}
	return caller, call, err
}

// Call sends the concatenation of parts and waits for the reply, which the caller owns.
// It waits for space in a full queue.
func (e *Endpoint) Call(ctx context.Context, to id.Node, method Method, parts ...[]byte) ([]byte, error) {
	type outcome struct {
		reply []byte
		err   error
	}
	outcomes := make(chan outcome, 1)
	done := func(reply []byte, err error) { outcomes <- outcome{reply: bytes.Clone(reply), err: err} }
	for ctx.Err() == nil {
		caller, call, err := e.startCall(to, method, done, parts)
		if errors.Is(err, ErrQueueFull) {
			_ = retry.Sleep(ctx, fullQueueRetryDelay)
			continue
		}
		if err != nil {
			return nil, err
		}
		select {
		case result := <-outcomes:
			return result.reply, result.err
		case <-ctx.Done():
			caller.cancelCall(call)
		}
	}
	return nil, context.Cause(ctx)
}
