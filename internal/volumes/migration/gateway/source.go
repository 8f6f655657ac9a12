package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// maxLookupDataCount is the longest lookup whose reply includes the data blocks: a read of 1 MiB.
	maxLookupDataCount = 257
	// maxLookupPageCount keeps the reply of a lookup within transport.MaxMessageSize.
	maxLookupPageCount = 96
)

func (g *Gateway) authorizePull(ctx context.Context, peer string, moveID id.Move) (registry.Move, error) {
	move, err := g.getOpenMove(ctx, moveID, registry.Outgoing)
	if errors.Is(err, ErrMoveClosed) && move.State == "" {
		// The destination repeats a pull after any other error.
		if isReplaying, err := g.config.Registry.IsReplaying(ctx); isReplaying || err != nil {
			return move, errors.Join(err, fmt.Errorf("the restored catalog may lack move %s", moveID))
		}
		move, err = g.getOpenMove(ctx, moveID, registry.Outgoing)
	}
	if err == nil && move.Peer != peer {
		err = fmt.Errorf("%w: %s", ErrMoveClosed, moveID)
	}
	return move, err
}

func (g *Gateway) servePull(ctx context.Context, peer string, request pullRequest) ([]block.Encoded, error) {
	move, err := g.authorizePull(ctx, peer, request.Move)
	if err != nil {
		return nil, err
	}
	if len(request.Hashes) > pool.MaxHashesPerGet {
		return nil, fmt.Errorf("pull of %d blocks exceeds the limit of %d", len(request.Hashes), pool.MaxHashesPerGet)
	}
	if request.Priority != PriorityDemand {
		settings, err := g.config.Registry.GetPeer(ctx, peer)
		if err != nil {
			return nil, err
		}
		transport.PaceReplies(ctx, pacingShare*divideBudget(settings.BitsPerSecond, request.NodeCount).getShardBytesPerSecond())
		if err := g.getFlow(request.Priority).Acquire(ctx, len(request.Hashes)*block.Size); err != nil {
			return nil, err
		}
	}
	return g.readForPeer(ctx, move, request.Hashes, request.Priority)
}

// readForPeer leaves the elements empty for which no cluster has a copy. A peer also asks for blocks that
// were never here, so pool.ErrProbablyAbsent replaces the wait for a holder that is down or lacks a disk.
func (g *Gateway) readForPeer(ctx context.Context, move registry.Move, hashes []block.Hash, priority Priority) ([]block.Encoded, error) {
	options := pool.GetOptions{IsBackground: priority != PriorityDemand, IsPaced: priority.isPacedAtSource(), AbsenceCheck: pool.AcceptAbsence}
	reply := make([]block.Encoded, len(hashes))
	err := g.readEncoded(ctx, move, hashes, options, reply)
	if errors.Is(err, pool.ErrNotFound) {
		// One absent block ends a get, so the others are read separately.
		err = nil
		for index := 0; index < len(hashes) && len(hashes) > 1 && err == nil; index++ {
			if reply[index] != nil {
				continue
			}
			if err = g.readEncoded(ctx, move, hashes[index:index+1], options, reply[index:]); errors.Is(err, pool.ErrNotFound) {
				err = nil
			}
		}
	}
	for _, encoded := range reply {
		g.servedBytes.Add(float64(len(encoded)))
	}
	return reply, err
}

func (g *Gateway) readEncoded(ctx context.Context, move registry.Move, hashes []block.Hash, options pool.GetOptions, reply []block.Encoded) error {
	if len(move.Imports) > 0 {
		reader := Reader{gateway: g, imports: move.Imports, isForwarded: true}
		if options.IsBackground {
			reader.priority = priorityForwarded
		}
		return reader.GetMany(ctx, hashes, options, func(index int, content []byte) { reply[index] = block.AppendEncoded(nil, content) })
	}
	if options.IsBackground {
		release, err := g.serveSlots.AcquireSlot(ctx, slotTimeout)
		if err != nil {
			return err
		}
		defer release()
	}
	return g.config.Pool.GetManyEncoded(ctx, hashes, options, func(index int, encoded block.Encoded) { reply[index] = slices.Clone(encoded) })
}

// serveLookup finishes a lookup, and returns the pages that it read followed by the data blocks that it found.
func (g *Gateway) serveLookup(ctx context.Context, peer string, request lookupRequest) (blocks []block.Block, err error) {
	move, err := g.authorizePull(ctx, peer, request.Move)
	if err != nil {
		return nil, err
	}
	addBlocks := func(hashes ...block.Hash) error {
		reply, err := g.readForPeer(ctx, move, hashes, PriorityDemand)
		for index, encoded := range reply {
			if encoded != nil {
				blocks = append(blocks, block.Block{Hash: hashes[index], Encoded: encoded})
			}
		}
		return err
	}
	pageCount := 0
	plan, err := request.Plan.Advance(func(page block.Hash) ([]byte, error) {
		if pageCount++; pageCount > maxLookupPageCount {
			return nil, nil
		}
		previousCount := len(blocks)
		if err := addBlocks(page); err != nil || len(blocks) == previousCount {
			return nil, err
		}
		return blocks[previousCount].Encoded.AppendContent(nil)
	})
	if err != nil || len(listPages(plan)) > 0 || plan.End-plan.First > maxLookupDataCount {
		return blocks, err
	}
	var data []block.Hash
	for _, step := range plan.Steps {
		if !step.Hash.IsZero() && !slices.Contains(data, step.Hash) {
			data = append(data, step.Hash)
		}
	}
	err = addBlocks(data...)
	return blocks, err
}
