package destage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
	"github.com/varve-storage/varve/internal/volumes/volume/tail"
)

const (
	// recoveredBatchBytes splits a recovered tail, so that several cores hash it.
	recoveredBatchBytes = 4 << 20
	// redundancyDeadline is the time in which records that may have lost a copy are published, whatever the load.
	redundancyDeadline = time.Minute
	// minRedundancyRate, in bytes per second, publishes a short tail well before that.
	minRedundancyRate = 1 << 20
)

// ComputeRedundancyRate returns the least bytes per second for the destage of byteCount that may have lost a copy.
func ComputeRedundancyRate(byteCount int64) float64 {
	return max(float64(byteCount)/redundancyDeadline.Seconds(), minRedundancyRate)
}

// ReadTail indexes the unpublished records of the volume's closed segments, without their payloads.
// The batches are frozen, end on request boundaries, and directly follow the publisher's image.
func (p *Publisher) ReadTail(ctx context.Context) (batches []*tail.Batch, err error) {
	err = p.retryOnNewRoot(ctx, func(pool.GetOptions) (err error) {
		batches, err = p.readTailOnce(ctx)
		return err
	})
	return batches, err
}

func (p *Publisher) readTailOnce(ctx context.Context) ([]*tail.Batch, error) {
	var batches []*tail.Batch
	// firstTimestamp is the first one after confirmedTime.
	confirmedTime, firstTimestamp := p.volume.PublishedTime, clock.Timestamp(0)
	needsBatch := true
	err := p.service.config.Log.ReadSummaries(ctx, p.volume, p.volume.PublishedSequence+1, func(summary writelog.Summary) error {
		header, err := record.DecodeHeader(summary.Prefix, summary.PayloadSize)
		if err != nil {
			return fmt.Errorf("sequence %d: %w", summary.Sequence, err)
		}
		if needsBatch {
			batches = append(batches, new(tail.Batch))
		}
		batch := batches[len(batches)-1]
		err = batch.AppendHeader(summary.Sequence, header)
		needsBatch, firstTimestamp = !summary.Continued && batch.GetCost().Bytes >= recoveredBatchBytes, cmp.Or(firstTimestamp, header.Timestamp)
		if header.Timestamp == p.volume.ConfirmedTimestamp {
			confirmedTime, firstTimestamp = header.Timestamp, 0
		}
		return err
	})
	if err != nil || len(batches) == 0 {
		return nil, err
	}
	for _, batch := range batches {
		batch.Freeze()
	}
	if firstTimestamp == 0 {
		return batches, nil
	}
	timestamps := clock.Interval{Earliest: firstTimestamp, Latest: batches[len(batches)-1].GetLastTimestamp()}
	return batches, p.service.markRecoveredTimestamps(ctx, p.volume, confirmedTime, timestamps)
}

// PublishTail publishes the records of the volume's closed segments, without a writer.
func (p *Publisher) PublishTail(ctx context.Context, class scheduling.Class) error {
	previous := p.volume
	batches, err := p.ReadTail(ctx)
	var byteCount int64
	for _, batch := range batches {
		byteCount += batch.GetCost().BudgetBytes
	}
	flow := p.service.config.Scheduler.NewFlow(class)
	flow.SetFloor(ComputeRedundancyRate(byteCount))
	for isDone := false; err == nil && !isDone; {
		err = p.retryOnNewRoot(ctx, func(options pool.GetOptions) error {
			batches = p.selectUnpublished(batches)
			isDone = len(batches) <= MaxPublishBatchCount
			return p.publishPrefix(ctx, batches, flow, options)
		})
		p.service.config.Log.FreeRecords(previous, p.volume)
		previous = p.volume
	}
	return err
}

func (p *Publisher) selectUnpublished(batches []*tail.Batch) []*tail.Batch {
	for index, batch := range batches {
		batches[index] = batch.GetSuffix(p.volume.PublishedSequence)
	}
	return slices.DeleteFunc(batches, (*tail.Batch).IsEmpty)
}

func (p *Publisher) publishPrefix(ctx context.Context, batches []*tail.Batch, flow *scheduling.Flow, options pool.GetOptions) error {
	prefix := make([]*StoredBatch, min(len(batches), MaxPublishBatchCount))
	for index := range prefix {
		prefix[index] = &StoredBatch{batch: batches[index]}
	}
	err := p.storeBatches(ctx, prefix, maxGeneration, flow, options)
	if errors.Is(err, pool.ErrFull) {
		return errors.Join(err, p.renewGCHold(ctx, batches, options))
	}
	if err != nil {
		return err
	}
	return p.Publish(ctx, prefix, Change{})
}

// extendImage returns the published state followed by batches.
func (p *Publisher) extendImage(batches []*tail.Batch, options pool.GetOptions) tail.Image {
	image, volume := p.GetImage(), p.volume
	image.GetOptions = options
	image.ConfirmView = func(ctx context.Context) error {
		latest, err := p.service.config.Catalog.GetVolume(ctx, volume.ID)
		if err == nil && latest.Root != volume.Root {
			return catalog.ErrRootChanged
		}
		return err
	}
	if image.Batches, image.Log = batches, p.options.Log; image.Log == nil {
		image.Log = p.service.OpenLog(func() catalog.Volume { return volume })
	}
	return image
}
