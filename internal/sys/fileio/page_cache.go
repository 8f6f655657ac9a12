package fileio

import (
	"errors"
	"hash/maphash"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

var errNotCached = errors.New("range is not known to be in the page cache")

// CachePolicy selects how StartReads uses the page cache. Before Linux 6.5, all policies but BypassCache read through it.
type CachePolicy uint8

const (
	// CacheRepeated reads a range into the page cache at its second miss, so data that is read once displaces nothing.
	CacheRepeated CachePolicy = iota
	// PrefetchRepeated is CacheRepeated without a blocked thread, for one more disk read at the second miss.
	PrefetchRepeated
	// PrefetchNeighbors loads the neighborBytes around each miss, for small files that are read uniformly.
	PrefetchNeighbors
	// BypassCache reads from the disk, even if the page cache has the range.
	BypassCache
)

// neighborBytes is the least readahead window of a disk, to which the kernel limits a prefetch.
const neighborBytes = 128 << 10

type readMethod uint8

const (
	// readFromCache becomes readDirect for a page that is still being loaded.
	readFromCache readMethod = iota
	readDirect
	readDirectAndPrefetch
	readBuffered
)

var (
	// missHistory is a direct-mapped table of the fingerprints of spans that missed the page cache: 2 GiB of single blocks.
	missHistory [1 << 19]atomic.Uint32
	missSeed    = maphash.MakeSeed()
)

// recordMiss reports whether s has missed recently. It then forgets that, so a range that the kernel evicts starts over.
func recordMiss(s *span) (isRepeated bool) {
	hash := maphash.Comparable(missSeed, [3]int64{int64(s.reader.id), s.start, s.end})
	slot, fingerprint := &missHistory[hash%uint64(len(missHistory))], uint32(hash>>32)
	if isRepeated = slot.Swap(fingerprint) == fingerprint; isRepeated {
		slot.Store(0)
	}
	return isRepeated
}

// selectMethod records a miss. It requires acquireFiles.
func (p CachePolicy) selectMethod(s *span) readMethod {
	if p == BypassCache {
		return readDirect
	}
	switch isCached, err := queryPageCache(s.reader.buffered, s.start, s.end-s.start); {
	case err != nil:
		return readBuffered
	case isCached:
		return readFromCache
	case p == PrefetchNeighbors:
		return readDirectAndPrefetch
	}
	isRepeated := recordMiss(s)
	switch {
	case !isRepeated:
		return readDirect
	case p == PrefetchRepeated:
		return readDirectAndPrefetch
	default:
		return readBuffered
	}
}

func (p CachePolicy) prefetchSpan(s *span) {
	start, end := s.start, s.end
	if p == PrefetchNeighbors {
		start, end = start&^(neighborBytes-1), (end+neighborBytes-1)&^(neighborBytes-1)
	}
	s.reader.prefetchRange(start, end-start)
}

// IsUncached reports whether a part of a non-empty range is known to be absent from
// the page cache. It is always false before Linux 6.5.
func IsUncached(file vfs.File, offset, length int64) bool {
	isCached, err := queryPageCache(file, offset, length)
	return err == nil && !isCached
}

// ReadCached fills a non-empty buffer if the page cache has the range. It neither starts nor waits for a disk read.
func (r *AsyncReader) ReadCached(buffer []byte, offset int64) error {
	return r.useBufferedFile(func(file vfs.File) error {
		if isCached, err := queryPageCache(file, offset, int64(len(buffer))); err != nil || !isCached {
			return errNotCached
		}
		return readWithoutWait(file, buffer, offset)
	})
}

func readWithoutWait(file vfs.File, buffer []byte, offset int64) error {
	length, err := unix.Preadv2(int(file.Fd()), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	if err != nil || length < len(buffer) {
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
