package hashindex

import (
	"encoding/binary"
	"fmt"
	"sort"

	"golang.org/x/sys/unix"
)

const (
	fenceSize             = 8
	directoryBytesPerPage = filterSize + fenceSize
	// minMappedBytes is the size from which a directory is outside the Go heap,
	// where the collector's headroom would double its cost.
	minMappedBytes = 64 << 10
	// searchRadius is the distance in pages from the estimate that findPage tries first.
	searchRadius = 2
)

// pageDirectory is the part of a segment that stays in memory: the filter of
// each page, then the fence of each page, which is the prefix of its last hash.
type pageDirectory struct {
	data           []byte
	pageCount      int
	pagesPerPrefix float64
}

func allocateDirectory(pageCount int, bounds Range) (pageDirectory, error) {
	pagesPerPrefix := float64(pageCount) / (float64(bounds.Last-bounds.First) + 1)
	size := pageCount * directoryBytesPerPage
	if size < minMappedBytes {
		return pageDirectory{make([]byte, size), pageCount, pagesPerPrefix}, nil
	}
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		return pageDirectory{}, fmt.Errorf("allocate a page directory of %d bytes: %w", size, err)
	}
	return pageDirectory{data, pageCount, pagesPerPrefix}, nil
}

func (d *pageDirectory) freeMemory() {
	if len(d.data) >= minMappedBytes {
		_ = unix.Munmap(d.data) // It fails only on invalid arguments.
	}
	d.data = nil
}

func (d *pageDirectory) getFilter(pageIndex int) *pageFilter {
	return (*pageFilter)(d.data[pageIndex*filterSize:])
}

func (d *pageDirectory) getFence(pageIndex int) uint64 {
	return binary.LittleEndian.Uint64(d.data[d.pageCount*filterSize+pageIndex*fenceSize:])
}

// interpolatePage estimates the page of the prefix at prefixDistance from the start of page boundary.
func (d *pageDirectory) interpolatePage(boundary int, prefixDistance float64) int {
	return max(0, min(int(float64(boundary)+prefixDistance*d.pagesPerPrefix), d.pageCount-1))
}

// findPage returns the first page whose fence is at least prefix, which must be within
// the segment's bounds. If that is not near estimate, it needs a binary search.
func (d *pageDirectory) findPage(prefix uint64, estimate int) int {
	lastPage := d.pageCount - 1
	low, high := max(estimate-searchRadius, 0), min(estimate+searchRadius, lastPage)
	if d.getFence(low) >= prefix {
		low, high = 0, low
	} else if d.getFence(high) < prefix {
		low, high = high, lastPage
	}
	return low + sort.Search(high-low, func(i int) bool { return d.getFence(low+i) >= prefix })
}
