package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
)

// handleRead returns blocks as soon as they arrive. Without hashes, it only opens the connection to the source.
func (g *Gateway) handleRead(ctx context.Context, _ id.Node, request pullRequest) ([]block.Encoded, error) {
	s, err := g.getShard(ctx, request.Move, request.Shard)
	if err != nil {
		return nil, err
	}
	if len(request.Hashes) == 0 {
		return callSource[[]block.Encoded](ctx, s, request.Move, request.Priority.getReadMethod(), pullRequest{Move: request.Move}, 0)
	}
	fetches, err := s.receiveBlocks(ctx, request, request.Hashes)
	reply := make([]block.Encoded, len(fetches))
	for index, received := range fetches {
		reply[index] = received.encoded
	}
	return reply, err
}

// receiveBlocks returns a fetch for each hash. Its encoded is nil only if the source of request.Move has no copy.
func (s *shard) receiveBlocks(ctx context.Context, request pullRequest, hashes []block.Hash) ([]*fetch, error) {
	fetches, created, err := s.claimFetches(request, hashes)
	if err != nil {
		return nil, err
	}
	unchecked := created
	if request.IsLocalMiss {
		unchecked = s.enqueueMisses(created)
	}
	if len(unchecked) > 0 {
		s.readLocallyOrEnqueue(request.Priority, unchecked)
	}
	for index, awaited := range fetches {
		switch isReceived, err := s.waitForFetch(ctx, awaited, awaited.received, request.Move); {
		case err != nil:
			return nil, err
		case !isReceived:
			remaining, err := s.receiveBlocks(ctx, request, hashes[index:])
			return append(fetches[:index], remaining...), err
		case awaited.encoded != nil:
		case !slices.Contains(created, awaited): // The joined fetch had another move, or needed no content.
			request.IsLocalMiss = false
			repeated, err := s.receiveBlocks(ctx, request, hashes[index:index+1])
			if err != nil {
				return nil, err
			}
			fetches[index] = repeated[0]
		case awaited.err != nil:
			return nil, awaited.err
		}
	}
	return fetches, nil
}

// enqueueMisses spares a second search of the pool. It returns the fetches whose blocks may have been put since the first.
func (s *shard) enqueueMisses(fetches []*fetch) (recent []*fetch) {
	var absent []*fetch
	s.mutex.Lock()
	for _, missed := range fetches {
		if s.recentlyPut.hasHash(missed.hash) {
			recent = append(recent, missed)
		} else {
			absent = append(absent, missed)
		}
	}
	s.mutex.Unlock()
	s.enqueueFetches(absent)
	return recent
}

func (s *shard) readLocallyOrEnqueue(priority Priority, fetches []*fetch) {
	options := pool.GetOptions{IsBackground: priority != PriorityDemand}
	// The error is that of the lifetime, which also stops the dispatcher.
	_, _ = s.config.Pool.TryGetMany(s.lifetime, listHashes(fetches), options, func(index int, content []byte) {
		fetches[index].encoded = block.AppendEncoded(nil, content)
	})
	var present, absent []*fetch
	for _, checked := range fetches {
		if checked.encoded != nil {
			present = append(present, checked)
		} else {
			absent = append(absent, checked)
		}
	}
	s.presentBlocks.Add(float64(len(present)))
	s.skipFetches(present)
	s.enqueueFetches(absent)
}

// handleStore returns once every block has three synced copies with at least request.Generation.
func (g *Gateway) handleStore(ctx context.Context, _ id.Node, request pullRequest) (result StoreResult, err error) {
	s, err := g.getShard(ctx, request.Move, request.Shard)
	if err != nil {
		return result, err
	}
	if defect.IsEnabled(defect.HydrateWithoutStamp) {
		request.Generation = 0
	}
	if err := s.stampSlots.Acquire(ctx, 1); err != nil {
		return result, err
	}
	fetches, created, err := s.claimFetches(request, request.Hashes)
	if err == nil {
		result.SkippedCount, err = s.raiseStampsOrEnqueue(created, request.Generation)
	}
	if s.stampSlots.Release(1); err != nil {
		return result, err
	}
	s.mutex.Lock()
	delay := s.budget.chargeStamps(int(result.SkippedCount), len(fetches)-int(result.SkippedCount), time.Now())
	s.mutex.Unlock()
	if err := retry.Sleep(ctx, delay); err != nil {
		return result, err
	}
	var unstamped []block.Hash
	for _, awaited := range fetches {
		isFinished, err := s.waitForFetch(ctx, awaited, awaited.finished, request.Move)
		if err != nil {
			return result, err
		}
		if !isFinished || !awaited.isStored || awaited.generation < request.Generation {
			unstamped = append(unstamped, awaited.hash)
		}
	}
	for _, pulled := range created {
		result.PulledBytes += uint64(len(pulled.encoded))
	}
	return result, s.restampBlocks(ctx, request, unstamped)
}

// raiseStampsOrEnqueue enqueues the blocks that no owner has, and ends the other fetches.
func (s *shard) raiseStampsOrEnqueue(fetches []*fetch, generation id.Generation) (storedCount uint64, err error) {
	counts, err := s.config.Pool.RaiseStamps(s.lifetime, listHashes(fetches), generation)
	if err != nil {
		s.skipFetches(fetches)
		return 0, err
	}
	var present, absent []*fetch
	for index, checked := range fetches {
		if counts[index] == 0 {
			absent = append(absent, checked)
			continue
		}
		if present = append(present, checked); counts[index] >= placement.OwnerCount {
			checked.isStored, checked.generation = true, generation
			storedCount++
		}
	}
	s.presentBlocks.Add(float64(storedCount))
	s.skipFetches(present)
	s.enqueueFetches(absent)
	return storedCount, nil
}

// restampBlocks reads blocks from either cluster and puts them with at least request.Generation.
func (s *shard) restampBlocks(ctx context.Context, request pullRequest, hashes []block.Hash) error {
	if len(hashes) == 0 {
		return nil
	}
	release, err := s.restampSlots.AcquireSlot(ctx, slotTimeout)
	if err != nil {
		return err
	}
	defer release()
	fetches, err := s.receiveBlocks(ctx, request, hashes)
	if err != nil {
		return err
	}
	blocks := make([]block.Block, len(fetches))
	for index, received := range fetches {
		if received.encoded == nil {
			return fmt.Errorf("%w: %s; run `varve cluster scrub --cluster %s`", ErrMissingAtSource, received.hash, s.route.Peer)
		}
		blocks[index] = block.Block{Hash: received.hash, Encoded: received.encoded}
	}
	for {
		if generation, err := s.config.Pool.Put(ctx, blocks, pool.PutOptions{Flow: s.getFlow(request.Priority)}); err != nil || generation >= request.Generation {
			return err
		}
		if err := s.config.Pool.RefreshGeneration(ctx); err != nil {
			return err
		}
	}
}
