package device

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/nbd"
)

const (
	// minCheckedLength excludes short ranges, which are mostly those of files that were just deleted.
	minCheckedLength = 1 << 20
	// checkTimeout is about one commit. A check that needs remote index pages or a lease may take any time.
	checkTimeout = time.Millisecond
)

// discardFilter completes a discard or write-zeroes of an unallocated range without a commit.
// The fstrim of ext4 sends one discard per 128 MiB of free space, and waits for each.
//
// Invariant: a request is skipped only while no write is in flight, so it would have changed nothing.
// The check is a read, which a fenced writer cannot complete.
type discardFilter struct {
	nbd.Backend
	ctx               context.Context
	pendingWriteCount atomic.Int64
	isChecking        atomic.Bool
}

// StartWrite implements nbd.Backend.
func (f *discardFilter) StartWrite(offset block.Offset, data []byte, done func(error)) {
	f.pendingWriteCount.Add(1)
	f.Backend.StartWrite(offset, data, func(err error) {
		f.pendingWriteCount.Add(-1)
		done(err)
	})
}

// StartZero implements nbd.Backend.
func (f *discardFilter) StartZero(offset block.Offset, length uint64, done func(error)) {
	if length >= minCheckedLength && f.pendingWriteCount.Load() == 0 && f.isKnownUnallocated(offset, length) {
		done(nil)
		return
	}
	f.Backend.StartZero(offset, length, done)
}

// isKnownUnallocated leaves a check running after checkTimeout, so that the next one finds its index pages cached.
func (f *discardFilter) isKnownUnallocated(offset block.Offset, length uint64) bool {
	if !f.isChecking.CompareAndSwap(false, true) {
		return false
	}
	result := make(chan bool, 1)
	go func() {
		// The first block saves listing a long allocated extent.
		isUnallocated := f.isUnallocated(offset, block.Size) && f.isUnallocated(offset, length)
		f.isChecking.Store(false)
		result <- isUnallocated
	}()
	select {
	case isUnallocated := <-result:
		return isUnallocated
	case <-time.After(checkTimeout):
		return false
	}
}

// isUnallocated is false after an error, which the commit then reports.
func (f *discardFilter) isUnallocated(offset block.Offset, length uint64) bool {
	var unallocatedLength uint64
	err := f.ListExtents(f.ctx, offset, length, func(extentLength uint64, isAllocated bool) bool {
		if !isAllocated {
			unallocatedLength += extentLength
		}
		return !isAllocated
	})
	return err == nil && unallocatedLength == length
}
