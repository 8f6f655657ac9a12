package logstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	maxQueuedGroups = 64
	maxIdleGroups   = 8
	// The groups that each lane has in flight. More small ones only add syncs. See journal/commit-lane-member.md.
	maxSmallWriteCount, maxBulkWriteCount = 2, 4
)

// committer keeps small batches and bulk records in separate lanes, so that no commit shares a file or a sync with bulk bytes.
// shared.mutex guards it.
type committer struct {
	*shared
	index       *index
	table       *fileTable
	small, bulk *lane
	idleGroups  []*group
	turnover    turnoverMeter
	// commitError is the result of the last group.
	commitError error
}

func newCommitter(table *fileTable) *committer {
	c := &committer{shared: table.shared, index: table.index, table: table}
	c.small = &lane{committer: c, maxWriteCount: maxSmallWriteCount}
	c.bulk = &lane{committer: c, maxWriteCount: maxBulkWriteCount, isBulk: true}
	return c
}

func (c *committer) takeIdleGroupLocked(capacity int) (taken *group) {
	count := len(c.idleGroups)
	if count == 0 {
		taken = new(group)
	} else {
		taken, c.idleGroups = c.idleGroups[count-1], c.idleGroups[:count-1]
	}
	taken.sectors = fileio.GetDirectBuffer(capacity)
	return taken
}

func (c *committer) releaseGroupLocked(released *group) {
	released.sectors.Release()
	if len(c.idleGroups) < maxIdleGroups {
		clear(released.entries)
		*released = group{entries: released.entries[:0]}
		c.idleGroups = append(c.idleGroups, released)
	}
}

func (c *committer) wakeLanesLocked() {
	c.small.wakeLocked()
	c.bulk.wakeLocked()
}

// selectBulkLaneLocked lets bulk records share the file of the commits while the disk has no room for another.
func (c *committer) selectBulkLaneLocked() *lane {
	if c.table.allocationErr == nil || c.bulk.hasFileLocked() {
		return c.bulk
	}
	return c.small
}

func (c *committer) checkAdmissionLocked(target *lane, maxLiveBytes int64) error {
	switch err := c.checkUsableLocked(); {
	case err != nil:
		return err
	case c.index.liveBytes >= maxLiveBytes:
		return ErrFull
	case len(target.queue) >= maxQueuedGroups:
		return ErrBusy
	}
	return nil
}

// isOnLastFileLocked reports whether further appends could take the room that opens, recoveries and relocations need.
func (c *committer) isOnLastFileLocked() bool {
	return errors.Is(c.table.allocationErr, unix.ENOSPC) &&
		c.table.countSpareFilesLocked().bytes <= int64(max(0, len(c.small.queue)+len(c.bulk.queue)-1))*MinFileSize
}

// appendLocked is Store.Append for a writable segment. It releases the mutex while it copies a large batch.
func (c *committer) appendLocked(target *segment, batch Batch, done func(error)) (mustStartCommit bool, err error) {
	selected, isSmall := c.small, len(batch.Body) <= MaxSmallBodySize && !batch.IsBulk
	if !isSmall {
		selected = c.selectBulkLaneLocked()
	}
	if err := c.checkAdmissionLocked(selected, c.config.MaxLiveBytes); err != nil {
		return false, err
	}
	if c.isOnLastFileLocked() {
		return false, ErrFull
	}
	isScheduled, isLarge := len(selected.queue) > 0, len(batch.Body) > MaxSmallBodySize
	if isLarge {
		selected.enqueueLargeBatchLocked(target, batch, done)
	} else if queued := selected.enqueueBatchLocked(target, batch, done); isSmall && queued.firstSmallTime.IsZero() {
		queued.firstSmallTime = time.Now()
	}
	if selected.hasFileLocked() && selected.file.supportsSyncedWrites {
		return isLarge || !isScheduled && selected.hasFreeSlotLocked(), nil
	}
	c.wakeLanesLocked()
	return false, nil
}

// commitBatches stores batches in target and waits for their sync.
func (c *committer) commitBatches(ctx context.Context, target *segment, batches []Batch, maxLiveBytes int64) error {
	results := make(chan error, len(batches))
	done := func(err error) { results <- err }
	c.mutex.Lock()
	selected := c.selectBulkLaneLocked()
	if err := c.checkAdmissionLocked(selected, maxLiveBytes); err != nil {
		c.mutex.Unlock()
		return err
	}
	for _, batch := range batches {
		selected.enqueueBatchLocked(target, batch, done)
	}
	selected.wakeLocked()
	c.mutex.Unlock()
	return waitForResults(ctx, results, len(batches))
}

// probeCommits waits for the queued commits. After a failure it commits an empty entry, because writers avoid a failed member.
func (c *committer) probeCommits() error {
	results, count := make(chan error, 3), 0
	c.mutex.Lock()
	for _, probed := range []*lane{c.small, c.bulk} {
		if groups := slices.Concat(probed.inFlight, probed.queue); len(groups) > 0 {
			last := groups[len(groups)-1]
			last.waiters, count = append(last.waiters, func(error) { results <- nil }), count+1
		}
	}
	if !c.isClosed && (isDiskFailure(c.commitError) || isDiskFailure(c.table.allocationErr)) {
		c.small.enqueueBatchLocked(new(segment), Batch{}, func(err error) { results <- err })
		count++
	}
	c.wakeLanesLocked()
	c.mutex.Unlock()
	return waitForResults(context.Background(), results, count)
}

func isDiskFailure(err error) bool { return err != nil && !errors.Is(err, unix.ENOSPC) }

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
