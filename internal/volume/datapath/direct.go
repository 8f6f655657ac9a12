package datapath

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/volume/record"
)

// A direct write puts its blocks in the pool first, and then logs only their hashes, so it is
// stored three times instead of six. It is staged until the put ends, and so is every request
// behind it, which keeps the order of arrival. journal/direct-writes.md has the measurements.

const (
	// Limits.DirectQueueBytes applies once per nodesPerThreshold, because a small put in a large
	// cluster would cost a message and a sync for every few blocks.
	nodesPerThreshold = 16
	// Writes stay direct down to this fraction of the threshold. A mixture is slower than either path.
	hysteresisDivisor = 3
	// A group that is not full waits, and grows, while directPipelineDepth puts are in flight.
	directPipelineDepth = 2
	// minStagingBytes is the least length of the staged requests at which further ones wait, so
	// that a deep queue alone does not cause timeouts.
	minStagingBytes = 8 << 20
	// directTimeoutPerByte extends Limits.DirectPutTimeout.
	directTimeoutPerByte = 8 * time.Nanosecond
	// After a failed or overdue put has ended, writes keep their data for a delay that doubles
	// with each such put, and halves with each successful one.
	minDirectRetryDelay = 20 * time.Millisecond
	maxDirectRetryDelay = 10 * time.Second
)

type groupState uint8

const (
	// groupOpen takes further requests.
	groupOpen groupState = iota
	groupPutting
	// groupStored is ready to be logged as references, and groupUnstored with its data.
	groupStored
	groupUnstored
)

// directGroup is a run of staged requests that share one put.
type directGroup struct {
	requests  []request
	byteCount int
	state     groupState
	// references has the reference records of each request, once the group is stored.
	references [][][]byte
	// hold and generation are the confirmed GC hold and the lowest stamp, from before the put.
	hold       id.GCHold
	generation id.Generation
	// useCount counts the queue, the put and the pending requests that use the buffers of requests.
	useCount int
}

// directQueue holds the requests that are started but not yet sequenced.
type directQueue struct {
	groups      []*directGroup
	stagedBytes int
	// putCount counts the puts in flight, and abandonedCount those of them that no request waits for.
	putCount, abandonedCount int
	retryDelay               time.Duration
	suspendedUntil           time.Time
}

func (q *directQueue) increaseRetryDelay() {
	q.retryDelay = min(max(2*q.retryDelay, minDirectRetryDelay), maxDirectRetryDelay)
}

func (g *directGroup) releaseBuffers() {
	if g.useCount--; g.useCount > 0 {
		return
	}
	for _, staged := range g.requests {
		if staged.buffer != nil {
			staged.buffer.Release()
		}
	}
}

// isBulkWrite reports whether a write gains more from a direct put than it loses to the extra round trip.
func (w *Writer) isBulkWrite(length int) bool {
	threshold := w.getDirectThreshold()
	if w.hasDeepQueue.Load() {
		threshold /= hysteresisDivisor
	}
	hasDeepQueue := threshold > 0 && int(w.queuedBytes.Load())+length >= threshold
	w.hasDeepQueue.Store(hasDeepQueue)
	return hasDeepQueue && length >= block.Size
}

func (w *Writer) getDirectThreshold() int {
	return int(w.config.Budget.limits.DirectQueueBytes) * max(1, w.config.Members.GetSnapshot().CountNodes()/nodesPerThreshold)
}

func (w *Writer) isGroupFull(group *directGroup) bool {
	return group.byteCount >= w.getDirectThreshold()/directPipelineDepth
}

// isStagingFull requires w.mutex.
func (w *Writer) isStagingFull() bool {
	return w.direct.stagedBytes >= minStagingBytes && w.direct.stagedBytes >= w.getDirectThreshold()
}

func (w *Writer) canPutDirectly() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hold.confirmed != 0 && w.direct.abandonedCount == 0 && time.Now().After(w.direct.suspendedUntil)
}

// stageRequest requires w.mutex.
func (w *Writer) stageRequest(added request) {
	queue := &w.direct
	if count := len(queue.groups); count == 0 || queue.groups[count-1].state != groupOpen {
		group := &directGroup{hold: w.hold.confirmed, generation: w.hold.generation, useCount: 1}
		if added.buffer == nil {
			group.state = groupUnstored
		}
		queue.groups = append(queue.groups, group)
	}
	group := queue.groups[len(queue.groups)-1]
	group.requests = append(group.requests, added)
	group.byteCount += added.dataBytes
	queue.stagedBytes += added.dataBytes
	if w.isGroupFull(group) {
		w.startOpenGroup()
	}
}

// startOpenGroup requires w.mutex.
func (w *Writer) startOpenGroup() {
	if len(w.direct.groups) == 0 {
		return
	}
	group := w.direct.groups[len(w.direct.groups)-1]
	if group.state != groupOpen || !w.isGroupFull(group) && w.direct.putCount-w.direct.abandonedCount >= directPipelineDepth {
		return
	}
	group.state = groupPutting
	group.useCount++
	w.direct.putCount++
	w.workers.Go(func() {
		timeout := w.config.Budget.limits.DirectPutTimeout + time.Duration(group.byteCount)*directTimeoutPerByte
		timer := time.AfterFunc(timeout, func() { w.expireGroup(group) })
		references, generation, err := w.putGroup(group)
		timer.Stop()
		w.completeGroup(group, references, generation, err)
	})
}

func (w *Writer) putGroup(group *directGroup) (references [][][]byte, generation id.Generation, err error) {
	references = make([][][]byte, len(group.requests))
	blocks := make([]block.Block, 0, group.byteCount/block.Size)
	for index, staged := range group.requests {
		if staged.buffer == nil {
			continue
		}
		references[index] = make([][]byte, len(staged.payloads))
		for position, payload := range staged.payloads {
			if references[index][position], blocks, err = record.EncodeReferences(payload, blocks); err != nil {
				return nil, 0, err
			}
		}
	}
	generation, err = w.config.Pool.Put(w.ctx, blocks)
	return references, generation, err
}

func (w *Writer) completeGroup(group *directGroup, references [][][]byte, generation id.Generation, err error) {
	defer w.log.Dispatch()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.direct.putCount--
	switch {
	case group.state != groupPutting:
		w.direct.abandonedCount--
		w.direct.suspendedUntil = time.Now().Add(w.direct.retryDelay)
	case err != nil || generation < group.generation:
		w.direct.increaseRetryDelay()
		group.state, w.direct.suspendedUntil = groupUnstored, time.Now().Add(w.direct.retryDelay)
	default:
		group.state, group.references, group.generation = groupStored, references, generation
		w.hold.generation = max(w.hold.generation, generation)
		w.direct.retryDelay /= 2
	}
	group.releaseBuffers()
	w.sequenceReadyGroups()
	w.startOpenGroup()
}

// expireGroup stops waiting for all puts if that of overdue is still in flight, because they use the same nodes.
func (w *Writer) expireGroup(overdue *directGroup) {
	defer w.log.Dispatch()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if overdue.state != groupPutting {
		return
	}
	w.config.Budget.directTimeoutCount.Inc()
	w.direct.increaseRetryDelay()
	for _, group := range w.direct.groups {
		if group.state == groupPutting {
			w.direct.abandonedCount++
		}
		if group.state != groupStored {
			group.state = groupUnstored
		}
	}
	w.sequenceReadyGroups()
}

// sequenceReadyGroups requires w.mutex.
func (w *Writer) sequenceReadyGroups() {
	queue, readyCount := &w.direct, 0
	for ; readyCount < len(queue.groups) && queue.groups[readyCount].state >= groupStored; readyCount++ {
		group := queue.groups[readyCount]
		isProtected := group.state == groupStored && group.hold != 0 && group.hold == w.hold.confirmed
		for index, staged := range group.requests {
			switch {
			case staged.buffer == nil:
			case isProtected:
				staged.group, staged.dataPayloads, staged.payloads = group, staged.payloads, group.references[index]
				group.useCount++
			default:
				staged.payloads = record.ClonePayloads(staged.payloads)
			}
			w.sequenceRequest(staged)
		}
		if isProtected {
			w.hold.addReferences(group.generation, w.sequenced)
			w.config.Budget.directBytes.Add(float64(group.byteCount))
		}
		queue.stagedBytes -= group.byteCount
		group.releaseBuffers()
	}
	queue.groups = slices.Delete(queue.groups, 0, readyCount)
	w.broadcastChange()
}
