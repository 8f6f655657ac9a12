package blockstore

import (
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	reserveName = "RESERVE"
	// A reserve file holds one compacted pack and an index checkpoint.
	packsPerReserveFile = 2
)

// reserveKeeper keeps space allocated that another program cannot take: the reserve files and the spare packs.
type reserveKeeper struct {
	*lifecycle
	disks *diskSet
	packs *packSet
	space *spaceMeter
	// compactionLock is held by the one task that may use the reserve files or remove packs, or that scrubs a pack.
	compactionLock *semaphore.Weighted
	resizeSignal   chan struct{}
}

// resizeReserveFiles allocates space that another program cannot take from compaction.
func (k *reserveKeeper) resizeReserveFiles(*backgroundTask) (err error) {
	if !k.compactionLock.TryAcquire(1) {
		return nil // A compaction may be using that space. The next pack repeats the signal.
	}
	defer k.compactionLock.Release(1)
	for _, d := range k.disks.readable {
		if diskErr := d.resizeReserveFile(packsPerReserveFile * k.space.getScaledPackBytes()); !isOutOfSpace(diskErr) {
			err = errors.Join(err, diskErr)
		}
	}
	return err
}

// retryWithReserveFiles repeats write after ErrFull, with the space of the reserve
// files. The caller holds compactionLock, or is the recovery.
func (k *reserveKeeper) retryWithReserveFiles(write func() error) error {
	err := write()
	if !errors.Is(err, ErrFull) {
		return err
	}
	for _, d := range k.disks.readable {
		// The reserve file of a small store is smaller than a pack.
		if removeError := errors.Join(k.releaseSparePack(d), d.removeReserveFile()); removeError != nil {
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

// runOnPack calls run unless p was removed, and keeps it from being removed meanwhile.
func (k *reserveKeeper) runOnPack(task *backgroundTask, p *pack, run func() error) error {
	if k.compactionLock.Acquire(task.ctx, 1) != nil {
		return context.Cause(task.ctx)
	}
	defer k.compactionLock.Release(1)
	if p.disk == nil || k.packs.getPack(p.id) != p {
		return nil
	}
	// Without direct I/O, a scan would otherwise read the page cache, and displace the index from it.
	fileio.EvictRange(p.file, 0, 0)
	defer fileio.EvictRange(p.file, 0, 0)
	return run()
}
