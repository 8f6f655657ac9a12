package tail

import (
	"math"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// coverage has one bit for each byte of a block. It finds the partial writes that newer ones have replaced.
type coverage [block.Size / 64]uint64

// addExtent marks the bytes of extent, and reports whether any of them was unmarked.
func (c *coverage) addExtent(extent record.Extent) (isVisible bool) {
	for start := extent.Start; start < extent.End; {
		count := min(64-start%64, extent.End-start)
		bits := uint64(math.MaxUint64) >> (64 - count) << (start % 64)
		isVisible = isVisible || bits&^c[start/64] != 0
		c[start/64] |= bits
		start += count
	}
	return isVisible
}

// unlinkReplacedWrites makes visitWrites skip the partial writes that later ones of the batch have replaced.
func (b *Batch) unlinkReplacedWrites() {
	for _, index := range b.newest {
		visible := &b.writes[index-1]
		if visible.previous == noWrite {
			continue
		}
		var written coverage
		written.addExtent(visible.Extent)
		for visible.previous != noWrite && b.writes[visible.previous-1].IsPartial() {
			older := &b.writes[visible.previous-1]
			isVisible := written.addExtent(older.Extent)
			if isVisible {
				visible = older
			} else {
				visible.previous = older.previous
			}
		}
	}
}
