package timeindex

import (
	"context"
	"fmt"
	"math"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
)

// putBatchBytes is the size at which a pageWriter puts its pending pages.
const putBatchBytes = 2 << 20

// pageWriter puts pages in batches and tracks their lowest GC generation. Like
// a bufio.Writer, it keeps its first error and returns it from flush. As a
// Reader it reads its own writes.
type pageWriter struct {
	blocks        Blocks
	options       pool.PutOptions
	byteCounter   prometheus.Counter
	pending       []block.Block
	pendingBytes  int
	writtenBytes  int
	minGeneration id.Generation
	err           error
}

func newPageWriter(blocks Blocks, options pool.PutOptions, byteCounter prometheus.Counter) *pageWriter {
	return &pageWriter{blocks: blocks, options: options, byteCounter: byteCounter, minGeneration: math.MaxUint64}
}

// writePage queues content, which it does not retain, and returns its hash.
func (w *pageWriter) writePage(ctx context.Context, content []byte) block.Hash {
	page := block.New(content)
	w.pending = append(w.pending, page)
	if w.pendingBytes += len(page.Encoded); w.pendingBytes >= putBatchBytes {
		w.err = w.flush(ctx)
	}
	return page.Hash
}

// flush makes all written pages durable.
func (w *pageWriter) flush(ctx context.Context) error {
	pending, pendingBytes := w.pending, w.pendingBytes
	w.pending, w.pendingBytes = nil, 0
	if w.err != nil || len(pending) == 0 {
		return w.err
	}
	generation, err := w.blocks.Put(ctx, pending, w.options)
	if err != nil {
		w.err = fmt.Errorf("put %d index pages: %w", len(pending), err)
		return w.err
	}
	w.minGeneration = min(w.minGeneration, generation)
	w.writtenBytes += pendingBytes
	w.byteCounter.Add(float64(pendingBytes))
	return nil
}

// GetMany implements Reader.
func (w *pageWriter) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(index int, content []byte)) error {
	if err := w.flush(ctx); err != nil {
		return err
	}
	return w.blocks.GetMany(ctx, hashes, options, deliver)
}
