package scheduling

import (
	"sync/atomic"

	"github.com/varve-storage/varve/internal/notify"
	"github.com/varve-storage/varve/internal/poller"
)

var (
	requestCount atomic.Uint64
	// requestNoted stays full under load, and a send then takes no lock.
	requestNoted = make(chan struct{}, 1)
)

// NoteRequest reports a latency-critical request, as poller.NoteRequest does, and counts it.
func NoteRequest(isSerial bool) {
	requestCount.Add(1)
	notify.Send(requestNoted)
	poller.NoteRequest(isSerial)
}

// CountRequests returns the number of calls of NoteRequest. Background work slows down while it rises.
func CountRequests() uint64 { return requestCount.Load() }
