package volume

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// barrierTimeout keeps one unavailable log from delaying an operation on all volumes.
const barrierTimeout = 30 * time.Second

// recordAmbiguity moves a pending ambiguity into the records of the volumes that it affects,
// so that it no longer applies to volumes that are created or first written later.
func (t *maintainer) recordAmbiguity(ctx context.Context, ambiguity retention.Ambiguity, volumes []catalog.Volume) error {
	if err := runForEach(volumes, func(volume catalog.Volume) error { return t.recordVolumeAmbiguity(ctx, ambiguity, volume) }); err != nil {
		return err
	}
	return t.retention.ClearPending(ctx, ambiguity)
}

func (t *maintainer) recordVolumeAmbiguity(ctx context.Context, ambiguity retention.Ambiguity, volume catalog.Volume) error {
	var maxUnpublishedTimestamp clock.Timestamp
	if err := t.flusher.publishLog(ctx, volume); err != nil {
		maxUnpublishedTimestamp = max(ambiguity.End, ambiguity.MaxStamp)
	}
	_, err := t.config.Catalog.UpdateVolume(ctx, catalog.Volume{ID: volume.ID}, func(volume *catalog.Volume) error {
		if instants, exists := ambiguity.GetRange(max(volume.PublishedTime, maxUnpublishedTimestamp)); exists {
			volume.AddAmbiguousTimes(instants)
		}
		return nil
	})
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}
