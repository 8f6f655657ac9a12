package scheduling

import (
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/poller"
)

// requestNoted stays full under load, and a send then takes no lock.
var requestNoted = make(chan struct{}, 1)

// NoteRequest reports a latency-critical request, as poller.NoteRequest does, and to ReportPauses and YieldCore.
func NoteRequest(isSerial bool) {
	notify.Send(requestNoted)
	poller.NoteRequest(isSerial)
	if isSerial && remainingYieldCount.Load() != yieldsPerRequest {
		remainingYieldCount.Store(yieldsPerRequest)
	}
}
