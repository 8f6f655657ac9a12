package logstore

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// The counts file has the number of synced entries in each log file. Without it, a destroyed last group looks like a torn write.
// A commit syncs its entries, then their count, and then replies. So a count includes every acknowledged entry and no torn one.
const (
	countsFileName  = "counts"
	countRecordSize = 16
	// A slot has its record twice, within one sector. An unused slot has the salt 0, and the last one also the number of slots.
	countSlotSize = 2 * countRecordSize
)

type entryCounts map[salt]uint32

// storedCounts is the content of a counts file.
type storedCounts struct {
	counts      entryCounts
	slotIndexes map[salt]int
	size        int
	// isComplete is false if the file is missing or truncated, or a slot has no valid record.
	isComplete bool
}

// countsFile is the counts file of a running store.
type countsFile struct {
	// isRequired is true once the directory has had a complete file. Its absence then counts as a loss.
	isRequired atomic.Bool
	// lock guards the other fields and logFile.slotIndex. It is held across writes.
	lock    *semaphore.Weighted
	content []byte
	// owners has the log file of each slot but the last, or nil.
	owners []*logFile
	// handle is nil while a full disk has no room for the file. Commits then change only content.
	handle               vfs.File
	identity             fs.FileInfo
	writeBuffer          []byte
	sectorSize           int
	supportsSyncedWrites bool
	isNameSynced         bool
	hasFailedWrite       bool
}

func encodeCountSlot(content []byte, index int, entries syncedEntries) {
	slot := content[index*countSlotSize:][:countSlotSize]
	byteOrder.PutUint64(slot, uint64(entries.salt))
	byteOrder.PutUint32(slot[8:], entries.count)
	byteOrder.PutUint32(slot[12:], crc32.Checksum(slot[:12], checksumTable))
	copy(slot[countRecordSize:], slot)
}

// encodeEmptyCounts returns size bytes of unused slots.
func encodeEmptyCounts(size int) []byte {
	content, slotCount := make([]byte, size), size/countSlotSize
	for index := range slotCount - 1 {
		encodeCountSlot(content, index, syncedEntries{})
	}
	encodeCountSlot(content, slotCount-1, syncedEntries{count: uint32(slotCount)})
	return content
}

func decodeCounts(content []byte) storedCounts {
	stored := storedCounts{counts: entryCounts{}, slotIndexes: map[salt]int{}, size: len(content)}
	isSlotValid := make([]bool, len(content)/countSlotSize)
	var last syncedEntries
	for offset := 0; offset < len(isSlotValid)*countSlotSize; offset += countRecordSize {
		record, index := content[offset:], offset/countSlotSize
		if byteOrder.Uint32(record[12:]) != crc32.Checksum(record[:12], checksumTable) {
			continue
		}
		isSlotValid[index], last = true, syncedEntries{salt: salt(byteOrder.Uint64(record)), count: byteOrder.Uint32(record[8:])}
		if last.salt != 0 {
			stored.counts[last.salt], stored.slotIndexes[last.salt] = max(stored.counts[last.salt], last.count), index
		}
	}
	stored.isComplete = last.count > 0 && last == syncedEntries{count: uint32(len(isSlotValid))} && !slices.Contains(isSlotValid, false)
	return stored
}

// readCounts returns the valid records that precede any error. A missing file is incomplete, and no error.
func (s *Store) readCounts(name string) (storedCounts, error) {
	file, err := s.config.FS.Open(s.config.FS.PathJoin(s.config.Directory, name))
	if errors.Is(err, fs.ErrNotExist) {
		return decodeCounts(nil), nil
	} else if err != nil {
		return decodeCounts(nil), err
	}
	info, err := file.Stat()
	if err != nil {
		return decodeCounts(nil), errors.Join(err, file.Close())
	}
	if fileio.EnableDirectIO(file) != nil {
		fileio.EvictRange(file, 0, 0) // A scrub must read the disk.
	}
	content := fileio.AllocateAligned(alignUp(int(info.Size())))
	length, err := io.ReadAtLeast(file, content, int(info.Size()))
	return decodeCounts(content[:length]), errors.Join(err, file.Close())
}

func (s *Store) getCountsPath() string {
	return s.config.FS.PathJoin(s.config.Directory, countsFileName)
}

// openCounts stores the counts of the loaded files. Each keeps its slot in stored, so a torn write loses no record.
func (s *Store) openCounts(stored storedCounts) error {
	c := &s.counts
	c.content = encodeEmptyCounts(alignUp(max(stored.size, (len(s.files)+1)*countSlotSize)))
	c.owners, c.writeBuffer = make([]*logFile, len(c.content)/countSlotSize-1), fileio.AllocateAligned(pageSize)
	var unassigned []*logFile
	for _, file := range s.files {
		if index, exists := stored.slotIndexes[file.salt]; exists && index < len(c.owners) && c.owners[index] == nil {
			c.assignSlot(index, file)
		} else {
			unassigned = append(unassigned, file)
		}
	}
	for _, file := range unassigned {
		c.assignSlot(slices.Index(c.owners, nil), file)
	}
	if stored.size == len(c.content) && s.writeCountsFile(s.getCountsPath(), c.content) == nil { // An overwrite needs no space.
		return nil
	}
	if err := s.replaceCountsFile(c.content); !errors.Is(err, unix.ENOSPC) {
		return err
	}
	if path, size := s.findReserveFile(len(c.content)); size > 0 {
		_ = s.writeCountsFile(path, c.encodeExtended(size))
	}
	return nil // scrubCounts repeats a failed attempt.
}

// encodeExtended returns c.content with unused slots up to size bytes.
func (c *countsFile) encodeExtended(size int) []byte {
	content := encodeEmptyCounts(size)
	copy(content, c.content[:len(c.owners)*countSlotSize])
	return content
}

func (c *countsFile) assignSlot(index int, file *logFile) {
	c.owners[index], file.slotIndex = file, index
	encodeCountSlot(c.content, index, file.synced)
}

func (c *countsFile) acquireLock() {
	_ = c.lock.Acquire(context.Background(), 1) // Only a canceled context fails it.
}

func (s *Store) replaceCountsFile(content []byte) error {
	temporaryPath := s.getCountsPath() + temporarySuffix
	err := s.writeCountsFile(temporaryPath, content)
	if err != nil {
		_ = s.config.FS.Remove(temporaryPath) // The next start removes it otherwise.
	}
	return err
}

// writeCountsFile syncs content to path, and makes that the counts file.
func (s *Store) writeCountsFile(path string, content []byte) error {
	handle, err := s.openHandle(path)
	if err != nil {
		return err
	}
	_, writeErr := handle.WriteAt(append(fileio.AllocateAligned(len(content))[:0], content...), 0)
	identity, err := handle.Stat()
	if err = errors.Join(writeErr, err, handle.Sync()); err == nil && path != s.getCountsPath() {
		err = s.config.FS.Rename(path, s.getCountsPath())
	}
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	c := &s.counts
	if c.handle != nil {
		_ = c.handle.Close() // Its file is replaced.
	}
	c.handle, c.identity, c.content, c.isNameSynced, c.hasFailedWrite = handle, identity, content, false, false
	c.owners = append(c.owners, make([]*logFile, len(content)/countSlotSize-1-len(c.owners))...)
	if c.supportsSyncedWrites, c.sectorSize = fileio.SupportsSyncedWrites(handle), pageSize; c.supportsSyncedWrites {
		c.sectorSize = fileio.GetSectorSize(handle)
	}
	return s.syncCountsName()
}

func (s *Store) syncCountsName() error {
	if !s.counts.isNameSynced {
		if err := fileio.SyncDirectory(s.config.FS, s.config.Directory); err != nil {
			return err
		}
		s.counts.isNameSynced = true
		s.counts.isRequired.Store(true)
	}
	return nil
}

// reserveCountSlot gives a new file its slot, so that no commit needs more space.
func (s *Store) reserveCountSlot(file *logFile) error {
	c := &s.counts
	c.acquireLock()
	defer c.lock.Release(1)
	if !slices.Contains(c.owners, nil) {
		if err := s.replaceCountsFile(c.encodeExtended(2 * len(c.content))); err != nil {
			return err
		}
	}
	c.assignSlot(slices.Index(c.owners, nil), file)
	return nil
}

func (c *countsFile) releaseSlot(file *logFile) {
	c.acquireLock()
	defer c.lock.Release(1)
	if c.owners[file.slotIndex] == file {
		c.owners[file.slotIndex] = nil
	}
}

// areCountsDisabled is true for the defects that test whether `varve verify` finds a loss that the cluster does not report.
func areCountsDisabled() bool {
	return defect.IsEnabled(defect.SkipLogSync) || defect.IsEnabled(defect.SkipAsyncLogSync)
}

// encodeCount adds the synced group to the slot of the active file, and returns the sector or page to write. The caller holds counts.lock.
func (s *Store) encodeCount(synced *group) (data []byte, offset int64) {
	c, file := &s.counts, s.activeFile
	encodeCountSlot(c.content, file.slotIndex, syncedEntries{salt: file.salt, count: file.entryCount + uint32(len(synced.entries))})
	length := s.padding.computeWriteLength(countSlotSize, c.sectorSize)
	start := file.slotIndex * countSlotSize / length * length
	return append(c.writeBuffer[:0], c.content[start:start+length]...), int64(start)
}

// commitCount makes the count of a synced group durable with blocking calls.
func (s *Store) commitCount(synced *group) error {
	if areCountsDisabled() {
		return nil
	}
	c := &s.counts
	c.acquireLock()
	data, offset := s.encodeCount(synced)
	if c.handle == nil {
		return c.finishWrite(nil)
	}
	_, err := c.handle.WriteAt(data, offset)
	return c.finishWrite(errors.Join(err, c.handle.SyncData(), s.syncCountsName()))
}

// startCountCommit is commitCount for a caller that must not wait for the disk. done runs once, on another goroutine.
func (s *Store) startCountCommit(synced *group, done func(error)) {
	if c := &s.counts; !areCountsDisabled() && c.lock.TryAcquire(1) {
		data, offset := s.encodeCount(synced)
		if c.supportsSyncedWrites && c.isNameSynced && fileio.StartSyncedWrite(c.handle, data, offset, func(err error) { done(c.finishWrite(err)) }) {
			return
		}
		c.lock.Release(1)
	}
	go func() { done(s.commitCount(synced)) }()
}

// finishWrite releases c.lock.
func (c *countsFile) finishWrite(err error) error {
	defer c.lock.Release(1)
	if err != nil {
		c.hasFailedWrite = true
		return fmt.Errorf("write %s: %w", countsFileName, err)
	}
	return nil
}

// scrubCounts replaces a missing or damaged counts file, which the next start would take for a loss.
func (s *Store) scrubCounts() error {
	stored, err := s.readCounts(countsFileName)
	isDamaged := fileio.IsMediaError(err) || err == nil && !stored.isComplete
	c := &s.counts
	c.acquireLock()
	defer c.lock.Release(1)
	if isDamaged || !c.isNameSynced || c.hasFailedWrite || fileio.CheckLink(s.config.FS, s.getCountsPath(), c.identity, 0) != nil {
		return s.replaceCountsFile(c.content)
	}
	return nil
}
