package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// maxFetchCount bounds the fetches of a shard while its link is down.
	maxFetchCount = 1 << 18
	// maxUnstoredBytes stops background pulls while the pool is slower than the link.
	maxUnstoredBytes = 16 << 20
)

// fetch is the attempt to obtain one block. It is registered from before the pool is
// checked until the block is stored, so that the block crosses the link once.
type fetch struct {
	hash     block.Hash
	move     id.Move
	putDelay time.Duration
	// The shard's mutex guards priority, isQueued and isPaced, which is set when a request that the source may delay is sent.
	priority          Priority
	isQueued, isPaced bool

	// received is closed once encoded or err is final. Both are nil if the source has no copy or was not asked.
	received chan struct{}
	encoded  block.Encoded
	err      error
	// finished is closed once isStored and generation are final.
	finished   chan struct{}
	isStored   bool
	generation id.Generation
}

func (f *fetch) isReceived() bool {
	select {
	case <-f.received:
		return true
	default:
		return false
	}
}

func (f *fetch) hasEndedEmpty() bool { return f.isReceived() && f.encoded == nil }

// shard schedules the fetches of one route. It has a goroutine only while fetches are queued.
type shard struct {
	*Gateway
	route link.Route
	wake  chan struct{}

	mutex   sync.Mutex
	fetches map[block.Hash]*fetch
	moves   map[id.Move]*moveQueue
	// entryCount is the sequence of the newest queueEntry.
	entryCount     uint64
	budget         budget
	urgentPuts     putQueue
	deferrablePuts putQueue
	recentlyPut    recentSet
	isDispatching  bool
}

func (g *Gateway) getShard(ctx context.Context, moveID id.Move, channel int) (*shard, error) {
	peer, err := g.getSource(ctx, moveID)
	if err != nil {
		return nil, err
	}
	route := link.Route{Peer: peer.Name, Channel: channel}
	stored, exists := g.shards.Load(route)
	if !exists {
		stored, _ = g.shards.LoadOrStore(route, &shard{Gateway: g, route: route, wake: make(chan struct{}, 1), fetches: map[block.Hash]*fetch{}, moves: map[id.Move]*moveQueue{}})
	}
	s := stored.(*shard)
	s.updateBudget(peer)
	return s, nil
}

func (s *shard) updateBudget(peer registry.Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.budget.setDivision(s.getDivision(peer))
}

// claimFetches returns a fetch for each hash. The caller must enqueue or finish those that are also in created.
func (s *shard) claimFetches(request pullRequest, hashes []block.Hash) (fetches, created []*fetch, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The lower limit of the background leaves room for demand reads. Stalled moves do not exclude one that has nothing queued.
	hasBacklog := s.isStalled(request.Move) || s.moves[request.Move] != nil && s.moves[request.Move].hasEntries()
	if count := len(s.fetches); hasBacklog && (count >= maxFetchCount || count >= maxFetchCount/2 && request.Priority > PriorityHot) {
		return nil, nil, fmt.Errorf("%w: %d blocks from cluster %q", errShardFull, count, s.route.Peer)
	}
	for _, hash := range hashes {
		existing := s.fetches[hash]
		// An empty fetch stays registered until the rest of its batch is stored.
		if existing != nil && (existing.hasEndedEmpty() || s.isBlockedByOtherMove(existing, request.Move) || s.delaysDemandRead(existing, request.Priority)) {
			existing = nil
		}
		canJoin := existing != nil && (existing.move == request.Move || !request.IsForwarded || defect.IsEnabled(defect.JoinLaterMove))
		if canJoin && !s.config.Disabled.Merging {
			s.mergedBlocks.Inc()
			s.raisePriority(existing, request.Priority)
			fetches = append(fetches, existing)
			continue
		}
		added := &fetch{hash: hash, move: request.Move, putDelay: request.PutDelay, priority: request.Priority, received: make(chan struct{}), finished: make(chan struct{})}
		if existing == nil {
			s.fetches[hash] = added
		}
		fetches, created = append(fetches, added), append(created, added)
	}
	return fetches, created, nil
}

// delaysDemandRead reports whether a request of priority must pull a block again, because the source is pacing existing. It requires s.mutex.
func (s *shard) delaysDemandRead(existing *fetch, priority Priority) bool {
	return priority == PriorityDemand && existing.isPaced && !existing.isReceived() && s.budget.isSourcePacing()
}

// raisePriority requires s.mutex.
func (s *shard) raisePriority(joined *fetch, priority Priority) {
	if priority >= joined.priority {
		return
	}
	if joined.priority = priority; joined.isQueued {
		s.addQueueEntry(joined)
		s.wakeDispatcher()
	}
}

func (s *shard) enqueueFetches(fetches []*fetch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, queued := range fetches {
		queued.isQueued = true
		s.addQueueEntry(queued)
	}
	s.wakeDispatcher()
}

// addQueueEntry requires s.mutex.
func (s *shard) addQueueEntry(queued *fetch) {
	queue := &s.getMoveQueue(queued.move).queues[queued.priority]
	s.entryCount++
	*queue = append(*queue, queueEntry{fetch: queued, sequence: s.entryCount})
}

// skipFetches ends fetches without asking the source.
func (s *shard) skipFetches(fetches []*fetch) {
	for _, skipped := range fetches {
		close(skipped.received)
	}
	s.finishFetches(fetches)
}

func (s *shard) finishFetches(fetches []*fetch) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, ended := range fetches {
		if s.fetches[ended.hash] == ended {
			delete(s.fetches, ended.hash)
		}
		close(ended.finished)
	}
}

// wakeDispatcher requires s.mutex.
func (s *shard) wakeDispatcher() {
	if !s.isDispatching {
		s.isDispatching = true
		go s.runDispatcher()
	}
	notify.Send(s.wake)
}

func (s *shard) runDispatcher() {
	for {
		delay, isIdle := s.dispatchBatches()
		if isIdle {
			return
		}
		var timeout <-chan time.Time
		if delay > 0 {
			timeout = time.After(delay)
		}
		select {
		case <-timeout:
		case <-s.wake:
		case <-s.lifetime.Done():
			return
		}
	}
}

// dispatchBatches sends what the budget allows. A delay of zero means that only a wake-up can allow more.
func (s *shard) dispatchBatches() (delay time.Duration, isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for priority := range priorityCount {
		for move := s.selectMove(priority); move != nil; move = s.selectMove(priority) {
			if !s.config.Disabled.Priorities {
				if priority > priorityForwarded && s.getPutQueue(priority).unstoredBytes > maxUnstoredBytes {
					return 0, false
				}
				if delay := s.budget.getDelay(priority, now); delay > 0 {
					return delay, false
				}
			}
			if batch := s.takeBatch(move, priority); len(batch) > 0 {
				go s.transferBatch(batch, s.startRequest(move, priority, len(batch), now))
			}
		}
	}
	s.isDispatching = false
	for moveID, move := range s.moves {
		if move.hasEntries() {
			s.isDispatching = true
		} else if move.requestCount == 0 {
			delete(s.moves, moveID)
		}
	}
	return 0, !s.isDispatching
}

// selectMove returns the move with the oldest entry of priority among those with window space, or nil. It requires s.mutex.
func (s *shard) selectMove(priority Priority) (selected *moveQueue) {
	for _, move := range s.moves {
		queue := move.queues[priority]
		if len(queue) > 0 && (selected == nil || queue[0].sequence < selected.queues[priority][0].sequence) && s.hasWindowSpace(move, priority) {
			selected = move
		}
	}
	return selected
}

// takeBatch requires s.mutex.
func (s *shard) takeBatch(move *moveQueue, priority Priority) (batch []*fetch) {
	queue, limit := move.queues[priority], s.budget.getBatchLimit(priority)
	for ; len(queue) > 0 && len(batch) < limit; queue = queue[1:] {
		if next := queue[0].fetch; next.isQueued {
			next.isQueued, next.isPaced, batch = false, priority.isPacedAtSource(), append(batch, next)
		}
		queue[0].fetch = nil
	}
	move.queues[priority] = queue
	return batch
}

func listHashes(fetches []*fetch) []block.Hash {
	hashes := make([]block.Hash, len(fetches))
	for index, listed := range fetches {
		hashes[index] = listed.hash
	}
	return hashes
}
