package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
)

// callSource waits out any failure of the link or the source for as long as the move is open. The reply to an
// abandoned attempt may still cross the link, so the next attempt is charged replyBytes again and waits for the budget.
func callSource[Response, Request any](
	ctx context.Context, s *shard, moveID id.Move, method transport.Method, request Request, replyBytes int,
) (response Response, err error) {
	wasAbandoned := false
	err = retry.UntilSuccess(ctx, func() error {
		if wasAbandoned && replyBytes > 0 {
			if err := retry.Sleep(ctx, s.chargeRepetition(replyBytes)); err != nil {
				return err
			}
		}
		peer, err := s.getSource(ctx, moveID)
		if err == nil {
			s.updateBudget(peer)
			response, err = link.Call[Response](ctx, s.config.Link, s.route, method, request)
		}
		wasAbandoned = errors.Is(err, transport.ErrUnreachable)
		if errors.Is(err, ErrMoveClosed) || errors.Is(err, pool.ErrProbablyAbsent) {
			return retry.Permanent(err)
		}
		return err
	})
	return response, err
}

// chargeRepetition returns how long the repeated request must wait.
func (s *shard) chargeRepetition(replyBytes int) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	delay := s.budget.getDelay(PriorityDemand, now)
	s.budget.chargeBytes(replyBytes, now)
	return delay
}

// transferBatch pulls fetches of one move, passes the blocks to waiting reads, and then stores them.
func (s *shard) transferBatch(batch []*fetch, charged *pendingRequest) {
	s.acceptReply(charged, s.pullBatch(batch, charged.charge), batch)
}

// pullBatch closes the received channel of each fetch, and returns the verified blocks.
func (s *shard) pullBatch(batch []*fetch, charged charge) []block.Block {
	request := pullRequest{Move: batch[0].move, Priority: charged.priority, Hashes: listHashes(batch), NodeCount: s.countNodes()}
	if s.config.Disabled.Priorities {
		request.Priority = PriorityDemand
	}
	reply, err := callSource[[]block.Encoded](s.lifetime, s, request.Move, request.Priority.getReadMethod(), request, charged.byteCount/charged.blockCount*len(batch))
	if errors.Is(err, pool.ErrProbablyAbsent) && len(batch) > 1 {
		return s.pullSeparately(batch, charged)
	}
	if err == nil && len(reply) != len(batch) {
		err = fmt.Errorf("cluster %q returned %d blocks for %d hashes", s.route.Peer, len(reply), len(batch))
	}
	var blocks []block.Block
	for index, pending := range batch {
		if pending.err = err; err == nil && len(reply[index]) > 0 {
			received := block.Block{Hash: pending.hash, Encoded: reply[index]}
			if pending.err = useContent(received, nil); pending.err == nil {
				pending.encoded, blocks = received.Encoded, append(blocks, received)
			}
		}
		close(pending.received)
	}
	return blocks
}

// pullSeparately keeps one absent block from failing the fetches of other requests.
func (s *shard) pullSeparately(batch []*fetch, charged charge) []block.Block {
	parts := make([][]block.Block, len(batch))
	var pulls sync.WaitGroup
	for index := range batch {
		pulls.Go(func() { parts[index] = s.pullBatch(batch[index:index+1], charged) })
	}
	pulls.Wait()
	return slices.Concat(parts...)
}

// handleLookup forwards a plan to the source as a demand read, and stores the reply in the background.
// It returns no blocks if the link has a backlog. The reads that follow then pull them, merged with equal requests.
func (g *Gateway) handleLookup(ctx context.Context, _ id.Node, request lookupRequest) ([]block.Block, error) {
	s, err := g.getShard(ctx, request.Move, request.Shard)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	move, delay := s.getMoveQueue(request.Move), s.budget.getDelay(PriorityDemand, time.Now())
	if !s.hasWindowSpace(move, PriorityDemand) || delay > demandWindowMargin && !g.config.Disabled.Priorities {
		s.mutex.Unlock()
		return nil, nil
	}
	charged := s.startRequest(move, PriorityDemand, len(request.Plan.Steps)+int(min(request.Plan.End-request.Plan.First, maxLookupDataCount)), time.Now())
	s.mutex.Unlock()
	if delay > 0 && !g.config.Disabled.Priorities {
		_ = retry.Sleep(ctx, delay) // The call fails if ctx has ended.
	}
	blocks, err := callSource[[]block.Block](ctx, s, request.Move, lookupMethod, request, charged.byteCount)
	if err != nil && ctx.Err() != nil {
		s.chargeRepetition(charged.byteCount) // acceptReply refunds the first charge, but the reply may still cross the link.
	}
	for _, received := range blocks {
		err = errors.Join(err, useContent(received, nil))
	}
	if err != nil {
		blocks = nil
	}
	s.acceptReply(charged, blocks, nil)
	return blocks, err
}

// useContent verifies a block and passes its content to use, which may be nil.
func useContent(received block.Block, use func(content []byte)) error {
	buffer := bufferpool.Get(block.MaxPageSize)
	defer buffer.Release()
	content, err := received.AppendVerifiedContent(buffer.Bytes[:0])
	if err == nil && use != nil {
		use(content)
	}
	return err
}
