package logstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// mediaErrorTimeout is how long a start repeats the reads that give I/O errors, before it continues without them.
	mediaErrorTimeout       = 30 * time.Second
	mediaErrorRetryInterval = 250 * time.Millisecond
	// badSectorTimeout is how long the superblock may stay unreadable on an otherwise working disk, before it counts as destroyed.
	badSectorTimeout = 2 * time.Minute
	// partialLoadTimeout bounds how long a start then reads single pages. reloadUndecidedFiles reads the remaining ones.
	partialLoadTimeout = 10 * time.Second
	// A failing read can occupy the disk for seconds, so a pause of probeDelayFactor times its duration follows, up to maxProbeDelay.
	probeDelayFactor = 20
	maxProbeDelay    = 5 * time.Minute
)

// loader builds the index and the file table from the directory.
type loader struct {
	*fileTable
	firstMediaErrorTime time.Time
	lastFileNumber      uint32
	// skipsUnreadable makes an unreadable superblock, or side file of format version 1, count as a corrupt one.
	skipsUnreadable bool
}

// waitUntilLoaded repeats loadDirectory while the store has a loadErr. It returns false if the store is closed first.
func (l *loader) waitUntilLoaded() bool {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	lastOutageTime := time.Now()
	for err := l.getLoadError(); err != nil; {
		failureLog.Do(func() {
			l.config.Logger.Error("cannot load the log yet", "directory", l.config.Directory, "error", err)
		})
		if !l.waitForFileCheck(nil) {
			return false
		}
		if !l.isDiskReadable() {
			lastOutageTime = time.Now()
		}
		l.skipsUnreadable = time.Since(lastOutageTime) >= badSectorTimeout
		err = l.loadDirectory()
		l.mutex.Lock()
		l.loadErr = err
		l.mutex.Unlock()
	}
	return true
}

// isDiskReadable reports whether the first or last page of any log file is readable, or there is no such file.
func (l *loader) isDiskReadable() bool {
	names, err := l.config.FS.List(l.config.Directory)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, fileSuffix) })
	return err == nil && len(names) == 0 || slices.ContainsFunc(names, func(name string) bool {
		file := &logFile{path: l.directory.getPath(name)}
		defer func() { _ = file.close() }() // Nothing was written.
		return file.open(&l.config) == nil && slices.ContainsFunc([]int{0, alignDown(max(0, int(file.identity.Size())-1))}, func(offset int) bool {
			count, _ := file.handle.ReadAt(fileio.AllocateAligned(pageSize), int64(offset))
			return count > 0
		})
	})
}

// loadDirectory runs while no request reaches the files. It writes only to convert a log of format version 1, and keeps nothing after an error.
func (l *loader) loadDirectory() (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("load %s: %w", l.config.Directory, err), l.closeHandles())
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.files, l.fileBytes, l.index.liveBytes = nil, 0, 0
			clear(l.index.segments)
		}
	}()
	l.copies = superblockCopies{directory: l.directory}
	if err := l.retryMediaErrors(l.config.Directory, l.copies.load); err != nil && !l.mayIgnore(err) {
		return err
	}
	if err := (&converter{l}).convertDirectory(); err != nil {
		return err
	}
	names, err := l.listNames()
	if err != nil {
		return err
	}
	l.history = l.copies.stored
	if l.history.HasDiscardedRecords {
		l.recordLoss(l.history.Start, "log records were discarded as corrupt before they were published", l.config.Directory)
	}
	records := slices.Clone(l.history.files)
	l.history.Start++
	for _, name := range names {
		if strings.HasSuffix(name, temporarySuffix) {
			if err := l.config.FS.Remove(l.directory.getPath(name)); err != nil {
				return err
			}
		}
		number, isLogFile := parseFileName(name, filePrefix)
		if isLogFile && !slices.ContainsFunc(l.history.files, func(record fileRecord) bool { return record.Number == number }) {
			records = append(records, fileRecord{Number: number})
		}
	}
	if l.history.Sequence == 0 && len(records) > 0 {
		l.config.Logger.Error("the log's superblock is missing, corrupt or unreadable; earlier segments count as lost on this node", "directory", l.config.Directory)
	}
	return l.loadFiles(records, names)
}

func (l *loader) mayIgnore(err error) bool { return l.skipsUnreadable && fileio.IsMediaError(err) }

// listNames returns the sorted names in the directory, and raises l.lastFileNumber to that of any file there or in the superblock.
func (l *loader) listNames() ([]string, error) {
	names, err := l.config.FS.List(l.config.Directory)
	slices.Sort(names)
	for _, name := range names {
		if number, isLogFile := parseFileName(name, filePrefix); isLogFile {
			l.lastFileNumber = max(l.lastFileNumber, number)
		}
	}
	for _, record := range l.copies.stored.files {
		l.lastFileNumber = max(l.lastFileNumber, record.Number)
	}
	return names, err
}

func (l *loader) loadFiles(records []fileRecord, names []string) error {
	var failed []*logFile
	for _, record := range records {
		name := formatFileName(record.Number)
		file := &logFile{path: l.directory.getPath(name), record: record, state: fileRetired}
		if _, exists := slices.BinarySearch(names, name); !exists {
			l.recordLoss(record.Start, "a log file was deleted", file.path)
			continue
		}
		l.mutex.Lock()
		l.addFileLocked(file)
		l.mutex.Unlock()
		load := func() error { return l.loadFile(file, file.readContent) }
		var err error
		if record.WasUnreadable || record.State == recordFree {
			err = load()
		} else {
			err = l.retryMediaErrors(file.path, load)
		}
		if fileio.IsMediaError(err) {
			l.config.Logger.Error("log file is unreadable; earlier segments count as lost on this node until their records are read", "file", file.path, "error", err)
			l.mutex.Lock()
			file.isDamaged, file.isUndecided, file.isLoading = true, record.State != recordFree, record.State != recordFree
			file.record.WasUnreadable, failed = true, append(failed, file)
			l.mutex.Unlock()
		} else if err != nil {
			return fmt.Errorf("%s: %w", file.path, err)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), partialLoadTimeout)
	defer cancel()
	for _, file := range failed {
		if file.isUndecided && ctx.Err() == nil {
			_ = l.loadReadablePages(ctx, file) // reloadUndecidedFiles repeats a failed load.
		}
	}
	return nil
}

// recordLoss makes the segments of all boots up to start count as lost. The superblock has that before it lacks the evidence.
func (l *loader) recordLoss(start startNumber, cause, path string) {
	l.mutex.Lock()
	isNew := start > l.history.LostThrough
	l.history.LostThrough = max(l.history.LostThrough, start)
	l.mutex.Unlock()
	if isNew {
		l.config.Logger.Error(cause+"; earlier segments count as lost on this node", "file", path)
	}
}

// retryMediaErrors repeats read while it gives an I/O error. All reads of a start share one timeout.
func (l *loader) retryMediaErrors(path string, read func() error) error {
	for {
		err := read()
		if !fileio.IsMediaError(err) {
			return err
		}
		if l.firstMediaErrorTime.IsZero() {
			l.firstMediaErrorTime = time.Now()
			l.config.Logger.Warn("cannot read the log; retrying", "file", path, "error", err)
		}
		if time.Since(l.firstMediaErrorTime) >= mediaErrorTimeout {
			return err
		}
		time.Sleep(mediaErrorRetryInterval)
	}
}

// loadFile judges a file, and indexes its valid entries that have no copy in an intact file.
func (l *loader) loadFile(file *logFile, read func(size int) (fileContent, error)) error {
	if file.handle == nil {
		if err := file.open(&l.config); err != nil {
			return err
		}
	}
	size := int(min(file.identity.Size(), fileSizeLimit))
	content, err := read(size)
	if err != nil {
		return err
	}
	var entries []entry
	var locations []location
	result := scanFile(file.record, content, func(found entry, bodyOffset int) {
		if found.batch.Count > 0 {
			entries, locations = append(entries, found), append(locations, l.index.locateBatch(found.batch, file, bodyOffset))
		}
	})
	if result.isNewer {
		l.recordLoss(l.history.Start-1, "a log file is newer than the superblock", file.path)
	} else if result.isLost {
		l.recordLoss(result.record.Start, "a log file is corrupt or truncated", file.path)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.fileBytes += int64(size - file.size)
	file.size, file.record, file.validEnd, file.dirtyEnd = size, result.record, result.validEnd, result.dirtyEnd
	file.isUndecided, file.failedOffsets = result.isUndecided, content.failedOffsets
	file.isDamaged = file.isDamaged || result.isLost || result.isUndecided || result.hasUnjudgedEntry || size == 0 || size%MinFileSize != 0
	if !result.isUndecided && file.record.State != recordFree {
		file.record.State, file.record.End, file.record.WasUnreadable = recordClosed, uint32(result.end), false
	}
	for index, found := range entries {
		target := l.index.ensureSegmentLocked(found.volume, found.segment)
		target.isUsed = true
		l.index.insertLoadedLocationLocked(target, locations[index])
	}
	if file.isDamaged {
		notify.Send(l.wakeReplacer)
	}
	return nil
}

func (l *loader) loadReadablePages(ctx context.Context, file *logFile) error {
	l.setLoading(file, true)
	defer func() { l.setLoading(file, ctx.Err() != nil) }()
	return l.loadFile(file, func(size int) (fileContent, error) { return file.readPages(ctx, size) })
}

func (l *loader) setLoading(file *logFile, isLoading bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file.isLoading = isLoading && file.isUndecided
}

// reloadUndecidedFiles repeats the reads that failed at the start, until none is left.
func (l *loader) reloadUndecidedFiles() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-l.closing:
			cancel()
		case <-ctx.Done():
		}
	}()
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	var nextProbeTime time.Time
	for files := l.listUndecidedFiles(); len(files) > 0 && l.waitForFileCheck(nil); files = l.listUndecidedFiles() {
		startTime := time.Now()
		if startTime.Before(nextProbeTime) {
			continue
		}
		for _, file := range files {
			if err := l.reloadFile(ctx, file); err != nil && !fileio.IsMediaError(err) {
				failureLog.Do(func() {
					l.config.Logger.Warn("cannot read a log file that was unreadable at the start yet", "error", err)
				})
			}
		}
		nextProbeTime = time.Now().Add(min(probeDelayFactor*time.Since(startTime), maxProbeDelay))
	}
}

func (t *fileTable) listUndecidedFiles() []*logFile {
	return t.listFiles(func(file *logFile) bool { return file.isUndecided })
}

// reloadFile probes one failed page of an undecided file, and loads the file if that is readable.
func (l *loader) reloadFile(ctx context.Context, file *logFile) error {
	if _, err := l.config.FS.Stat(file.path); errors.Is(err, fs.ErrNotExist) {
		l.recordLoss(file.record.Start, "an unreadable log file was deleted", file.path)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		file.isUndecided, file.isLoading = false, false
		notify.Send(l.wakeReplacer)
		return nil
	} else if err != nil {
		l.setLoading(file, false)
		return err
	}
	if len(file.failedOffsets) > 0 && !file.isLoading {
		offset := file.failedOffsets[0]
		file.failedOffsets = append(file.failedOffsets[1:], offset)
		if _, err := file.handle.ReadAt(fileio.AllocateAligned(pageSize), int64(offset)); fileio.IsMediaError(err) {
			return nil
		}
	}
	return l.loadReadablePages(ctx, file)
}

// CheckLoaded fails while the store searches a file with I/O errors for intact batches.
func (s *Store) CheckLoaded() error {
	if err := s.getLoadError(); err != nil {
		return err
	}
	if files := s.table.listFiles(func(file *logFile) bool { return file.isLoading }); len(files) > 0 {
		return fmt.Errorf("still loading the readable pages of %s", files[0].path)
	}
	return nil
}

// CheckUnreadableFiles fails while a file remains that EraseDiscarded cannot erase, and from which discarded batches can return to the index.
func (s *Store) CheckUnreadableFiles() error {
	if err := s.getLoadError(); err != nil {
		return err
	}
	if files := s.table.listUndecidedFiles(); len(files) > 0 {
		return fmt.Errorf("%s is unreadable and was not erased; delete it once the cluster is healthy", files[0].path)
	}
	return nil
}
