package destage

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/timeindex"
	"github.com/varve-storage/varve/internal/volume/tail"
)

// StoreConcurrency is the number of batches of one volume that are hashed and put at once.
const StoreConcurrency = 4

// pacingSuspension is the time after a refusal by the GC floor in which puts are not paced,
// because further short cycles would make each paced put run twice.
const pacingSuspension = time.Minute

// StoredBatch is a batch whose blocks are in the pool.
type StoredBatch struct {
	entries []timeindex.Entry
	// blocks is kept until the publish, which may have to put it again.
	blocks     []block.Block
	generation id.Generation
}

// GetGeneration returns the generation of the batch's put, or zero if it needed none.
func (b *StoredBatch) GetGeneration() id.Generation {
	if len(b.blocks) == 0 {
		return 0
	}
	return b.generation
}

// StoreBatch hashes the writes of batch and puts their blocks. base is the state before batch.
func (s *Service) StoreBatch(ctx context.Context, batch *tail.Batch, base tail.Image, options pool.PutOptions) (*StoredBatch, error) {
	entries, blocks, err := batch.Resolve(ctx, base)
	if err != nil {
		return nil, err
	}
	stored := &StoredBatch{entries: entries, blocks: blocks}
	return stored, s.putBlocks(ctx, stored, options)
}

func (s *Service) putBlocks(ctx context.Context, stored *StoredBatch, options pool.PutOptions) error {
	if refusal := s.lastFloorRefusal.Load(); refusal != nil && time.Since(*refusal) < pacingSuspension {
		options.MaxDelay = 0
	}
	generation, err := s.PutLogged(ctx, stored.blocks, options)
	if err == nil {
		stored.generation = generation
	}
	return err
}

// renewBatches puts the batches again whose generation is below the GC floor.
func (s *Service) renewBatches(ctx context.Context, batches []*StoredBatch) error {
	state, err := s.config.Catalog.GetGCState(ctx)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(StoreConcurrency)
	for _, stored := range batches {
		if stored.generation < state.Floor {
			group.Go(func() error { return s.putBlocks(ctx, stored, pool.PutOptions{}) })
		}
	}
	return group.Wait()
}
