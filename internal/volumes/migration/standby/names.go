package standby

import (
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
