package logstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// backgroundChunkSize bounds the data that a commit can find ahead of it in the device's queue.
	backgroundChunkSize = 64 << 10
	// erasePollInterval separates the checks of a file that a commit, a read or the allocator is using.
	erasePollInterval = 2 * time.Millisecond
)

// EraseDiscarded overwrites with zeros every batch that was trimmed or dropped before the call,
// also by an earlier process. It first copies the live batches of such a file to another one.
func (s *Store) EraseDiscarded(ctx context.Context) error {
	return s.runUnlessStalled(ctx, s.eraseAllFiles)
}

func (s *Store) eraseAllFiles(ctx context.Context) error {
	return errors.Join(s.checkUnreadableNames(ctx), s.eraseFiles(ctx, func(*logFile) bool { return true }))
}

func (s *Store) eraseFiles(ctx context.Context, isSelected func(*logFile) bool) error {
	if err := s.eraseLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.eraseLock.Release(1)
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return ErrClosed
	}
	s.workers.Add(1)
	defer s.workers.Done()
	files := s.listFilesLocked()
	s.mutex.Unlock()
	var failures error
	for _, file := range files {
		if err := s.checkRunning(ctx); err != nil {
			return err
		}
		if !isSelected(file) {
			continue
		}
		if err := s.eraseFile(ctx, file); err != nil {
			failures = errors.Join(failures, fmt.Errorf("erase %s: %w", file.path, err))
		}
	}
	return failures
}

// listFilesLocked puts the files with live batches last, because those are usually trimmed before their turn.
func (s *Store) listFilesLocked() []*logFile {
	files := slices.Concat(s.spareFiles, []*logFile{s.recycledFile}, s.retiredFiles, []*logFile{s.activeFile})
	return slices.DeleteFunc(files, func(file *logFile) bool { return file == nil })
}

func (s *Store) eraseFile(ctx context.Context, file *logFile) error {
	defer s.setErasedFile(nil)
	s.setErasedFile(file)
	for {
		var err error
		switch s.claimFile(file) {
		case claimSucceeded:
			return s.zeroFile(ctx, file)
		case claimNotNeeded:
			return nil
		case claimNeedsRelocation:
			err = s.relocateFile(ctx, file, s.maintenance)
		case claimMustWait:
			err = retry.Sleep(ctx, erasePollInterval)
		}
		// A corrupt entry is discarded, so the next relocation continues after it.
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if err := s.checkRunning(ctx); err != nil {
			return err
		}
	}
}

func (s *Store) setErasedFile(file *logFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.erasedFile = file
	notify.Send(s.wakeAllocator)
}

type claimResult int

const (
	claimSucceeded claimResult = iota
	claimNotNeeded
	claimNeedsRelocation
	claimMustWait
)

// claimFile removes s.erasedFile from the spare or retired files, or starts to retire it.
func (s *Store) claimFile(file *logFile) claimResult {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case file == s.activeFile:
		if !s.isClosed {
			s.enqueueBarrierLocked(func(error) {}) // finishCommit retires the file.
		}
		return claimMustWait
	case file.liveBytes > 0:
		return claimNeedsRelocation
	case file == s.recycledFile || file.readerCount > 0:
		return claimMustWait
	case file.usedSize <= pageSize && !file.isDamaged:
		return claimNotNeeded
	}
	for _, files := range []*[]*logFile{&s.spareFiles, &s.retiredFiles} {
		if index := slices.Index(*files, file); index >= 0 {
			*files = slices.Delete(*files, index, index+1)
			notify.Send(s.wakeAllocator)
			return claimSucceeded
		}
	}
	return claimNotNeeded // The allocator has deleted it.
}

// zeroFile erases a claimed file, and makes it a spare one. It deletes a file that is damaged or that it cannot overwrite.
func (s *Store) zeroFile(ctx context.Context, file *logFile) error {
	// Under the old salt, a crash would leave a gap between entries, which is corruption.
	if s.isFileDamaged(file) || file.resetHeader() != nil {
		return s.deleteFile(file)
	}
	err := s.writeZeros(ctx, file)
	if err != nil && s.checkRunning(ctx) == nil {
		s.config.Logger.Error("cannot erase log file", "file", file.path, "error", err)
		return s.deleteFile(file)
	}
	if err == nil {
		file.usedSize = 0
	}
	s.addSpareFile(file)
	return err
}

func (s *Store) writeZeros(ctx context.Context, file *logFile) error {
	zeros := fileio.GetDirectBuffer(backgroundChunkSize)
	defer zeros.Release()
	clear(zeros.Bytes)
	for offset := int64(pageSize); offset < file.usedSize; offset += backgroundChunkSize {
		err := s.runPaced(ctx, func() error {
			_, err := file.handle.WriteAt(zeros.Bytes[:min(backgroundChunkSize, file.usedSize-offset)], offset)
			return err
		})
		if err != nil {
			return err
		}
	}
	return file.handle.SyncData()
}

// runPaced runs one disk operation of an erasure or a scrub.
func (s *Store) runPaced(ctx context.Context, operation func() error) error {
	if err := s.maintenance.Acquire(ctx, backgroundChunkSize); err != nil {
		return err
	}
	defer s.stalls.TrackOperation(s.config.Directory)()
	if err := operation(); err != nil {
		return err
	}
	return s.checkRunning(ctx)
}

// checkRunning fails once ctx has ended or the store is closing.
func (s *Store) checkRunning(ctx context.Context) error {
	select {
	case <-s.closing:
		return ErrClosed
	default:
		return context.Cause(ctx)
	}
}
