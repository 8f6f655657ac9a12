package blockstore

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	reserveName = "RESERVE"
	// A reserve file holds one compacted pack and an index checkpoint.
	packsPerReserveFile = 2
	// A pack grows to 1/minPackCount of the store, so the reserve files cost at most 1/32.
	minPackCount = 64
	minPackBytes = 4 << 20
)

// getScaledPackBytes returns the pack size that is proportional to the stored data.
func (e *engine) getScaledPackBytes() uint64 {
	return min(uint64(e.packBytes.Load())/minPackCount/uint64(len(e.disks)), e.limits.packBytes)
}

// getPackLimit returns the size at which an active pack is sealed.
func (e *engine) getPackLimit() uint64 {
	return max(e.getScaledPackBytes(), min(minPackBytes, e.limits.packBytes))
}

// resizeReserveFiles allocates space that another program cannot take from compaction.
func (e *engine) resizeReserveFiles(*backgroundTask) (err error) {
	if !e.compactionLock.TryAcquire(1) {
		return nil // A compaction may be using that space. The next pack repeats the signal.
	}
	defer e.compactionLock.Release(1)
	for _, d := range e.disks {
		if diskErr := d.resizeReserveFile(packsPerReserveFile * e.getScaledPackBytes()); !isOutOfSpace(diskErr) {
			err = errors.Join(err, diskErr)
		}
	}
	return err
}

// retryWithReserveFiles repeats write after ErrFull, with the space of the reserve
// files. The caller holds compactionLock, or is the recovery.
func (e *engine) retryWithReserveFiles(write func() error) error {
	err := write()
	if !errors.Is(err, ErrFull) {
		return err
	}
	for _, d := range e.disks {
		// The reserve file of a small store is smaller than a pack.
		if removeError := errors.Join(e.releaseSparePack(d), d.removeReserveFile()); removeError != nil {
			return errors.Join(err, removeError)
		}
	}
	return write()
}

func (d *disk) resizeReserveFile(size uint64) error {
	if size < d.reservedBytes-d.reservedBytes/4 {
		if err := d.removeReserveFile(); err != nil {
			return err
		}
	}
	// The write log may share the disk, so half of the free space stays free.
	if size = min(size, d.reservedBytes+d.getUsage().AvailBytes/2); size <= d.reservedBytes+d.reservedBytes/16 {
		return nil
	}
	file, err := d.fs.OpenReadWrite(d.getPath(reserveName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = allocateSpace(file, 0, int64(size)); err == nil {
		d.reservedBytes, err = size, nil
	}
	return errors.Join(err, file.Close())
}

// allocateSpace does nothing on a file system without fallocate.
func allocateSpace(file vfs.File, offset, length int64) error {
	if err := file.Preallocate(offset, length); !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	return nil
}

func (d *disk) removeReserveFile() error {
	if err := d.fs.Remove(d.getPath(reserveName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	d.reservedBytes = 0
	// A journaling file system reuses the space only after a commit.
	return fileio.SyncDirectory(d.fs, d.directory)
}
