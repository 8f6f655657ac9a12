package volume

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// patchLookupCount is the number of blocks whose patches are looked up together.
const patchLookupCount = 4096

// existingCopy is a snapshot or clone that already has the name of a requested copy of the present.
type existingCopy struct {
	volume string
	// snapshot is empty for a clone.
	snapshot    string
	time        clock.Timestamp
	requestHash uint64
}

// checkCopyCurrent returns ErrExists unless the request of ctx has created existing, or existing has sizeBytes and the content of view.
func (p *pinner) checkCopyCurrent(ctx context.Context, existing existingCopy, source pinnedState, view *timeindex.View, sizeBytes uint64) error {
	if catalog.GetAttempt(ctx).HasCreated(existing.requestHash, existing.time) {
		return nil
	}
	return p.useView(ctx, existing.volume, Instant{Snapshot: existing.snapshot}, catalog.PinRead, func(state pinnedState, existingView *timeindex.View) error {
		isEqual := existingView.SizeBytes() == sizeBytes
		err := diffImages(ctx, [2]tail.Image{p.openImage(state, existingView), p.openImage(source, view)}, 0, func(block.Index, uint64) bool {
			isEqual = false
			return false
		})
		if isEqual {
			return err
		}
		return fmt.Errorf("%w: %q already exists at %s, and volume %q has changed since; delete that copy, or choose another name",
			ErrExists, cmp.Or(existing.snapshot, existing.volume), existing.time, source.volume.Name)
	})
}

func (p *pinner) openImage(state pinnedState, view *timeindex.View) tail.Image {
	return tail.Image{View: view, Reader: p.destage.OpenReader(state.pin.Imports)}
}

// diffImages is timeindex.Diff without the patched blocks whose contents are equal, which their hashes do not show.
func diffImages(ctx context.Context, images [2]tail.Image, start block.Index, visit func(first block.Index, count uint64) bool) error {
	var compareErr error
	err := timeindex.Diff(ctx, images[0].View, images[1].View, func(first block.Index, count uint64) bool {
		first, end := max(first, start), first+block.Index(count)
		mayHavePatches := images[0].View.MayHavePatches() || images[1].View.MayHavePatches()
		for next := first; mayHavePatches && next < end; next += patchLookupCount {
			var equal []block.Index
			if equal, compareErr = listEqualPatchedBlocks(ctx, images, next, min(patchLookupCount, int(end-next))); compareErr != nil {
				return false
			}
			for _, index := range equal {
				if index > first && !visit(first, uint64(index-first)) {
					return false
				}
				first = index + 1
			}
		}
		return first >= end || visit(first, uint64(end-first))
	})
	return cmp.Or(err, compareErr)
}

func listEqualPatchedBlocks(ctx context.Context, images [2]tail.Image, first block.Index, count int) (equal []block.Index, err error) {
	var patches [2][]block.Hash
	for side, image := range images {
		patches[side] = make([]block.Hash, count)
		if err := image.View.Lookup(ctx, timeindex.GetPatchIndex(first), patches[side]); err != nil {
			return nil, err
		}
	}
	for offset := range count {
		if patches[0][offset].IsZero() && patches[1][offset].IsZero() {
			continue
		}
		target := first + block.Index(offset)
		var contents [2][block.Size]byte
		for side, image := range images {
			if err := tail.NewRead(target.Offset(), contents[side][:]).Finish(ctx, image); err != nil {
				return nil, err
			}
		}
		if bytes.Equal(contents[0][:], contents[1][:]) {
			equal = append(equal, target)
		}
	}
	return equal, nil
}
