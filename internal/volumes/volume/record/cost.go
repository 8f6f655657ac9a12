package record

import "github.com/varve-storage/varve/internal/base/block"

const (
	// IndexBytesPerBlock is the memory of one unpublished block whose payload is only in the log.
	IndexBytesPerBlock = 112
	// overheadPerBlock adds what the destage of the block allocates.
	overheadPerBlock = 256
)

// Cost is what records occupy until they are published.
type Cost struct {
	// Bytes is their size in the log, in the pool, and in memory while they are cached: the
	// payloads, an overhead for each block, and a whole block for each partial one.
	Bytes int64
	// IndexBytes is the part of Bytes that stays in memory without the payloads.
	IndexBytes int64
	// BudgetBytes is Bytes with every block counted as at least block.Size. It thus also bounds IndexBytes and the work of a destage.
	BudgetBytes int64
}

// Add returns the sum of two costs.
func (c Cost) Add(other Cost) Cost {
	return Cost{c.Bytes + other.Bytes, c.IndexBytes + other.IndexBytes, c.BudgetBytes + other.BudgetBytes}
}

// Negate returns the cost whose sum with c is zero.
func (c Cost) Negate() Cost { return Cost{-c.Bytes, -c.IndexBytes, -c.BudgetBytes} }

// EstimateCost returns the cost of the record.
func (h Header) EstimateCost() Cost {
	var partialCount int64
	first, end := getFirstExtent(h.offset, h.length), h.offset+block.Offset(h.length)
	if first.IsPartial() {
		partialCount++
	}
	if h.length > first.countBytes() && end%block.Size != 0 {
		partialCount++
	}
	blockCount := int64(1)
	if h.kind != kindZero {
		blockCount += int64((h.length - 1) / block.Size)
	}
	byteCount := int64(h.payloadSize) + blockCount*overheadPerBlock + partialCount*block.Size
	return Cost{Bytes: byteCount, IndexBytes: max(blockCount, partialCount) * IndexBytesPerBlock, BudgetBytes: max(byteCount, blockCount*block.Size)}
}

// EstimateWriteMemory bounds Cost.Bytes for the records of a write of length bytes.
func EstimateWriteMemory(length int) int64 {
	return int64(computeMaxEncodedLength(length) + (length/block.Size+2)*overheadPerBlock + 2*block.Size)
}
