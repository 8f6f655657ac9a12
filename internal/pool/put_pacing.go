package pool

import (
	"time"
)

// In a large cluster a put has few blocks for each of many peers. A paced put holds each peer's
// blocks until that peer's phase in a period. The phases are random and belong to the peers, so
// the messages are spread over the period, and all paced puts of a client share them.
// journal/scale.md has the measurements.

const (
	// A period is maxPacingPeriod divided by a power of two, so the send times of a long
	// period are also send times of every shorter one.
	maxPacingPeriod = 20 * time.Second
	minPacingPeriod = maxPacingPeriod / 4096
	// minGroupedPeriod is the shortest period that leaves servers the time to merge puts.
	minGroupedPeriod = maxPacingPeriod / 32
	// Below largeClusterNodeCount, messages are large anyway, and a period only keeps them apart.
	largeClusterNodeCount = 16
	maxSmallClusterPeriod = maxPacingPeriod / 512
)

// Pacing permits a put to take longer, in exchange for fewer messages and syncs.
type Pacing struct {
	// Deadline is the time by which all copies are sent.
	Deadline time.Time
	// Expedited, once closed, causes the remaining copies to be sent at once.
	Expedited <-chan struct{}
}

// divideTime returns the pacing of the first of windowCount consecutive windows.
func (p Pacing) divideTime(windowCount int) Pacing {
	p.Deadline = time.Now().Add(max(time.Until(p.Deadline), 0) / time.Duration(windowCount))
	return p
}

func (p Pacing) isExpedited() bool {
	select {
	case <-p.Expedited:
		return true
	default:
		return false
	}
}

// selectPeriod returns the longest period that ends by the deadline, or zero for no pacing.
func (p Pacing) selectPeriod(nodeCount int) time.Duration {
	if p.isExpedited() {
		return 0
	}
	period := maxPacingPeriod
	if nodeCount < largeClusterNodeCount {
		period = maxSmallClusterPeriod
	}
	for ; period >= minPacingPeriod; period /= 2 {
		if period <= time.Until(p.Deadline) {
			return period
		}
	}
	return 0
}

// deferBatch queues batch at its target's next phase in period, or with an earlier deferred batch.
func (c *Client) deferBatch(batch *putBatch, period time.Duration) {
	target := batch.getPeer()
	queue := &target.queue
	now := readMonotonic()
	dueAt := now + period - (now+target.pacingPhase)%period
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.deferred = append(queue.deferred, batch); len(queue.deferred) == 1 {
		queue.dueAt, queue.timer = dueAt, time.AfterFunc(dueAt-now, func() { c.releaseDeferredBatches(target) })
	} else if dueAt < queue.dueAt {
		queue.dueAt = dueAt
		queue.timer.Reset(dueAt - now)
	}
}

// releaseDeferredBatches also opens the connection for gets, so that a first scan does not
// start a TLS handshake with every peer at once.
func (c *Client) releaseDeferredBatches(target *peer) {
	c.config.Endpoint.StartConnecting(target.name, getMethod.Lane)
	c.enqueueBatches(target, target.queue.takeDeferred(func(*putBatch) bool { return true })...)
}

// takeDeferred removes and returns the deferred batches that satisfy isSelected.
func (q *putQueue) takeDeferred(isSelected func(*putBatch) bool) (taken []*putBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	var remaining []*putBatch
	for _, batch := range q.deferred {
		if isSelected(batch) {
			taken = append(taken, batch)
		} else {
			remaining = append(remaining, batch)
		}
	}
	if q.deferred = remaining; len(taken) > 0 && len(remaining) == 0 {
		q.timer.Stop()
	}
	return taken
}

func (a *putAttempt) canGroup() bool { return a.isGrouped && a.isPaced.Load() }

// endPacing queues the deferred batches of a paced attempt, and sets planTicker to the normal interval.
func (a *putAttempt) endPacing(planTicker *time.Ticker) {
	if !a.isPaced.Swap(false) {
		return
	}
	planTicker.Reset(putPlanInterval)
	for _, target := range a.routing.routes {
		a.client.enqueueBatches(target.peer, target.queue.takeDeferred(func(batch *putBatch) bool { return batch.attempt == a })...)
	}
}
