package migration

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
)

// replayStandbyEvents recovers each volume that was promoted since the backup in its first state, like an arrival.
func (s *replayer) replayStandbyEvents(ctx context.Context, restore catalog.Restore) error {
	promotions, err := s.Standbys.ReplayEvents(ctx, restore)
	if err != nil || len(promotions) == 0 {
		return err
	}
	backupTimes, err := s.Catalog.GetBackupTimes(ctx)
	if err != nil {
		return err
	}
	check := s.newBlockCheck(ctx)
	return runConcurrently(promotions, func(lost standby.LostPromotion) error {
		record := lost.Volume
		manifest, isComplete, err := check.selectStoredRoots(ctx, &registry.Manifest{Volume: record})
		if err != nil {
			return err
		}
		if !isComplete {
			s.Logger.Warn("a volume that was promoted after the backup lacks blocks", "volume", record.Name)
		}
		steps := []catalog.Option{lost.NewReplayStep(manifest != nil, isComplete)}
		if manifest == nil {
			_, err = s.Catalog.Transact(ctx, steps...)
			return ignoreUnchanged(err)
		}
		if backupTimes.Latest != 0 { // The backup can be restored again.
			pin := catalog.Pin{ID: id.NewRandom[id.Pin](), Root: record.Root, Volume: record.ID, Purpose: catalog.PinBackup, BackupTime: backupTimes.Latest}
			steps = append(steps, catalog.AddPin(pin))
		}
		markUnconfirmed(&record, restore)
		if _, err = s.Catalog.CreateVolume(ctx, record, steps...); errors.Is(err, catalog.ErrExists) {
			_, err = s.Catalog.GetVolume(ctx, record.ID) // Another node has replayed it.
		}
		return ignoreUnchanged(err)
	})
}
