package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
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

// handleSupersede returns an instant after which the volume has no write under its name.
func (s *Service) handleSupersede(ctx context.Context, peer string, request feedRequest) (clock.Timestamp, error) {
	restoreErr := s.checkRestoreConfirmed(ctx)
	grant, err := s.getGrant(ctx, peer, request)
	if err == nil {
		err = s.translateMissingVolume(grant, s.supersedeVolume(ctx, grant))
	}
	if !errors.Is(err, errStopped) {
		return s.Clock.ReadInterval().Latest, err
	}
	// That error ends the calls, but a restore may yet recover the grant or its volume. An earlier fence holds without them.
	ended, getErr := s.Records.events.Get(ctx, getSupersessionID(request.Lineage).String())
	if ended.Value.Feed.ID == request.ID && ended.Value.Feed.Peer == peer {
		err = nil
	}
	return s.Clock.ReadInterval().Latest, cmp.Or(restoreErr, ignoreNotFound(getErr), err)
}

// supersedeVolume fences the volume of grant in favor of grant.Peer, and returns once that is in the handover records.
func (s *Service) supersedeVolume(ctx context.Context, grant feed) error {
	ended := event{ID: getSupersessionID(grant.Lineage), Kind: volumeSuperseded, Feed: grant}
	newName, err := s.Volumes.Supersede(ctx, grant.Volume, grant.Name, grant.Peer, s.Records.putEvent(ended))
	if err == nil {
		err = s.checkSuperseded(ctx, grant)
	}
	if err != nil {
		return err
	}
	s.Logger.Warn("a peer has taken over a volume, which is fenced, renamed and on hold", "volume", grant.Name, "name", newName, "peer", grant.Peer)
	return s.saveEvent(ctx, ended.ID)
}

// checkSuperseded fails with errStopped unless the lineage of grant has ended in its volume, in favor of its standby.
// A restored catalog can have a grant for a former copy, whose lineage has continued elsewhere.
func (s *Service) checkSuperseded(ctx context.Context, grant feed) error {
	ended, err := s.Records.events.Get(ctx, getSupersessionID(grant.Lineage).String())
	if err = ignoreNotFound(err); err == nil && (ended.Value.Feed.ID != grant.ID || ended.Value.Feed.Volume != grant.Volume) {
		return fmt.Errorf("%w: a restore of the catalog of cluster %q has renamed volume %q, which may have continued elsewhere", errStopped, s.Cluster, grant.Name)
	}
	return err
}
