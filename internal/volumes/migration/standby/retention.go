package standby

import (
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// maxRetentionRatio bounds the guards that a shorter retention makes, one in each of its periods, and leaves room for two others.
const maxRetentionRatio = maxGuardCount - 2

// CheckRetention refuses a shorter retention of the volume name that would block its standby. It needs the answer of the standby's cluster.
func (s *Service) CheckRetention(ctx context.Context, name string, retention time.Duration) error {
	info, err := s.Volumes.Get(ctx, name)
	if err != nil || retention <= 0 || retention >= info.Retention {
		return err
	}
	grant, err := s.Records.grants.Get(ctx, name)
	if err != nil || grant.Value.Volume != info.ID {
		return ignoreNotFound(err)
	}
	request := grant.Value.newRequest()
	request.Retention = retention
	if _, err = callPeer[struct{}](ctx, s, grant.Value.Peer, peerTimeout, checkRetentionMethod, request); err != nil {
		return fmt.Errorf("check the retention with the standby of %q: %w", name, err)
	}
	return nil
}

func (s *Service) handleCheckRetention(ctx context.Context, peer string, request feedRequest) (struct{}, error) {
	_, err := s.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		standby, current, err := s.Records.readStandby(tx, request.Name)
		if err != nil || standby.ID != request.ID || standby.Peer != peer || standby.IsPromoted {
			return ignoreMissingStandby(err)
		}
		return s.checkRetention(current, request)
	})
	return struct{}{}, err
}

func (s *Service) checkRetention(current progress, request feedRequest) error {
	longest := current.getLongestRetention()
	if minimum := (longest / maxRetentionRatio).Truncate(time.Second); request.Retention < minimum {
		return fmt.Errorf("%w: the standby of %q keeps each instant for %s, and so needs a retention of at least %s; for less, run `varve standby delete %[2]s --cluster %[5]s` first",
			volume.ErrInvalidArgument, request.Name, units.FormatDuration(longest), units.FormatDuration(minimum), s.Cluster)
	}
	return nil
}
