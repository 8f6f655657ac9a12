package fileio

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

const (
	hugePageSize  = 2 << 20
	hugePageCount = 8
	// unitSize is the granularity of buffers in huge pages.
	unitSize     = 32 << 10
	unitsPerPage = hugePageSize / unitSize
)

// MinContiguousLength is the length from which a DirectBuffer may be physically contiguous.
const MinContiguousLength = unitSize

// DirectBuffer is memory for direct I/O, with arbitrary initial content.
type DirectBuffer struct {
	Bytes []byte

	pooled    *bufferpool.Buffer // Nil for a buffer in a huge page.
	pageIndex int
	unitMask  uint64
}

// hugePages is physically contiguous memory, in which a large read is one segment of the disk's
// request instead of one per 4 KiB. A page becomes resident at its first use.
var hugePages struct {
	mutex     sync.Mutex
	usedUnits [hugePageCount]uint64
}

var mapHugePages = sync.OnceValues(func() ([]byte, error) {
	memory, err := unix.Mmap(-1, 0, hugePageCount*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // Small pages are only slower.
	}
	return memory, err
})

// GetDirectBuffer returns a buffer of length bytes. A large one is in a huge page, if one has room.
func GetDirectBuffer(length int) DirectBuffer {
	if length >= MinContiguousLength && length <= hugePageSize {
		if buffer, isAllocated := allocateInHugePage(length); isAllocated {
			return buffer
		}
	}
	pooled := bufferpool.Get(length + Alignment)
	return DirectBuffer{Bytes: AlignBuffer(pooled.Bytes), pooled: pooled}
}

func allocateInHugePage(length int) (buffer DirectBuffer, isAllocated bool) {
	memory, err := mapHugePages()
	if err != nil {
		return buffer, false
	}
	unitCount := (length + unitSize - 1) / unitSize
	hugePages.mutex.Lock()
	defer hugePages.mutex.Unlock()
	for pageIndex, used := range hugePages.usedUnits {
		for firstUnit := range unitsPerPage - unitCount + 1 {
			if mask := (uint64(1)<<unitCount - 1) << firstUnit; used&mask == 0 {
				hugePages.usedUnits[pageIndex] |= mask
				start := pageIndex*hugePageSize + firstUnit*unitSize
				return DirectBuffer{Bytes: memory[start:][:length:length], pageIndex: pageIndex, unitMask: mask}, true
			}
		}
	}
	return buffer, false
}

// Release makes the memory available for another buffer.
func (b DirectBuffer) Release() {
	if b.pooled != nil {
		b.pooled.Release()
		return
	}
	hugePages.mutex.Lock()
	defer hugePages.mutex.Unlock()
	hugePages.usedUnits[b.pageIndex] &^= b.unitMask
}
