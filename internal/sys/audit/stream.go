package audit

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/internal/sys/logoutput"
)

// stream is a bounded series of rotated files.
type stream struct {
	writes logoutput.Runner

	mutex    sync.Mutex
	isClosed bool
	file     *lumberjack.Logger
	// currentFile is the file whose directory entry is synced. It is nil if the file may end in a torn line.
	currentFile os.FileInfo
}

// appendRecord returns after record is written and, if isSynced, durable. Concurrent syncs overlap.
func (s *stream) appendRecord(record Record, isSynced bool) error {
	line, err := json.Marshal(record)
	if err != nil {
		return err
	}
	file, err := s.writeLine(append(line, '\n'))
	if err != nil {
		return err
	}
	if isSynced {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// writeLine returns the open file that has line, which a later call may rotate.
func (s *stream) writeLine(line []byte) (*os.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, os.ErrClosed
	}
	directory, previous := filepath.Dir(s.file.Filename), s.currentFile
	if s.currentFile = nil; previous == nil {
		// Closing makes lumberjack reopen a file that was deleted. It would create the directory with mode 0755.
		if err := errors.Join(s.file.Close(), os.MkdirAll(directory, 0o700)); err != nil {
			return nil, err
		}
		line = append([]byte{'\n'}, line...)
	}
	if _, err := s.file.Write(line); err != nil {
		return nil, err
	}
	current, err := os.Stat(s.file.Filename)
	if err == nil && !os.SameFile(current, previous) {
		err = errors.Join(fileio.SyncDirectory(vfs.Default, directory), fileio.SyncDirectory(vfs.Default, filepath.Dir(directory)))
	}
	if err != nil {
		return nil, err
	}
	s.currentFile = current
	return os.Open(s.file.Filename)
}

// closeFile also fails the deferred writes, which would otherwise reopen the file.
func (s *stream) closeFile() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	return s.file.Close()
}
