package datapath

import (
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/writelog"
)

const (
	// minCheckedZeroLength excludes short ranges, which are mostly those of files that were just deleted.
	minCheckedZeroLength = 1 << 20
	// zeroCheckTimeout is about one commit. A check that needs remote index pages or slow log members may take any time.
	zeroCheckTimeout = time.Millisecond
)

// trySkipZero succeeds if zeroing a range is known to change nothing, now or in the history: it is unallocated,
// and no earlier request of any connection is unacknowledged. The check is a read, which a fenced writer cannot complete.
// The fstrim of ext4 sends one discard per 128 MiB of free space, and waits for each.
func (w *Writer) trySkipZero(offset block.Offset, length uint64) bool {
	if length < minCheckedZeroLength {
		return false
	}
	w.mutex.Lock()
	isIdle := len(w.admission.tickets) == 0 && len(w.stager.groups) == 0 && len(w.sequencer.pending) == 0
	w.admission.noteSkippedWrite()
	w.mutex.Unlock()
	ownsCheck := isIdle && w.isCheckingZero.CompareAndSwap(false, true)
	if !ownsCheck {
		return false
	}
	result := make(chan bool, 1)
	go func() { // It continues after the timeout, so that the next check finds its index pages cached.
		// The first block saves listing a long allocated extent.
		ticket := w.log.GetTicket()
		isUnallocated := w.isUnallocated(ticket, offset, block.Size) && w.isUnallocated(ticket, offset, length)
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

// isUnallocated is false after an error, which the commit then reports.
func (w *Writer) isUnallocated(ticket writelog.Ticket, offset block.Offset, length uint64) bool {
	var unallocatedLength uint64
	err := w.listExtents(w.ctx, ticket, offset, length, func(extentLength uint64, isAllocated bool) bool {
		if !isAllocated {
			unallocatedLength += extentLength
		}
		return !isAllocated
	})
	return err == nil && unallocatedLength == length
}
