package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// maxSmallWriteBytes is the largest write that shares rounds with commits.
	maxSmallWriteBytes = 64 << 10
	// maxPendingBytes limits the unacknowledged writes of a volume.
	maxPendingBytes = 8 << 20
)

// volumeWrite is one request, from its start until it is published.
type volumeWrite struct {
	chunks    chunkList
	entries   []timeindex.Entry
	isDurable bool
	done      func(error)
}

// volume is a blockio.Backend for whole blocks. Its writes take effect and are acknowledged in order.
type volume struct {
	node         *node
	number       volumeNumber
	size         uint64
	index        *timeindex.Index
	pendingBytes *semaphore.Weighted

	startMutex   sync.Mutex
	lastSequence id.Sequence
	lastTime     clock.Timestamp

	mutex                sync.Mutex
	pending, unpublished []*volumeWrite
	// tail has the newest acknowledged version of each block for which index may be outdated.
	tail map[block.Index]hashindex.Entry
}

func checkAlignment(offset block.Offset, length int) error {
	if offset%block.Size != 0 || length%block.Size != 0 {
		return fmt.Errorf("%w: offset %d or length %d is no multiple of %d", errors.ErrUnsupported, offset, length, block.Size)
	}
	return nil
}

func (v *volume) GetSize() uint64 { return v.size }

func (v *volume) IsReadOnly() bool { return false }

func (v *volume) ReserveWrite(*scheduling.Client, int) (func(), error) { return func() {}, nil }

func (v *volume) StartZero(_ *scheduling.Client, _ block.Offset, _ uint64, done func(error)) {
	done(errors.ErrUnsupported)
}

func (v *volume) ListExtents(_ context.Context, _ block.Offset, length uint64, visit func(uint64, bool) bool) error {
	visit(length, true)
	return nil
}

func (v *volume) Dispatch() {
	v.node.smallStream.sendRounds()
	v.node.bulkStream.sendRounds()
}

func (v *volume) StartWrite(_ *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	if err := checkAlignment(offset, len(data)); err != nil {
		done(err)
		return
	}
	weight := int64(min(len(data), maxPendingBytes))
	isAcquired := v.pendingBytes.TryAcquire(weight)
	if !isAcquired {
		v.Dispatch()
		_ = v.pendingBytes.Acquire(context.Background(), weight) // It fails only when its context ends.
	}
	write := &volumeWrite{done: func(err error) {
		v.pendingBytes.Release(weight)
		done(err)
	}}
	v.sequenceWrite(write, offset.Index(), data)
	target := v.node.smallStream
	if len(data) > maxSmallWriteBytes {
		target = v.node.bulkStream
	}
	target.enqueueChunks(write.chunks, func() { v.completeWrite(write) })
}

func (v *volume) sequenceWrite(write *volumeWrite, first block.Index, data []byte) {
	v.startMutex.Lock()
	defer v.startMutex.Unlock()
	v.lastTime = max(v.lastTime, clock.FromTime(time.Now()))
	write.entries = make([]timeindex.Entry, 0, len(data)/block.Size)
	for ; len(data) > 0; first, data = first+1, data[block.Size:] {
		v.lastSequence++
		next := record{volume: v.number, sequence: v.lastSequence, time: v.lastTime, index: first}
		next.Hash = block.ComputeHash(data[:block.Size])
		write.entries = append(write.entries, write.chunks.addRecord(next, data[:block.Size], len(data)))
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.pending = append(v.pending, write)
}

func (v *volume) completeWrite(durable *volumeWrite) {
	v.mutex.Lock()
	durable.isDurable = true
	count := 0
	for ; count < len(v.pending) && v.pending[count].isDurable; count++ {
		for index, location := range v.pending[count].iterateLocations {
			v.tail[index] = location
		}
		v.node.addBacklog(len(v.pending[count].entries))
	}
	acknowledged := slices.Clone(v.pending[:count])
	v.pending, v.unpublished = slices.Delete(v.pending, 0, count), append(v.unpublished, acknowledged...)
	v.mutex.Unlock()
	for _, write := range acknowledged {
		write.done(nil)
	}
}

func (w *volumeWrite) iterateLocations(yield func(block.Index, hashindex.Entry) bool) {
	index := w.entries[0].Block
	for _, stored := range w.chunks {
		for _, location := range stored.locations {
			if !yield(index, location) {
				return
			}
			index++
		}
	}
}
