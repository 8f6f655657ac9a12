package transport

import "github.com/varve-storage/varve/internal/sys/poller"

// StartTask is poller.StartTask. An endpoint on a simulated network gets a goroutine, which stays in simulated time.
func (e *Endpoint) StartTask(function func()) {
	if e.usesPoller.Load() {
		poller.StartTask(function)
	} else {
		go function()
	}
}
