package repair

import (
	"context"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// GetLossRevision returns a revision that changes whenever a node may have lost copies. isSettled is false
// while three losses are unresolved and their repair has not ended. The walk that resolves them may wait for a source.
func (s *Service) GetLossRevision(ctx context.Context) (_ id.Revision, isSettled bool, _ error) {
	losses, err := s.diskLosses.fetchSet(ctx)
	if err != nil {
		return 0, false, err
	}
	return losses.revision, len(losses.nodes) < placement.OwnerCount || s.GetClusterStatus(ctx).isRepaired, nil
}
