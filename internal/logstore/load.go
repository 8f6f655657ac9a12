package logstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/varve-storage/varve/internal/fileio"
)

// loadDirectory rebuilds the index from the files. It runs before any other goroutine uses the store.
func (s *Store) loadDirectory() error {
	fileSystem, directory := s.config.FS, s.config.Directory
	if err := s.lockDirectory(); err != nil {
		return err
	}
	history, err := s.readHistory()
	if err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if strings.HasSuffix(name, temporarySuffix) {
			if err := fileSystem.Remove(path); err != nil {
				return err
			}
		}
		digits, hasSuffix := strings.CutSuffix(name, fileSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !hasSuffix || err != nil {
			continue
		}
		s.lastFileNumber = max(s.lastFileNumber, number)
		if err := s.loadFile(path); errors.Is(err, ErrCorrupt) {
			s.config.Logger.Error("log file is corrupt; earlier segments count as lost on this node", "file", path, "error", err)
			history = nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	s.history = slices.Concat(history, bootHistory{s.config.Boot})
	return s.writeHistory(s.history)
}

func (s *Store) lockDirectory() (err error) {
	fileSystem, directory := s.config.FS, s.config.Directory
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := fileio.SyncDirectory(fileSystem, fileSystem.PathDir(directory)); err != nil {
		return err
	}
	s.directoryLock, err = fileSystem.Lock(fileSystem.PathJoin(directory, "LOCK"))
	return err
}

// loadFile retires a file and indexes its valid entries, also if it then returns ErrCorrupt.
func (s *Store) loadFile(path string) error {
	handle, err := s.openHandle(path)
	if err != nil {
		return err
	}
	file := &logFile{path: path, handle: handle}
	s.retiredFiles = append(s.retiredFiles, file)
	info, err := handle.Stat()
	if err != nil {
		return err
	}
	file.size = info.Size()
	s.fileBytes += file.size
	// A killed process can leave unsynced entries, which a recovery would count as copies.
	if err := handle.SyncData(); err != nil {
		return err
	}

	content := fileio.AllocateAligned(alignUp(int(file.size)))
	count, err := handle.ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if file.salt, err = decodeFileHeader(content[:count]); err != nil {
		return err
	}
	isCorrupt := scanEntries(content[:count], file.salt, func(offset int, stored entry) {
		if stored.batch.Count > 0 {
			target := s.ensureSegmentLocked(stored.volume, stored.segment)
			target.isUsed = true
			s.insertLocationLocked(target, newLocation(stored.batch, file, offset))
		}
	})
	if isCorrupt || file.size%MinFileSize != 0 {
		return ErrCorrupt
	}
	return nil
}
