package volume

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/volume/retention"
)

// barrierTimeout keeps one unavailable log from delaying an operation on all volumes.
const barrierTimeout = 30 * time.Second

// recordAmbiguity moves a pending ambiguity into the records of the volumes that it affects,
// so that it no longer applies to volumes that are created or first written later.
func (m *Manager) recordAmbiguity(ctx context.Context, ambiguity retention.Ambiguity, volumes []catalog.Volume) error {
	if err := runForEach(volumes, func(volume catalog.Volume) error { return m.recordVolumeAmbiguity(ctx, ambiguity, volume) }); err != nil {
		return err
	}
	return m.retention.ClearPending(ctx, ambiguity)
}

func (m *Manager) recordVolumeAmbiguity(ctx context.Context, ambiguity retention.Ambiguity, volume catalog.Volume) error {
	var maxUnpublishedStamp clock.Timestamp
	if err := m.publishLog(ctx, volume); err != nil {
		maxUnpublishedStamp = max(ambiguity.End, ambiguity.MaxStamp)
	}
	_, err := m.config.Catalog.UpdateVolume(ctx, catalog.Volume{ID: volume.ID}, func(volume *catalog.Volume) error {
		if instants, exists := ambiguity.GetRange(max(volume.PublishedTime, maxUnpublishedStamp)); exists {
			volume.AddAmbiguousTimes(instants)
		}
		return nil
	})
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}

// publishLog publishes the writes that were acknowledged before volume was read, or fails after barrierTimeout.
func (m *Manager) publishLog(ctx context.Context, volume catalog.Volume) error {
	if len(volume.Segments) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	return m.flushOnOwner(ctx, flushRequest{Volume: volume.ID})
}
