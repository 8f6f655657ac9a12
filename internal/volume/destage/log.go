package destage

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/volume/tail"
	"github.com/varve-storage/varve/internal/writelog"
)

// recoveredBatchBytes splits a recovered tail, so that several cores hash it.
const recoveredBatchBytes = 4 << 20

// ReadTail reads the unpublished records of the volume's closed segments. The batches
// end on request boundaries, and directly follow the publisher's image.
func (p *Publisher) ReadTail(ctx context.Context, log *writelog.Client) (batches []*tail.Batch, err error) {
	err = p.retryOnNewRoot(ctx, func(ctx context.Context) (err error) {
		batches, err = p.readTailOnce(ctx, log)
		return err
	})
	return batches, err
}

func (p *Publisher) readTailOnce(ctx context.Context, log *writelog.Client) ([]*tail.Batch, error) {
	var batches []*tail.Batch
	var firstStamp clock.Timestamp
	needsBatch := true
	err := log.ReadRecords(ctx, p.volume, p.volume.PublishedSequence+1, func(record writelog.Record) error {
		if needsBatch {
			batches = append(batches, new(tail.Batch))
		}
		batch := batches[len(batches)-1]
		if err := batch.Append(record.Sequence, record.Payload); err != nil {
			return err
		}
		needsBatch = !record.Continued && batch.GetMemoryBytes() >= recoveredBatchBytes
		firstStamp = cmp.Or(firstStamp, batch.GetLastStamp())
		return nil
	})
	if err != nil || len(batches) == 0 {
		return nil, err
	}
	stamps := clock.Interval{Earliest: firstStamp, Latest: batches[len(batches)-1].GetLastStamp()}
	return batches, p.service.MarkStaleStamps(ctx, p.volume.ID, getConfirmedTime(p.volume), stamps)
}

// PublishTail publishes the records of the volume's closed segments, without a writer.
func (p *Publisher) PublishTail(ctx context.Context, log *writelog.Client) error {
	previous := p.volume
	defer func() { log.FreeRecords(previous, p.volume) }()
	return p.retryOnNewRoot(ctx, func(ctx context.Context) error {
		batches, err := p.readTailOnce(ctx, log)
		if err != nil {
			return err
		}
		stored, err := p.storeBatches(ctx, batches)
		if errors.Is(err, pool.ErrFull) {
			return errors.Join(err, p.renewHold(ctx, batches))
		}
		if err != nil {
			return err
		}
		return p.Publish(ctx, stored, Change{})
	})
}

func (p *Publisher) storeBatches(ctx context.Context, batches []*tail.Batch) ([]*StoredBatch, error) {
	stored := make([]*StoredBatch, len(batches))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(StoreConcurrency)
	for index, batch := range batches {
		base := p.GetImage()
		base.Batches = batches[:index]
		group.Go(func() (err error) {
			stored[index], err = p.service.StoreBatch(ctx, batch, base, pool.PutOptions{})
			return err
		})
	}
	return stored, group.Wait()
}
