package blockstore

import (
	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/fileio"
)

// TryGet reads one block without waiting. It calls done once, possibly later and on a
// goroutine that done must not block. The encoding is valid only during that call. Nil says
// nothing about the block, and the caller continues with GetMany.
func (s *Store) TryGet(hash block.Hash, done func(block.Encoded)) {
	e, err := s.acquireEngine()
	if err != nil {
		done(nil)
		return
	}
	defer e.release()
	stored := e.index.GetCached(hash)
	entries := []indexEntry{e.decodeEntry(&stored)}
	spans, size := e.planSpans(entries)
	if len(spans) == 0 {
		done(nil)
		return
	}
	span, buffer := &spans[0], fileio.GetDirectBuffer(size)
	span.aligned.Buffer = buffer.Bytes
	finish := func() {
		defer buffer.Release()
		payload := extractPayloads(spans, entries)[0]
		if payload != nil {
			e.metrics.gets.Inc()
		}
		done(payload)
	}
	if e.isFirstMiss(span) {
		span.pack.startDirectReads([]*fileio.DirectRead{&span.aligned}, finish)
		return
	}
	span.readBuffered(span.pack.readCached)
	finish()
}
