// Package tail indexes the durable but unpublished writes of a volume, and reads the volume
// through them. Their payloads are in the write log, and memory only caches them.
//
// Invariants:
//   - The batches of an Image are consecutive, and they end at or after the last write
//     of its View. They may overlap the View: replaying a suffix of writes is idempotent.
//   - A batch that is part of an Image changes only by losing its payloads, so reading it takes no lock.
//   - A payload from the log is used only if it has the timestamp and the size that the batch has for its sequence.
//   - The index of a batch contains no pointers, so the garbage collector does not scan it.
package tail

import (
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

// writeIndex is a position in Batch.writes, counted from 1. A greater one is newer.
type writeIndex uint32

const noWrite writeIndex = 0

// write is an extent with its position in the log.
type write struct {
	record.Extent
	recordIndex uint32
	// previous is the preceding single-block write of the same block. After Freeze, it may skip replaced partial writes.
	previous writeIndex
}

// recordInfo is the timestamp, the payload size and the record.Cost of one record.
type recordInfo struct {
	timestamp                          clock.Timestamp
	byteCount, indexBytes, budgetBytes int32
	payloadSize                        int32
}

func newRecordInfo(header record.Header) recordInfo {
	cost := header.EstimateCost()
	return recordInfo{header.Timestamp, int32(cost.Bytes), int32(cost.IndexBytes), int32(cost.BudgetBytes), int32(header.GetPayloadSize())}
}

// batchIndex is the part of a Batch that stays in memory.
type batchIndex struct {
	first   id.Sequence
	records []recordInfo
	writes  []write
	// newest holds the writes of one block, and zeroRuns those of several.
	newest   map[block.Index]writeIndex
	zeroRuns runSet
	// filter covers newest. It is nil until Freeze.
	filter blockFilter
	cost   record.Cost
}

// Batch is a run of consecutive log records, indexed by block. The zero value is empty.
type Batch struct {
	batchIndex
	// payloads has one element for each record, or is nil.
	payloads atomic.Pointer[[][]byte]
	scratch  []record.Extent
}

// Append adds the next record. The batch keeps payload.
func (b *Batch) Append(sequence id.Sequence, payload []byte) error {
	_, extents, err := record.Decode(payload, b.scratch)
	if err != nil {
		return fmt.Errorf("sequence %d: %w", sequence, err)
	}
	if err := b.appendRecord(sequence, newRecordInfo(record.GetHeader(payload)), extents); err != nil {
		return err
	}
	if len(b.records) == 1 {
		b.payloads.Store(new([][]byte))
	}
	payloads := b.payloads.Load()
	*payloads = append(*payloads, payload)
	return nil
}

// AppendHeader is Append for a batch without payloads.
func (b *Batch) AppendHeader(sequence id.Sequence, header record.Header) error {
	return b.appendRecord(sequence, newRecordInfo(header), header.ListExtents(b.scratch))
}

func (b *Batch) appendRecord(sequence id.Sequence, info recordInfo, extents []record.Extent) error {
	if b.IsEmpty() {
		b.first, b.newest = sequence, map[block.Index]writeIndex{}
	} else if expected := b.GetLastSequence() + 1; sequence != expected {
		return fmt.Errorf("log record has sequence %d, expected %d", sequence, expected)
	}
	for _, extent := range extents {
		added := write{Extent: extent, recordIndex: uint32(len(b.records))}
		index := writeIndex(len(b.writes) + 1)
		if extent.IsPartial() {
			added.previous = b.newest[extent.Block]
		}
		if extent.Count == 1 {
			b.newest[extent.Block] = index
		} else {
			b.zeroRuns.insertRun(run{first: extent.Block, end: extent.GetEndBlock(), write: index})
		}
		b.writes = append(b.writes, added)
	}
	b.records, b.scratch = append(b.records, info), extents
	b.cost = b.cost.Add(record.Cost{Bytes: int64(info.byteCount), IndexBytes: int64(info.indexBytes), BudgetBytes: int64(info.budgetBytes)})
	return nil
}

// Freeze prepares a batch that takes no more records for lookups among many others.
func (b *Batch) Freeze() {
	b.records, b.writes = slices.Clone(b.records), slices.Clone(b.writes) // This frees their spare capacity.
	b.filter, b.scratch = newBlockFilter(b.writes), nil
	b.unlinkReplacedWrites()
}

// EvictPayloads frees the payloads of a frozen batch. It may run concurrently with reads.
func (b *Batch) EvictPayloads() { b.payloads.Store(nil) }

// getPayloads returns nil for a batch without payloads.
func (b *Batch) getPayloads() [][]byte {
	if payloads := b.payloads.Load(); payloads != nil {
		return *payloads
	}
	return nil
}

// GetCachedBytes returns the memory that EvictPayloads would free.
func (b *Batch) GetCachedBytes() int64 {
	if b.getPayloads() == nil {
		return 0
	}
	return b.cost.Bytes - b.cost.IndexBytes
}

// GetSuffix returns a batch of the records after sequence: b itself if that is all of them.
func (b *Batch) GetSuffix(sequence id.Sequence) *Batch {
	if b.IsEmpty() || b.first > sequence {
		return b
	}
	return b.copyRange(sequence+1, b.GetLastSequence()+1)
}

// copyRange returns a batch of the records [from, end), which is not frozen.
func (b *Batch) copyRange(from, end id.Sequence) *Batch {
	copied := new(Batch)
	if from >= end {
		return copied
	}
	writes := b.writes[sort.Search(len(b.writes), func(index int) bool { return b.getSequence(&b.writes[index]) >= from }):]
	for sequence := from; sequence < end; sequence++ {
		extents := copied.scratch[:0]
		for ; len(writes) > 0 && b.getSequence(&writes[0]) == sequence; writes = writes[1:] {
			extents = append(extents, writes[0].Extent)
		}
		_ = copied.appendRecord(sequence, b.records[sequence-b.first], extents) // The sequences are consecutive.
	}
	if payloads := b.getPayloads(); payloads != nil {
		copied.payloads.Store(new(append([][]byte(nil), payloads[from-b.first:end-b.first]...)))
	}
	return copied
}

func (b *Batch) getSequence(w *write) id.Sequence { return b.first + id.Sequence(w.recordIndex) }

// IsEmpty reports whether the batch has no records.
func (b *Batch) IsEmpty() bool { return len(b.records) == 0 }

// GetLastSequence returns the sequence of the last record of a non-empty batch.
func (b *Batch) GetLastSequence() id.Sequence { return b.first + id.Sequence(len(b.records)) - 1 }

// GetLastTimestamp returns the timestamp of the last record of a non-empty batch.
func (b *Batch) GetLastTimestamp() clock.Timestamp { return b.records[len(b.records)-1].timestamp }

// GetCost returns the sum over the records.
func (b *Batch) GetCost() record.Cost { return b.cost }

// visitWrites visits the writes that determine a block, newest first. It reports
// whether the last of them covers the whole block.
func (b *Batch) visitWrites(target block.Index, visit func(*write)) bool {
	zeroRun := b.zeroRuns.findWrite(target)
	for index := max(b.newest[target], zeroRun); index != noWrite; {
		current := &b.writes[index-1]
		visit(current)
		if !current.IsPartial() {
			return true
		}
		index = max(current.previous, zeroRun)
	}
	return false
}
