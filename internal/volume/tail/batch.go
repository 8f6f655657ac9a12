// Package tail holds the durable but unpublished writes of a volume in memory, and
// reads the volume through them.
//
// Invariants:
//   - The batches of an Image are consecutive, and they end at or after the last write
//     of its View. They may overlap the View: replaying a suffix of writes is idempotent.
//   - A batch that is part of an Image is immutable, so reading it takes no lock.
//   - The per-write structures contain no pointers, except for one payload slice.
package tail

import (
	"fmt"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/volume/record"
)

// writeIndex is a position in Batch.writes, counted from 1. A greater one is newer.
type writeIndex uint32

const noWrite writeIndex = 0

// write is an extent with its position in the log.
type write struct {
	record.Extent
	stamp        clock.Timestamp
	payloadIndex uint32
	// previous is the preceding single-block write of the same block.
	previous writeIndex
}

// Batch is a run of consecutive log records, indexed by block. The zero value is empty.
type Batch struct {
	first    id.Sequence
	payloads [][]byte
	writes   []write
	// newest holds the writes of one block, and zeroRuns those of several.
	newest      map[block.Index]writeIndex
	zeroRuns    runSet
	scratch     []record.Extent
	memoryBytes int64
}

// Append adds the next record. The batch keeps payload.
func (b *Batch) Append(sequence id.Sequence, payload []byte) error {
	if b.IsEmpty() {
		b.first, b.newest = sequence, map[block.Index]writeIndex{}
	} else if expected := b.GetLastSequence() + 1; sequence != expected {
		return fmt.Errorf("log record has sequence %d, expected %d", sequence, expected)
	}
	stamp, extents, err := record.Decode(payload, b.scratch)
	if err != nil {
		return fmt.Errorf("sequence %d: %w", sequence, err)
	}
	for _, extent := range extents {
		added := write{Extent: extent, stamp: stamp, payloadIndex: uint32(len(b.payloads))}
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
	b.payloads, b.scratch = append(b.payloads, payload), extents
	b.memoryBytes += record.EstimateMemory(payload)
	return nil
}

// GetSuffix returns a batch of the records after sequence: b itself if that is all of them.
func (b *Batch) GetSuffix(sequence id.Sequence) *Batch {
	if b.IsEmpty() || b.first > sequence {
		return b
	}
	suffix := new(Batch)
	for next := sequence + 1; next <= b.GetLastSequence(); next++ {
		_ = suffix.Append(next, b.payloads[next-b.first]) // b has accepted the same record.
	}
	return suffix
}

// IsEmpty reports whether the batch has no records.
func (b *Batch) IsEmpty() bool { return len(b.payloads) == 0 }

// GetLastSequence returns the sequence of the last record of a non-empty batch.
func (b *Batch) GetLastSequence() id.Sequence { return b.first + id.Sequence(len(b.payloads)) - 1 }

// GetLastStamp returns the stamp of the last record of a non-empty batch.
func (b *Batch) GetLastStamp() clock.Timestamp { return b.writes[len(b.writes)-1].stamp }

// GetMemoryBytes returns the sum of record.EstimateMemory over the records.
func (b *Batch) GetMemoryBytes() int64 { return b.memoryBytes }

// ListReferences returns the hashes of the blocks that are in the pool rather than in the batch.
func (b *Batch) ListReferences() (hashes []block.Hash) {
	for _, write := range b.writes {
		if write.IsReference() {
			hash, _ := write.GetReference(b.payloads[write.payloadIndex])
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// visitWrites visits the writes that determine a block, newest first. It reports
// whether the last of them covers the whole block.
func (b *Batch) visitWrites(target block.Index, visit func(extent record.Extent, payload []byte)) bool {
	zeroRun := b.zeroRuns.findWrite(target)
	for index := max(b.newest[target], zeroRun); index != noWrite; {
		current := &b.writes[index-1]
		visit(current.Extent, b.payloads[current.payloadIndex])
		if !current.IsPartial() {
			return true
		}
		index = max(current.previous, zeroRun)
	}
	return false
}
