package fileio

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

var errNotCached = errors.New("range is not known to be in the page cache")

// IsUncached reports whether a part of a non-empty range is known to be absent from
// the page cache. It is always false before Linux 6.5.
func IsUncached(file vfs.File, offset, length int64) bool {
	isCached, err := queryPageCache(file, offset, length)
	return err == nil && !isCached
}

// ReadCached fills a non-empty buffer from the page cache, or fails. It neither starts nor waits for a disk read.
func ReadCached(file vfs.File, buffer []byte, offset int64) error {
	if isCached, err := queryPageCache(file, offset, int64(len(buffer))); err != nil || !isCached {
		return errNotCached
	}
	// A page counts as cached while it is still being loaded.
	if length, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT); err != nil || length < len(buffer) {
		return errNotCached
	}
	return nil
}

func queryPageCache(file vfs.File, offset, length int64) (isCached bool, err error) {
	if file.Fd() == vfs.InvalidFd {
		return false, errors.ErrUnsupported
	}
	var status unix.Cachestat_t
	err = unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}, &status, 0)
	pageSize := int64(os.Getpagesize())
	return int64(status.Cache) == (offset+length+pageSize-1)/pageSize-offset/pageSize, err
}
