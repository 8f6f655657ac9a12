package destage

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const (
	// StoreConcurrency is the number of batches of one volume that are hashed and put at once.
	StoreConcurrency = 4
	// MaxPublishBatchCount bounds the batches that are stored ahead of the published state, and so the memory of one publish.
	MaxPublishBatchCount = 16
	// minLoadShareCount keeps the first stores from taking all of Config.LoadBytes.
	minLoadShareCount = 3 * StoreConcurrency
)

// pacingSuspension is the time after a refusal by the GC floor in which puts are not paced,
// because further short cycles would make each paced put run twice.
const pacingSuspension = time.Minute

// StoredBatch is a batch whose blocks are in the pool. It retains none of them.
type StoredBatch struct {
	batch   *tail.Batch
	entries []timeindex.Entry
	// generation is the lowest of the puts.
	generation id.Generation
}

// GetGeneration returns the generation of the batch's put, or zero if it needed none.
func (b *StoredBatch) GetGeneration() id.Generation {
	if b.generation == maxGeneration {
		return 0
	}
	return b.generation
}

// StoreBatch hashes the writes of batch and puts their blocks. base is the state before batch.
func (s *Service) StoreBatch(ctx context.Context, batch *tail.Batch, base tail.Image, options pool.PutOptions) (*StoredBatch, error) {
	if refusal := s.lastFloorRefusal.Load(); refusal != nil && time.Since(*refusal) < pacingSuspension {
		options.MaxDelay, options.SpreadDeadline = 0, time.Time{}
	}
	// A store that starts while destage is deferred would hash during a burst, and its GC generation could expire.
	if err := options.Flow.Acquire(ctx, 0); err != nil {
		return nil, err
	}
	s.storeCount.Add(1)
	defer s.storeCount.Add(-1)
	stored := &StoredBatch{batch: batch, generation: maxGeneration}
	err := batch.VisitParts(ctx, base, s.getPartBytes, func(part *tail.Batch, base tail.Image) error {
		base.Log = limitedLog{base.Log, s.baseReadSlots}
		entries, blocks, err := part.Resolve(ctx, base)
		if err != nil {
			return err
		}
		generation, err := s.PutLogged(ctx, blocks, options)
		stored.entries, stored.generation = append(stored.entries, entries...), min(stored.generation, generation)
		return err
	})
	return stored, err
}

// getPartBytes divides Config.LoadBytes. No store waits for memory, because a deferred or blocked one would then delay an urgent one.
func (s *Service) getPartBytes() int64 {
	return s.config.LoadBytes / max(s.storeCount.Load(), minLoadShareCount)
}

// storeBatches stores those of consecutive batches that are unpublished, and whose generation is below minGeneration.
func (p *Publisher) storeBatches(ctx context.Context, batches []*StoredBatch, minGeneration id.Generation, flow *scheduling.Flow, options pool.GetOptions) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(StoreConcurrency)
	image := p.extendImage(nil, options)
	for _, target := range batches {
		base := image
		image.Batches = append(image.Batches, target.batch)
		// A put of a published batch would bring back the expired blocks that a collection has just deleted.
		isPublished := len(target.entries) > 0 && target.entries[len(target.entries)-1].Sequence <= p.volume.PublishedSequence
		if isPublished || target.generation >= minGeneration {
			continue
		}
		group.Go(func() error {
			stored, err := p.service.StoreBatch(ctx, target.batch, base, pool.PutOptions{Flow: flow})
			if err == nil {
				*target = *stored
			}
			return err
		})
	}
	return group.Wait()
}

// renewBatches stores the batches again whose generation is below the GC floor.
func (p *Publisher) renewBatches(ctx context.Context, batches []*StoredBatch, options pool.GetOptions) error {
	state, err := p.service.config.Catalog.GetGCState(ctx)
	if err != nil {
		return err
	}
	return p.storeBatches(ctx, batches, state.Floor, cmp.Or(p.options.RenewalFlow, p.service.config.Scheduler.NewFlow(scheduling.ClassUrgent)), options)
}
