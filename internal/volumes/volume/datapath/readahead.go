package datapath

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const (
	streamCount = 8
	// minSequentialReads keeps a random read that arrives in a few parts from starting readahead.
	minSequentialReads = 4
	minWindowBytes     = 128 << 10
	// baseWindowBytes is the full window, unless that is less than two batches or more than four.
	baseWindowBytes = 8 << 20
	// reorderTolerance is how many requests away from its stream's position a read may
	// be, because concurrent reads arrive out of order.
	reorderTolerance = 4
	// A stream that takes longer than minSpreadInterval between two prefetches spreads each over
	// 1/spreadDivisor of the excess. It needs the blocks one interval later at the earliest.
	minSpreadInterval = 50 * time.Millisecond
	spreadDivisor     = 4
)

// stream is a run of sequential reads.
type stream struct {
	start, position, prefetchedEnd block.Offset
	readCount                      int
	batch                          pool.PrefetchBatch
	// prefetchTime is that of the last prefetch, or else of the first read.
	prefetchTime time.Time
}

// computeWindow returns how far to prefetch beyond the position, and the least
// part of that which is worth a prefetch.
func (s *stream) computeWindow() (window, step block.Offset) {
	batch := block.Index(s.batch.BlockCount).Offset()
	fullWindow := min(max(baseWindowBytes, 2*batch), 4*batch)
	window = min(max(2*(s.position-s.start), minWindowBytes), fullWindow)
	return window, window * batch / fullWindow
}

// readahead detects sequential reads and prefetches the blocks after them. The window
// is twice what the stream has read so far, so a short scan wastes little.
type readahead struct {
	mutex sync.Mutex
	// streams is ordered by last use, most recent first.
	streams       [streamCount]stream
	prefetchCount int
}

func (r *readahead) observeRead(ctx context.Context, image tail.Image, offset block.Offset, length int) {
	reader, canPrefetch := image.Reader.(pool.Prefetcher)
	if !canPrefetch {
		return
	}
	view := image.View
	first, end, spread := r.reserveWindow(reader, offset, block.Offset(length), block.Offset(view.SizeBytes()))
	if first == end {
		return
	}
	go func() {
		defer r.releaseWindow()
		hashes := make([]block.Hash, end-first)
		// A failure is left to the read that needs the blocks.
		if view.Lookup(ctx, first, hashes) == nil {
			reader.Prefetch(slices.DeleteFunc(hashes, block.Hash.IsZero), spread)
		}
	}()
}

// reserveWindow records a read and returns the blocks to prefetch. If the range is not
// empty, releaseWindow must follow.
func (r *readahead) reserveWindow(reader pool.Prefetcher, offset, length, volumeEnd block.Offset) (first, end block.Index, spread time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.selectStream(offset, length)
	current.position = max(current.position, offset+length)
	if current.readCount++; current.readCount == 1 {
		current.prefetchTime = time.Now()
	}
	if current.readCount < minSequentialReads || r.prefetchCount == streamCount {
		return 0, 0, 0
	}
	if current.batch.BlockCount == 0 {
		current.batch = reader.SizePrefetchBatch(current.batch)
	}
	window, step := current.computeWindow()
	if current.prefetchedEnd+step > current.position+window {
		return 0, 0, 0
	}
	first, end = max(current.position, current.prefetchedEnd).Index(), min(current.position+window, volumeEnd).Index()
	if first >= end {
		return 0, 0, 0
	}
	current.prefetchedEnd, current.batch = end.Offset(), reader.SizePrefetchBatch(current.batch)
	r.prefetchCount++
	spread = max(time.Since(current.prefetchTime)-minSpreadInterval, 0) / spreadDivisor
	current.prefetchTime = time.Now()
	return first, end, spread
}

func (r *readahead) releaseWindow() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.prefetchCount--
}

// selectStream moves the stream that a read continues, or a new one, to the front.
func (r *readahead) selectStream(offset, length block.Offset) *stream {
	selected := stream{start: offset}
	index := slices.IndexFunc(r.streams[:], func(s stream) bool {
		return s.readCount > 0 && max(offset, s.position)-min(offset, s.position) <= reorderTolerance*length
	})
	if index >= 0 {
		selected = r.streams[index]
	} else {
		index = streamCount - 1
	}
	copy(r.streams[1:], r.streams[:index])
	r.streams[0] = selected
	return &r.streams[0]
}
