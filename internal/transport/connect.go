package transport

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net"

	"github.com/varve-storage/varve/internal/bufferpool"
	"github.com/varve-storage/varve/internal/id"
)

var errNotMember = errors.New("it is not a known member")

// connectPeer returns a connection that queues requests while it dials. It requires e.mutex.
func (e *Endpoint) connectPeer(peer id.Node) *outbound {
	stream := newStream()
	_ = stream.writeFrame(frameHeader{kind: frameHello}, [][]byte{[]byte(e.config.Self)}, unlimited)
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
		conn, err := e.dialPeer(ctx, members, peer)
		e.recordConnectResult(ctx, peer, err)
		if err == nil {
			err = e.receiveFrames(ctx, stream, conn, func(header frameHeader, body *bufferpool.Buffer) {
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

// dialPeer returns a connection to peer, which it has verified unless members is nil.
func (e *Endpoint) dialPeer(ctx context.Context, members *Members, peer id.Node) (net.Conn, error) {
	if members != nil && members.Registered[peer] == (Identity{}) {
		return nil, errNotMember
	}
	ctx, cancel := context.WithTimeout(ctx, maxSilentIntervals*pingInterval)
	defer cancel()
	conn, err := e.config.Dial(ctx, peer)
	if err != nil || members == nil {
		return conn, err
	}
	if err := e.verifyServer(ctx, conn, members, peer); err != nil {
		_ = getUnderlyingConn(conn).Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

// recordConnectResult ignores an attempt whose route has ended, as shown by ctx.
func (e *Endpoint) recordConnectResult(ctx context.Context, peer id.Node, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case err == nil:
		delete(e.connectErrors, peer)
	default:
		e.connectErrors[peer] = err
	}
}

// ListConnectErrors returns the peers to which the last attempt to connect under their current record failed.
func (e *Endpoint) ListConnectErrors() map[id.Node]error {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return maps.Clone(e.connectErrors)
}
