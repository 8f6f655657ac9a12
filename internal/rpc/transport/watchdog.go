package transport

import (
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	pingInterval = time.Second
	// checkAlignment lets the watchdogs of hundreds of rarely used connections share their wake-ups.
	checkAlignment = pingInterval / 4
	// maxSilentIntervals counts timer runs instead of elapsed time, so that a
	// pause of this process does not close its connections.
	maxSilentIntervals = 8
)

// watchdog closes a stream whose peer has stopped answering. A slow handler is
// not a failure, because the peer still answers pings.
type watchdog struct {
	stream              *stream
	hasOutstandingCalls func() bool

	isArmed         atomic.Bool
	silentIntervals int
}

func (w *watchdog) arm() {
	if !w.isArmed.Load() && w.isArmed.CompareAndSwap(false, true) {
		time.AfterFunc(pingInterval-checkAlignment+retry.ComputeAlignedDelay(checkAlignment), w.checkPeer)
	}
}

func (w *watchdog) checkPeer() {
	if w.stream.hasReceived.Swap(false) {
		w.silentIntervals = 0
		w.isArmed.Store(false)
		if w.hasOutstandingCalls() {
			w.arm()
		}
		return
	}
	// The count continues when the callers have canceled their requests.
	if w.silentIntervals++; w.silentIntervals > maxSilentIntervals {
		w.stream.close()
		return
	}
	_ = w.stream.writeFrame(frameHeader{kind: framePing}, nil, unlimited)
	time.AfterFunc(pingInterval, w.checkPeer)
}
