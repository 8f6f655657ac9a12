package pool

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/sys/poller"
)

// The interval between two steps of a requestPacer. A step of one request is far shorter than a commit.
const minPacingInterval, maxPacingInterval = time.Millisecond, 8 * time.Millisecond

// requestPacer sends the requests of one prefetch in steps. In a large cluster they number hundreds, and sent
// together, they and their replies would occupy the event loop and the link ahead of the commits. See journal/fleet-fan-out.md.
type requestPacer struct {
	isExpedited atomic.Bool

	mutex    sync.Mutex
	unsent   []*getRequest
	stepSize int
	interval time.Duration
}

func (p *requestPacer) startRequests(requests []*getRequest, spread time.Duration) {
	if len(requests) == 0 {
		return
	}
	stepCount := max(min(int(spread/minPacingInterval), len(requests)), 1)
	p.mutex.Lock()
	p.unsent, p.stepSize = requests, (len(requests)+stepCount-1)/stepCount
	p.interval = min(spread/time.Duration(stepCount), maxPacingInterval)
	p.mutex.Unlock()
	p.sendStep()
}

// expediteRequests does not block, and may precede startRequests.
func (p *requestPacer) expediteRequests() {
	if wasExpedited := p.isExpedited.Swap(true); !wasExpedited {
		go p.sendStep()
	}
}

func (p *requestPacer) sendStep() {
	p.mutex.Lock()
	count := len(p.unsent)
	if !p.isExpedited.Load() {
		count = min(count, p.stepSize)
	}
	step := p.unsent[:count]
	if p.unsent = p.unsent[count:]; len(p.unsent) > 0 {
		for _, request := range step {
			request.fanOuts = [2]*fanOut{} // Its reply queues behind no other, so it must not postpone their hedges.
		}
		poller.AfterFunc(p.interval, p.sendStep)
	}
	p.mutex.Unlock()
	sendRequests(step, false)
}
