package logstore

import (
	"errors"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

// fileState is the stage of a file's cycle: free, spare, active, retired, and free again.
type fileState uint8

const (
	// fileClaimed means that the allocator or an erasure is changing the file.
	fileClaimed fileState = iota
	fileFree
	// fileSpare means that the superblock has the file's next generation.
	fileSpare
	fileActive
	fileRetired
)

// logFile is one file of the log. shared.mutex guards the fields from record on.
type logFile struct {
	path   string
	handle vfs.File
	// identity is the status of handle at its opening.
	identity             fs.FileInfo
	size                 int
	supportsSyncedWrites bool
	// writeUnit is the multiple of the length of a write over written blocks.
	writeUnit int

	record fileRecord
	state  fileState
	// lane writes an active file.
	lane *lane
	// writeOffset is the start of the next group, and syncedEnd follows the last acknowledged one.
	writeOffset, syncedEnd int
	// All sectors before validEnd are valid, and none from dirtyEnd on has ever held a record since it was filled.
	validEnd, dirtyEnd int
	// writeError is that of the generation's first failed group, which fails all later ones.
	writeError              error
	liveBytes               int64
	readerCount, writeCount int

	// A file with isDamaged is deleted instead of reused. With lossError too, none of its batches counts as a copy.
	isDamaged bool
	lossError error
	lossTime  time.Time
	// isDeleted is true once the store itself has begun to delete the file.
	isDeleted bool
	// An undecided file keeps its record, and is neither reused nor deleted. isLoading means that some pages were not tried yet.
	isUndecided, isLoading bool
	// failedOffsets are the pages of an undecided file that gave I/O errors, in the order of their next probes.
	failedOffsets []int
}

// open opens or creates f.path, with O_DIRECT if the file system supports it.
func (f *logFile) open(config *Config) (err error) {
	handle, err := config.FS.OpenReadWrite(f.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if !config.BufferedIO {
		if err := fileio.EnableDirectIO(handle); err != nil {
			config.Logger.Debug("O_DIRECT is not supported; using the page cache", "file", f.path, "error", err)
		}
	}
	identity, err := handle.Stat()
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	f.handle, f.identity, f.writeUnit = handle, identity, pageSize
	if f.supportsSyncedWrites = fileio.SupportsSyncedWrites(handle); f.supportsSyncedWrites {
		f.writeUnit = max(sectorSize, fileio.GetSectorSize(handle))
	}
	return nil
}

func (f *logFile) close() error {
	if f.handle == nil {
		return nil
	}
	return f.handle.Close()
}

// hasRoomFor excludes the last page, because a write to it would give a truncated file its size again.
func (f *logFile) hasRoomFor(length int) bool { return f.writeOffset+alignUp(length) < f.size }

func (f *logFile) isUnused() bool { return f.liveBytes == 0 && f.readerCount == 0 && f.writeCount == 0 }

// startSyncedWrite runs done on another goroutine once data is durable. It blocks as fileio.StartSyncedWrite does.
func (f *logFile) startSyncedWrite(data []byte, offset int, done func(error)) {
	skipsSync := defect.IsEnabled(defect.SkipLogSync)
	if f.supportsSyncedWrites && !skipsSync && fileio.StartSyncedWrite(f.handle, data, int64(offset), done) {
		return
	}
	go func() {
		_, err := f.handle.WriteAt(data, int64(offset))
		if err == nil && !skipsSync {
			err = f.handle.SyncData()
		}
		done(err)
	}()
}

// writeFiller syncs filler to [start, end). It passes each chunk of up to chunkSize bytes to write.
func (f *logFile) writeFiller(start, end, chunkSize int, write func(chunk []byte, offset int) error) error {
	buffer := fileio.GetDirectBuffer(chunkSize)
	defer buffer.Release()
	for offset := start; offset < end; offset += chunkSize {
		chunk := buffer.Bytes[:min(chunkSize, end-offset)]
		encodeFiller(chunk, offset, f.record.Key)
		if err := write(chunk, offset); err != nil {
			return err
		}
	}
	return f.handle.SyncData()
}

func (f *logFile) writeChunk(chunk []byte, offset int) error {
	_, err := f.handle.WriteAt(chunk, int64(offset))
	return err
}

// appendChunk is writeChunk for the consecutive chunks of a new file. WriteAt extends a vfs.MemFS file byte by byte, which dominated the race tests.
func (f *logFile) appendChunk(chunk []byte, _ int) error {
	_, err := f.handle.Write(chunk)
	return err
}
