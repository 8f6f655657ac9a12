package datapath

import (
	"context"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// PastView is a read-only block device of an image, whose root the caller keeps pinned.
// It is safe for concurrent use.
type PastView struct {
	ctx       context.Context
	image     tail.Image
	readahead readahead

	activeReads readCounter
	readWatch   scheduling.ProgressWatch
}

// NewPastView returns a view of image. ctx bounds its readahead.
func NewPastView(ctx context.Context, image tail.Image) *PastView {
	return &PastView{ctx: ctx, image: image}
}

// GetSize returns the size that the volume had, in bytes.
func (v *PastView) GetSize() uint64 { return v.image.View.SizeBytes() }

// IsReadOnly reports true.
func (v *PastView) IsReadOnly() bool { return true }

// ReserveWrite fails with ErrReadOnly.
func (v *PastView) ReserveWrite(*scheduling.Client, int) (release func(), err error) {
	return nil, ErrReadOnly
}

// StartWrite fails with ErrReadOnly.
func (v *PastView) StartWrite(_ *scheduling.Client, _ block.Offset, _ []byte, done func(error)) {
	done(ErrReadOnly)
}

// StartZero fails with ErrReadOnly.
func (v *PastView) StartZero(_ *scheduling.Client, _ block.Offset, _ uint64, done func(error)) {
	done(ErrReadOnly)
}

// Dispatch does nothing.
func (v *PastView) Dispatch() {}

// StartRead is as for Writer.
func (v *PastView) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	if err := checkRange(offset, uint64(len(buffer)), v.GetSize()); err != nil || len(buffer) == 0 {
		done(err)
		return
	}
	readCount := v.activeReads.addRead()
	tail.NewRead(offset, buffer).Start(ctx, v.image, func(err error) {
		endRead(ctx, readCount, err)
		done(err)
	})
	v.readahead.observeRead(v.ctx, v.image, offset, len(buffer))
}

// ListExtents is as for Writer.
func (v *PastView) ListExtents(ctx context.Context, offset block.Offset, length uint64, visit func(length uint64, allocated bool) bool) error {
	if err := checkRange(offset, length, v.GetSize()); err != nil {
		return err
	}
	return visitExtents(offset, length, visit, func(offset, end block.Offset) ([]extent, error) {
		return collectExtents(ctx, v.image, offset, end)
	})
}
