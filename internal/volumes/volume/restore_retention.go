package volume

import (
	"context"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// listRequiredInstants returns the instants to which the plans that are not obsolete have yet to restore a volume.
func (s *RestorePlans) listRequiredInstants(ctx context.Context, volumeID id.Volume) (instants []clock.Timestamp, err error) {
	plans, err := s.ListRestorePlans(ctx)
	if err != nil || len(plans) == 0 {
		return nil, err
	}
	volume, err := s.config.Catalog.GetVolume(ctx, volumeID)
	plans = slices.DeleteFunc(plans, func(plan RestorePlan) bool { return len(plan.computeProgress(volume).pending) == 0 })
	if err != nil || len(plans) == 0 {
		return nil, err
	}
	// A plan with a pending volume is obsolete only after it has expired.
	now := s.config.Clock.ReadInterval().Earliest
	var volumes []catalog.Volume
	if slices.ContainsFunc(plans, func(plan RestorePlan) bool { return plan.hasExpired(now) }) {
		volumes, err = s.config.Catalog.ListVolumes(ctx)
	}
	for _, plan := range plans {
		if !plan.hasExpired(now) || !plan.isObsolete(volumes, now) {
			instants = append(instants, plan.To)
		}
	}
	return instants, err
}

// limitHorizon returns the latest time up to horizon before which a trim of volume drops no instant of a plan.
func (s *RestorePlans) limitHorizon(ctx context.Context, volume catalog.Volume, horizon clock.Timestamp) (clock.Timestamp, error) {
	instants, err := s.listRequiredInstants(ctx, volume.ID)
	for _, instant := range instants {
		if instant >= volume.EarliestTime {
			horizon = min(horizon, instant)
		}
	}
	return horizon, err
}

// requireTrimOutsidePlans fails the transaction with ErrHeld if limitHorizon lowers trimBefore.
func (s *RestorePlans) requireTrimOutsidePlans(ctx context.Context, volumeID id.Volume, trimBefore clock.Timestamp) catalog.Option {
	return s.requirePlanCheck(func() error {
		volume, err := s.config.Catalog.GetVolume(ctx, volumeID)
		if err != nil {
			return err
		}
		horizon, err := s.limitHorizon(ctx, volume, trimBefore)
		if err == nil && horizon < trimBefore {
			return fmt.Errorf("%w: an unfinished restore of volume %q needs the instant %s", ErrHeld, volume.Name, horizon)
		}
		return err
	})
}

// requireSnapshotOutsidePlans fails the transaction with ErrRestoreUnfinished if a plan has yet to restore
// volume to the time of its snapshot called name, or with catalog.ErrNotFound if that does not exist.
func (s *RestorePlans) requireSnapshotOutsidePlans(ctx context.Context, volume catalog.Volume, name string) catalog.Option {
	return func(tx *catalog.Transaction) error {
		return catalog.RequireSnapshotState(catalog.Snapshot{Volume: volume.ID, Name: name}, func(snapshot catalog.Snapshot) error {
			return s.requirePlanCheck(func() error {
				instants, err := s.listRequiredInstants(ctx, volume.ID)
				if slices.Contains(instants, snapshot.Time) {
					return fmt.Errorf("%w: it needs snapshot %q; finish it, or run `varve volume restore %s --abort`", ErrRestoreUnfinished, name, volume.Name)
				}
				return err
			})(tx)
		})(tx)
	}
}
