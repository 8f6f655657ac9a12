package logstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// fileCheckInterval separates the checks of the disk, and the attempts to replace damaged ones.
const fileCheckInterval = 2 * time.Second

// isUnreadable reports whether err means that the disk has failed a read, or that the file was truncated.
func isUnreadable(err error) bool { return fileio.IsMediaError(err) || errors.Is(err, io.EOF) }

// markFileLost makes HasDamagedFile true until the batches of file are copied or published. Their segments stay
// complete: an I/O error can pass, and the descriptor of a deleted file still reads.
func (s *Store) markFileLost(file *logFile, cause error) {
	s.mutex.Lock()
	if file.lossError != nil || file.isDeleted {
		s.mutex.Unlock()
		return
	}
	file.lossError, file.lossTime, file.isDamaged = cause, time.Now(), true
	hasLiveBatch := file.liveBytes > 0
	s.mutex.Unlock()
	s.config.Logger.Error("replacing a lost log file", "file", file.path, "has_unpublished_records", hasLiveBatch, "error", cause)
}

// recordReadError returns the error to report for an I/O error in file.
func (s *Store) recordReadError(file *logFile, err error) error {
	s.markFileLost(file, err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if file.lossError != nil && time.Since(file.lossTime) >= mediaErrorTimeout {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	return err
}

// HasDamagedFile reports whether a file remains whose batches are no copies, and that the next start would take for a loss of all earlier segments.
func (s *Store) HasDamagedFile() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		if file.isDamaged {
			return true
		}
	}
	return slices.ContainsFunc(s.unreadableFiles, func(file *unreadableFile) bool { return file.loaded != nil && file.loaded.liveBytes > 0 })
}

func (s *Store) isFileDamaged(file *logFile) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return file.isDamaged
}

// checkLink marks file as lost if another program has deleted, replaced or truncated it. It returns the cause of any loss of file.
func (s *Store) checkLink(file *logFile) error {
	if err := fileio.CheckLink(s.config.FS, file.path, file.identity, file.size); err != nil {
		s.markFileLost(file, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return file.lossError
}

func (s *Store) checkAllLinks() {
	for _, file := range s.listAllFiles() {
		_ = s.checkLink(file) // The file is marked as lost.
	}
}

// runFileReplacer deletes each damaged file once its batches are relocated or published.
func (s *Store) runFileReplacer() {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for s.waitForFileCheck() {
		if !s.HasDamagedFile() {
			continue
		}
		err := s.eraseFiles(context.Background(), s.isFileDamaged)
		if err != nil && !errors.Is(err, ErrClosed) {
			failureLog.Do(func() { s.config.Logger.Warn("cannot replace a damaged log file yet", "error", err) })
		}
	}
}

func (s *Store) waitForFileCheck() (isRunning bool) {
	select {
	case <-time.After(fileCheckInterval):
		return true
	case <-s.closing:
		return false
	}
}
