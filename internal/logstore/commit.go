package logstore

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/defect"
	"github.com/varve-storage/varve/internal/fileio"
)

const (
	// groupCapacity is the largest group that fits in any file.
	groupCapacity   = MinFileSize - pageSize
	maxQueuedGroups = 64
	maxIdleGroups   = 8
	// Commits are serial. With two committers, one starts the next write while the other sends replies.
	committerCount = 2
)

// group is a set of entries that share one write and one sync.
type group struct {
	buffer  []byte
	entries []queuedEntry
	waiters []func(error)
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

// reserveGroupLocked returns the last queued group, after adding one if it has less than size bytes free.
func (s *Store) reserveGroupLocked(size int) *group {
	if count := len(s.queue); count > 0 && len(s.queue[count-1].buffer)+size <= groupCapacity {
		return s.queue[count-1]
	}
	var added *group
	if count := len(s.idleGroups); count > 0 {
		added, s.idleGroups = s.idleGroups[count-1], s.idleGroups[:count-1]
	} else {
		added = &group{buffer: fileio.AllocateAligned(groupCapacity)[:0]}
	}
	s.queue = append(s.queue, added)
	if !s.isCommitting {
		s.groupQueued.Signal()
	}
	return added
}

func (s *Store) enqueueBatchLocked(target *segment, batch Batch, done func(error)) {
	added := entry{volume: target.volume, segment: target.id, batch: batch}
	last := s.reserveGroupLocked(added.getSize())
	last.entries = append(last.entries, queuedEntry{target, newLocation(batch, nil, len(last.buffer))})
	last.buffer = appendEntry(last.buffer, added)
	last.waiters = append(last.waiters, done)
}

// enqueueBarrierLocked runs done after all queued entries are indexed or have failed.
func (s *Store) enqueueBarrierLocked(done func(error)) {
	last := s.reserveGroupLocked(0)
	last.waiters = append(last.waiters, done)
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
		s.enqueueBatchLocked(target, batch, done)
	}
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

func (s *Store) runCommitter() {
	for current := s.takeGroup(nil); current != nil; current = s.takeGroup(current) {
		err := s.commitGroup(current)
		for _, done := range current.waiters {
			done(err)
		}
		clear(current.entries)
		clear(current.waiters)
		*current = group{current.buffer[:0], current.entries[:0], current.waiters[:0]}
	}
}

// takeGroup recycles finished, if any, and waits for the exclusive right to commit
// the next group. It returns nil when the store is closed and the queue is empty.
func (s *Store) takeGroup(finished *group) *group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if finished != nil && len(s.idleGroups) < maxIdleGroups {
		s.idleGroups = append(s.idleGroups, finished)
	}
	for s.isCommitting || len(s.queue) == 0 {
		if s.isClosed {
			return nil // If groups remain, the committer that is writing takes them.
		}
		s.groupQueued.Wait()
	}
	next := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	s.isCommitting = true
	return next
}

// commitGroup writes, syncs and indexes a group, and releases the right to commit.
func (s *Store) commitGroup(current *group) error {
	var offset int64
	var err error
	if len(current.entries) > 0 {
		offset, err = s.writeGroup(current)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCommitting = false
	if len(s.queue) > 0 {
		s.groupQueued.Signal()
	}
	if err != nil {
		// The written range has unknown content now, and a second fsync would not report that.
		s.retireActiveFileLocked()
		s.metrics.commitFailures.Inc()
		return err
	}
	for _, queued := range current.entries {
		if queued.location.end > queued.location.first {
			queued.location.file = s.activeFile
			queued.location.offset += int32(offset)
			s.insertLocationLocked(queued.segment, queued.location)
		}
	}
	return nil
}

// writeGroup syncs a group to the active file and returns its offset there. Groups
// are padded to whole pages, so a torn write cannot damage an earlier group.
func (s *Store) writeGroup(current *group) (offset int64, err error) {
	start := time.Now()
	padded := current.buffer[:alignUp(len(current.buffer))]
	clear(padded[len(current.buffer):])
	if file := s.activeFile; file == nil || file.writeOffset+int64(len(padded)) > file.size {
		if err := s.rotateFile(); err != nil {
			return 0, err
		}
	}
	file := s.activeFile
	for _, queued := range current.entries {
		stampEntry(padded[queued.location.offset:][:queued.location.size], file.salt, file.entryCount)
	}
	offset = file.writeOffset
	if err = file.writeAt(padded, offset); err == nil && !defect.IsEnabled(defect.SkipLogSync) {
		err = file.handle.SyncData()
	}
	if err != nil {
		s.config.Logger.Error("log commit failed", "file", file.path, "offset", offset, "error", err)
		return 0, fmt.Errorf("commit to %s at offset %d: %w", file.path, offset, err)
	}
	file.writeOffset += int64(len(padded))
	file.entryCount += uint32(len(current.entries))
	s.metrics.writtenBytes.Add(float64(len(padded)))
	s.metrics.commitSeconds.Observe(time.Since(start).Seconds())
	return offset, nil
}
