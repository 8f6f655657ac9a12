package pool

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/bufferpool"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

// A round times out so that a paused holder does not prevent asking the others again.
const (
	minSearchRoundTimeout = 250 * time.Millisecond
	maxSearchRoundTimeout = 16 * time.Second
)

// search is the slow path of a get. It asks all holders at once, in rounds.
//
// Under one table, copies move only to owners, and a holder drops its copy only
// after all owners have it. A block that is handed off can therefore be missed
// by one complete round, but not by a second one under the same table.
type search struct {
	client       *Client
	hashes       []block.Hash
	remaining    []int // Indexes into hashes.
	deliver      deliverFunc
	roundTimeout time.Duration
	// unanswered has the indexes that each holder left open in the last round, and incomplete
	// those for which it has answered with incompleteSearchMarker in the last attempt.
	unanswered, incomplete map[id.Node][]int
	// unlistedUp and unlistedDown are the result of the UnlistedSource at the start of the last attempt.
	unlistedUp, unlistedDown []id.Node
}

type searchReply struct {
	holder id.Node
	blocks []byte
	err    error
}

func (c *Client) newSearch(hashes []block.Hash, indexes []int, deliver deliverFunc) *search {
	c.metrics.searchedBlocks.Add(float64(len(indexes)))
	return &search{client: c, hashes: hashes, remaining: indexes, deliver: deliver, roundTimeout: minSearchRoundTimeout}
}

func (c *Client) searchBlocks(ctx context.Context, hashes []block.Hash, indexes []int, options GetOptions, deliver deliverFunc) error {
	s := c.newSearch(hashes, indexes, deliver)
	return retry.UntilSuccess(ctx, func() error {
		err := s.runAttempt(ctx)
		if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
			if err = options.endWait(ctx, unknown); err == nil {
				return unknown
			}
		}
		return retry.Permanent(err)
	})
}

// runAttempt has the results of Client.Locate.
func (s *search) runAttempt(ctx context.Context) error {
	routing := s.client.router.getRouting()
	s.incomplete = map[id.Node][]int{}
	s.unlistedUp, s.unlistedDown = s.client.listUnlistedNodes(routing.table)
	err := s.runRound(ctx, routing)
	if err == nil && len(s.remaining) > 0 && !defect.IsEnabled(defect.SearchOneRound) {
		err = s.runRound(ctx, routing)
	}
	return s.concludeAttempt(err)
}

// runRound returns nil once all blocks are delivered or all holders have answered.
func (s *search) runRound(ctx context.Context, routing *routing) error {
	ctx, cancel := context.WithTimeout(ctx, s.roundTimeout)
	defer cancel()
	unanswered := s.groupByHolder(routing)
	s.unanswered = unanswered
	replies := make(chan searchReply, len(unanswered))
	for holder, indexes := range unanswered {
		request := searchRequest{Version: routing.table.Version, AcceptsFailedRead: true}
		for _, index := range indexes {
			request.Hashes = append(request.Hashes, s.hashes[index][:]...)
		}
		go func() {
			blocks, err := transport.CallTyped[searchRequest, []byte](ctx, s.client.config.Endpoint, holder, searchMethod, request)
			if errors.Is(err, ErrStaleTable) {
				_ = s.client.tables.fetchVersion(ctx, holder, request.Version+1) // The next round retries.
				cancel()
			}
			replies <- searchReply{holder: holder, blocks: blocks, err: err}
		}()
	}
	var failure error
	for range cap(replies) {
		reply := <-replies
		if reply.err == nil {
			reply.err = s.deliverReply(reply, unanswered[reply.holder])
		}
		switch {
		case len(s.remaining) == 0:
			return nil
		case reply.err == nil:
			delete(unanswered, reply.holder)
		case failure == nil:
			failure = reply.err
		}
	}
	if failure != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		s.roundTimeout = min(2*s.roundTimeout, maxSearchRoundTimeout)
	}
	return failure
}

func (s *search) groupByHolder(routing *routing) map[id.Node][]int {
	indexesByHolder := map[id.Node][]int{}
	for _, name := range s.unlistedUp {
		indexesByHolder[name] = slices.Clone(s.remaining)
	}
	for _, index := range s.remaining {
		for _, holder := range routing.table.GetHolders(routing.table.GetPartition(s.hashes[index])) {
			if target := routing.routes[holder]; !target.isDestroyed {
				indexesByHolder[target.name] = append(indexesByHolder[target.name], index)
			}
		}
	}
	return indexesByHolder
}

func (s *search) deliverReply(reply searchReply, indexes []int) error {
	scratch := bufferpool.Get(block.MaxPageSize)
	defer scratch.Release()
	for _, index := range indexes {
		encoded, rest, err := cutEncoded(reply.blocks)
		if err != nil {
			return err
		}
		reply.blocks = rest
		position := slices.Index(s.remaining, index)
		if position < 0 {
			continue
		}
		if content := s.client.verifyCopy(reply.holder, block.Block{Hash: s.hashes[index], Encoded: encoded}, scratch.Bytes); content != nil {
			s.remaining = slices.Delete(s.remaining, position, position+1)
			s.deliver(index, encoded, content)
		}
	}
	switch {
	case len(reply.blocks) == 0:
	case reply.blocks[0] == incompleteSearchMarker:
		s.incomplete[reply.holder] = indexes
	case reply.blocks[0] == failedReadMarker:
		return fmt.Errorf("node %s: %s", reply.holder, reply.blocks[1:])
	}
	return nil
}

// ReadCopies returns the intact copies that one holder has of at most
// MaxHashesPerGet hashes. It makes one background request, and does not retry.
func (c *Client) ReadCopies(ctx context.Context, holder id.Node, hashes []block.Hash) ([]block.Block, error) {
	reply, err := c.config.Endpoint.Call(ctx, holder, backgroundGetMethod, encodeHashes(hashes))
	if err != nil {
		return nil, err
	}
	scratch := bufferpool.Get(block.MaxPageSize)
	defer scratch.Release()
	copies := make([]block.Block, 0, len(hashes))
	for _, hash := range hashes {
		received := block.Block{Hash: hash}
		if received.Encoded, reply, err = cutEncoded(reply); err != nil {
			return nil, err
		}
		if c.verifyCopy(holder, received, scratch.Bytes) != nil {
			copies = append(copies, received)
		}
	}
	return copies, nil
}
