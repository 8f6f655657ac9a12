package transport

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	unlimited           = math.MaxInt
	maxQueuedRequests   = 16 << 20 // Bytes.
	maxOutstandingCalls = 1 << 16
	// redialDelay is how long requests fail at once after their connection has failed.
	redialDelay = 20 * time.Millisecond
)

// outbound is the calling side of one connection. It matches replies to requests.
type outbound struct {
	sink frameSink
	// The next three fields are zero for calls to the endpoint itself.
	watchdog   *watchdog
	handshake  handshakeRequest
	disconnect context.CancelCauseFunc

	mutex     sync.Mutex
	callbacks map[callID]Callback
	lastCall  callID
	failure   error
	failedAt  time.Time
	repliedAt time.Time
	idleTimer *time.Timer // Nil for calls to the endpoint itself.
}

func newOutbound(sink frameSink) *outbound {
	return &outbound{sink: sink, callbacks: map[callID]Callback{}}
}

func (o *outbound) sendRequest(method Method, done Callback, parts [][]byte) (callID, error) {
	if err := checkMessageSize(bufferpool.SumLengths(parts)); err != nil {
		return 0, err
	}
	call, err := o.addCallback(done, method.Class)
	if err != nil {
		return 0, err
	}
	if o.watchdog != nil {
		o.watchdog.arm()
	}
	err = o.sink.writeFrame(frameHeader{kind: frameRequest, code: method.Code, call: call, hasImmutableParts: method.HasImmutableParts}, parts, maxQueuedRequests)
	// A concurrent failure may have taken the callback, and then reports through it.
	if err != nil && o.takeCallback(call) != nil {
		return 0, err
	}
	return call, nil
}

func (o *outbound) addCallback(done Callback, class scheduling.Class) (callID, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.failure != nil {
		return 0, o.failure
	}
	if len(o.callbacks) >= maxOutstandingCalls {
		return 0, ErrQueueFull
	}
	o.lastCall++
	call := o.lastCall | callID(class)<<classShift
	o.callbacks[call] = done
	return call, nil
}

func (o *outbound) takeCallback(call callID) Callback {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.takeCallbackLocked(call)
}

func (o *outbound) takeCallbackLocked(call callID) Callback {
	done := o.callbacks[call]
	delete(o.callbacks, call)
	return done
}

func (o *outbound) hasOutstandingCalls() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.callbacks) > 0
}

// cancelCall ends the context of the call's handler, unless the queue is full.
func (o *outbound) cancelCall(call callID) {
	if o.takeCallback(call) != nil {
		_ = o.sink.writeFrame(frameHeader{kind: frameCancel, call: call}, nil, maxQueuedRequests)
	}
}

func (o *outbound) handleFrame(header frameHeader, body []byte) {
	o.mutex.Lock()
	done := o.takeCallbackLocked(header.call)
	o.repliedAt = time.Now()
	o.mutex.Unlock()
	switch {
	case done == nil: // A pong, or the reply to a canceled call.
	case header.kind == frameReply:
		done(body, nil)
	default:
		done(nil, decodeError(header.code, body))
	}
}

// fail closes the connection and completes every outstanding call with failure.
func (o *outbound) fail(failure error) {
	o.sink.close()
	o.mutex.Lock()
	callbacks := o.callbacks
	if o.callbacks = nil; !errors.Is(o.failure, errIdle) {
		o.failure, o.failedAt = failure, time.Now()
	}
	if o.idleTimer != nil {
		o.idleTimer.Stop()
	}
	o.mutex.Unlock()
	for _, done := range callbacks {
		done(nil, failure)
	}
}

func (o *outbound) needsRedial() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.failure != nil && time.Since(o.failedAt) >= redialDelay
}
