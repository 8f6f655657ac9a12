package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// ClaimVolumes makes this cluster the owner of the unconfirmed volumes in names, or of all if names is empty.
// It returns the names of the volumes that it has confirmed.
func (s *Service) ClaimVolumes(ctx context.Context, names []string) (claimedNames []string, _ error) {
	restore, restoreErr := s.Catalog.GetRestore(ctx)
	records, listErr := s.Catalog.ListVolumes(ctx)
	if err := errors.Join(restoreErr, listErr); err != nil {
		return nil, err
	}
	if restore.IsMerging() {
		return nil, s.checkMovesMerged(ctx)
	}
	for _, name := range names {
		if !slices.ContainsFunc(records, func(record catalog.Volume) bool { return record.Name == name }) {
			return nil, fmt.Errorf("volume %q %w; see `varve volume list`", name, volume.ErrNotFound)
		}
	}
	decisions, err := s.listDecisions(ctx)
	slices.SortFunc(decisions, func(a, b decision) int { return cmp.Compare(a.record.Name, b.record.Name) })
	for _, decided := range decisions {
		if record := decided.record; err == nil && decided.verdict == verdictOwn && (len(names) == 0 || slices.Contains(names, record.Name)) {
			if claimedNames = append(claimedNames, record.Name); record.ClaimedName == "" {
				err = s.confirmVolume(ctx, record, record.Name, restore)
			} else {
				err = s.confirmClaimedName(ctx, record, restore, departures{})
			}
		}
	}
	return claimedNames, err
}
