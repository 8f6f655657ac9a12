package gateway

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// overdueTimeout is the age at which a request counts only in the background window of its own move.
	// It exceeds the time in which link.Call reports a silent source.
	overdueTimeout = 4 * time.Second
	// stallCheckInterval is how often a request checks the move of a fetch that it has joined.
	stallCheckInterval = 250 * time.Millisecond
)

// moveQueue holds the queued fetches and the unanswered requests of one move in a shard. A source
// can hold a request without limit, while it waits for a third cluster. The shard's mutex guards all fields.
type moveQueue struct {
	// queues may hold stale references to fetches that have moved to a higher priority.
	queues [priorityCount][]queueEntry
	// pendingBytes is the estimate of all replies that have not arrived.
	pendingBytes int
	// demandBytes is the part of pendingBytes that has PriorityDemand and is not overdue.
	demandBytes                int
	requestCount, overdueCount int
}

type queueEntry struct {
	fetch *fetch
	// sequence orders the entries of all moves.
	sequence uint64
}

func (q *moveQueue) hasEntries() bool {
	return slices.ContainsFunc(q.queues[:], func(queue []queueEntry) bool { return len(queue) > 0 })
}

// pendingRequest is a request to the source that counts in the windows.
type pendingRequest struct {
	charge
	move                *moveQueue
	overdueTimer        *time.Timer
	isOverdue, hasEnded bool
}

// getMoveQueue requires s.mutex. The dispatcher deletes an unused result.
func (s *shard) getMoveQueue(moveID id.Move) *moveQueue {
	if s.moves[moveID] == nil {
		s.moves[moveID] = new(moveQueue)
	}
	return s.moves[moveID]
}

// isStalled reports whether a move has an overdue request. It requires s.mutex.
func (s *shard) isStalled(moveID id.Move) bool {
	return s.moves[moveID] != nil && s.moves[moveID].overdueCount > 0
}

// hasWindowSpace requires s.mutex.
func (s *shard) hasWindowSpace(move *moveQueue, priority Priority) bool {
	switch {
	case s.config.Disabled.Priorities || priority == priorityForwarded:
		return true
	case priority == PriorityDemand:
		return move.demandBytes <= s.budget.getWindowBytes(demandWindowMargin)
	default:
		return !s.budget.isWindowFull() && move.pendingBytes <= s.budget.getWindowBytes(windowMargin)
	}
}

// startRequest requires s.mutex. The caller must call endRequest.
func (s *shard) startRequest(move *moveQueue, priority Priority, blockCount int, now time.Time) *pendingRequest {
	request := &pendingRequest{charge: s.budget.chargeRequest(priority, blockCount, now), move: move}
	move.requestCount++
	move.pendingBytes += request.byteCount
	move.demandBytes += request.countDemandBytes()
	request.overdueTimer = time.AfterFunc(overdueTimeout, func() { s.markOverdue(request) })
	return request
}

func (r *pendingRequest) countDemandBytes() int {
	if r.priority == PriorityDemand {
		return r.byteCount
	}
	return 0
}

func (s *shard) markOverdue(request *pendingRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if request.hasEnded {
		return
	}
	request.isOverdue = true
	request.move.overdueCount++
	request.move.demandBytes -= request.countDemandBytes()
	s.budget.pendingBytes -= request.byteCount
	s.wakeDispatcher()
}

// endRequest requires s.mutex.
func (s *shard) endRequest(request *pendingRequest, replyBytes int, now time.Time) {
	request.overdueTimer.Stop()
	request.hasEnded = true
	if request.isOverdue {
		request.move.overdueCount--
		s.budget.pendingBytes += request.byteCount // settleRequest subtracts it.
	} else {
		request.move.demandBytes -= request.countDemandBytes()
	}
	request.move.requestCount--
	request.move.pendingBytes -= request.byteCount
	s.budget.settleRequest(request.charge, replyBytes, now)
}

// isBlockedByOtherMove reports whether a request of moveID needs its own fetch instead of existing. It requires s.mutex.
func (s *shard) isBlockedByOtherMove(existing *fetch, moveID id.Move) bool {
	return s.isStalled(existing.move) && !s.isStalled(moveID)
}

// waitForFetch waits for done, a channel of awaited. It returns false instead once isBlockedByOtherMove is true.
func (s *shard) waitForFetch(ctx context.Context, awaited *fetch, done <-chan struct{}, moveID id.Move) (isDone bool, err error) {
	for {
		var stallCheck <-chan time.Time
		if awaited.move != moveID {
			s.mutex.Lock()
			isBlocked := s.isBlockedByOtherMove(awaited, moveID)
			s.mutex.Unlock()
			if isBlocked {
				return false, nil
			}
			stallCheck = time.After(stallCheckInterval)
		}
		select {
		case <-done:
			return true, nil
		case <-stallCheck:
		case <-ctx.Done():
			return false, context.Cause(ctx)
		}
	}
}
