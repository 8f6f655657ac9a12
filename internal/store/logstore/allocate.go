package logstore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/notify"
)

const (
	// minSpareFiles counts free files too.
	minSpareFiles = 2
	// With fewer than minPreparedFiles written spare files, one write of the superblock prepares up to maxPreparedFiles.
	minPreparedFiles, maxPreparedFiles = 3, 5
	// Files without records beyond maxIdleSpareFiles are deleted, one per shrinkInterval,
	// once the store has not run low on them for shrinkDelay.
	maxIdleSpareFiles = 8
	shrinkDelay       = 5 * time.Minute
	shrinkInterval    = time.Second
	// fillChunkSize bounds the data that a commit can find ahead of it in the device's queue.
	fillChunkSize           = 256 << 10
	allocationRetryInterval = time.Second
	failureLogInterval      = time.Minute
	// freeBytesPerPreallocatedByte limits Config.PreallocatedBytes on a small disk.
	freeBytesPerPreallocatedByte = 100
	// minFilesPerTarget keeps the files small on a small disk, because the active and the spare ones are never deleted.
	minFilesPerTarget = 32
)

// allocator keeps spare files ready, so that commits change no file system metadata. One goroutine uses it.
type allocator struct {
	*fileTable
	committer *committer
	// minFileBytes is Config.PreallocatedBytes after its limit.
	minFileBytes   int64
	lastFileNumber uint32
	// lastLowTime is when the store last had at most maxIdleSpareFiles.
	lastLowTime time.Time
}

func (a *allocator) run() {
	if usage, err := a.config.FS.GetDiskUsage(a.config.Directory); err == nil {
		a.minFileBytes = int64(min(a.config.PreallocatedBytes, usage.AvailBytes/freeBytesPerPreallocatedByte))
	}
	a.lastLowTime = time.Now()
	// Near its size limit, the log fails to grow once for every file that it recycles.
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for {
		var timeout <-chan time.Time
		step, delay := a.selectStep()
		if step != nil {
			err := step()
			a.reportResult(err)
			if err != nil {
				failureLog.Do(func() {
					a.config.Logger.Error("cannot prepare a log file", "directory", a.config.Directory, "error", err)
				})
				delay = allocationRetryInterval
			} else if delay == 0 {
				notify.Send(a.wakeAllocator)
			}
		}
		if delay > 0 {
			timeout = time.After(delay)
		}
		select {
		case <-a.wakeAllocator:
		case <-timeout:
		case <-a.closing:
			return
		}
	}
}

func (a *allocator) reportResult(err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.allocationErr = err
	a.committer.wakeLanesLocked()
}

// selectStep returns the most urgent work, whose files it has claimed, and the time after which there may be more.
func (a *allocator) selectStep() (step func() error, delay time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, file := range a.files {
		if file.state == fileRetired && file.isUnused() && !file.isDamaged && file != a.erasedFile {
			a.freeRecordLocked(file)
			file.state = fileFree
		}
	}
	counts := a.countSpareFilesLocked()
	if counts.getTotal() <= maxIdleSpareFiles {
		a.lastLowTime = time.Now()
	}
	if counts.written < minPreparedFiles {
		if files := a.claimFilesLocked(fileFree, maxPreparedFiles-counts.written, isFilled); len(files) > 0 {
			return func() error { return a.prepareFiles(files...) }, 0
		}
	}
	excessBytes := a.fileBytes - min(a.minFileBytes, a.targetBytes/2)
	if counts.getTotal() > minSpareFiles && a.fileBytes > a.targetBytes {
		return a.selectDeletionLocked(), 0
	}
	if files := a.claimFilesLocked(fileFree, 1, func(file *logFile) bool { return !isFilled(file) }); len(files) > 0 {
		return func() error { return a.fillFile(files[0]) }, 0
	}
	// Filler would double the bytes on a disk that is already behind, so only the commits of a node without congestion get it. See journal/capped-disks.md.
	needsWrittenFile := counts.written == 0 && !a.config.Scheduler.IsCongested()
	switch {
	case counts.getTotal() < minSpareFiles || needsWrittenFile || excessBytes < 0:
		size := max(1, min(a.fileBytes/4, a.targetBytes/minFilesPerTarget, a.config.MaxFileSize)/MinFileSize) * MinFileSize
		isUnwritten := a.minFileBytes > 0 && a.fileBytes >= a.minFileBytes && counts.getTotal() < minSpareFiles
		fileBytes := a.fileBytes
		return func() error { return a.addFile(fileBytes, size, isUnwritten) }, 0
	case a.stored.HasDiscardedRecords && !a.index.hasDamagedSegmentLocked():
		return func() error { return a.storeSuperblock(false) }, 0
	case counts.getTotal() > maxIdleSpareFiles && excessBytes >= a.config.MaxFileSize:
		if remaining := shrinkDelay - time.Since(a.lastLowTime); remaining > 0 {
			return nil, max(shrinkInterval, remaining)
		}
		return a.selectDeletionLocked(), shrinkInterval
	}
	a.allocationErr = nil
	return nil, 0
}

func isFilled(file *logFile) bool { return file.validEnd >= file.size }

func (a *allocator) claimFilesLocked(state fileState, maxCount int, isSuitable func(*logFile) bool) (claimed []*logFile) {
	for _, file := range a.files {
		if len(claimed) < maxCount && file.state == state && !file.isDamaged && file != a.erasedFile && isSuitable(file) {
			file.state, claimed = fileClaimed, append(claimed, file)
		}
	}
	return claimed
}

func (a *allocator) selectDeletionLocked() func() error {
	for _, state := range []fileState{fileFree, fileSpare} {
		if files := a.claimFilesLocked(state, 1, func(*logFile) bool { return true }); len(files) > 0 {
			return func() error { return a.deleteFile(files[0]) }
		}
	}
	return nil
}

// prepareFiles stores the next generation of claimed free files, and makes them spare ones. After an error they are free.
func (a *allocator) prepareFiles(files ...*logFile) error {
	for _, file := range files {
		a.checkLink(file)
	}
	a.mutex.Lock()
	for _, file := range files {
		if record := &file.record; !file.isDamaged {
			record.State, record.Generation, record.Start, record.IsUnwritten = recordOpen, record.Generation.createNext(), a.history.Start, !isFilled(file)
			file.writeOffset, file.syncedEnd, file.writeError = firstGroupPage*pageSize, firstGroupPage*pageSize, nil
		}
	}
	a.mutex.Unlock()
	err := a.storeSuperblock(false)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, file := range files {
		if file.state = fileSpare; err != nil {
			a.freeRecordLocked(file)
			file.state = fileFree
		}
	}
	return err
}

// fillFile makes all sectors of a claimed free file valid.
func (a *allocator) fillFile(file *logFile) error {
	storeErr := a.storeSuperblock(false)
	var err error
	if storeErr == nil {
		err = file.writeFiller(file.validEnd, file.size, fillChunkSize, file.writeChunk)
	}
	if err != nil {
		a.config.Logger.Error("cannot recycle log file", "file", file.path, "error", err)
		return a.deleteFile(file)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if file.state = fileFree; storeErr == nil {
		file.validEnd, file.dirtyEnd = file.size, min(file.dirtyEnd, file.validEnd)
	}
	return storeErr
}

// addFile creates a file of size bytes. A crash can leave it unlisted, which the next start tolerates.
func (a *allocator) addFile(fileBytes, size int64, isUnwritten bool) error {
	if a.config.ReserveSpace != nil {
		if err := a.config.ReserveSpace(fileBytes, size); err != nil {
			return err
		}
	}
	a.lastFileNumber++
	file := &logFile{
		path: a.directory.getPath(formatFileName(a.lastFileNumber)), size: int(size), validEnd: int(size),
		record: fileRecord{Number: a.lastFileNumber, Key: rand.Uint32(), Generation: fillerGeneration, PageCount: uint32(size / pageSize), State: recordFree},
	}
	if err := file.open(&a.config); err != nil {
		return errors.Join(err, a.directory.restoreDirectory())
	}
	if isUnwritten && a.config.allocateSpace(file.handle, size) == nil {
		file.validEnd = firstGroupPage * pageSize
	}
	err := file.writeFiller(0, file.validEnd, fillChunkSize, file.appendChunk)
	if err == nil {
		err = a.directory.syncNames()
	}
	if err == nil {
		err = a.listNewFile(file)
	}
	if err != nil {
		return errors.Join(err, file.close(), a.config.FS.Remove(file.path))
	}
	return nil
}

// listNewFile adds file to the table, unless the superblock cannot be stored with it.
func (a *allocator) listNewFile(file *logFile) (err error) {
	a.mutex.Lock()
	a.addFileLocked(file)
	isNeeded := !isFilled(file) || a.countSpareFilesLocked().written < minPreparedFiles
	a.mutex.Unlock()
	if isNeeded {
		err = a.prepareFiles(file)
	} else {
		err = a.storeSuperblock(false)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err != nil {
		file.isDeleted, a.fileBytes = true, a.fileBytes-int64(file.size)
		a.files = slices.DeleteFunc(a.files, func(other *logFile) bool { return other == file })
	} else if !isNeeded {
		file.state = fileFree
	}
	return err
}
