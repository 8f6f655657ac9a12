package pool

import (
	"time"

	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// A small batch waits longer in a larger cluster, so that the rate of messages does not grow with the peers.
const (
	maxSendDelayPerNode = 250 * time.Millisecond
	// minDestageDelayPerNode also applies to a backlog, whose concurrent puts then share their messages.
	minDestageDelayPerNode = time.Millisecond
	// In any cluster, destage waits that part of its delay for the puts that start at the same time, as those for standbys do.
	// Otherwise the first few take all messages in flight, and each further round waits for a sync of its own.
	alignmentDivisor, maxAlignmentDelay = 12, 40 * time.Millisecond
)

// putDelay is how long the batches of a put may wait to share messages and syncs.
type putDelay struct {
	startTime time.Time
	maxDelay  time.Duration
}

// planBatch returns the end of all waits of a batch that is queued now, and the part of them in its putQueue.
func (d putDelay) planBatch(class scheduling.Class, nodeCount int) (deadline time.Time, maxSendDelay time.Duration) {
	if !class.IsDeferrable() {
		return time.Time{}, 0
	}
	// A put that its flow has already delayed loses little by waiting half as long again.
	elapsed := time.Since(d.startTime)
	remaining := max(d.maxDelay-elapsed, min(elapsed/2, 4*putGroupDelay))
	// In the smallest clusters, each target has most blocks of a put anyway.
	scale := max(nodeCount-placement.MaxTargetCount, 0)
	maxSendDelay = min(remaining-min(remaining/2, 2*putGroupDelay), time.Duration(scale)*maxSendDelayPerNode)
	if class == scheduling.ClassDestage {
		maxSendDelay = max(maxSendDelay, time.Duration(scale)*minDestageDelayPerNode, min(remaining, d.maxDelay, maxAlignmentDelay*alignmentDivisor)/alignmentDivisor)
	}
	return time.Now().Add(remaining), maxSendDelay
}
