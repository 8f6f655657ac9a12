package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/scheduling"
)

const (
	// A commit has at most maxCommitBytes, and follows fewer unacknowledged ones.
	maxCommitBytes = 64 << 10
	// A bulk write is longer than a commit, or follows more than minBulkQueueBytes.
	minBulkQueueBytes = 1 << 20
	// commitPriorityDuration is how long after a commit the bulk writes of its volume are not delayed.
	// Acknowledgements are in order, so the volume's next commit would wait behind them.
	commitPriorityDuration = 100 * time.Millisecond
)

// bulkGate separates the commits of a volume, whose latency drives the node's scheduler,
// from the bulk writes that the scheduler may delay. Its methods require the mutex.
type bulkGate struct {
	flow           *scheduling.Flow
	lastCommitTime time.Time
}

func isCommit(dataBytes int, queuedBytes int64) bool {
	return dataBytes <= maxCommitBytes && queuedBytes < maxCommitBytes
}

// selectFlow returns the flow of the volume's bulk writes, or nil while they have the priority of its commits.
func (g *bulkGate) selectFlow() *scheduling.Flow {
	if time.Since(g.lastCommitTime) < commitPriorityDuration {
		return nil
	}
	return g.flow
}

// tryPass returns zero, or untilNotified while t waits for t.bulkGrant.
func (g *bulkGate) tryPass(t *ticket, queuedBytes int64) time.Duration {
	if t.bulkGrant == nil {
		isBulk := t.dataBytes > maxCommitBytes || queuedBytes > minBulkQueueBytes
		if !isBulk || g.selectFlow() == nil {
			return 0
		}
		t.bulkGrant = g.flow.StartAcquire(t.dataBytes)
	}
	if !t.bulkGrant.IsGranted() {
		return untilNotified
	}
	t.bulkGrant = nil
	return 0
}
