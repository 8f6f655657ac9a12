package scheduling

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugePageChunkBytes bounds what the allocator zeroes, and so makes resident, because an allocation overlaps a freed page.
const hugePageChunkBytes = 8 << 20

// adviseHugePages makes the next byteCount of the heap eligible for transparent huge pages, on systems that use them only
// on request. The runtime never unmaps that range, and allocates its lowest addresses first. See journal/huge-pages.md.
func adviseHugePages(byteCount int64) {
	chunks := make([][]byte, byteCount/hugePageChunkBytes)
	for index := range chunks {
		chunks[index] = make([]byte, hugePageChunkBytes)
	}
	for _, chunk := range chunks {
		_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // Small pages are only slower.
	}
	runtime.KeepAlive(chunks)
	debug.FreeOSMemory()
}
