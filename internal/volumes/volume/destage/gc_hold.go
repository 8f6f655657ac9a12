package destage

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

// referencesPerRenewal bounds the blocks that RenewReferences holds in memory.
const referencesPerRenewal = 1024

// RefreshGeneration returns the catalog's GC generation, and makes later puts use at least that.
func (s *Service) RefreshGeneration(ctx context.Context) (id.Generation, error) {
	state, err := s.config.Catalog.GetGCState(ctx)
	if err != nil {
		return 0, err
	}
	return state.Generation, s.config.Pool.RefreshGeneration(ctx)
}

// PutLogged puts the blocks of writes that are in the log, into the pool's reserve if necessary.
func (s *Service) PutLogged(ctx context.Context, blocks []block.Block, options pool.PutOptions) (id.Generation, error) {
	if len(blocks) == 0 {
		return maxGeneration, nil
	}
	return callWithReserveFallback(blockstore.TailReserve, func(reserve blockstore.Reserve) (id.Generation, error) {
		options.Reserve = reserve
		return s.config.Pool.Put(ctx, blocks, options)
	})
}

// RenewReferences raises the stamps of the blocks that the references in image.Batches name from held
// to the current generation, which it returns. That needs no space for blocks, so a GC hold can
// advance while a full pool keeps its log from being published.
func (s *Service) RenewReferences(ctx context.Context, image tail.Image, held id.Generation) (id.Generation, error) {
	renewed, err := s.RefreshGeneration(ctx)
	if err != nil || renewed <= held {
		return held, err
	}
	renewPart := func(part *tail.Batch, _ tail.Image) error {
		for hashes := range slices.Chunk(part.ListReferences(), referencesPerRenewal) {
			blocks := make([]block.Block, len(hashes))
			if err := s.config.Pool.GetMany(ctx, hashes, image.GetOptions, func(index int, content []byte) { blocks[index] = block.New(content) }); err != nil {
				return err
			}
			generation, err := s.PutLogged(ctx, blocks, pool.PutOptions{})
			if err != nil {
				return err
			}
			renewed = min(renewed, generation)
		}
		return nil
	}
	for _, batch := range image.Batches {
		if !batch.HasReferences() {
			continue
		}
		if err := batch.VisitParts(ctx, tail.Image{Log: image.Log}, s.getPartBytes, renewPart); err != nil {
			return held, err
		}
	}
	return renewed, nil
}

// renewGCHold advances the GC hold of a closed log that consists of batches. The hold loses its ID,
// because it no longer covers the writes that a writer which is only cut off has in flight.
func (p *Publisher) renewGCHold(ctx context.Context, batches []*tail.Batch, options pool.GetOptions) error {
	if p.volume.GCHold == nil {
		return nil
	}
	renewed, err := p.service.RenewReferences(ctx, p.extendImage(batches, options), p.volume.GCHold.Generation)
	if err != nil || renewed <= p.volume.GCHold.Generation {
		return err
	}
	_, err = p.service.config.Catalog.UpdateVolume(ctx, p.volume, func(volume *catalog.Volume) error {
		isOpen := slices.ContainsFunc(volume.Segments, func(segment catalog.Segment) bool { return !segment.Closed })
		if volume.GCHold != nil && !isOpen && writelog.GetEnd(*volume) == batches[len(batches)-1].GetLastSequence()+1 {
			volume.GCHold = &catalog.GCHold{Generation: renewed}
		}
		return nil
	})
	return err
}
