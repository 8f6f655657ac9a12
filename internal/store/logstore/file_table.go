package logstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// fileTable has the files and the boots. The superblock is a snapshot of it, which is safe to store at any time.
// A file's generation is stored before its first use, and the end of that use before the file is overwritten or deleted.
type fileTable struct {
	*shared
	index *index
	// copiesLock guards copies, and is held across writes. It precedes mutex.
	copiesLock *semaphore.Weighted
	copies     superblockCopies

	// mutex guards the other fields. The files of history are unused.
	history superblock
	// stored is the last snapshot that all copies have received.
	stored superblock
	// files is in the order of activation.
	files         []*logFile
	fileBytes     int64
	targetBytes   int64
	allocationErr error
	// erasedFile is the file that an erasure waits for. It is not reused meanwhile.
	erasedFile *logFile
}

func (t *fileTable) takeSnapshotLocked() superblock {
	snapshot := t.history
	snapshot.HasDiscardedRecords = t.index.hasDamagedSegmentLocked()
	snapshot.files = make([]fileRecord, 0, len(t.files))
	for _, file := range t.files {
		if file.state == fileRetired && file.record.State == recordOpen && file.writeCount == 0 && !file.isUndecided {
			file.record.State, file.record.End = recordClosed, uint32(file.syncedEnd/pageSize)
		}
		if !file.isDeleted && file.record.State != recordUnlisted {
			snapshot.files = append(snapshot.files, file.record)
		}
	}
	return snapshot
}

// storeSuperblock makes the present state durable. With mustVerify, it also replaces a damaged copy if nothing has changed.
func (t *fileTable) storeSuperblock(mustVerify bool) error {
	_ = t.copiesLock.Acquire(context.Background(), 1) // Only a canceled context fails it.
	defer t.copiesLock.Release(1)
	if mustVerify {
		t.copies.verify()
	}
	t.mutex.Lock()
	snapshot := t.takeSnapshotLocked()
	t.mutex.Unlock()
	if err := t.copies.write(snapshot, 0); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stored = snapshot
	return nil
}

// recordBoot stores this boot before it becomes a member. A process that never does takes no room among the boots, so a crash loop evicts none.
func (t *fileTable) recordBoot(ctx context.Context) error {
	if err := t.getLoadError(); err != nil {
		return err
	}
	t.mutex.Lock()
	current := bootRecord{ID: t.config.Boot, Start: t.history.Start}
	endsWithCurrent := func(boots []bootRecord) bool { return len(boots) > 0 && boots[len(boots)-1] == current }
	if !endsWithCurrent(t.history.boots) {
		t.history.addBoots(current)
	}
	isStored := endsWithCurrent(t.stored.boots)
	t.mutex.Unlock()
	if isStored {
		return nil
	}
	return t.runUnlessStalled(ctx, func(context.Context) error { return t.storeSuperblock(false) })
}

func (t *fileTable) getIntegrityLocked(memberBoot id.Boot) Integrity {
	if memberBoot == t.config.Boot {
		return IntegrityComplete
	}
	var undecidedThrough startNumber
	for _, file := range t.files {
		if file.isUndecided {
			undecidedThrough = max(undecidedThrough, file.record.Start)
		}
	}
	return t.history.getIntegrity(memberBoot, undecidedThrough)
}

func (t *fileTable) addFileLocked(file *logFile) {
	t.files, t.fileBytes = append(t.files, file), t.fileBytes+int64(file.size)
}

// listFiles returns the files that satisfy isSelectedLocked, except those that are being deleted.
func (t *fileTable) listFiles(isSelectedLocked func(*logFile) bool) []*logFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(t.files), func(file *logFile) bool { return file.isDeleted || !isSelectedLocked(file) })
}

// spareCounts are the files that hold no records.
type spareCounts struct {
	// written and unwritten are in the state fileSpare.
	written, unwritten, free int
	bytes                    int64
}

func (c spareCounts) getTotal() int { return c.written + c.unwritten + c.free }

func (t *fileTable) countSpareFilesLocked() (counts spareCounts) {
	for _, file := range t.files {
		switch {
		case file.isDamaged || file.state != fileFree && file.state != fileSpare:
			continue
		case file.state == fileFree:
			counts.free++
		case file.record.IsUnwritten:
			counts.unwritten++
		default:
			counts.written++
		}
		counts.bytes += int64(file.size)
	}
	return counts
}

// activateFileLocked returns nil if no spare file suits. Commits prefer a written file, which needs one sync, and bulk records leave them the last.
func (t *fileTable) activateFileLocked(isBulk bool) *logFile {
	findSpare := func(isUnwritten bool) int {
		return slices.IndexFunc(t.files, func(file *logFile) bool {
			return file.state == fileSpare && !file.isDamaged && file.record.IsUnwritten == isUnwritten
		})
	}
	index := findSpare(isBulk)
	if index < 0 && (!isBulk || t.countSpareFilesLocked().written > 1) {
		index = findSpare(!isBulk)
	}
	if index < 0 {
		return nil
	}
	notify.Send(t.wakeAllocator)
	file := t.files[index]
	file.state, t.files = fileActive, append(slices.Delete(t.files, index, index+1), file)
	return file
}

// retireFileLocked ends the use of an active file. Its groups in flight still complete.
func (t *fileTable) retireFileLocked(file *logFile) {
	if file != nil && file.state == fileActive {
		file.state = fileRetired
		notify.Send(t.wakeAllocator)
		notify.Send(t.wakeRelocator)
	}
}

// freeRecordLocked declares that a file without live batches holds no records.
func (t *fileTable) freeRecordLocked(file *logFile) {
	record := &file.record
	if record.IsLegacy {
		record.Key, record.Generation = rand.Uint32(), fillerGeneration
	}
	*record = fileRecord{Number: record.Number, Key: record.Key, Generation: record.Generation, PageCount: uint32(file.size / pageSize), State: recordFree}
}

// deleteFile removes a claimed file that has no live batch. It logs a failure, after which the file remains as a damaged one.
func (t *fileTable) deleteFile(file *logFile) error {
	t.mutex.Lock()
	file.isDeleted = true
	t.mutex.Unlock()
	err := t.storeSuperblock(false)
	if err == nil {
		err = t.directory.removeDurably(t.config.FS.PathBase(file.path))
	}
	t.mutex.Lock()
	if err != nil {
		t.freeRecordLocked(file)
		file.isDeleted, file.isDamaged, file.state = false, true, fileRetired
		t.mutex.Unlock()
		t.config.Logger.Error("cannot delete log file", "file", file.path, "error", err)
		return err
	}
	t.fileBytes -= int64(file.size)
	t.files = slices.DeleteFunc(t.files, func(other *logFile) bool { return other == file })
	t.mutex.Unlock()
	_ = file.close() // Its content no longer matters.
	return nil
}

// markDamagedLocked takes file out of use. It is deleted once its batches are copied or published.
func (t *fileTable) markDamagedLocked(file *logFile) {
	file.isDamaged = true
	t.retireFileLocked(file)
	notify.Send(t.wakeAllocator)
	notify.Send(t.wakeReplacer)
}

// markFileLost makes HasDamagedFile true until the batches of file are copied or published. Their segments stay
// complete: an I/O error can pass, and the descriptor of a deleted file still reads.
func (t *fileTable) markFileLost(file *logFile, cause error) (lossTime time.Time) {
	t.mutex.Lock()
	isNew, hasLiveBatch := file.lossError == nil && !file.isDeleted, file.liveBytes > 0
	if isNew {
		file.lossError, file.lossTime = cause, time.Now()
		t.markDamagedLocked(file)
	}
	lossTime = file.lossTime
	t.mutex.Unlock()
	if isNew {
		t.config.Logger.Error("replacing a lost log file", "file", file.path, "has_unpublished_records", hasLiveBatch, "error", cause)
	}
	return lossTime
}

// checkLink marks file as lost if another program has deleted, replaced or truncated it.
func (t *fileTable) checkLink(file *logFile) {
	if err := fileio.CheckLink(t.config.FS, file.path, file.identity, int64(file.size)); err != nil {
		t.markFileLost(file, err)
	}
}

func (t *fileTable) checkAllLinks() {
	for _, file := range t.listFiles(func(file *logFile) bool { return !file.isUndecided }) {
		t.checkLink(file)
	}
}

// close stores that no file is open, so that the next start judges only acknowledged groups.
func (t *fileTable) close() error {
	if t.getLoadError() != nil {
		return nil
	}
	t.mutex.Lock()
	for _, file := range t.files {
		if t.retireFileLocked(file); file.state == fileSpare {
			t.freeRecordLocked(file)
		}
	}
	t.mutex.Unlock()
	_ = t.storeSuperblock(false) // The stored version is valid too.
	return t.closeHandles()
}

func (t *fileTable) closeHandles() (err error) {
	for _, file := range t.files {
		err = errors.Join(err, file.close())
	}
	return err
}
