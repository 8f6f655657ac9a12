package blockstore

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// unreadableTimeout is how long reads must keep failing before the data counts as lost.
	// It equals the longest time for which a node that is down keeps its partitions.
	unreadableTimeout = 10 * time.Minute
	// maxUnreadableCopyCount is the number of unreadable copies above which their disk counts as failed.
	maxUnreadableCopyCount = 1 << 16
	rereadInterval         = time.Second
	// The least time between two readmissions of a disk doubles from rereadInterval up to maxBackoffExponent times,
	// which bounds the recoveries that intermittent errors cause. It is reset after unreadableTimeout without one.
	maxBackoffExponent = 8
)

var (
	errCopyUnreadable = errors.New("copy is unreadable")
	errReadableAgain  = errors.New("data that a recovery has skipped is readable again")
)

// unreadableCopies is the set of indexed copies whose last read gave an I/O error. It outlives an engine.
type unreadableCopies struct {
	mutex sync.Mutex
	// failureTimes has the time of the first failed read.
	failureTimes map[block.Hash]time.Time
	// overflowCount counts the copies that did not fit, and scrubbedOverflowCount those before the last complete scrub.
	overflowCount, scrubbedOverflowCount atomic.Uint64
}

// addCopy returns how long the copy has been unreadable. It fails if the set is full.
func (u *unreadableCopies) addCopy(hash block.Hash) (duration time.Duration, isAdded bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if failureTime, exists := u.failureTimes[hash]; exists || len(u.failureTimes) == maxUnreadableCopyCount {
		return time.Since(failureTime), exists
	}
	u.failureTimes[hash] = time.Now()
	return 0, true
}

func (u *unreadableCopies) removeCopy(hash block.Hash) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.failureTimes, hash)
}

// ListUnreadable returns the blocks whose copy gave an I/O error. A put replaces such a copy. A block
// is listed until Verify finds it readable or absent, which it becomes after 10 minutes of errors.
func (s *Store) ListUnreadable() []block.Hash {
	s.unreadable.mutex.Lock()
	defer s.unreadable.mutex.Unlock()
	return slices.Collect(maps.Keys(s.unreadable.failureTimes))
}

// IsUnreadable reports whether ListUnreadable has hash.
func (s *Store) IsUnreadable(hash block.Hash) bool {
	s.unreadable.mutex.Lock()
	defer s.unreadable.mutex.Unlock()
	_, exists := s.unreadable.failureTimes[hash]
	return exists
}

func (s *Store) requestScrub() { s.resetSerial(&s.unreadable.overflowCount) }

// HasUnverifiedCopies reports whether a restart would forget copies that may be unreadable.
func (s *Store) HasUnverifiedCopies() bool { return s.NeedsScrub() || len(s.ListUnreadable()) > 0 }

// NeedsScrub reports whether a label, or more copies than ListUnreadable can hold, were unreadable, and no later scrub has completed.
func (s *Store) NeedsScrub() bool {
	return s.unreadable.overflowCount.Load() > s.unreadable.scrubbedOverflowCount.Load()
}

// HasSkippedData reports whether the disks may have blocks that Scan omits, because a disk or a sector is unreadable.
func (s *Store) HasSkippedData() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.engine == nil || !s.engine.packs.skippedDataDeadline.IsZero()
}

// recordFailedRead returns the error to report for an I/O error on a copy, while the rest of its disk works.
func (r *copyReader) recordFailedRead(p *pack, entry *indexEntry, cause error) error {
	cause = fmt.Errorf("read %s at offset %d: %w", p.getPath(), entry.location.offset, cause)
	duration, isAdded := r.unreadable.addCopy(entry.Hash)
	switch {
	case !isAdded:
		r.unreadable.overflowCount.Add(1)
		r.fail(p.disk.markUnreadable(cause))
		return fmt.Errorf("%w: %w", ErrUnavailable, cause)
	case duration >= unreadableTimeout:
		return fmt.Errorf("%w: %w", block.ErrCorrupt, cause)
	case duration == 0:
		p.disk.corruptCount.Add(1)
		r.recordLoss()
		r.updater.reportLoss(entry.Hash)
	}
	return fmt.Errorf("%w: %w: %w", ErrUnavailable, errCopyUnreadable, cause)
}

// findSkippedDataDeadline returns the time from which what the recovery of e has skipped counts as lost, or zero.
func (s *Store) findSkippedDataDeadline(e *engine) time.Time {
	switch {
	case len(e.disks.readable) == len(s.listDisks()) && len(e.packs.skippedSectors) == 0:
		s.skippedDataDeadline = time.Time{}
	case s.skippedDataDeadline.IsZero() || len(e.disks.readable) < s.readableDiskCount:
		s.skippedDataDeadline = time.Now().Add(unreadableTimeout)
	}
	s.readableDiskCount = len(e.disks.readable)
	return s.skippedDataDeadline
}

// rereadSkippedData repeats the recovery if a disk or sector that it has skipped becomes readable before the deadline.
func (s *Store) rereadSkippedData(e *engine) {
	for e.packs.checkAbsence() != nil && retry.Sleep(e.lifetime, rereadInterval) == nil {
		for _, d := range s.listDisks() {
			elapsed := time.Since(d.readmissionTime)
			if elapsed >= unreadableTimeout {
				d.readmissionCount = 0
			}
			if elapsed >= rereadInterval<<min(d.readmissionCount, maxBackoffExponent) && e.isReadableAgain(d) {
				d.readmissionCount, d.readmissionTime = d.readmissionCount+1, time.Now()
				d.setReadFailure(nil)
				e.fail(fmt.Errorf("%w: %s", errReadableAgain, d.directory))
			}
		}
	}
}

func (e *engine) isReadableAgain(d *disk) bool {
	if !slices.Contains(e.disks.readable, d) {
		_, err := d.readLabel()
		return err == nil && d.writeProbe() == nil
	}
	for p, offset := range e.packs.skippedSectors {
		if p.disk == d && p.readAt(make([]byte, 1), offset) == nil {
			return true
		}
	}
	return false
}
