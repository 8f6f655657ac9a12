package logstore

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// mediaErrorTimeout is how long a start repeats the reads that give I/O errors, before their files count as lost.
	mediaErrorTimeout       = 30 * time.Second
	mediaErrorRetryInterval = 250 * time.Millisecond
)

// loadDirectory rebuilds the index from the files. It runs before any other goroutine uses the store.
func (s *Store) loadDirectory() error {
	fileSystem, directory := s.config.FS, s.config.Directory
	if err := s.lockDirectory(); err != nil {
		return err
	}
	historyContent, isHistoryUnreadable, err := s.readHistoryContent(historyFileName)
	if err != nil {
		return err
	}
	history := decodeHistory(historyContent)
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	missingNames, err := s.listMissingFiles(history, isHistoryUnreadable, names)
	if err != nil {
		return err
	}
	suspended, err := s.readSuspension(history, isHistoryUnreadable, names)
	if err != nil {
		return err
	}
	counts, areCountsLost, unreadableNames, err := s.loadCounts(hasCountsFlag(historyContent) || isHistoryUnreadable)
	if err != nil {
		return err
	}
	s.expectedCounts = mergeCounts(suspended.ExpectedCounts, counts.counts)
	hasLoss := len(missingNames) > 0
	if hasLoss {
		s.config.Logger.Error("log files were deleted; earlier segments count as lost on this node", "directory", directory, "files", missingNames)
	}
	var unreadablePaths, skippedPaths []string
	if isHistoryUnreadable {
		unreadableNames = append(unreadableNames, s.getUnreadName(historyFileName))
	} else if areCountsLost {
		s.config.Logger.Error("log entry counts are missing or corrupt; earlier segments count as lost on this node", "file", s.getCountsPath())
		hasLoss = true
	}
	for _, name := range names {
		path := fileSystem.PathJoin(directory, name)
		if strings.HasSuffix(name, temporarySuffix) {
			if err := fileSystem.Remove(path); err != nil {
				return err
			}
		}
		digits, hasSuffix := strings.CutSuffix(strings.TrimSuffix(name, unreadableSuffix), fileSuffix)
		number, err := strconv.ParseUint(digits, 10, 64)
		if !hasSuffix || err != nil {
			continue
		}
		s.lastFileNumber = max(s.lastFileNumber, number)
		err = s.retryMediaErrors(path, func() error { return s.loadFile(path, s.expectedCounts) })
		switch {
		case errors.Is(err, ErrCorrupt):
			s.config.Logger.Error("log file is corrupt; earlier segments count as lost on this node", "file", path, "error", err)
			hasLoss = true
		case fileio.IsMediaError(err) && strings.HasSuffix(name, unreadableSuffix):
			s.config.Logger.Warn("log file is still unreadable; delete it once the cluster is healthy", "file", path, "error", err)
			skippedPaths = append(skippedPaths, path)
			if suspended.mayDependOn(name) && s.hasBadSector(path) {
				suspended = suspension{}
			}
		case fileio.IsMediaError(err):
			s.config.Logger.Error("log file is unreadable; earlier segments count as lost on this node", "file", path, "error", err)
			unreadablePaths, unreadableNames = append(unreadablePaths, path), append(unreadableNames, name+unreadableSuffix)
			hasLoss = hasLoss || s.hasBadSector(path)
		case err != nil:
			return fmt.Errorf("%s: %w", path, err)
		default:
			suspended.markReadable(name)
		}
	}
	if hasLoss {
		suspended, history, unreadableNames = suspension{}, nil, nil
	} else if areCountsLost { // Only the unreadable history shows whether they are required.
		suspended.LacksCounts = true
	}
	if err := s.renameRecoveredFiles(); err != nil { // recordBoot syncs the directory.
		return err
	}
	if history, err = s.updateSuspension(s.compareUnreadCounts(suspended), history, unreadableNames); err != nil {
		return err
	}
	if err := s.recordBoot(history, counts); err != nil {
		return err
	}
	s.addUnreadableFiles(append(skippedPaths, s.renameUnreadableFiles(unreadablePaths)...))
	defer s.createReserveFiles() // The manifest needs the space more.
	return s.writeManifest()
}

// renameUnreadableFiles adds unreadableSuffix to paths where it can, and returns the resulting paths.
func (s *Store) renameUnreadableFiles(paths []string) (currentPaths []string) {
	for _, path := range paths {
		if err := s.config.FS.Rename(path, path+unreadableSuffix); err != nil {
			s.config.Logger.Error("cannot rename unreadable log file", "file", path, "error", err)
		} else {
			path += unreadableSuffix
		}
		currentPaths = append(currentPaths, path)
	}
	return currentPaths
}

// loadCounts reads the counts file for a start. If isRequired, a damaged one is a loss, and an unreadable one suspends the history.
func (s *Store) loadCounts(isRequired bool) (counts storedCounts, isLost bool, unreadableNames []string, err error) {
	s.counts.isRequired.Store(isRequired)
	err = s.retryMediaErrors(s.getCountsPath(), func() (err error) {
		counts, err = s.readCounts(countsFileName)
		return err
	})
	switch {
	case err != nil && !fileio.IsMediaError(err):
		return counts, false, nil, err
	case isRequired && err != nil:
		s.config.Logger.Error("log entry counts are unreadable; earlier segments count as lost on this node", "file", s.getCountsPath(), "error", err)
		unreadableNames = []string{s.getUnreadName(countsFileName)}
	case isRequired && !counts.isComplete:
		isLost = true
	}
	return counts, isLost, unreadableNames, nil
}

// retryMediaErrors repeats read while it gives an I/O error. All reads of a start share one
// timeout, and a file that an earlier start has counted as lost gets none.
func (s *Store) retryMediaErrors(path string, read func() error) error {
	for {
		err := read()
		if !fileio.IsMediaError(err) || strings.HasSuffix(path, unreadableSuffix) {
			return err
		}
		if s.firstMediaErrorTime.IsZero() {
			s.firstMediaErrorTime = time.Now()
			s.config.Logger.Warn("cannot read the log; retrying", "file", path, "error", err)
		}
		if time.Since(s.firstMediaErrorTime) >= mediaErrorTimeout {
			return err
		}
		time.Sleep(mediaErrorRetryInterval)
	}
}

// renameRecoveredFiles removes unreadableSuffix from the loaded files. Otherwise they would
// be reused under that name, and a later I/O error would not count as a loss.
func (s *Store) renameRecoveredFiles() error {
	for _, file := range s.retiredFiles {
		if path, hasSuffix := strings.CutSuffix(file.path, unreadableSuffix); hasSuffix {
			if err := s.config.FS.Rename(file.path, path); err != nil {
				return err
			}
			file.path = path
		}
	}
	return nil
}

func (s *Store) createDirectory() error {
	fileSystem, directory := s.config.FS, s.config.Directory
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return fileio.SyncDirectory(fileSystem, fileSystem.PathDir(directory))
}

func (s *Store) lockDirectory() (err error) {
	if err := s.createDirectory(); err != nil {
		return err
	}
	s.directoryLock, err = s.config.FS.Lock(s.config.FS.PathJoin(s.config.Directory, "LOCK"))
	return err
}

// loadFile retires a file and indexes its valid entries, also if it then returns ErrCorrupt.
func (s *Store) loadFile(path string, counts entryCounts) error {
	handle, err := s.openHandle(path)
	if err != nil {
		return err
	}
	file := &logFile{path: path, handle: handle}
	content, err := file.readContent()
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	s.files, s.retiredFiles = append(s.files, file), append(s.retiredFiles, file)
	s.fileBytes += file.size
	file.usedSize = int64(measureUsedSize(content))
	err = s.scanFile(file, content, counts, s.indexEntryLocked)
	file.isDamaged = err != nil
	return err
}

func (s *Store) indexEntryLocked(stored entry, located location) {
	target := s.ensureSegmentLocked(stored.volume, stored.segment)
	target.isUsed = true
	s.insertLocationLocked(target, located)
}

// scanFile sets file.salt and file.synced, and visits the valid batches of content, also if it then returns ErrCorrupt.
func (s *Store) scanFile(file *logFile, content []byte, counts entryCounts, visit func(entry, location)) (err error) {
	if file.salt, err = decodeFileHeader(content); errors.Is(err, ErrUnknownFormat) {
		return err
	} else if err != nil {
		var isFound bool
		if file.salt, isFound = findEntrySalt(content, counts); !isFound {
			return err
		}
	}
	hasGap := scanEntries(content, file.salt, func(offset int, stored entry) {
		file.synced = syncedEntries{salt: file.salt, count: file.synced.count + 1}
		if stored.batch.Count > 0 {
			visit(stored, s.locateBatch(stored.batch, file, offset))
		}
	})
	if hasGap || file.synced.count < counts[file.salt] || file.isTruncated() {
		return ErrCorrupt
	}
	return err
}

// findEntrySalt returns the salt of the first valid group, for a file without a valid header. Payload can imitate a group on any page but the
// first, so the salt of a later one must be in counts. It may be from an earlier use of the file, whose batches the next sweep discards again.
func findEntrySalt(content []byte, counts entryCounts) (_ salt, isFound bool) {
	for offset := pageSize; offset+entryHeaderSize <= len(content); offset += pageSize {
		if candidate := salt(byteOrder.Uint64(content[offset:])); offset == pageSize || counts[candidate] > 0 {
			if _, isValid := decodeEntry(content[offset:], candidate); isValid {
				return candidate, true
			}
		}
	}
	return 0, false
}

// prepareRead sets f.size and f.identity, and makes later reads return only synced content.
func (f *logFile) prepareRead() error {
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	f.size, f.identity = info.Size(), info
	// A killed process can leave unsynced entries, which a recovery would count as copies.
	if err := f.handle.SyncData(); err != nil {
		return err
	}
	fileio.EvictRange(f.handle, 0, 0) // Without direct I/O, a failed sync leaves clean pages that are not on the disk.
	return nil
}

// readContent returns the synced content of the file.
func (f *logFile) readContent() ([]byte, error) {
	if err := f.prepareRead(); err != nil {
		return nil, err
	}
	content := fileio.AllocateAligned(alignUp(int(f.size)))
	count, err := f.handle.ReadAt(content, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return content[:count], nil
}

// measureUsedSize returns the end of the last page of content that is not all zeros.
func measureUsedSize(content []byte) int {
	end := alignUp(len(content))
	for end > 0 && block.IsZeroContent(content[end-pageSize:min(end, len(content))]) {
		end -= pageSize
	}
	return end
}
