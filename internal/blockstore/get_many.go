package blockstore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/fileio"
)

const (
	// maxReadCount bounds the blocks that GetMany has in memory.
	maxReadCount = 128
	// maxReadGap is the distance up to which two records share a read. It spans two uncompressed blocks.
	maxReadGap = 3 * sectorSize
)

// GetMany calls visit once per hash, in order, with the block's encoding, or with nil if there is no
// intact copy. It verifies checksums but not hashes. The encoding is valid only during that call.
// Neighboring records are read together, and all reads overlap.
func (s *Store) GetMany(hashes []block.Hash, visit func(block.Encoded)) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	e.metrics.gets.Add(float64(len(hashes)))
	for batch := range slices.Chunk(hashes, maxReadCount) {
		if err := e.readBlocks(batch, visit); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) readBlocks(hashes []block.Hash, visit func(block.Encoded)) error {
	entries, err := e.findEntries(hashes)
	if err != nil {
		return err
	}
	return e.visitPayloads(entries, func(i int, data block.Encoded) error {
		if data != nil {
			visit(data)
			return nil
		}
		err := ErrNotFound
		if e.isPresent(&entries[i]) {
			// readBlock handles a relocated record, a corrupt one and a failed disk.
			err = e.readBlock(hashes[i], func(payload block.Encoded) error {
				visit(payload)
				return nil
			})
		}
		if !errors.Is(err, ErrNotFound) {
			return err
		}
		if err := e.checkAbsence(); err != nil {
			return err
		}
		visit(nil)
		return nil
	})
}

// visitPayloads reads entries together and visits each, in order. A payload is nil if the
// entry is absent or its read failed, and is valid only during that call.
func (e *engine) visitPayloads(entries []indexEntry, visit func(index int, payload block.Encoded) error) error {
	spans, totalSize := e.planSpans(entries)
	buffer := fileio.GetDirectBuffer(totalSize)
	defer buffer.Release()
	e.readSpans(spans, buffer.Bytes)
	for index, payload := range extractPayloads(spans, entries) {
		if err := visit(index, payload); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) planSpans(entries []indexEntry) (spans []readSpan, totalSize int) {
	order := make([]int, 0, len(entries))
	for i := range entries {
		if e.isPresent(&entries[i]) {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(i, j int) int {
		a, b := entries[i].location, entries[j].location
		return cmp.Or(cmp.Compare(a.pack, b.pack), cmp.Compare(a.offset, b.offset))
	})
	for len(order) > 0 {
		start := entries[order[0]].location
		end, count := start.offset, 0
		for ; count < len(order); count++ {
			next := &entries[order[count]]
			if next.location.pack != start.pack || next.location.offset > end+maxReadGap {
				break
			}
			end = next.getRecordEnd()
		}
		if p := e.getPack(start.pack); p != nil {
			span := newReadSpan(p, start.offset, end, order[:count])
			spans, totalSize = append(spans, span), totalSize+span.getAlignedLength()
		}
		order = order[count:]
	}
	return spans, totalSize
}

// extractPayloads returns the payload of each entry, or nil if spans have no intact one.
func extractPayloads(spans []readSpan, entries []indexEntry) []block.Encoded {
	payloads := make([]block.Encoded, len(entries))
	for _, span := range spans {
		if !span.isRead() {
			continue
		}
		for _, i := range span.indexes {
			entry := &entries[i]
			payloads[i] = span.pack.extractPayload(entry, span.getBytes(entry.location.offset, entry.getRecordEnd()))
		}
	}
	return payloads
}
