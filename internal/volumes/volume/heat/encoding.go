package heat

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

const (
	formatVersion   = 1
	entriesPerBlock = block.Size/entrySize - 1
	maxBlockCount   = maxSetCount*wayCount/entriesPerBlock + 1
)

// ErrUnknownFormat reports a stored map that this release cannot read.
var ErrUnknownFormat = errors.New("unknown heat map format")

// HotSet is the content of a stored Map.
type HotSet struct {
	entries []entry
}

// CountBlocks returns the total length of ListRanges.
func (h HotSet) CountBlocks() (count uint64) {
	for _, e := range h.entries {
		count += uint64(bits.OnesCount16(e.getMask()))
	}
	return count
}

// ListRanges yields the accessed blocks, hottest first.
func (h HotSet) ListRanges() iter.Seq[timeindex.Range] {
	return func(yield func(timeindex.Range) bool) {
		for _, e := range h.entries {
			for mask := uint32(e.getMask()); mask != 0; {
				start := bits.TrailingZeros32(mask)
				end := start + bits.TrailingZeros32(^(mask >> start))
				mask = mask >> end << end
				base := block.Index(e.getChunk() * chunkBlockCount)
				if !yield(timeindex.Range{First: base + block.Index(start), End: base + block.Index(end)}) {
					return
				}
			}
		}
	}
}

// ListBatches yields ListRanges in groups of at most blockCount blocks, which is at least 16.
func (h HotSet) ListBatches(blockCount block.Index) iter.Seq[[]timeindex.Range] {
	return func(yield func([]timeindex.Range) bool) {
		var batch []timeindex.Range
		var length block.Index
		for hot := range h.ListRanges() {
			if length+hot.End-hot.First > blockCount {
				if !yield(batch) {
					return
				}
				batch, length = nil, 0
			}
			batch, length = append(batch, hot), length+hot.End-hot.First
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// encodeEntries orders entries by the magnitude of their heat and then by offset, so that neighbors share index pages.
func encodeEntries(entries []entry) []block.Block {
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(bits.Len8(uint8(b)), bits.Len8(uint8(a))), cmp.Compare(a, b))
	})
	var blocks []block.Block
	for batch := range slices.Chunk(entries, entriesPerBlock) {
		content := binary.LittleEndian.AppendUint64(make([]byte, 0, block.Size), formatVersion)
		for _, e := range batch {
			content = binary.LittleEndian.AppendUint64(content, uint64(e))
		}
		blocks = append(blocks, block.New(content[:block.Size]))
	}
	return blocks
}

func decodeEntries(content []byte) ([]entry, error) {
	if len(content) != block.Size || binary.LittleEndian.Uint64(content) != formatVersion {
		return nil, fmt.Errorf("%w: block of %d bytes starts with %.8x, expected version %d", ErrUnknownFormat, len(content), content, formatVersion)
	}
	entries := make([]entry, 0, entriesPerBlock)
	for field := range slices.Chunk(content[entrySize:], entrySize) {
		if decoded := entry(binary.LittleEndian.Uint64(field)); decoded.getHeat() > 0 {
			entries = append(entries, decoded)
		}
	}
	return entries, nil
}
