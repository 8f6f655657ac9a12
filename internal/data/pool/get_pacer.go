package pool

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// journal/paced-reads.md has the measurements behind these values.
const (
	// Beside commits, a paced get reads pacedStepCount blocks at a time, so that a commit waits for few at the disk.
	pacedStepCount = 8
	// maxPacingDelay bounds the waits of one get, so that its sender does not hedge it.
	maxPacingDelay = 250 * time.Millisecond
	// pacedFloorBytesPerSecond lets 400 holders fill a link of 10 Gb/s without waiting, because a get waits for its slowest holder.
	pacedFloorBytesPerSecond = 4 << 20
	// minReadCharge is the least charge for a block, in bytes.
	minReadCharge = 512
)

// readStarter reads blocks under the rules of blockstore.Store.StartGetMany.
type readStarter interface {
	startRead(hashes []block.Hash, mayBlock bool, done func([]block.Encoded, error))
}

// pacedReader serves the gets of moves at the rate that the node's scheduler grants.
type pacedReader struct {
	reads     *readLimiter
	scheduler *scheduling.Scheduler
	flow      *scheduling.Flow
}

func newPacedReader(reads *readLimiter, scheduler *scheduling.Scheduler) *pacedReader {
	flow := scheduler.NewFlow(scheduling.ClassRepair)
	flow.SetFloor(pacedFloorBytesPerSecond)
	return &pacedReader{reads: reads, scheduler: scheduler, flow: flow}
}

func (r *pacedReader) startRead(hashes []block.Hash, _ bool, done func([]block.Encoded, error)) {
	// Reads alone do not count, or the demand reads of a move would slow its own hydration from an idle cluster.
	if !r.scheduler.HasCommits() {
		r.reads.startRead(hashes, false, done)
		return
	}
	isAccepted := r.reads.acceptRead(done)
	if !isAccepted {
		return
	}
	go func() {
		defer r.reads.pendingCount.Add(-1)
		r.readInSteps(hashes, done)
	}()
}

// readInSteps charges each step after its read, when its size is known. It calls done off the event loop.
func (r *pacedReader) readInSteps(hashes []block.Hash, done func([]block.Encoded, error)) {
	ctx, cancel := context.WithTimeout(context.Background(), maxPacingDelay)
	defer cancel()
	buffer := bufferpool.Get(len(hashes) * (block.EncodingOverhead + block.Size))
	defer buffer.Release()
	unused, copies, result := buffer.Bytes[:0], make([]block.Encoded, 0, len(hashes)), make(chan error, 1)
	for step := range slices.Chunk(hashes, pacedStepCount) {
		chargedBytes := 0
		r.reads.startRead(step, true, func(found []block.Encoded, err error) {
			for _, encoded := range found {
				unused = append(unused, encoded...)
				copies, unused = append(copies, slices.Clip(unused)), unused[len(unused):]
				chargedBytes += max(len(encoded), minReadCharge)
			}
			result <- err
		})
		if err := <-result; err != nil {
			done(nil, err)
			return
		}
		_ = r.flow.Acquire(ctx, chargedBytes) // It fails only after maxPacingDelay.
	}
	done(copies, nil)
}
