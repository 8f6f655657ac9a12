package gateway

import (
	"time"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/pool"
)

const (
	// putDelay collects the replies of a shard into one put, which costs each holder one sync.
	putDelay = 40 * time.Millisecond
	// recentHashCount hashes last a shard at least 200 ms, far longer than a read takes from its miss to the shard.
	recentHashCount = 4096
)

// pendingPut holds received blocks. Until it ends, their fetches serve them to reads.
type pendingPut struct {
	blocks    []block.Block
	fetches   []*fetch
	byteCount int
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
func (s *shard) acceptReply(charged charge, blocks []block.Block, fetches []*fetch) {
	byteCount := 0
	for _, received := range blocks {
		byteCount += len(received.Encoded)
	}
	s.pulledBlocks.WithLabelValues(charged.priority.String()).Add(float64(len(blocks)))
	s.pulledBytes.WithLabelValues(charged.priority.String()).Add(float64(byteCount))

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.settleRequest(charged, byteCount, time.Now())
	if s.nextPut == nil {
		s.nextPut = new(pendingPut)
		time.AfterFunc(putDelay, s.runPendingPut)
	}
	s.nextPut.blocks, s.nextPut.fetches = append(s.nextPut.blocks, blocks...), append(s.nextPut.fetches, fetches...)
	s.nextPut.byteCount += byteCount
	s.unstoredBytes += byteCount
	s.wakeDispatcher()
}

// runPendingPut leaves a failure to the stores that wait for it, which put again and report the error.
func (s *shard) runPendingPut() {
	s.mutex.Lock()
	put := s.nextPut
	s.nextPut = nil
	s.mutex.Unlock()

	generation, err := s.config.Pool.Put(s.lifetime, put.blocks, pool.PutOptions{Flow: s.putFlow})
	for _, pending := range put.fetches {
		pending.isStored, pending.generation = err == nil && pending.encoded != nil, generation
	}

	s.mutex.Lock()
	for _, stored := range put.blocks {
		s.recentlyPut.addHash(stored.Hash)
	}
	s.unstoredBytes -= put.byteCount
	s.wakeDispatcher()
	s.mutex.Unlock()
	s.finishFetches(put.fetches)
}
