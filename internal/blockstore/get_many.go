package blockstore

import (
	"cmp"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/bufferpool"
)

const (
	// maxReadCount bounds the blocks that GetMany has in memory.
	maxReadCount = 128
	// maxReadGap is the distance up to which two records share a read. It spans two uncompressed blocks.
	maxReadGap = 3 * sectorSize
)

// readSpan is one read that covers neighboring records of a pack.
type readSpan struct {
	pack       *pack
	start, end uint32
	// indexes are those of the records' entries.
	indexes []int
}

// GetMany calls visit once per hash, in order, with what Get would return, or with
// nil instead of ErrNotFound. The encoding is valid only during that call.
// Neighboring records are read together, and all reads overlap.
func (s *Store) GetMany(hashes []block.Hash, visit func(block.Encoded)) error {
	e, err := s.acquireEngine()
	if err != nil {
		return err
	}
	defer e.release()
	e.foregroundCallCount.Add(1)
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
	spans, totalSize := e.planSpans(entries)
	buffer := bufferpool.Get(totalSize)
	defer buffer.Release()
	for i, data := range readSpans(spans, entries, buffer.Bytes) {
		if data != nil || !e.isPresent(&entries[i]) {
			visit(data)
			continue
		}
		// readBlock handles a relocated record, a corrupt one and a failed disk.
		err := e.readBlock(hashes[i], func(payload block.Encoded) error {
			visit(payload)
			return nil
		})
		if errors.Is(err, ErrNotFound) {
			visit(nil)
		} else if err != nil {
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
			spans, totalSize = append(spans, readSpan{p, start.offset, end, order[:count]}), totalSize+int(end-start.offset)
		}
		order = order[count:]
	}
	return spans, totalSize
}

// readSpans returns the payload of each entry within buffer, or nil if it did not read an intact one.
func readSpans(spans []readSpan, entries []indexEntry, buffer []byte) []block.Encoded {
	for i := 1; i < len(spans); i++ {
		spans[i].pack.startRead(spans[i].start, spans[i].end)
	}
	payloads := make([]block.Encoded, len(entries))
	for _, span := range spans {
		data := buffer[:span.end-span.start]
		if buffer = buffer[len(data):]; span.pack.readAt(data, span.start) != nil {
			continue
		}
		for _, i := range span.indexes {
			entry := &entries[i]
			payloads[i] = span.pack.extractPayload(entry, data[entry.location.offset-span.start:entry.getRecordEnd()-span.start])
		}
	}
	return payloads
}
