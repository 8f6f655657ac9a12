package transport

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
)

const probeInterval = 200 * time.Millisecond

// Every endpoint answers probeMethod.
var probeMethod = Method{Code: 0x00fd, Lane: LaneRead, Name: "transport.probe"}

var errProbeUnanswered = errors.New("a probe was not answered")

// CallMonitored is CallTyped for a method that may take arbitrarily long. It returns
// ErrUnreachable as soon as the peer leaves a probe unanswered for timeout.
func CallMonitored[Response, Request any](
	ctx context.Context, endpoint *Endpoint, to id.Node, timeout time.Duration, method Method, request Request,
) (Response, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if to != endpoint.config.Self {
		defer time.AfterFunc(probeInterval, func() {
			for endpoint.ProbePeer(ctx, to, timeout) == nil {
				_ = retry.Sleep(ctx, probeInterval) // The next probe fails if ctx has ended.
			}
			cancel(newUnreachableError(to, errProbeUnanswered))
		}).Stop()
	}
	return CallTyped[Request, Response](ctx, endpoint, to, method, request)
}

// ProbePeer returns nil if the registered process of peer answers within timeout, which Config.ExtendsProbes extends.
func (e *Endpoint) ProbePeer(ctx context.Context, peer id.Node, timeout time.Duration) error {
	var cancel context.CancelFunc
	if e.config.ExtendsProbes {
		ctx, cancel = e.limitToSilence(ctx, route{peer: peer, lane: probeMethod.Lane}, timeout)
	} else {
		ctx, cancel = context.WithTimeout(ctx, timeout)
	}
	defer cancel()
	_, err := e.Call(ctx, peer, probeMethod)
	return err
}

// limitToSilence returns a context that ends once the connection of key has received nothing for timeout.
func (e *Endpoint) limitToSilence(ctx context.Context, key route, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	previousBytes := e.countReceivedBytes(key)
	go func() {
		for silence := time.Duration(0); silence < timeout && retry.Sleep(ctx, probeInterval) == nil; {
			silence += probeInterval
			if currentBytes := e.countReceivedBytes(key); currentBytes != previousBytes {
				previousBytes, silence = currentBytes, 0
			}
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}

// countReceivedBytes returns zero if key has no network connection.
func (e *Endpoint) countReceivedBytes(key route) int64 {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if caller := e.routes[key]; caller != nil && caller.watchdog != nil {
		return caller.watchdog.stream.receivedBytes.Load()
	}
	return 0
}

// ProbePath sends a request of payloadBytes to peer, on the lane where a lost packet delays the least urgent calls.
func (e *Endpoint) ProbePath(ctx context.Context, peer id.Node, payloadBytes int) error {
	method := probeMethod
	method.Lane = LaneBulk
	_, err := e.Call(ctx, peer, method, make([]byte, payloadBytes))
	return err
}
