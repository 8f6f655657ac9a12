package datapath

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// reclaimInterval is how often a waiting write repeats its request for memory or space.
	reclaimInterval = 100 * time.Millisecond
	// storePreemptionTimeout is how long an urgent store may retain payloads whose memory a write needs.
	storePreemptionTimeout = 3 * time.Second
	// A request for memory spares small active batches that together use at most 1/unreclaimedDivisor of the tails' memory.
	unreclaimedDivisor = 8
)

// reclaimer frees what the tails of all volumes hold, for a write that waits.
type reclaimer struct {
	memoryNeeded, destageNeeded signal

	mutex sync.Mutex
	tails map[*logTail]struct{}
}

func newReclaimer() *reclaimer {
	return &reclaimer{memoryNeeded: newSignal(), destageNeeded: newSignal(), tails: map[*logTail]struct{}{}}
}

func (r *reclaimer) addTail(added *logTail) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tails[added] = struct{}{}
}

func (r *reclaimer) removeTail(removed *logTail) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.tails, removed)
}

func (r *reclaimer) listTails() []*logTail {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.tails))
}

// Run evicts payloads whenever a write waits for memory, and destages all tails
// whenever a write of any node waits for their space, until ctx ends.
func (b *Budget) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { b.orphans.run(ctx) })
	for {
		needsDestage := true
		select {
		case <-b.space.DestageNeeded():
		case <-b.reclaimer.destageNeeded:
		case <-b.reclaimer.memoryNeeded:
			needsDestage = false
		case <-ctx.Done():
			return
		}
		tails := b.reclaimer.listTails()
		for _, tail := range tails {
			if needsDestage {
				tail.reclaimSpace()
			} else {
				tail.reclaimMemory(b.memoryBytes / unreclaimedDivisor / int64(len(tails)))
			}
		}
		_ = retry.Sleep(ctx, reclaimInterval) // The select notices the end of ctx.
	}
}

// requestMemory is for a write that waits for byteCount of tail memory.
func (b *Budget) requestMemory(byteCount int64) {
	b.reclaimer.memoryNeeded.notify()
	if byteCount+b.estimateIndexMemory()+b.memoryBytes/unreclaimedDivisor > b.memoryBytes { // Only a publish frees an index.
		b.reclaimer.destageNeeded.notify()
	}
}
