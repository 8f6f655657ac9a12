package gateway

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// shardTimeout is how long the node of a shard may be silent before another node runs the shard.
	shardTimeout = 500 * time.Millisecond
	// shardCandidateCount draws find a responsive node even if two of five are silent.
	shardCandidateCount = 16
	maxHashesPerStore   = 512
)

// getSource returns the peer that an incoming move pulls from, or ErrMoveClosed.
func (g *Gateway) getSource(ctx context.Context, moveID id.Move) (registry.Peer, error) {
	move, err := g.getOpenMove(ctx, moveID, registry.Incoming)
	if err != nil {
		return registry.Peer{}, err
	}
	return g.config.Registry.GetPeer(ctx, move.Peer)
}

func (g *Gateway) getOpenMove(ctx context.Context, moveID id.Move, direction registry.Direction) (registry.Move, error) {
	if g.config.FindStandbyPeer != nil {
		if peer, exists := g.config.FindStandbyPeer(moveID, direction); exists {
			return registry.Move{Proposal: registry.Proposal{ID: moveID}, Direction: direction, Peer: peer, State: registry.Hydrating}, nil
		}
	}
	move, err := g.config.Registry.GetCachedMove(ctx, moveID)
	if errors.Is(err, registry.ErrUnknownMove) || err == nil && (move.Direction != direction || !move.State.NeedsSource()) {
		err = fmt.Errorf("%w: %s", ErrMoveClosed, moveID)
	}
	return move, err
}

// HasMove reports whether moveID may be that of a move, whose pulls a standby with that ID would redirect.
func (g *Gateway) HasMove(ctx context.Context, moveID id.Move) bool {
	_, err := g.config.Registry.GetMove(ctx, moveID)
	return !errors.Is(err, registry.ErrUnknownMove)
}

func (g *Gateway) countNodes() int { return g.config.Members.GetSnapshot().CountNodes() }

// getDivision may differ between nodes while the membership changes, which can only make a block cross twice.
func (g *Gateway) getDivision(peer registry.Peer) division {
	return divideBudget(peer.BitsPerSecond, g.countNodes())
}

// selectShard uses hash bytes that do not select the partition.
func (d division) selectShard(hash block.Hash) int {
	return int(binary.LittleEndian.Uint16(hash[24:])) % d.shardCount
}

// callShard repeats a request until some node has run it.
func callShard[Response, Request any](
	ctx context.Context, g *Gateway, peer registry.Peer, shardIndex int, method transport.Method, request Request,
) (response Response, err error) {
	key, shardCount := xxhash.Sum64String(peer.Name), g.getDivision(peer).shardCount
	err = retry.UntilSuccess(ctx, func() (err error) {
		members := g.config.Members.GetSnapshot()
		node := g.failover.SelectCandidate(shardCandidateCount, func(rank int) id.Node {
			if rank == 0 {
				return members.SelectSpreadOwner(key, shardIndex, shardCount)
			}
			return members.SelectCoordinator(key + uint64(rank*maxShardCount+shardIndex))
		})
		callContext, cancel := membership.BindToNode(ctx, g.config.Members, node, membership.Node.CanCoordinate, transport.ErrUnreachable)
		defer cancel(nil)
		response, err = transport.CallMonitored[Response](callContext, g.config.Endpoint, node, shardTimeout, method, request)
		if err != nil && callContext.Err() != nil && ctx.Err() == nil {
			err = context.Cause(callContext)
		}
		if errors.Is(err, transport.ErrUnreachable) {
			g.failover.RecordFailure(node)
		} else if !errors.Is(err, errShardFull) {
			return retry.Permanent(err)
		}
		return err
	})
	return response, err
}

// runOnShards divides request by shard into parts of at most limit hashes, and calls send
// for all of them concurrently. indexes are the positions of a part's hashes in request.
func (g *Gateway) runOnShards(
	ctx context.Context, request pullRequest, limit int, send func(ctx context.Context, peer registry.Peer, part pullRequest, indexes []int) error,
) error {
	peer, err := g.getSource(ctx, request.Move)
	if err != nil {
		return err
	}
	indexesByShard, link := map[int][]int{}, g.getDivision(peer)
	for index, hash := range request.Hashes {
		if request.isGrouped {
			hash = request.Hashes[index-index%pool.MaxHashesPerGet]
		}
		shardIndex := link.selectShard(hash)
		indexesByShard[shardIndex] = append(indexesByShard[shardIndex], index)
	}
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex, all := range indexesByShard {
		for indexes := range slices.Chunk(all, limit) {
			part := request
			part.Shard, part.Hashes = shardIndex, selectElements(request.Hashes, indexes)
			group.Go(func() error { return send(ctx, peer, part, indexes) })
		}
	}
	return group.Wait()
}

// StoreBlocks returns once each block has three synced copies in this cluster with a GC
// stamp of at least generation. It pulls the blocks that the cluster lacks under moveID.
func (g *Gateway) StoreBlocks(ctx context.Context, moveID id.Move, priority Priority, generation id.Generation, hashes []block.Hash) (StoreResult, error) {
	return g.StorePaced(ctx, moveID, priority, generation, Pacing{}, hashes)
}

// Pacing trades the latency of a store for fewer messages.
type Pacing struct {
	// PutDelay is how long the puts may wait to share messages and syncs.
	PutDelay time.Duration
	// IsGrouped uses as few shards as requests to the source are needed. A block then crosses twice if another request has it at the same time.
	IsGrouped bool
}

// StorePaced is StoreBlocks with pacing.
func (g *Gateway) StorePaced(
	ctx context.Context, moveID id.Move, priority Priority, generation id.Generation, pacing Pacing, hashes []block.Hash,
) (StoreResult, error) {
	if pacing.IsGrouped {
		hashes = slices.Compact(slices.SortedFunc(slices.Values(hashes), block.Hash.Compare))
	}
	var skippedCount, pulledBytes atomic.Uint64
	request := pullRequest{Move: moveID, Priority: priority, Generation: generation, PutDelay: pacing.PutDelay, Hashes: hashes, isGrouped: pacing.IsGrouped}
	err := g.runOnShards(ctx, request, maxHashesPerStore, func(ctx context.Context, peer registry.Peer, part pullRequest, _ []int) error {
		result, err := callShard[StoreResult](ctx, g, peer, part.Shard, storeMethod, part)
		skippedCount.Add(result.SkippedCount)
		pulledBytes.Add(result.PulledBytes)
		return err
	})
	return StoreResult{SkippedCount: skippedCount.Load(), PulledBytes: pulledBytes.Load()}, err
}

// OpenConnections makes every shard connect to the source of a move, so that no demand read pays for a handshake.
func (g *Gateway) OpenConnections(ctx context.Context, moveID id.Move) error {
	peer, err := g.getSource(ctx, moveID)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for shardIndex := range g.getDivision(peer).shardCount {
		for _, priority := range []Priority{PriorityDemand, PriorityHot} {
			group.Go(func() error {
				request := pullRequest{Move: moveID, Shard: shardIndex, Priority: priority}
				_, err := callShard[[]block.Encoded](ctx, g, peer, shardIndex, priority.getReadMethod(), request)
				return err
			})
		}
	}
	return group.Wait()
}

func selectElements[T any](elements []T, indexes []int) []T {
	selected := make([]T, len(indexes))
	for position, index := range indexes {
		selected[position] = elements[index]
	}
	return selected
}
