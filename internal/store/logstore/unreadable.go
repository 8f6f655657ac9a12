package logstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// partialLoadTimeout bounds how long a start reads single pages. runUnreadableFileLoader reads the remaining ones.
	partialLoadTimeout = 10 * time.Second
	// A failing read can occupy the disk for seconds, so a pause of probeDelayFactor times its duration follows, up to maxProbeDelay.
	probeDelayFactor = 20
	maxProbeDelay    = 5 * time.Minute
)

// unreadableFile is a file that the start could not read completely. It is not among Store.files, so it is
// never reused, and it is deleted only after all of it was read and its live batches were relocated.
type unreadableFile struct {
	path string
	// loaded has the batches of the last load until they are relocated, and is nil afterwards. Store.mutex guards changes.
	loaded *logFile
	// failedOffsets are the pages that gave I/O errors in the last load, in the order of their next probes.
	failedOffsets []int
	// isComplete is true once a load has read all pages. Only then is isCorrupt valid.
	isComplete, isCorrupt bool
	// isLoading is true until the first load has tried all pages or has failed, and during later ones.
	isLoading atomic.Bool
	// foundCounts has the number of valid entries in the last load.
	foundCounts entryCounts
}

// addUnreadableFiles indexes the readable batches of the files at paths. It belongs to Open.
func (s *Store) addUnreadableFiles(paths []string) {
	ctx, cancel := context.WithTimeout(context.Background(), partialLoadTimeout)
	defer cancel()
	for _, path := range paths {
		file := &unreadableFile{path: path}
		file.isLoading.Store(true)
		s.unreadableFiles = append(s.unreadableFiles, file)
		if ctx.Err() == nil {
			_ = s.loadReadablePages(ctx, file) // runUnreadableFileLoader repeats a failed load.
		}
	}
}

// loadReadablePages indexes the valid entries of target that have no copy in an intact file.
func (s *Store) loadReadablePages(ctx context.Context, target *unreadableFile) (err error) {
	target.isLoading.Store(true)
	defer func() { target.isLoading.Store(errors.Is(err, context.DeadlineExceeded)) }()
	handle, err := s.openHandle(target.path)
	if err != nil {
		return err
	}
	file := &logFile{path: target.path, handle: handle, isDamaged: true}
	content, failedOffsets, err := s.readPages(ctx, file)
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	err = s.scanFile(file, content, s.expectedCounts, func(stored entry, located location) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if known := s.segments[stored.segment]; known == nil || !known.hasIntactCopy(located) {
			s.indexEntryLocked(stored, located)
		}
	})
	if errors.Is(err, ErrUnknownFormat) {
		return errors.Join(err, handle.Close())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.loaded, target.failedOffsets, target.isComplete, target.isCorrupt = file, failedOffsets, len(failedOffsets) == 0, err != nil
	target.foundCounts = entryCounts{file.salt: file.synced.count}
	return nil
}

// readPages is logFile.readContent, but returns zeros for the pages at failedOffsets, which gave I/O errors.
func (s *Store) readPages(ctx context.Context, file *logFile) (content []byte, failedOffsets []int, err error) {
	if err := file.prepareRead(); err != nil {
		return nil, nil, err
	}
	content = fileio.AllocateAligned(alignUp(int(file.size)))
	for offset, failedChunkEnd := 0, 0; offset < len(content); {
		if err := s.checkRunning(ctx); err != nil {
			return nil, nil, err
		}
		buffer := content[offset:min(offset+backgroundChunkSize, len(content))]
		if offset < failedChunkEnd {
			buffer = buffer[:pageSize]
		}
		count, err := file.handle.ReadAt(buffer, int64(offset))
		switch {
		case fileio.IsMediaError(err) && len(buffer) > pageSize:
			failedChunkEnd = offset + len(buffer)
			continue
		case fileio.IsMediaError(err):
			failedOffsets = append(failedOffsets, offset)
		case err != nil && !errors.Is(err, io.EOF):
			return nil, nil, err
		}
		clear(buffer[count:])
		offset += len(buffer)
	}
	return content[:file.size], failedOffsets, nil
}

// runUnreadableFileLoader repeats the reads that failed at the start, until none is left.
func (s *Store) runUnreadableFileLoader() {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	var nextProbeTime time.Time
	for (len(s.unreadableFiles) > 0 || s.suspended.findPredecessorName() != "" ||
		len(s.suspended.listComparableCounts()) > 0) && s.waitForFileCheck() {
		var failure error
		var probeDuration time.Duration
		mayProbe := !time.Now().Before(nextProbeTime)
		if startTime := time.Now(); mayProbe {
			failure = errors.Join(s.reloadPredecessors(), s.reloadCounts())
			probeDuration = time.Since(startTime)
		}
		for _, file := range slices.Clone(s.unreadableFiles) {
			if mayProbe && file.loaded == nil && !file.isComplete {
				startTime := time.Now()
				failure = errors.Join(failure, s.reloadFile(file))
				if !file.isComplete {
					probeDuration += time.Since(startTime)
				}
			}
			failure = errors.Join(failure, s.drainUnreadableFile(file))
		}
		if mayProbe {
			nextProbeTime = time.Now().Add(min(probeDelayFactor*probeDuration, maxProbeDelay))
		}
		if failure != nil && !fileio.IsMediaError(failure) && !errors.Is(failure, ErrClosed) {
			failureLog.Do(func() {
				s.config.Logger.Warn("cannot recover a log file that was unreadable at the start yet", "error", failure)
			})
		}
	}
}

// reloadFile probes one failed page of file, and loads the file if that is readable. It forgets a deleted file.
func (s *Store) reloadFile(file *unreadableFile) error {
	if _, err := s.config.FS.Stat(file.path); errors.Is(err, fs.ErrNotExist) {
		s.forgetUnreadableFile(file)
		return nil
	} else if err != nil {
		file.isLoading.Store(false)
		return err
	}
	if len(file.failedOffsets) > 0 {
		offset := file.failedOffsets[0]
		file.failedOffsets = append(file.failedOffsets[1:], offset)
		if err := s.probePage(file.path, offset); fileio.IsMediaError(err) {
			return nil
		}
	}
	return s.loadReadablePages(context.Background(), file)
}

func (s *Store) probePage(path string, offset int) error {
	handle, err := s.openHandle(path)
	if err == nil {
		_, err = handle.ReadAt(fileio.AllocateAligned(pageSize), int64(offset))
		_ = handle.Close()
	}
	return err
}

// drainUnreadableFile relocates the live batches of file. If it is complete, it then leaves
// the suspension and is deleted. In this order, a crash loses neither batches nor boots.
func (s *Store) drainUnreadableFile(file *unreadableFile) error {
	if loaded := file.loaded; loaded != nil {
		if err := s.relocateFile(context.Background(), loaded, nil); err != nil {
			return err
		}
		s.mutex.Lock()
		if loaded.liveBytes == 0 && loaded.readerCount == 0 {
			file.loaded = nil
		}
		s.mutex.Unlock()
		if file.loaded != nil {
			return nil
		}
		_ = loaded.handle.Close() // It has no unsynced write.
	}
	if !file.isComplete {
		return nil
	}
	name := s.config.FS.PathBase(file.path)
	file.isCorrupt = file.isCorrupt || lacksEntries(file.foundCounts, s.expectedCounts) // reloadPredecessors may have added counts since the load.
	if !file.isCorrupt {                                                                // A corrupt file stays in the suspension, which its deletion invalidates.
		if err := s.releaseSuspendedName(name, file.foundCounts); err != nil {
			return err
		}
	}
	if err := s.removeDurably(name); err != nil {
		return err
	}
	s.config.Logger.Warn("recovered the valid entries of a log file that was unreadable at the start", "file", file.path, "is_corrupt", file.isCorrupt)
	s.forgetUnreadableFile(file)
	return nil
}

func (s *Store) forgetUnreadableFile(file *unreadableFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unreadableFiles = slices.DeleteFunc(s.unreadableFiles, func(other *unreadableFile) bool { return other == file })
}

// CheckLoaded fails while the store searches a file with I/O errors for intact batches.
func (s *Store) CheckLoaded() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.unreadableFiles {
		if file.isLoading.Load() {
			return fmt.Errorf("still loading the readable pages of %s", file.path)
		}
	}
	return nil
}

// CheckUnreadableFiles fails while a file remains that EraseDiscarded cannot erase, and from which discarded batches can return to the index.
func (s *Store) CheckUnreadableFiles(ctx context.Context) error {
	return s.runUnlessStalled(ctx, s.checkUnreadableNames)
}

func (s *Store) checkUnreadableNames(context.Context) error {
	names, err := s.config.FS.List(s.config.Directory)
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, unreadableSuffix) }); index >= 0 {
		return fmt.Errorf("%s in %s was not erased; delete it once the cluster is healthy", names[index], s.config.Directory)
	}
	return err
}
