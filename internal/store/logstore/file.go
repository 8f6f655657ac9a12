package logstore

import (
	"crypto/rand"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	fileSuffix      = ".log"
	temporarySuffix = ".tmp"
	// unreadableSuffix marks a file whose loss the boot history already reflects.
	unreadableSuffix = ".unreadable"
)

// logFile is one pre-written file. It cycles through the states spare, active and retired.
type logFile struct {
	path   string
	handle vfs.File
	size   int64
	salt   salt
	// identity is the status of handle at its opening.
	identity fs.FileInfo
	// slotIndex is the file's slot in the counts file.
	slotIndex int

	// Only the current commit uses these fields of the active file.
	writeOffset          int64
	entryCount           uint32
	supportsSyncedWrites bool
	sectorSize           int

	// Store.mutex guards these fields.
	liveBytes   int64
	readerCount int
	// usedSize is the offset from which the file has only zeros. It outlasts a reuse.
	usedSize int64
	// synced describes the entries of the file's latest use. They are invalid once the header has another salt.
	synced syncedEntries
	// A file with isDamaged is deleted instead of reused. With lossError too, none of its batches counts as a copy.
	isDamaged bool
	lossError error
	lossTime  time.Time
	// isDeleted is true once the store itself has begun to delete the file.
	isDeleted bool
}

type syncedEntries struct {
	salt  salt
	count uint32
}

func (f *logFile) isTruncated() bool { return f.size == 0 || f.size%MinFileSize != 0 }

// makeContiguous copies large data to contiguous memory, which saves the disk more time than the copy takes.
func makeContiguous(data []byte) (contiguous []byte, release func()) {
	if len(data) < fileio.MinContiguousLength {
		return data, func() {}
	}
	buffer := fileio.GetDirectBuffer(len(data))
	return append(buffer.Bytes[:0], data...), buffer.Release
}

// hasRoomFor excludes the last page, because a write to it would give a truncated file its size again.
func (f *logFile) hasRoomFor(length int) bool {
	return f != nil && f.writeOffset+int64(alignUp(length)) < f.size
}

// resetHeader durably gives the file a new salt, which invalidates all its entries.
func (f *logFile) resetHeader() error {
	var random [8]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	f.salt, f.writeOffset, f.entryCount = salt(byteOrder.Uint64(random[:])), pageSize, 0
	f.supportsSyncedWrites, f.sectorSize = fileio.SupportsSyncedWrites(f.handle), pageSize
	if f.supportsSyncedWrites {
		f.sectorSize = fileio.GetSectorSize(f.handle)
	}
	page := fileio.AllocateAligned(pageSize)
	encodeFileHeader(page, f.salt)
	if _, err := f.handle.WriteAt(page, 0); err != nil {
		return err
	}
	return f.handle.SyncData()
}

// openHandle opens or creates a file, with O_DIRECT if the file system supports it.
func (s *Store) openHandle(path string) (vfs.File, error) {
	handle, err := s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if !s.config.BufferedIO {
		if err := fileio.EnableDirectIO(handle); err != nil {
			s.config.Logger.Debug("O_DIRECT is not supported; using the page cache", "file", path, "error", err)
		}
	}
	return handle, nil
}

func alignDown(offset int) int { return offset &^ (pageSize - 1) }

func alignUp(offset int) int { return alignDown(offset + pageSize - 1) }
