package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/block"
)

const (
	// minCheckedZeroLength excludes short ranges, which are mostly those of files that were just deleted.
	minCheckedZeroLength = 1 << 20
	// zeroCheckTimeout is about one commit. A check that needs remote index pages or a lease may take any time.
	zeroCheckTimeout = time.Millisecond
)

// canSkipZero reports whether zeroing a range is known to change nothing, now or in the history: it is unallocated,
// and no earlier request of any connection is unacknowledged. The check is a read, which a fenced writer cannot complete.
// The fstrim of ext4 sends one discard per 128 MiB of free space, and waits for each.
func (w *Writer) canSkipZero(offset block.Offset, length uint64) bool {
	if length < minCheckedZeroLength || w.hasStartedRequests() || !w.isCheckingZero.CompareAndSwap(false, true) {
		return false
	}
	result := make(chan bool, 1)
	go func() { // It continues after the timeout, so that the next check finds its index pages cached.
		// The first block saves listing a long allocated extent.
		isUnallocated := w.isUnallocated(offset, block.Size) && w.isUnallocated(offset, length)
		w.isCheckingZero.Store(false)
		result <- isUnallocated
	}()
	select {
	case isUnallocated := <-result:
		return isUnallocated
	case <-time.After(zeroCheckTimeout):
		return false
	}
}

func (w *Writer) hasStartedRequests() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.pending) > 0 || len(w.direct.groups) > 0
}

// isUnallocated is false after an error, which the commit then reports.
func (w *Writer) isUnallocated(offset block.Offset, length uint64) bool {
	var unallocatedLength uint64
	err := w.ListExtents(w.ctx, offset, length, func(extentLength uint64, isAllocated bool) bool {
		if !isAllocated {
			unallocatedLength += extentLength
		}
		return !isAllocated
	})
	return err == nil && unallocatedLength == length
}
