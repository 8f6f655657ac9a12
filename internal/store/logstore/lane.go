package logstore

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// lane writes a queue of groups to one file at a time, and acknowledges them in order. shared.mutex guards it.
type lane struct {
	*committer
	isBulk bool
	// maxWriteCount bounds the groups in flight.
	maxWriteCount   int
	queue, inFlight []*group
	// file takes the next group while it is active.
	file    *logFile
	padding paddingSelector
}

// reserveEntryLocked adds batch to the last queued group, or to a new one. The caller encodes it at the stream offset position.
func (l *lane) reserveEntryLocked(target *segment, batch Batch, done func(error)) (last *group, position int) {
	size := entryHeaderSize + len(batch.Body)
	if len(l.queue) == 0 || !l.queue[len(l.queue)-1].canAdd(size) {
		capacity := groupCapacity
		if len(l.queue) == 0 && l.hasFreeSlotLocked() { // The group will hardly grow, and contiguous memory is scarce.
			capacity = max(minGroupCapacity, alignUp(new(group).computeLength(size)))
		}
		l.queue = append(l.queue, l.takeIdleGroupLocked(capacity))
	}
	last = l.queue[len(l.queue)-1]
	position, last.streamSize = last.streamSize, last.streamSize+size
	last.entries = append(last.entries, queuedEntry{target, l.index.locateBatch(batch, nil, position+entryHeaderSize)})
	last.waiters = append(last.waiters, done)
	target.pendingCount++
	return last, position
}

func (l *lane) enqueueBatchLocked(target *segment, batch Batch, done func(error)) *group {
	last, position := l.reserveEntryLocked(target, batch, done)
	encodeEntry(last.sectors.Bytes, position, entry{target.volume, target.id, batch})
	return last
}

// enqueueLargeBatchLocked releases the mutex during the copy, so that no commit waits for it. The caller must then start the group.
func (l *lane) enqueueLargeBatchLocked(target *segment, batch Batch, done func(error)) {
	last, position := l.reserveEntryLocked(target, batch, done)
	last.isEncoding = true
	l.workers.Add(1)
	defer l.workers.Done()
	l.mutex.Unlock()
	encodeEntry(last.sectors.Bytes, position, entry{target.volume, target.id, batch})
	l.mutex.Lock()
	if last.isEncoding = false; l.isClosed {
		l.wakeLanesLocked()
	}
}

// hasFreeSlotLocked reports whether another group may start. Otherwise the completion of one in flight starts it.
func (l *lane) hasFreeSlotLocked() bool {
	if len(l.inFlight) == 0 {
		return true
	}
	// Concurrent blocking syncs could take each other's error, and the end of an unwritten file must not be written out of order.
	last := l.inFlight[len(l.inFlight)-1]
	return len(l.inFlight) < l.maxWriteCount && last.file != nil && last.file.supportsSyncedWrites && !last.record.IsUnwritten
}

// dequeueGroupLocked returns the next group, which the caller must pass to startGroup, or nil if it has to wait.
func (l *lane) dequeueGroupLocked() *group {
	if len(l.queue) == 0 || l.queue[0].isEncoding || !l.hasFreeSlotLocked() {
		return nil
	}
	next := l.queue[0]
	length := next.computeLength(0)
	next.startTime = time.Now()
	if !l.hasFileLocked() || !l.file.hasRoomFor(length) {
		l.releaseFileLocked()
		l.file = l.table.activateFileLocked(l.isBulk)
	}
	if l.file == nil && !l.isBulk && l.table.allocationErr != nil && l.bulk.hasFileLocked() && l.bulk.file.hasRoomFor(length) {
		if len(l.bulk.inFlight) > 0 {
			return nil // Their completion wakes this lane.
		}
		l.file = l.bulk.file
	}
	switch file := l.file; {
	case file != nil:
		file.lane = l
		// A write that ends within an unwritten block waits for the disk in its submission.
		next.usesPages = file.record.IsUnwritten || l.padding.selectPages(length, l.config.Scheduler.IsCongested())
		if next.writeLength = alignUp(length); !next.usesPages {
			next.writeLength = (length + file.writeUnit - 1) / file.writeUnit * file.writeUnit
		}
		next.file, next.record, next.offset, next.syncedEnd = file, file.record, file.writeOffset, file.syncedEnd
		file.writeOffset, file.dirtyEnd = next.getEndOffset(), max(file.dirtyEnd, next.getEndOffset())
		file.writeCount++
		l.turnover.recordGroup(&l.config, next.startTime, alignUp(length))
	case l.table.allocationErr == nil && !l.isClosed:
		return nil // The allocator wakes the lanes.
	case l.isBulk: // The file of the commits may have room.
		l.small.queue, l.queue = append(l.small.queue, l.queue...), nil
		l.small.wakeLocked()
		return nil
	case l.isClosed:
		next.err = ErrClosed
	default:
		next.err = fmt.Errorf("%w: %w", ErrFull, l.table.allocationErr)
	}
	l.queue, l.inFlight = slices.Delete(l.queue, 0, 1), append(l.inFlight, next)
	l.reportPendingCommitLocked()
	l.workers.Add(1)
	return next
}

// reportPendingCommitLocked follows each change of l.inFlight, so that the scheduler notices a stall before its end.
func (l *lane) reportPendingCommitLocked() {
	if l.isBulk {
		return
	}
	var startTime time.Time
	if len(l.inFlight) > 0 {
		startTime = l.inFlight[0].startTime
	}
	l.config.Scheduler.SetPendingCommitTime(startTime)
}

// hasFileLocked is false once l.file was retired, also if the other lane has activated it again.
func (l *lane) hasFileLocked() bool {
	return l.file != nil && l.file.state == fileActive && l.file.lane == l
}

func (l *lane) releaseFileLocked() {
	if l.hasFileLocked() {
		l.table.retireFileLocked(l.file)
	}
	l.file = nil
}

// wakeLocked starts the groups that can start, on other goroutines.
func (l *lane) wakeLocked() {
	for next := l.dequeueGroupLocked(); next != nil; next = l.dequeueGroupLocked() {
		go l.startGroup(next)
	}
}

// startCommit starts the next group of l on the calling goroutine, and all others on new ones.
func (l *lane) startCommit() {
	l.mutex.Lock()
	next := l.dequeueGroupLocked()
	l.wakeLanesLocked()
	l.mutex.Unlock()
	if next != nil {
		l.startGroup(next)
	}
}

func (l *lane) startGroup(started *group) {
	started.startWrite(func(err error) { l.finishGroup(started, err) })
}

// finishGroup acknowledges the completed groups that no earlier one precedes, after it has started the next.
func (l *lane) finishGroup(finished *group, err error) {
	defer l.workers.Done()
	if err != nil && finished.file != nil {
		l.config.Logger.Error("log commit failed", "file", finished.file.path, "offset", finished.offset, "error", err)
		err = fmt.Errorf("commit to %s at offset %d: %w", finished.file.path, finished.offset, err)
	}
	l.mutex.Lock()
	finished.isDone, finished.err = true, err
	var buffer [maxBulkWriteCount]groupResult
	results := buffer[:0]
	for len(l.inFlight) > 0 && l.inFlight[0].isDone {
		results = append(results, l.completeGroupLocked(l.inFlight[0]))
		l.inFlight = slices.Delete(l.inFlight, 0, 1)
	}
	l.reportPendingCommitLocked()
	var next *group
	if !l.isBulk { // The checksums of bulk records must not delay the event loop.
		next = l.dequeueGroupLocked()
	}
	l.wakeLanesLocked()
	l.mutex.Unlock()
	if next != nil {
		l.startGroup(next)
	}
	for index := range results {
		l.reportResult(&results[index])
	}
}

// groupResult is what remains of a completed group.
type groupResult struct {
	waiters                   []func(error)
	err                       error
	startTime, firstSmallTime time.Time
	writeLength               int
}

func (l *lane) completeGroupLocked(completed *group) groupResult {
	if file := completed.file; file != nil {
		file.writeCount--
		file.writeError = cmp.Or(file.writeError, completed.err)
		if completed.err = cmp.Or(file.writeError, file.lossError); completed.err != nil {
			// The written range has unknown content now, and a second sync would not report that.
			file.validEnd = min(file.validEnd, completed.offset)
			l.table.retireFileLocked(file)
		} else {
			file.syncedEnd, file.validEnd = completed.getEndOffset(), max(file.validEnd, completed.getEndOffset())
			if !completed.record.IsUnwritten {
				l.padding.recordCommit(completed.computeLength(0), completed.usesPages, time.Since(completed.startTime))
			}
		}
		defer l.index.reportIfUnusedLocked(file)
	}
	for _, queued := range completed.entries {
		if completed.err == nil && queued.location.end > queued.location.first {
			queued.location.file = completed.file
			queued.location.offset += int32(convertToStreamOffset(completed.offset))
			l.index.insertLocationLocked(queued.segment, queued.location)
		}
		if queued.segment.pendingCount--; queued.segment.pendingCount == 0 {
			completed.waiters, queued.segment.idleWaiters = append(completed.waiters, queued.segment.idleWaiters...), nil
		}
	}
	l.commitError = completed.err
	result := groupResult{completed.waiters, completed.err, completed.startTime, completed.firstSmallTime, completed.writeLength}
	l.releaseGroupLocked(completed)
	return result
}

func (l *lane) reportResult(result *groupResult) {
	if result.err != nil {
		l.metrics.commitFailures.Inc()
	} else {
		now := time.Now()
		duration := now.Sub(result.startTime)
		l.metrics.writtenBytes.Add(float64(result.writeLength))
		l.metrics.commitSeconds.Observe(duration.Seconds())
		l.metrics.slowCommits.ObserveDuration(result.startTime, duration)
		if !result.firstSmallTime.IsZero() {
			l.config.Scheduler.ObserveLatency(scheduling.StageLogMember, now.Sub(result.firstSmallTime))
		}
	}
	for _, done := range result.waiters {
		done(result.err)
	}
}
