package standby

import (
	"cmp"
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// CheckNameUnreserved refuses the name of a new volume if the promotion of a standby of this cluster needs it.
// Such a volume would block that promotion until its purge, which a lock forbids.
func (s *Service) CheckNameUnreserved(ctx context.Context, name string) error {
	if id.ValidateName(name) != nil {
		return nil // The creation reports it.
	}
	record, err := s.Records.standbys.Get(ctx, name)
	if err != nil || record.Value.IsPromoted {
		return ignoreNotFound(err)
	}
	return fmt.Errorf("%w: a standby of cluster %q needs the name %q for its promotion; choose another name", volume.ErrExists, record.Value.Peer, name)
}

// CheckArrival is CheckNameUnreserved for a volume that peer asks to move here. It accepts the volume's own standby, which the import ends.
func (s *Service) CheckArrival(ctx context.Context, peer, name string, lineage id.Lineage) error {
	record, err := s.Records.standbys.Get(ctx, name)
	return cmp.Or(ignoreNotFound(err), s.checkArrivalName(record.Value, peer, lineage))
}

func (s *Service) checkArrivalName(standby feed, peer string, lineage id.Lineage) error {
	if standby.ID == 0 || standby.IsPromoted || s.followsLineage(standby, peer, lineage) {
		return nil
	}
	return fmt.Errorf("%w: one of cluster %q needs the name %q in cluster %q for its promotion; run `varve standby delete %[3]s --cluster %[4]s` first",
		ErrRefused, standby.Peer, standby.Name, s.Cluster)
}
