package pool

import (
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
)

// putAnswers collects the answered batches of one attempt. It wakes the attempt only when that has
// something to do, which is once if no target fails or is overdue.
type putAnswers struct {
	ready chan struct{}

	mutex          sync.Mutex
	batches        []*putBatch
	lastAnswerTime time.Time
	lastLatency    time.Duration // Of the last message that succeeded.
	awaitedCount   int
	signalsEach    bool
}

func (a *putAnswers) expectAnswer() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.awaitedCount++
}

// signalEachAnswer is for an attempt that may be complete before the last answer.
func (a *putAnswers) signalEachAnswer() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.signalsEach = true
}

func (a *putAnswers) addAnswer(batch *putBatch, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.batches, a.lastAnswerTime = append(a.batches, batch), now
	if batch.err == nil {
		a.lastLatency = now.Sub(batch.sendTime)
	}
	a.awaitedCount--
	if a.awaitedCount == 0 || a.signalsEach || batch.err != nil {
		notify.Send(a.ready)
	}
}

func (a *putAnswers) takeBatches() (batches []*putBatch) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	batches, a.batches = a.batches, nil
	return batches
}

// computeLagDelay returns the time until the missing answers count as lagging behind the received ones.
// With at most two faulty nodes one answer always comes, so before that the delay is general.
func (a *putAnswers) computeLagDelay(now time.Time, hedgeDelay time.Duration) time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.lastAnswerTime.IsZero() {
		return hedgeDelay
	}
	return a.lastAnswerTime.Add(max(hedgeDelay, 2*a.lastLatency)).Sub(now)
}
