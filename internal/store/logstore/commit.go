package logstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// Committers write the groups that need a new file or blocking calls. Commits are
// serial. With two committers, one starts the next write while the other sends replies.
const committerCount = 2

func (s *Store) wakeCommitterLocked() {
	if s.isClosed {
		s.groupQueued.Broadcast()
	} else if !s.isCommitting && len(s.queue) > 0 {
		s.groupQueued.Signal()
	}
}

// dequeueGroupLocked acquires the exclusive right to commit, which finishCommit releases.
func (s *Store) dequeueGroupLocked() *group {
	next := s.queue[0]
	next.startTime = time.Now()
	s.queue, s.isCommitting = slices.Delete(s.queue, 0, 1), true
	return next
}

// scheduleCommitLocked returns a group that the caller must pass to startAsyncCommit, or else
// leaves the queue to the current commit or to a committer.
func (s *Store) scheduleCommitLocked() *group {
	if s.canStartAsyncCommitLocked() {
		return s.dequeueGroupLocked()
	}
	s.wakeCommitterLocked()
	return nil
}

func (s *Store) canStartAsyncCommitLocked() bool {
	return !s.isCommitting && len(s.queue) > 0 && len(s.queue[0].buffer) > 0 &&
		s.activeFile.hasRoomFor(len(s.queue[0].buffer)) && s.activeFile.supportsSyncedWrites && !defect.IsEnabled(defect.SkipLogSync)
}

// StartCommit submits the queued appends. It blocks as fileio.StartSyncedWrite does, in at most one call at a time.
func (s *Store) StartCommit() {
	s.mutex.Lock()
	next := s.scheduleCommitLocked()
	s.mutex.Unlock()
	if next != nil {
		s.startAsyncCommit(next)
	}
}

// startAsyncCommit commits a group with no thread waiting for the disk. If the
// kernel refuses that, the committers write this group and the rest of the file.
func (s *Store) startAsyncCommit(current *group) {
	data, release := s.encodeGroup(current)
	s.workers.Add(1)
	finish := func(err error) {
		defer s.workers.Done()
		s.finishCommit(current, s.recordWrite(current, err))
	}
	continueCommit := func(err error) {
		release()
		if err != nil {
			finish(err)
		} else {
			s.startCountCommit(current, finish)
		}
	}
	if fileio.StartSyncedWrite(s.activeFile.handle, data, s.activeFile.writeOffset, continueCommit) {
		return
	}
	release()
	s.workers.Done()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeFile.supportsSyncedWrites = false
	s.queue, s.isCommitting = slices.Insert(s.queue, 0, current), false
	s.wakeCommitterLocked()
}

func (s *Store) runCommitter() {
	for current := s.waitForGroup(); current != nil; current = s.waitForGroup() {
		s.finishCommit(current, s.writeGroup(current))
	}
}

// waitForGroup returns nil when the store is closed and all groups are committed.
func (s *Store) waitForGroup() *group {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isCommitting || len(s.queue) == 0 {
		if s.isClosed && !s.isCommitting {
			return nil
		}
		s.groupQueued.Wait()
	}
	return s.dequeueGroupLocked()
}

// writeGroup syncs a group to the active file with blocking calls.
func (s *Store) writeGroup(current *group) error {
	if len(current.entries) == 0 {
		return nil
	}
	if !s.activeFile.hasRoomFor(len(current.buffer)) {
		if s.activeFile != nil {
			_ = s.checkLink(s.activeFile) // It marks a lost file, which this group does not use.
		}
		if err := s.rotateFile(); err != nil {
			return err
		}
	}
	data, release := s.encodeGroup(current)
	_, err := s.activeFile.handle.WriteAt(data, s.activeFile.writeOffset)
	release()
	if err == nil && !defect.IsEnabled(defect.SkipLogSync) {
		err = s.activeFile.handle.SyncData()
	}
	if err == nil {
		err = s.commitCount(current)
	}
	return s.recordWrite(current, err)
}

// encodeGroup returns the bytes for the active file. Each group starts
// on a page of its own, so a torn write cannot damage an earlier one.
func (s *Store) encodeGroup(current *group) (data []byte, release func()) {
	current.writeLength = s.padding.computeWriteLength(len(current.buffer), s.activeFile.sectorSize)
	padded := current.buffer[:current.writeLength]
	clear(padded[len(current.buffer):])
	for _, queued := range current.entries {
		stampEntry(padded[queued.location.offset:][:queued.location.size], s.activeFile.salt, s.activeFile.entryCount)
	}
	return makeContiguous(padded)
}

// recordWrite logs or counts the outcome of a group's write and sync. It fails a commit to a lost file.
func (s *Store) recordWrite(current *group, err error) error {
	if err == nil {
		err = s.checkLink(s.activeFile)
	}
	if file := s.activeFile; err != nil {
		s.config.Logger.Error("log commit failed", "file", file.path, "offset", file.writeOffset, "error", err)
		return fmt.Errorf("commit to %s at offset %d: %w", file.path, file.writeOffset, err)
	}
	s.metrics.writtenBytes.Add(float64(current.writeLength))
	duration := time.Since(current.startTime)
	s.padding.recordCommit(len(current.buffer), duration)
	if !current.firstSmallTime.IsZero() {
		s.config.Scheduler.ObserveLatency(scheduling.StageLogMember, time.Since(current.firstSmallTime))
	}
	s.metrics.commitSeconds.Observe(duration.Seconds())
	s.metrics.slowCommits.ObserveDuration(current.startTime, duration)
	return nil
}

// finishCommit indexes a synced group, starts the next one, and runs the waiters.
func (s *Store) finishCommit(current *group, err error) {
	s.mutex.Lock()
	if file := s.activeFile; file != nil {
		file.usedSize = max(file.usedSize, min(file.size, file.writeOffset+int64(alignUp(len(current.buffer)))))
	}
	if len(current.entries) > 0 {
		s.commitError = err
	}
	if err != nil {
		// The written range has unknown content now, and a second fsync would not report that.
		s.retireActiveFileLocked()
		s.metrics.commitFailures.Inc()
	} else if len(current.entries) > 0 {
		s.indexGroupLocked(current)
	}
	if file := s.activeFile; file != nil && (file == s.erasedFile || file.isDamaged) {
		s.retireActiveFileLocked()
	}
	waiters := current.waiters
	if len(s.idleGroups) < maxIdleGroups {
		clear(current.entries)
		*current = group{buffer: current.buffer[:0], entries: current.entries[:0]}
		s.idleGroups = append(s.idleGroups, current)
	}
	s.isCommitting = false
	next := s.scheduleCommitLocked()
	s.mutex.Unlock()
	if next != nil {
		s.startAsyncCommit(next)
	}
	for _, done := range waiters {
		done(err)
	}
}

func (s *Store) indexGroupLocked(synced *group) {
	file := s.activeFile
	for _, queued := range synced.entries {
		if queued.location.end > queued.location.first {
			queued.location.file = file
			queued.location.offset += int32(file.writeOffset)
			s.insertLocationLocked(queued.segment, queued.location)
		}
	}
	file.writeOffset += int64(alignUp(len(synced.buffer)))
	file.entryCount += uint32(len(synced.entries))
	file.synced = syncedEntries{salt: file.salt, count: file.entryCount}
}
