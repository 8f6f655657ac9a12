package blockstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	labelName = "LABEL"
	lockName  = "LOCK"
	indexName = "index"
)

var (
	errDiskUnreadable = errors.New("disk is unreadable")
	errDirectoryInUse = errors.New("directory is locked by another block store")
)

// disk is one of Config.Directories.
type disk struct {
	fs        vfs.FS
	directory string
	lock      io.Closer
	// stalls is that of the store.
	stalls       *fileio.StallDetector
	corruptCount atomic.Uint64
	// reservedBytes is the size of the reserve file, or less after a restart. It is guarded by reserveKeeper.compactionLock.
	reservedBytes uint64
	spares        sparePacks
	// readmissionCount and readmissionTime belong to Store.rereadSkippedData.
	readmissionCount int
	readmissionTime  time.Time
	// A draining disk has no free space, and takes no new pack. A drained one also has no pack, so checkpoints do not count it.
	isDraining, isDrained atomic.Bool
	// hasLabel is false if the last recovery could not create the label, as on a full disk.
	hasLabel atomic.Bool
	// refusalTime is that of the last ENOSPC or EDQUOT beside free bytes.
	refusalTime atomic.Pointer[time.Time]
	// probeLock serializes the writers of the probe file.
	probeLock chan struct{}
	// sharerCount is the number of the store's directories on this file system. It is zero before the first recovery.
	sharerCount atomic.Uint64
	// labelLock serializes the writers of the label. knownLabel is its last written or first read content.
	labelLock  chan struct{}
	knownLabel atomic.Pointer[fileHeader]
	// requestScrub is called when a bad sector of the label was replaced.
	requestScrub func()

	mutex sync.Mutex
	// readFailure excludes the disk until it is readmitted, no disk is left, or the next Open.
	readFailure error
	// writeFailure makes the appender prefer other disks. Reads continue.
	writeFailure     error
	writeFailureTime time.Time
}

func (d *disk) getPath(name string) string { return d.fs.PathJoin(d.directory, name) }

// isDiskFault reports whether err can be blamed on the disk rather than on the process or the operator.
func isDiskFault(err error) bool {
	for _, other := range []error{unix.EMFILE, unix.ENFILE, unix.ENOMEM, unix.ENOSPC, unix.EDQUOT, unix.EINTR, unix.EAGAIN, unix.ENOBUFS,
		fs.ErrPermission, ErrUnknownVersion, errDirectoryInUse} {
		if errors.Is(err, other) {
			return false
		}
	}
	return true
}

func isOutOfSpace(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// lockDirectory creates the directory durably if necessary, and locks it.
func (d *disk) lockDirectory() error {
	if d.lock != nil {
		return nil
	}
	if err := fileio.CreateDirectory(d.fs, d.directory); err != nil {
		return err
	}
	lock, err := d.fs.Lock(d.getPath(lockName))
	if _, isOpenError := errors.AsType[*fs.PathError](err); err != nil && !isOpenError {
		return fmt.Errorf("%w: %w", errDirectoryInUse, err)
	}
	d.lock = lock
	return err
}

func (d *disk) readHeaderFile(name string) (fileHeader, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return fileHeader{}, err
	}
	fileio.EvictRange(file, 0, 0)
	header, err := readFileHeader(file)
	return header, errors.Join(err, file.Close())
}

func (d *disk) writeProbe() error {
	d.probeLock <- struct{}{}
	defer func() { <-d.probeLock }()
	return d.writeHeaderFile(probeName, fileHeader{})
}

// writeHeaderFile replaces the file. On a full disk it overwrites an existing one, which allocates nothing and changes one sector.
func (d *disk) writeHeaderFile(name string, header fileHeader) error {
	path, content := d.getPath(name), appendFileHeader(nil, header, denseFormatVersion)
	replaceErr := fileio.ReplaceFile(d.fs, path, content)
	if !isOutOfSpace(replaceErr) {
		return replaceErr
	}
	if _, err := d.fs.Stat(path); err != nil { // An empty label would hide that the disk was emptied.
		return replaceErr
	}
	file, err := d.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close())
}

func readFileHeader(file vfs.File) (fileHeader, error) {
	header := make([]byte, fileHeaderSize)
	length, err := file.ReadAt(header, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return fileHeader{}, err
	}
	return parseFileHeader(header[:length])
}

func (d *disk) setReadFailure(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.readFailure = err
}

// markUnreadable excludes the disk if err is its fault, and returns the cause with which to stop the engine.
func (d *disk) markUnreadable(err error) error {
	if !isDiskFault(err) {
		return fmt.Errorf("%s: %w", d.directory, err)
	}
	d.setReadFailure(err)
	return fmt.Errorf("%w: %s: %w", errDiskUnreadable, d.directory, err)
}

func (d *disk) getReadFailure() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.readFailure
}

func (d *disk) recordWriteResult(err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.writeFailure = err; err != nil {
		d.writeFailureTime = time.Now()
	}
}

// getWriteFailureTime returns the zero time if no write failed within writeRetryInterval.
func (d *disk) getWriteFailureTime() time.Time {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.writeFailure == nil || time.Since(d.writeFailureTime) > writeRetryInterval {
		return time.Time{}
	}
	return d.writeFailureTime
}

func (d *disk) getStatus() DiskStatus {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	status := DiskStatus{Directory: d.directory, CorruptCount: d.corruptCount.Load(), IsDraining: d.isDraining.Load()}
	if d.readFailure != nil {
		status.Failure = "unreadable: " + d.readFailure.Error()
	} else if d.writeFailure != nil {
		status.Failure = "write failed: " + d.writeFailure.Error()
	}
	return status
}
