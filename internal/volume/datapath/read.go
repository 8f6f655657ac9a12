package datapath

import (
	"context"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/defect"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// maxExtentCount bounds the extents that are collected between two lease checks.
const maxExtentCount = 4096

// Read fills buffer with the state after all acknowledged writes.
func (w *Writer) Read(ctx context.Context, offset block.Offset, buffer []byte) error {
	if err := checkRange(offset, uint64(len(buffer)), w.GetSize()); err != nil || len(buffer) == 0 {
		return err
	}
	w.heat.RecordRead(offset, len(buffer))
	return w.readUnderLease(ctx, func() (tail.Image, error) {
		read, image := w.startRead(offset, buffer)
		w.readahead.observeRead(w.ctx, image, offset, len(buffer))
		return image, read.Finish(w.destager.withViewCheck(ctx, image.View), image)
	})
}

// TryRead is a Read without a waiting goroutine. done runs once; after false, the caller uses Read.
func (w *Writer) TryRead(offset block.Offset, buffer []byte, done func(isRead bool)) {
	if checkRange(offset, uint64(len(buffer)), w.GetSize()) != nil || len(buffer) == 0 {
		done(false)
		return
	}
	read, image := w.startRead(offset, buffer)
	readCount := w.stalls.activeReads.addRead()
	read.TryFinish(image, func(isRead bool) {
		readCount.Add(-1)
		// As in checkLease, the test of w.ctx follows that of the lease.
		isRead = isRead && (w.log.HasLease() || defect.IsEnabled(defect.SkipSerialReadLease)) && w.ctx.Err() == nil
		if done(isRead); isRead {
			w.heat.RecordRead(offset, len(buffer))
			w.readahead.observeRead(w.ctx, image, offset, len(buffer))
		}
	})
}

func (w *Writer) startRead(offset block.Offset, buffer []byte) (*tail.Read, tail.Image) {
	w.config.Scheduler.NoteRequests(1)
	read := tail.NewRead(offset, buffer)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	read.AddBatch(w.tail.active)
	return read, w.tail.image
}

// ListExtents visits the alternating allocated and unallocated parts of a range, until visit returns false.
func (w *Writer) ListExtents(ctx context.Context, offset block.Offset, length uint64, visit func(length uint64, allocated bool) bool) error {
	if err := checkRange(offset, length, w.GetSize()); err != nil {
		return err
	}
	return visitExtents(offset, length, visit, func(offset, end block.Offset) (extents []extent, err error) {
		err = w.readUnderLease(ctx, func() (image tail.Image, err error) {
			w.mutex.Lock()
			if image = w.tail.image; w.tail.active.OverlapsRange(offset.Index(), (end-1).Index()+1) {
				image = image.Extend(w.tail.active)
			}
			w.mutex.Unlock()
			extents, err = collectExtents(w.destager.withViewCheck(ctx, image.View), image, offset, end)
			return image, err
		})
		return extents, err
	})
}

// readUnderLease runs read, which returns the image that it used. Nothing pins that
// image, so a read that fails on a superseded view runs again.
func (w *Writer) readUnderLease(ctx context.Context, read func() (tail.Image, error)) error {
	defer w.stalls.activeReads.addRead().Add(-1)
	for w.ctx.Err() == nil {
		image, err := read()
		if err == nil {
			return w.checkLease(ctx)
		}
		w.stopIfFatal(err)
		if w.tail.getImage().View == image.View {
			if err := w.destager.reloadVolume(ctx); err != nil {
				return err
			}
		}
		if w.tail.getImage().View == image.View || ctx.Err() != nil {
			return err
		}
	}
	return context.Cause(w.ctx)
}

func (w *Writer) checkLease(ctx context.Context) error {
	var err error
	if !w.log.HasLease() {
		err = w.log.AcquireLease(ctx)
	}
	// Abort surrenders the lease before it expires.
	if w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}

// extent is a range of bytes that starts at the end of the previous one.
type extent struct {
	end         block.Offset
	isAllocated bool
}

// visitExtents visits the extents that successive calls of collect return.
func visitExtents(offset block.Offset, length uint64, visit func(uint64, bool) bool, collect func(offset, end block.Offset) ([]extent, error)) error {
	for end := offset + block.Offset(length); offset < end; {
		extents, err := collect(offset, end)
		if err != nil {
			return err
		}
		for _, extent := range extents {
			if !visit(uint64(extent.end-offset), extent.isAllocated) {
				return nil
			}
			offset = extent.end
		}
	}
	return nil
}

// collectExtents returns the first maximal extents of [offset, end), up to maxExtentCount.
func collectExtents(ctx context.Context, image tail.Image, offset, end block.Offset) ([]extent, error) {
	var extents []extent
	err := image.ListExtents(ctx, offset.Index(), (end-1).Index()+1, func(endBlock block.Index, isAllocated bool) bool {
		if len(extents) == 0 || extents[len(extents)-1].isAllocated != isAllocated {
			if len(extents) == maxExtentCount {
				return false
			}
			extents = append(extents, extent{isAllocated: isAllocated})
		}
		extents[len(extents)-1].end = min(endBlock.Offset(), end)
		return true
	})
	return extents, err
}
