package datapath

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/sys/poller"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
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
	// After minLargeRunBytes without a write of a commit's size, that fraction of the threshold suffices. On a node with commits
	// the log is theirs, so the fraction also shrinks below nodesPerThreshold: a put still has about 100 KiB for each peer.
	minLargeRunBytes = 4 << 20
	// A volume with commits logs a queue of up to burstFactor times Limits.DirectQueueBytes, such as the pages that a database flushes
	// together. Its next commit waits for those, and a put takes longer than the log. See journal/database-latency.md.
	burstFactor = 4
	// A group that is not full waits, and grows, while directPipelineDepth puts are in flight.
	directPipelineDepth = 2
	// maxHashingPartCount bounds the goroutines that hash one group.
	maxHashingPartCount = 4
	// minStagingBytes is the least length of the staged requests at which further ones wait.
	minStagingBytes = 8 << 20
	// That length is also at least stagingFactor thresholds, because a put in a large cluster waits for the slowest of all nodes.
	stagingFactor = 4
	// After a failed put, writes keep their data for a delay that doubles with each such put, and halves with each successful one.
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
	// flow gives the class of the put and of the references. The admission has charged it.
	flow *scheduling.Flow
	// references has the reference records of each request, once the group is stored.
	references [][][]byte
	// gcHold and generation are the confirmed GC hold and the lowest stamp, from before the put.
	gcHold     id.GCHold
	generation id.Generation
	// useCount counts the queue and the pending requests that use the buffers of requests.
	useCount int
}

// stager holds the requests that are admitted but not yet sequenced, and runs their direct puts.
type stager struct {
	*writerCore
	sequencer    *sequencer
	gcHold       *gcHoldKeeper
	bulk         *bulkGate
	hasDeepQueue atomic.Bool
	// largeRunBytes is the length of the writes since the last of at most maxCommitBytes.
	largeRunBytes atomic.Int64

	groups      []*directGroup
	stagedBytes int
	// putCount counts the puts in flight.
	putCount       int
	retryDelay     time.Duration
	suspendedUntil time.Time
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

// encodeWrite compresses data. A bulk write is one that gains more from a direct put than it loses to the extra round trip.
func (s *stager) encodeWrite(offset block.Offset, data []byte) request {
	if len(data) > scheduling.QuantumBytes {
		poller.LeaveLoop()
	}
	s.updateQueueDepth(len(data))
	encoded := request{dataBytes: len(data), isBulk: s.hasDeepQueue.Load() && len(data) >= block.Size}
	if encoded.isBulk && s.canPutDirectly() {
		encoded.payloads, encoded.buffer = record.EncodePooledWrite(offset, data)
	} else {
		encoded.payloads = record.EncodeWrite(offset, data)
	}
	return encoded
}

func (s *stager) updateQueueDepth(addedBytes int) {
	threshold, burstBytes := s.getDirectThreshold(), s.getBurstBytes()
	if addedBytes > maxCommitBytes {
		s.largeRunBytes.Add(int64(addedBytes))
	} else {
		s.largeRunBytes.Store(0)
	}
	isLargeRun := s.largeRunBytes.Load() > minLargeRunBytes
	if isLargeRun || s.hasDeepQueue.Load() {
		threshold, burstBytes = threshold/hysteresisDivisor, burstBytes/hysteresisDivisor
	}
	if isLargeRun && s.config.Scheduler.HasCommits() {
		threshold = threshold * min(s.config.Members.GetSnapshot().CountNodes(), nodesPerThreshold) / nodesPerThreshold
	}
	queuedBytes := int(s.sequencer.queuedBytes.Load()) + addedBytes
	s.hasDeepQueue.Store(threshold > 0 && queuedBytes >= threshold && (queuedBytes >= burstBytes || !s.hasCommitPriority()))
}

// getBurstBytes returns zero if the threshold is so low that even commits are direct.
func (s *stager) getBurstBytes() int {
	if thresholdBytes := int(s.config.Budget.limits.DirectQueueBytes); thresholdBytes > maxCommitBytes {
		return burstFactor * thresholdBytes
	}
	return 0
}

func (s *stager) hasCommitPriority() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.bulk.hasCommitPriority()
}

// addRequest sequences an admitted request, unless it or an earlier one needs a direct put. It requires the mutex.
func (s *stager) addRequest(added request) {
	if added.buffer != nil || len(s.groups) > 0 {
		s.stageRequest(added)
	} else {
		s.sequencer.sequenceRequest(added)
	}
	s.sequencer.queuedBytes.Add(int64(added.dataBytes))
}

// dispatchWrites sends the admitted writes to the log, on the calling goroutine, or to the pool.
func (s *stager) dispatchWrites() {
	s.log.Dispatch()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.startOpenGroup()
}

func (s *stager) getDirectThreshold() int {
	return int(s.config.Budget.limits.DirectQueueBytes) * max(1, s.config.Members.GetSnapshot().CountNodes()/nodesPerThreshold)
}

func (s *stager) isGroupFull(group *directGroup) bool {
	return group.byteCount >= s.getDirectThreshold()/directPipelineDepth
}

// isFull requires the mutex.
func (s *stager) isFull() bool {
	return s.stagedBytes >= max(minStagingBytes, stagingFactor*s.getDirectThreshold())
}

func (s *stager) canPutDirectly() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.gcHold.confirmed != 0 && time.Now().After(s.suspendedUntil)
}

// stageRequest requires the mutex.
func (s *stager) stageRequest(added request) {
	if count := len(s.groups); count == 0 || s.groups[count-1].state != groupOpen {
		group := &directGroup{gcHold: s.gcHold.confirmed, generation: s.gcHold.generation, useCount: 1}
		if added.buffer == nil {
			group.state = groupUnstored
		}
		s.groups = append(s.groups, group)
	}
	group := s.groups[len(s.groups)-1]
	group.requests = append(group.requests, added)
	group.byteCount += added.dataBytes
	s.stagedBytes += added.dataBytes
	if s.isGroupFull(group) {
		s.startOpenGroup()
	}
}

// startOpenGroup requires the mutex.
func (s *stager) startOpenGroup() {
	if len(s.groups) == 0 {
		return
	}
	group := s.groups[len(s.groups)-1]
	if group.state != groupOpen || !s.isGroupFull(group) && s.putCount >= directPipelineDepth {
		return
	}
	group.state, group.flow = groupPutting, s.bulk.selectFlow()
	s.putCount++
	s.workers.Go(func() {
		references, generation, err := s.putGroup(group)
		s.completeGroup(group, references, generation, err)
	})
}

// encodeReferences returns the reference records of each request, and the blocks that they name. Parts of a large group are hashed concurrently.
func (g *directGroup) encodeReferences() (references [][][]byte, _ []block.Block, _ error) {
	references = make([][][]byte, len(g.requests))
	var records []*[]byte
	for index, staged := range g.requests {
		if staged.buffer == nil {
			continue
		}
		references[index] = slices.Clone(staged.payloads)
		for position := range staged.payloads {
			records = append(records, &references[index][position])
		}
	}
	parts := make([][]block.Block, min(max(g.byteCount/scheduling.QuantumBytes, 1), maxHashingPartCount))
	encodePart := func(index int) (err error) {
		parts[index] = make([]block.Block, 0, g.byteCount/block.Size/len(parts))
		for _, payload := range records[index*len(records)/len(parts) : (index+1)*len(records)/len(parts)] {
			if *payload, parts[index], err = record.EncodeReferences(*payload, parts[index]); err != nil {
				return err
			}
		}
		return nil
	}
	var others errgroup.Group
	for index := 1; index < len(parts); index++ {
		others.Go(func() error { return encodePart(index) })
	}
	err := errors.Join(encodePart(0), others.Wait())
	return references, slices.Concat(parts...), err
}

func (s *stager) putGroup(group *directGroup) (references [][][]byte, generation id.Generation, err error) {
	references, blocks, err := group.encodeReferences()
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.config.Budget.limits.DirectPutTimeout)
	defer cancel()
	generation, err = s.config.Pool.Put(ctx, blocks, pool.PutOptions{Flow: group.flow, IsCharged: true, FailsFast: true})
	return references, generation, err
}

func (s *stager) completeGroup(group *directGroup, references [][][]byte, generation id.Generation, err error) {
	defer s.log.Dispatch()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.putCount--
	if err != nil || generation < group.generation {
		s.config.Budget.directFailureCount.Inc()
		s.retryDelay = min(max(2*s.retryDelay, minDirectRetryDelay), maxDirectRetryDelay)
		group.state, s.suspendedUntil = groupUnstored, time.Now().Add(s.retryDelay)
	} else {
		group.state, group.references, group.generation = groupStored, references, generation
		s.gcHold.generation = max(s.gcHold.generation, generation)
		s.retryDelay /= 2
	}
	s.sequenceReadyGroups()
	s.startOpenGroup()
}

// sequenceReadyGroups requires the mutex.
func (s *stager) sequenceReadyGroups() {
	readyCount := 0
	for ; readyCount < len(s.groups) && s.groups[readyCount].state >= groupStored; readyCount++ {
		group := s.groups[readyCount]
		isProtected := group.state == groupStored && group.gcHold != 0 && group.gcHold == s.gcHold.confirmed
		for index, staged := range group.requests {
			switch {
			case staged.buffer == nil:
			case isProtected:
				staged.group, staged.dataPayloads, staged.payloads = group, staged.payloads, group.references[index]
				group.useCount++
			default:
				staged.payloads = record.ClonePayloads(staged.payloads)
			}
			s.sequencer.sequenceRequest(staged)
		}
		if isProtected {
			s.gcHold.addReferences(group.generation, s.sequencer.sequenced)
			s.config.Budget.directBytes.Add(float64(group.byteCount))
		}
		s.stagedBytes -= group.byteCount
		group.releaseBuffers()
	}
	s.groups = slices.Delete(s.groups, 0, readyCount)
	s.broadcastChange()
}
