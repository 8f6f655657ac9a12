package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// putDelay collects the replies of a shard into one put, which costs each holder one sync.
	putDelay = 40 * time.Millisecond
	// A shard with a backlog collects backlogPutBytes instead, for at most maxBacklogPutDelay, because each holder gets only a small part.
	backlogPutBytes    = 3 << 20
	maxBacklogPutDelay = 160 * time.Millisecond
	// maxPacedBytes keeps the puts that wait from stopping the pulls.
	maxPacedBytes = maxUnstoredBytes * 3 / 4
	// recentHashCount hashes last a shard at least 200 ms, far longer than a read takes from its miss to the shard.
	recentHashCount = 4096
)

// pendingPut holds received blocks. Until it ends, their fetches serve them to reads.
type pendingPut struct {
	blocks    []block.Block
	fetches   []*fetch
	byteCount int
}

func (p *pendingPut) getMaxDelay() time.Duration {
	if len(p.fetches) == 0 {
		return 0
	}
	return slices.MinFunc(p.fetches, func(a, b *fetch) int { return cmp.Compare(a.putDelay, b.putDelay) }).putDelay
}

// putQueue has the received blocks of either the deferrable priorities or the others.
type putQueue struct {
	next          *pendingPut
	unstoredBytes int
}

func (s *shard) getPutQueue(priority Priority) *putQueue {
	if priority.isDeferrable() {
		return &s.deferrablePuts
	}
	return &s.urgentPuts
}

func (g *Gateway) getFlow(priority Priority) *scheduling.Flow {
	if priority.isDeferrable() {
		return g.hydrationFlow
	}
	return g.urgentFlow
}

// recentSet holds between recentHashCount and twice as many of the hashes that were added last.
type recentSet struct {
	newer, older map[block.Hash]bool
}

func (r *recentSet) addHash(hash block.Hash) {
	if r.newer == nil || len(r.newer) == recentHashCount {
		r.newer, r.older = map[block.Hash]bool{}, r.newer
	}
	r.newer[hash] = true
}

func (r *recentSet) hasHash(hash block.Hash) bool { return r.newer[hash] || r.older[hash] }

// acceptReply settles a request, and finishes its fetches once its verified blocks are put.
func (s *shard) acceptReply(charged *pendingRequest, blocks []block.Block, fetches []*fetch) {
	byteCount := 0
	for _, received := range blocks {
		byteCount += len(received.Encoded)
	}
	s.pulledBlocks.WithLabelValues(charged.priority.String()).Add(float64(len(blocks)))
	s.pulledBytes.WithLabelValues(charged.priority.String()).Add(float64(byteCount))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.endRequest(charged, byteCount, time.Now())
	queue := s.getPutQueue(charged.priority)
	if queue.next == nil {
		queue.next = new(pendingPut)
		delay := putDelay
		if charged.move.hasEntries() {
			delay = max(delay, min(s.budget.getDuration(backlogPutBytes), maxBacklogPutDelay))
		}
		time.AfterFunc(delay, func() { s.runPendingPut(queue, s.getFlow(charged.priority)) })
	}
	queue.next.blocks, queue.next.fetches = append(queue.next.blocks, blocks...), append(queue.next.fetches, fetches...)
	queue.next.byteCount += byteCount
	queue.unstoredBytes += byteCount
	s.wakeDispatcher()
}

// runPendingPut leaves a failure to the stores that wait for it, which put again and report the error.
func (s *shard) runPendingPut(queue *putQueue, flow *scheduling.Flow) {
	s.mutex.Lock()
	put := queue.next
	queue.next = nil
	options := pool.PutOptions{Flow: flow}
	if delay := put.getMaxDelay(); delay > 0 && queue.unstoredBytes < maxPacedBytes {
		options = pool.PutOptions{Flow: s.hydrationFlow, IsCharged: true, MaxDelay: delay} // Only a deferrable class shares messages.
	}
	s.mutex.Unlock()

	generation, err := s.config.Pool.Put(s.lifetime, put.blocks, options)
	for _, pending := range put.fetches {
		pending.isStored, pending.generation = err == nil && pending.encoded != nil, generation
	}

	s.mutex.Lock()
	for _, stored := range put.blocks {
		s.recentlyPut.addHash(stored.Hash)
	}
	queue.unstoredBytes -= put.byteCount
	s.wakeDispatcher()
	s.mutex.Unlock()
	s.finishFetches(put.fetches)
}
