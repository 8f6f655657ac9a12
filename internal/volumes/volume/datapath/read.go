package datapath

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// maxExtentCount bounds the extents that are collected at once.
const maxExtentCount = 4096

// StartRead fills buffer with the state after all acknowledged writes. See blockio.Backend.
func (w *Writer) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	if err := checkRange(offset, uint64(len(buffer)), w.GetSize()); err != nil || len(buffer) == 0 {
		done(err)
		return
	}
	w.config.Scheduler.NoteRequests(1)
	w.heat.RecordRead(offset, len(buffer))
	r, isReused := idleReads.Get().(*activeRead)
	if !isReused {
		r = new(activeRead)
		r.handleDataFunc, r.handleConfirmationFunc = r.handleData, r.handleConfirmation
	}
	r.readState = readState{writer: w, ctx: ctx, offset: offset, buffer: buffer, done: done, count: w.stalls.activeReads.addRead()}
	r.startAttempt()
}

// activeRead is one call of StartRead. It is reused once done has been called.
type activeRead struct {
	readState
	// These methods are bound once, so that a read does not allocate them.
	handleDataFunc, handleConfirmationFunc func(error)
}

type readState struct {
	writer *Writer
	ctx    context.Context
	offset block.Offset
	buffer []byte
	done   func(error)
	count  *atomic.Int64
	// image and ticket belong to the current attempt.
	image  tail.Image
	ticket writelog.Ticket
}

var idleReads sync.Pool

func (r *activeRead) startAttempt() {
	w, offset, length := r.writer, r.offset, len(r.buffer)
	if w.ctx.Err() != nil {
		r.finishRead(context.Cause(w.ctx))
		return
	}
	w.mutex.Lock()
	if !w.tryAdmitRead(offset, offset+block.Offset(length)) {
		w.mutex.Unlock()
		go r.waitForAdmission()
		return
	}
	read := tail.NewRead(offset, r.buffer)
	read.AddBatch(w.tail.active)
	image := w.tail.image
	w.mutex.Unlock()
	ticket := w.log.GetTicket()
	r.image, r.ticket = image, ticket
	read.Start(r.ctx, w.destager.addViewCheck(image), r.handleDataFunc) // r may now belong to another read.
	w.log.RequestConfirmation(ticket)                                   // After the fetch, which takes longer.
	w.readahead.observeRead(w.ctx, image, offset, length)
}

func (r *activeRead) waitForAdmission() {
	if err := r.writer.admitRead(r.ctx, r.offset, r.offset+block.Offset(len(r.buffer))); err != nil {
		r.finishRead(err)
	} else {
		r.startAttempt()
	}
}

func (r *activeRead) handleData(err error) {
	switch {
	case err != nil:
		go r.handleFailure(err)
	case defect.IsEnabled(defect.SkipReadConfirmation):
		r.handleConfirmation(nil)
	default:
		r.writer.log.AfterConfirmation(r.ctx, r.ticket, r.handleConfirmationFunc)
	}
}

func (r *activeRead) handleFailure(readErr error) {
	if isSuperseded, err := r.writer.checkFailedRead(r.ctx, r.image, readErr); isSuperseded {
		r.startAttempt()
	} else {
		r.finishRead(err)
	}
}

func (r *activeRead) handleConfirmation(err error) { r.finishRead(r.writer.checkRunning(err)) }

func (r *activeRead) finishRead(err error) {
	endRead(r.ctx, r.count, err)
	done := r.done
	r.readState = readState{}
	idleReads.Put(r)
	done(err)
}

// ListExtents visits the alternating allocated and unallocated parts of a range, until visit returns false.
func (w *Writer) ListExtents(ctx context.Context, offset block.Offset, length uint64, visit func(length uint64, allocated bool) bool) error {
	return w.listExtents(ctx, w.log.GetTicket(), offset, length, visit)
}

func (w *Writer) listExtents(ctx context.Context, ticket writelog.Ticket, offset block.Offset, length uint64, visit func(uint64, bool) bool) error {
	if err := checkRange(offset, length, w.GetSize()); err != nil {
		return err
	}
	if err := w.admitRead(ctx, offset, offset+block.Offset(length)); err != nil {
		return err
	}
	return visitExtents(offset, length, visit, func(offset, end block.Offset) (extents []extent, err error) {
		err = w.runConfirmedRead(ctx, ticket, func() (image tail.Image, err error) {
			w.mutex.Lock()
			if image = w.tail.image; w.tail.active.OverlapsRange(offset.Index(), (end-1).Index()+1) {
				image = image.Extend(w.tail.active)
			}
			w.mutex.Unlock()
			image = w.destager.addViewCheck(image)
			extents, err = collectExtents(ctx, image, offset, end)
			return image, err
		})
		return extents, err
	})
}

// tryAdmitRead fails while a closed connection has an unacknowledged write to the bytes [offset, end). Its successor
// cannot know of that write, and would see the data change. It requires the mutex.
func (w *Writer) tryAdmitRead(offset, end block.Offset) bool {
	w.admission.noteRead()
	for _, group := range w.stager.groups {
		if hasWriteOfClosedClient(group.requests, offset, end) {
			return false
		}
	}
	return !hasWriteOfClosedClient(w.sequencer.pending, offset, end)
}

func (w *Writer) admitRead(ctx context.Context, offset, end block.Offset) error {
	return w.waitUntil(ctx, func() bool { return w.tryAdmitRead(offset, end) })
}

func hasWriteOfClosedClient(requests []request, offset, end block.Offset) bool {
	var openClient *scheduling.Client // It saves the system calls for further writes of that client.
	for index := range requests {
		if write := &requests[index]; write.offset < end && offset < write.end && write.client != openClient {
			if write.client.IsClosed() {
				return true
			}
			openClient = write.client
		}
	}
	return false
}

// runConfirmedRead repeats read, which returns the image that it used, while that is superseded. It then waits for ticket.
func (w *Writer) runConfirmedRead(ctx context.Context, ticket writelog.Ticket, read func() (tail.Image, error)) (err error) {
	readCount := w.stalls.activeReads.addRead()
	defer func() { endRead(ctx, readCount, err) }()
	w.log.RequestConfirmation(ticket)
	for w.ctx.Err() == nil {
		image, err := read()
		if err == nil {
			return w.checkRunning(w.log.WaitForConfirmation(ctx, ticket))
		}
		if isSuperseded, err := w.checkFailedRead(ctx, image, err); !isSuperseded {
			return err
		}
	}
	return context.Cause(w.ctx)
}

// checkRunning returns the result of a confirmation, unless the writer has stopped. The log may learn of a fence first.
func (w *Writer) checkRunning(confirmationErr error) error {
	if errors.Is(confirmationErr, writelog.ErrFenced) {
		w.stopFenced(confirmationErr)
	}
	return cmp.Or(context.Cause(w.ctx), confirmationErr)
}

// checkFailedRead returns the result of a read of image that ended with readErr. Nothing pins
// that image, so a read that has failed on a superseded view must run again.
func (w *Writer) checkFailedRead(ctx context.Context, image tail.Image, readErr error) (isSuperseded bool, err error) {
	if w.stopIfFatal(readErr); ctx.Err() != nil {
		return false, readErr
	}
	if w.tail.getImage().View == image.View {
		if err := w.destager.reloadVolume(ctx); err != nil {
			return false, err
		}
	}
	return w.tail.getImage().View != image.View && ctx.Err() == nil, readErr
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
