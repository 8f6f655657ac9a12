package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
)

// The standby's cluster calls these methods of the source during a promotion.
var (
	probeMethod   = transport.Method{Code: 0x0879, Name: "standby.probe"}
	catchUpMethod = transport.Method{Code: 0x087a, Name: "standby.catch-up"}
)

func (s *Service) registerPromotionHandlers() {
	link.Handle(s.Link, advanceMethod, s.handleAdvance)
	link.Handle(s.Link, probeMethod, func(context.Context, string, struct{}) (struct{}, error) { return struct{}{}, nil })
	link.Handle(s.Link, catchUpMethod, func(ctx context.Context, peer string, request feedRequest) (struct{}, error) {
		_, err := s.getGrant(ctx, peer, request)
		if err == nil {
			s.CatchUp(ctx, request.Name)
		}
		return struct{}{}, err
	})
}

// handleSupersede returns an instant after which the lineage has no write.
func (s *Service) handleSupersede(ctx context.Context, peer string, request feedRequest) (clock.Timestamp, error) {
	restoreErr := s.checkRestoreConfirmed(ctx)
	grant, err := s.getGrant(ctx, peer, request)
	if err == nil {
		err = s.supersedeVolume(ctx, grant)
	}
	if err != nil && !errors.Is(err, errStopped) {
		return 0, err
	}
	ended, getErr := s.Records.events.Get(ctx, getSupersessionID(request.Lineage).String())
	switch fenced := ended.Value.Feed; {
	case ignoreNotFound(getErr) != nil:
		return 0, getErr
	case fenced.ID != request.ID || fenced.Peer != peer: // errStopped ends the calls, but a restore may yet recover the grant or its volume.
		return 0, cmp.Or(restoreErr, err, s.newFormerCopyError(grant))
	case err != nil || fenced.Volume != grant.Volume: // An earlier fence holds without them, but may have been interrupted.
		if err := s.supersedeVolume(ctx, fenced); err != nil && !errors.Is(err, errStopped) {
			return 0, err
		}
	}
	return s.Clock.ReadInterval().Latest, s.saveEvent(ctx, ended.Value.ID)
}

// supersedeVolume fences the volume of grant in favor of grant.Peer and stores the event of that, unless the volume has another lineage.
func (s *Service) supersedeVolume(ctx context.Context, grant feed) error {
	newName := ""
	err := s.Volumes.Supersede(ctx, grant.Volume, grant.Lineage, grant.Name, grant.Peer, func(tx *catalog.Transaction, fenced catalog.Volume) error {
		newName = fenced.Name
		return s.Records.putEvent(event{ID: getSupersessionID(grant.Lineage), Kind: volumeSuperseded, Feed: grant, Epoch: fenced.Epoch})(tx)
	})
	if err == nil && newName != "" {
		s.Logger.Warn("a peer has taken over a volume, which is fenced, renamed and on hold", "volume", grant.Name, "name", newName, "peer", grant.Peer)
	}
	return s.translateMissingVolume(grant, err)
}

// checkSuperseded fails with errStopped unless the lineage of grant has ended in its volume, in favor of its standby, and epoch is still that of the fence.
func (s *Service) checkSuperseded(ctx context.Context, grant feed, epoch id.Epoch) error {
	ended, err := s.Records.events.Get(ctx, getSupersessionID(grant.Lineage).String())
	switch {
	case ignoreNotFound(err) != nil:
		return err
	case ended.Value.Feed.ID != grant.ID || ended.Value.Feed.Volume != grant.Volume:
		return s.newFormerCopyError(grant)
	case ended.Value.Epoch != epoch:
		return fmt.Errorf("%w: a promotion has superseded volume %q, which was attached or restored since; repeat the promotion", errStopped, grant.Name)
	}
	return nil
}

func (s *Service) newFormerCopyError(grant feed) error {
	return fmt.Errorf("%w: a catalog restore or a claim has renamed volume %q in cluster %q, and it may have continued elsewhere", errStopped, grant.Name, s.Cluster)
}
