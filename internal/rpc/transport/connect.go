package transport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"
	"sync"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/id"
)

var errNotMember = errors.New("it is not a known member")

// connectPeer returns a connection that queues requests while it dials. It requires e.mutex.
func (e *Endpoint) connectPeer(key route) *outbound {
	peer, stream := key.peer, newStream()
	stream.yieldsCore = key.lane == LaneBulk
	_ = stream.writeFrame(frameHeader{kind: frameHello, call: callID(key.lane)}, [][]byte{[]byte(e.config.Self)}, unlimited)
	caller := newOutbound(stream)
	caller.watchdog = &watchdog{stream: stream, hasOutstandingCalls: caller.hasOutstandingCalls}
	ctx, cancel := context.WithCancelCause(e.lifetime)
	caller.disconnect = cancel
	members := e.members.Load()
	if members != nil {
		caller.handshake = members.buildHandshake(peer)
	}
	caller.mutex.Lock()
	caller.startIdleTimer()
	caller.mutex.Unlock()
	e.goroutines.Go(func() {
		defer cancel(nil)
		conn, err := e.dialPeer(ctx, members, key)
		e.recordConnectResult(ctx, key, err)
		if err == nil {
			err = e.receiveFrames(ctx, stream, conn, key.lane.hasBulkReplies(), func(header frameHeader, body *bufferpool.Buffer) {
				caller.handleFrame(header, body.Bytes)
				body.Release()
			})
		}
		err = cmp.Or(context.Cause(ctx), err)
		e.config.Logger.Debug("outbound connection ended", "peer", peer, "error", err)
		caller.fail(newUnreachableError(peer, err))
	})
	return caller
}

// dialPeer returns a verified connection. members may be nil.
func (e *Endpoint) dialPeer(ctx context.Context, members *Members, key route) (net.Conn, error) {
	if members != nil && members.Registered[key.peer] == (Identity{}) {
		return nil, errNotMember
	}
	ctx, cancel := context.WithTimeout(ctx, maxSilentIntervals*pingInterval)
	defer cancel()
	conn, err := e.config.Dial(ctx, key.peer)
	if err != nil {
		return nil, err
	}
	if err := e.verifyServer(ctx, conn, members, key); err != nil {
		_ = getUnderlyingConn(conn).Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

// recordConnectResult ignores an attempt whose route has ended, as shown by ctx.
func (e *Endpoint) recordConnectResult(ctx context.Context, key route, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case err == nil:
		delete(e.connectErrors, key)
	default:
		e.connectErrors[key] = err
	}
}

// ListConnectErrors returns the peers to which the last attempt to connect, on some lane, has failed.
func (e *Endpoint) ListConnectErrors() map[id.Node]error {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	errs := map[id.Node]error{}
	for key, err := range e.connectErrors {
		errs[key.peer] = err
	}
	return errs
}

// RetryFailedRoutes is ListConnectErrors for the peers that satisfy isSelected, after
// one more attempt on each failed lane. It waits for those until ctx ends.
func (e *Endpoint) RetryFailedRoutes(ctx context.Context, isSelected func(id.Node) bool) map[id.Node]error {
	var probes sync.WaitGroup
	e.mutex.RLock()
	for key := range e.connectErrors {
		if isSelected(key.peer) {
			method := probeMethod
			method.Lane = key.lane
			probes.Go(func() { _, _ = e.Call(ctx, key.peer, method) }) // recordConnectResult gets the outcome.
		}
	}
	e.mutex.RUnlock()
	probes.Wait()
	errs := e.ListConnectErrors()
	maps.DeleteFunc(errs, func(peer id.Node, _ error) bool { return !isSelected(peer) })
	return errs
}
