package tail

import (
	"math/bits"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	// filterRegionBlocks consecutive blocks share a bit, so that a long read tests few.
	filterRegionBlocks = 16
	filterBitsPerWrite = 16
	// fibonacciMultiplier is 2^64 divided by the golden ratio.
	fibonacciMultiplier = 0x9e3779b97f4a7c15
)

// blockFilter is a Bloom filter with one hash function. A read of a long tail skips most of its hundreds of batches with it.
type blockFilter []uint64

func newBlockFilter(writes []write) blockFilter {
	filter := make(blockFilter, len(writes)*filterBitsPerWrite/64+1)
	for index := range writes {
		word, mask := filter.locateRegion(writes[index].Block / filterRegionBlocks)
		filter[word] |= mask
	}
	return filter
}

func (f blockFilter) locateRegion(region block.Index) (word, mask uint64) {
	position, _ := bits.Mul64(uint64(region)*fibonacciMultiplier, uint64(len(f))*64)
	return position / 64, 1 << (position % 64)
}

// mayOverlap is false only if the batch writes none of the blocks [first, end).
func (b *Batch) mayOverlap(first, end block.Index) bool {
	if b.filter == nil {
		return !b.IsEmpty()
	}
	if index := b.zeroRuns.findFirstEndingAfter(first); index < len(b.zeroRuns) && b.zeroRuns[index].first < end {
		return true
	}
	for region := first / filterRegionBlocks; region*filterRegionBlocks < end; region++ {
		if word, mask := b.filter.locateRegion(region); b.filter[word]&mask != 0 {
			return true
		}
	}
	return false
}
