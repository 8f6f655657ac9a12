package logstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	minSpareFiles = 2
	// Spare files beyond maxIdleSpareFiles are deleted, one per shrinkInterval,
	// once the store has not run low on them for shrinkDelay.
	maxIdleSpareFiles = 8
	shrinkDelay       = 5 * time.Minute
	shrinkInterval    = time.Second
	// zeroChunkSize bounds the data that a commit can find ahead of it in the device's queue.
	zeroChunkSize           = 256 << 10
	allocationRetryInterval = time.Second
	failureLogInterval      = time.Minute
	// freeBytesPerPreallocatedByte limits Config.PreallocatedBytes on a small disk.
	freeBytesPerPreallocatedByte = 100
	// minFilesPerTarget keeps the files small on a small disk, because the active and the spare ones are never deleted.
	minFilesPerTarget = 32
)

func (s *Store) limitPreallocation() int64 {
	usage, err := s.config.FS.GetDiskUsage(s.config.Directory)
	if err != nil {
		return 0
	}
	return int64(min(s.config.PreallocatedBytes, usage.AvailBytes/freeBytesPerPreallocatedByte))
}

// rotateFile retires the active file and activates a spare one, for which it may wait.
func (s *Store) rotateFile() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retireActiveFileLocked()
	for len(s.spareFiles) == 0 {
		if s.isClosed {
			return ErrClosed
		}
		if s.allocationErr != nil {
			return fmt.Errorf("%w: %w", ErrFull, s.allocationErr)
		}
		s.fileAllocated.Wait()
	}
	s.activeFile = s.spareFiles[0]
	s.spareFiles = slices.Delete(s.spareFiles, 0, 1)
	notify.Send(s.wakeAllocator)
	return nil
}

func (s *Store) retireActiveFileLocked() {
	if s.activeFile != nil {
		s.retiredFiles = append(s.retiredFiles, s.activeFile)
		s.activeFile = nil
		notify.Send(s.wakeAllocator)
		notify.Send(s.wakeRelocator)
	}
}

// runAllocator keeps spare files ready, so that commits change no file system metadata.
func (s *Store) runAllocator() {
	// Near its size limit, the log fails to grow once for every file that it recycles.
	lastLow, failureLog := time.Now(), rate.Sometimes{Interval: failureLogInterval}
	for {
		s.restoreHistory()
		var timeout <-chan time.Time
		empty, spareCount := s.takeEmptyFile()
		if spareCount <= maxIdleSpareFiles {
			lastLow = time.Now()
		}
		fileBytes, targetBytes := s.GetUsage().FileBytes, s.getTargetSize()
		switch excessBytes := fileBytes - min(s.minFileBytes, targetBytes/2); {
		case empty != nil:
			s.recycleFile(empty)
			notify.Send(s.wakeAllocator)
		case spareCount < minSpareFiles || excessBytes < 0:
			initialize := prewriteFile
			if s.minFileBytes > 0 && fileBytes >= s.minFileBytes {
				initialize = allocateFile
			}
			if err := s.addFile(initialize); err != nil {
				s.reportAllocationFailure(err)
				failureLog.Do(func() { s.config.Logger.Error("cannot create log file", "directory", s.config.Directory, "error", err) })
				timeout = time.After(allocationRetryInterval)
			} else {
				notify.Send(s.wakeAllocator)
			}
		case spareCount > minSpareFiles && fileBytes > targetBytes:
			s.deleteSpareFile(minSpareFiles)
			notify.Send(s.wakeAllocator)
		case spareCount > maxIdleSpareFiles && excessBytes >= s.config.MaxFileSize:
			if time.Since(lastLow) >= shrinkDelay {
				s.deleteSpareFile(maxIdleSpareFiles)
			}
			timeout = time.After(max(shrinkInterval, shrinkDelay-time.Since(lastLow)))
		}
		select {
		case <-s.wakeAllocator:
		case <-timeout:
		case <-s.closing:
			return
		}
	}
}

// takeEmptyFile removes from the retired files one that has no live entry and no reader, if there is one.
func (s *Store) takeEmptyFile() (empty *logFile, spareCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.retiredFiles, func(f *logFile) bool { return f.liveBytes == 0 && f.readerCount == 0 && f != s.erasedFile })
	if index >= 0 {
		empty = s.retiredFiles[index]
		s.retiredFiles = slices.Delete(s.retiredFiles, index, index+1)
	}
	s.recycledFile = empty
	return empty, len(s.spareFiles)
}

func (s *Store) recycleFile(file *logFile) {
	if s.checkLink(file) == nil && !s.isFileDamaged(file) {
		err := file.resetHeader()
		if err == nil {
			s.addSpareFile(file)
			return
		}
		s.config.Logger.Error("cannot recycle log file", "file", file.path, "error", err)
	}
	_ = s.deleteFile(file) // deleteFile logs a failure.
}

func (s *Store) addSpareFile(file *logFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spareFiles = append(s.spareFiles, file)
	if s.recycledFile == file {
		s.recycledFile = nil
	}
	s.allocationErr = nil
	s.fileAllocated.Broadcast()
}

func (s *Store) reportAllocationFailure(err error) {
	s.mutex.Lock()
	s.allocationErr = err
	s.mutex.Unlock()
	s.fileAllocated.Broadcast()
}

// addFile creates a spare file of about a quarter of the store's present size.
func (s *Store) addFile(initialize func(*logFile) error) error {
	fileSystem, fileBytes := s.config.FS, s.GetUsage().FileBytes
	size := max(1, min(fileBytes/4, s.getTargetSize()/minFilesPerTarget, s.config.MaxFileSize)/MinFileSize) * MinFileSize
	if s.config.ReserveSpace != nil {
		if err := s.config.ReserveSpace(fileBytes, size); err != nil {
			return err
		}
	}
	s.lastFileNumber++
	file := &logFile{
		path: fileSystem.PathJoin(s.config.Directory, fmt.Sprintf("%08d%s", s.lastFileNumber, fileSuffix)),
		size: size,
	}
	temporaryPath := file.path + temporarySuffix
	var err error
	if file.handle, err = s.openHandle(temporaryPath); err != nil {
		return errors.Join(err, s.restoreDirectory())
	}
	if err = initialize(file); err == nil {
		file.identity, err = file.handle.Stat()
	}
	if err == nil {
		err = fileSystem.Rename(temporaryPath, file.path)
	}
	if err != nil {
		return errors.Join(err, file.handle.Close(), fileSystem.Remove(temporaryPath))
	}
	if err := fileio.SyncDirectory(fileSystem, s.config.Directory); err != nil {
		return errors.Join(err, file.handle.Close(), fileSystem.Remove(file.path))
	}
	s.mutex.Lock()
	s.files, s.fileBytes = append(s.files, file), s.fileBytes+file.size
	s.mutex.Unlock()
	if err := errors.Join(s.reserveCountSlot(file), s.writeManifest()); err != nil {
		return errors.Join(err, s.deleteFile(file))
	}
	s.addSpareFile(file)
	return nil
}

// restoreDirectory creates the directory again if another program has deleted it, but not its parent.
func (s *Store) restoreDirectory() error {
	fileSystem := s.config.FS
	parent := fileSystem.PathDir(s.config.Directory)
	if fileio.CheckLink(fileSystem, s.config.Directory, nil, 0) == nil || fileio.CheckLink(fileSystem, parent, nil, 0) != nil {
		return nil
	}
	return s.createDirectory()
}

// allocateFile is prewriteFile for a log that grows under load, where zeros would double the bytes on a disk that is
// already behind. Each commit of the file's first use converts an extent instead. See journal/log-files.md.
func allocateFile(file *logFile) error {
	if !fileio.SupportsSyncedWrites(file.handle) {
		return prewriteFile(file)
	}
	if err := fileio.AllocateSpace(file.handle, file.size); err != nil {
		return prewriteFile(file)
	}
	err := file.resetHeader()
	file.sectorSize = pageSize // A write that ends within an unwritten block waits for the disk in its submission.
	return err
}

// prewriteFile writes every block, so that commits change no extent.
func prewriteFile(file *logFile) error {
	zeros := fileio.GetDirectBuffer(zeroChunkSize)
	defer zeros.Release()
	clear(zeros.Bytes)
	for offset := int64(0); offset < file.size; offset += zeroChunkSize {
		if _, err := file.handle.Write(zeros.Bytes); err != nil {
			return err
		}
	}
	return file.resetHeader()
}

func (s *Store) deleteSpareFile(keptCount int) {
	s.mutex.Lock()
	var excess *logFile
	if count := len(s.spareFiles); count > keptCount {
		excess, s.spareFiles = s.spareFiles[count-1], s.spareFiles[:count-1]
	}
	s.mutex.Unlock()
	if excess != nil {
		_ = s.deleteFile(excess) // deleteFile logs a failure.
	}
}

// deleteFile removes a file that has no live batch.
func (s *Store) deleteFile(file *logFile) error {
	s.mutex.Lock()
	file.isDeleted = true
	s.mutex.Unlock()
	err := s.writeManifest()
	if err == nil {
		err = s.removeDurably(s.config.FS.PathBase(file.path))
	}
	if err = errors.Join(err, file.handle.Close()); err != nil {
		s.config.Logger.Error("cannot delete log file", "file", file.path, "error", err)
	}
	s.counts.releaseSlot(file)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fileBytes -= file.size
	s.files = slices.DeleteFunc(s.files, func(other *logFile) bool { return other == file })
	return err
}
