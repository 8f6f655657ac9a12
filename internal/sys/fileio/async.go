package fileio

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/defect"
)

// The operations that a process has in flight. They count against fs.aio-max-nr.
const (
	maxDirectReads  = 256
	maxSyncedWrites = 16
)

// Reads and writes have separate queues, so that a completion of one does not wait for the other.
var (
	getReadQueue  = sync.OnceValues(func() (*asyncQueue, error) { return newAsyncQueue(maxDirectReads) })
	getWriteQueue = sync.OnceValues(func() (*asyncQueue, error) { return newAsyncQueue(maxSyncedWrites) })
)

// SupportsSyncedWrites reports whether file is in direct mode, on a kernel and file system that are known to
// complete an asynchronous write only after its sync, and not to wait for the disk in the submission.
func SupportsSyncedWrites(file vfs.File) bool {
	var system unix.Utsname
	if unix.Uname(&system) != nil || !hasSafeSyncFlag(unix.ByteSliceToString(system.Release[:])) {
		return false
	}
	var fileSystem unix.Statfs_t
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_DIRECT != 0 && unix.Fstatfs(int(file.Fd()), &fileSystem) == nil &&
		slices.Contains([]int64{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC}, fileSystem.Type)
}

// hasSafeSyncFlag reports whether release is Linux 4.16 or later. From 4.13 until commit d9c10e5b8863,
// ext4 accepts RWF_DSYNC but syncs in interrupt context, which can hang the machine.
func hasSafeSyncFlag(release string) bool { return isReleaseAtLeast(release, 4, 16) }

func isReleaseAtLeast(release string, minMajor, minMinor int) bool {
	var major, minor int
	_, err := fmt.Sscanf(release, "%d.%d", &major, &minor)
	return err == nil && (major > minMajor || major == minMajor && minor >= minMinor)
}

// StartSyncedWrite starts the equivalent of WriteAt and SyncData on a file that SupportsSyncedWrites. If it returns true, done runs
// once, on another goroutine. Otherwise nothing was written. It can block on the file system's journal and the disk's queue.
func StartSyncedWrite(file vfs.File, data []byte, offset int64, done func(error)) (isStarted bool) {
	write := operation{descriptor: file.Fd(), code: operationWrite, flags: unix.RWF_DSYNC, buffer: data, offset: offset, finish: func(result int64) {
		switch {
		case result < 0:
			done(os.NewSyscallError("asynchronous write", unix.Errno(-result)))
		case result < int64(len(data)):
			done(io.ErrShortWrite)
		default:
			done(nil)
		}
	}}
	if defect.IsEnabled(defect.SkipAsyncLogSync) {
		write.flags = 0
	}
	queue, err := getWriteQueue()
	return err == nil && len(queue.submitOperations([]operation{write})) == 0
}
