package logstore

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// groupCapacity is the largest group that fits in any file, between its header and its last page.
	groupCapacity = MinFileSize - 2*pageSize
	// maxSharedGroupSize bounds the large batches of a group for smallBatchMemory after a small append, which would wait for them.
	maxSharedGroupSize = MaxBodySize + 256<<10
	smallBatchMemory   = time.Second
	maxQueuedGroups    = 64
	maxIdleGroups      = 8
)

// group is a set of entries that share one write and one sync.
type group struct {
	buffer  []byte
	entries []queuedEntry
	waiters []func(error)
	// startTime is the start of the commit, before any wait for a spare file.
	startTime time.Time
	// firstSmallTime is the arrival of the first small append, or zero if there is none.
	firstSmallTime time.Time
	// writeLength is the length of buffer with its padding.
	writeLength int
}

// queuedEntry has a location with no file, whose offset is relative to the group.
type queuedEntry struct {
	segment  *segment
	location location
}

func (s *Store) checkAdmissionLocked(maxLiveBytes int64) error {
	switch {
	case s.isClosed:
		return ErrClosed
	case s.liveBytes >= maxLiveBytes:
		return ErrFull
	case len(s.queue) >= maxQueuedGroups:
		return ErrBusy
	}
	return nil
}

// reserveSmallGroupLocked returns the first queued group with size bytes free, after adding one if there is none.
func (s *Store) reserveSmallGroupLocked(size int) (reserved *group) {
	if index := slices.IndexFunc(s.queue, func(queued *group) bool { return len(queued.buffer)+size <= groupCapacity }); index >= 0 {
		reserved = s.queue[index]
	} else {
		reserved = s.reserveGroupLocked(size)
	}
	s.lastSmallTime = time.Now()
	if reserved.firstSmallTime.IsZero() {
		reserved.firstSmallTime = s.lastSmallTime
	}
	return reserved
}

// reserveGroupLocked returns the last queued group, after adding one if it may not take size bytes.
func (s *Store) reserveGroupLocked(size int) *group {
	capacity := groupCapacity
	if time.Since(s.lastSmallTime) < smallBatchMemory {
		capacity = maxSharedGroupSize
	}
	if count := len(s.queue); count > 0 && len(s.queue[count-1].buffer)+size <= capacity {
		return s.queue[count-1]
	}
	var added *group
	if count := len(s.idleGroups); count > 0 {
		added, s.idleGroups = s.idleGroups[count-1], s.idleGroups[:count-1]
	} else {
		added = &group{buffer: fileio.AllocateAligned(groupCapacity)[:0]}
	}
	s.queue = append(s.queue, added)
	return added
}

// enqueueBatchLocked adds batch to the group that reserveGroup returns.
func (s *Store) enqueueBatchLocked(reserveGroup func(size int) *group, target *segment, batch Batch, done func(error)) {
	added := entry{volume: target.volume, segment: target.id, batch: batch}
	queued := reserveGroup(added.getSize())
	queued.entries = append(queued.entries, queuedEntry{target, s.locateBatch(batch, nil, len(queued.buffer))})
	queued.buffer = appendEntry(queued.buffer, added)
	queued.waiters = append(queued.waiters, done)
}

// enqueueBarrierLocked runs done after all queued entries are indexed or have failed.
func (s *Store) enqueueBarrierLocked(done func(error)) {
	last := s.reserveGroupLocked(0)
	last.waiters = append(last.waiters, done)
	s.wakeCommitterLocked()
}

// commitBatches stores batches in target and waits for their sync.
func (s *Store) commitBatches(ctx context.Context, target *segment, batches []Batch, maxLiveBytes int64) error {
	results := make(chan error, len(batches))
	done := func(err error) { results <- err }
	s.mutex.Lock()
	if err := s.checkAdmissionLocked(maxLiveBytes); err != nil {
		s.mutex.Unlock()
		return err
	}
	for _, batch := range batches {
		s.enqueueBatchLocked(s.reserveGroupLocked, target, batch, done)
	}
	s.wakeCommitterLocked()
	s.mutex.Unlock()
	return waitForResults(ctx, results, len(batches))
}

func waitForResults(ctx context.Context, results <-chan error, count int) error {
	for range count {
		select {
		case err := <-results:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
