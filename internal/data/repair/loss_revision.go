package repair

import (
	"context"
	"errors"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// GetLossRevision returns a revision that changes whenever a node may have lost copies. isSettled is false
// while three losses are unresolved and their repair has not ended. The walk that resolves them may wait for a source.
func (s *Service) GetLossRevision(ctx context.Context) (_ id.Revision, isSettled bool, _ error) {
	if _, err := s.diskLosses.fetchNodes(ctx); err != nil { // This records a loss of this node.
		return 0, false, err
	}
	record, err := s.diskLosses.records.Get(ctx, diskLossKey)
	if err != nil && !errors.Is(err, catalog.ErrNotFound) {
		return 0, false, err
	}
	return record.Revision, len(record.Value) < placement.OwnerCount || s.GetClusterStatus(ctx).isRepaired, nil
}
