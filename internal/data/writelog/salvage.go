package writelog

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// unreadableCheckInterval separates the searches of WaitForUnreadableRecord, each of which reads the whole log.
const unreadableCheckInterval = 5 * time.Second

func (c *Client) newSalvageReader() *Reader {
	reader := c.newReader(readMethod)
	reader.skipsUnreadable = true
	return reader
}

// WaitForUnreadableRecord returns ErrDataLost once an unpublished record of a volume has given
// logstore.ErrUnreadable on all its holders, or else the cause of ctx. Any other reader waits for such a record.
func (c *Client) WaitForUnreadableRecord(ctx context.Context, volumeID id.Volume) error {
	for retry.Sleep(ctx, unreadableCheckInterval) == nil {
		volume, err := c.catalog.GetVolume(ctx, volumeID)
		if err == nil { // The end of an open segment is unknown, so the read continues until a record is absent.
			err = c.newSalvageReader().ReadRange(ctx, volume, volume.PublishedSequence+1, math.MaxUint64, func(Record) error { return nil })
		}
		if errors.Is(err, ErrDataLost) && errors.Is(err, logstore.ErrUnreadable) {
			return err
		}
	}
	return context.Cause(ctx)
}

// Salvage is Recover for a log that fails with ErrDataLost. It waits for every member that is
// not destroyed, and for its load of damaged files. It cuts the log after the last whole request before the first missing or unreadable record.
// recordLoss edits the volume record in each transaction that may discard acknowledged requests.
func (c *Client) Salvage(ctx context.Context, volume catalog.Volume, recordLoss func(*catalog.Volume)) (catalog.Volume, error) {
	volume, err := c.recoverLog(ctx, volume, recordLoss)
	if err != nil {
		return volume, err
	}
	end := volume.PublishedSequence + 1
	err = c.newSalvageReader().ReadRange(ctx, volume, end, GetEnd(volume), func(record Record) error {
		if !record.Continued {
			end = record.Sequence + 1
		}
		return nil
	})
	if errors.Is(err, ErrPublished) {
		return volume, nil // Another node has read and published the recovered log.
	}
	if !errors.Is(err, ErrDataLost) {
		return volume, err
	}
	return c.catalog.UpdateVolume(ctx, volume, func(latest *catalog.Volume) error {
		if latest.Epoch != volume.Epoch {
			return fmt.Errorf("%w: epoch %d, expected %d", ErrFenced, latest.Epoch, volume.Epoch)
		}
		for index := range latest.Segments {
			latest.Segments[index].End = min(latest.Segments[index].End, end)
		}
		DropPublishedSegments(latest)
		recordLoss(latest)
		return nil
	})
}
