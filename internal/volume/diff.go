package volume

import (
	"bytes"
	"cmp"
	"context"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// patchLookupCount is the number of blocks whose patches are looked up together.
const patchLookupCount = 4096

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
