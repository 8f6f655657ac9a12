package logstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// backgroundChunkSize bounds the data that a commit can find ahead of it in the device's queue.
	backgroundChunkSize = 64 << 10
	// erasePollInterval separates the checks of a file that a commit, a read or the allocator is using.
	erasePollInterval = 2 * time.Millisecond
)

// maintainer relocates, erases, scrubs and replaces files.
type maintainer struct {
	*reader
	committer *committer
	eraseLock *semaphore.Weighted
	// flow paces erasures and scrubs.
	flow *scheduling.Flow
}

func newMaintainer(batches *reader, commits *committer) *maintainer {
	return &maintainer{batches, commits, semaphore.NewWeighted(1), batches.config.Scheduler.NewFlow(scheduling.ClassMaintenance)}
}

// EraseDiscarded overwrites with filler every batch that was trimmed or dropped before the call,
// also by an earlier process. It first copies the live batches of such a file to another one.
func (s *Store) EraseDiscarded(ctx context.Context) error {
	return s.runUnlessStalled(ctx, func(ctx context.Context) error {
		return errors.Join(s.CheckUnreadableFiles(), s.maintainer.eraseFiles(ctx, func(*logFile) bool { return true }))
	})
}

// runFileReplacer deletes each damaged file once its batches are relocated or published.
func (m *maintainer) runFileReplacer() {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for wake := m.wakeReplacer; m.waitForFileCheck(wake); {
		var err error
		if len(m.listFiles(func(file *logFile) bool { return file.isDamaged })) > 0 {
			err = m.eraseFiles(context.Background(), m.isFileDamaged)
		}
		if wake = m.wakeReplacer; err != nil && !errors.Is(err, ErrClosed) {
			wake = nil
			failureLog.Do(func() { m.config.Logger.Warn("cannot replace a damaged log file yet", "error", err) })
		}
	}
}

func (m *maintainer) isFileDamaged(file *logFile) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return file.isDamaged
}

// eraseFiles takes the files with live batches last, because those are usually trimmed before their turn.
func (m *maintainer) eraseFiles(ctx context.Context, isSelected func(*logFile) bool) error {
	if err := m.eraseLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer m.eraseLock.Release(1)
	var used []*logFile
	unused := m.listFiles(func(file *logFile) bool {
		if !file.isUnused() {
			used = append(used, file)
		}
		return file.isUnused()
	})
	var failures error
	for _, file := range slices.Concat(unused, used) {
		if err := m.checkRunning(ctx); err != nil {
			return err
		}
		if !isSelected(file) {
			continue
		}
		if err := m.eraseFile(ctx, file); err != nil {
			failures = errors.Join(failures, fmt.Errorf("erase %s: %w", file.path, err))
		}
	}
	return failures
}

func (m *maintainer) eraseFile(ctx context.Context, file *logFile) error {
	defer m.setErasedFile(nil)
	m.setErasedFile(file)
	for {
		var err error
		switch m.claimFile(file) {
		case claimSucceeded:
			return m.overwriteFile(ctx, file)
		case claimNotNeeded:
			return nil
		case claimNeedsRelocation:
			err = m.relocateFile(ctx, file, m.flow)
		case claimMustWait:
			err = retry.Sleep(ctx, erasePollInterval)
		}
		// A corrupt entry is discarded, so the next relocation continues after it.
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if err := m.checkRunning(ctx); err != nil {
			return err
		}
	}
}

func (m *maintainer) setErasedFile(file *logFile) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.erasedFile = file
	notify.Send(m.wakeAllocator)
}

type claimResult int

const (
	claimSucceeded claimResult = iota
	claimNotNeeded
	claimNeedsRelocation
	claimMustWait
)

// claimFile retires m.erasedFile, and claims it once nothing uses it.
func (m *maintainer) claimFile(file *logFile) claimResult {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.retireFileLocked(file)
	switch {
	case file.isDeleted && !slices.Contains(m.files, file):
		return claimNotNeeded
	case file.liveBytes > 0 && file.writeCount == 0:
		return claimNeedsRelocation
	case file.state == fileClaimed || !file.isUnused():
		return claimMustWait
	case file.isUndecided || file.dirtyEnd == 0 && !file.isDamaged:
		return claimNotNeeded
	}
	m.freeRecordLocked(file)
	file.state = fileClaimed
	notify.Send(m.wakeAllocator)
	return claimSucceeded
}

// overwriteFile erases a claimed file, and makes it a free one. It deletes a file that is damaged or that it cannot overwrite.
func (m *maintainer) overwriteFile(ctx context.Context, file *logFile) error {
	if m.isFileDamaged(file) {
		return m.deleteFile(file)
	}
	err := m.storeSuperblock(false)
	if err == nil {
		err = file.writeFiller(0, file.dirtyEnd, backgroundChunkSize, func(chunk []byte, offset int) error {
			return m.runPaced(ctx, func() error { return file.writeChunk(chunk, offset) })
		})
		if err != nil && m.checkRunning(ctx) == nil {
			m.config.Logger.Error("cannot erase log file", "file", file.path, "error", err)
			return m.deleteFile(file)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if file.state = fileFree; err == nil {
		file.validEnd, file.dirtyEnd = max(file.validEnd, file.dirtyEnd), 0
	}
	return err
}

// runPaced runs one disk operation of an erasure or a scrub.
func (m *maintainer) runPaced(ctx context.Context, operation func() error) error {
	if err := m.flow.Acquire(ctx, backgroundChunkSize); err != nil {
		return err
	}
	defer m.stalls.TrackOperation(m.config.Directory)()
	if err := operation(); err != nil {
		return err
	}
	return m.checkRunning(ctx)
}
