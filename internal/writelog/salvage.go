package writelog

import (
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/catalog"
)

// Salvage is Recover for a log that fails with ErrDataLost. It waits for every member that is
// not destroyed, and cuts the log after the last whole request before the first missing record.
// recordLoss edits the volume record in each transaction that may discard acknowledged requests.
func (c *Client) Salvage(ctx context.Context, volume catalog.Volume, recordLoss func(*catalog.Volume)) (catalog.Volume, error) {
	volume, err := c.recoverLog(ctx, volume, recordLoss)
	if err != nil {
		return volume, err
	}
	end := volume.PublishedSequence + 1
	err = c.ReadRecords(ctx, volume, end, func(record Record) error {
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
