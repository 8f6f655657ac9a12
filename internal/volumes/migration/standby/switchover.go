package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// A switch-over is a move to the cluster of the volume's standby. The standby first advances to the offered
// root like to any head. The import then ends it and creates a grant, and the source keeps its root as the new standby.

const (
	// The source repeats a catch-up that took longer than shortCatchUpTime, for at most maxCatchUpTime.
	shortCatchUpTime = 400 * time.Millisecond
	maxCatchUpTime   = 10 * time.Second
	// sealedHeadTimeout bounds what the standby adds to the pause of a cut-over. After it, the move hydrates like any other.
	sealedHeadTimeout = 5 * time.Second
)

type advanceRequest struct {
	Feed feedRequest
	Head volume.Head
}

// CheckMove is a transaction step that refuses the move of record to a cluster other than that of its standby,
// where a promotion could not fence it. It sets isSwitchOver.
func (r *Records) CheckMove(record catalog.Volume, peer string, isSwitchOver *bool) catalog.Option {
	return func(tx *catalog.Transaction) error {
		grant, _, err := r.grants.Read(tx, record.Name)
		if *isSwitchOver = grant.Value.Volume == record.ID; *isSwitchOver && grant.Value.Peer != peer {
			return fmt.Errorf("%w: volume %q has one in cluster %q, and moves only there; run `varve standby delete %[2]s` first", ErrRefused, record.Name, grant.Value.Peer)
		}
		return err
	}
}

// ListCopiedVolumes returns the volumes whose standby in peer has completed its first copy.
func (s *Service) ListCopiedVolumes(ctx context.Context, peer string) (map[id.Volume]bool, error) {
	grants, err := s.Records.grants.List(ctx, "")
	if grants = slices.DeleteFunc(grants, func(grant catalog.Record[feed]) bool { return grant.Value.Peer != peer }); len(grants) == 0 {
		return nil, err
	}
	reports, err := callPeer[map[id.Move]report](ctx, s, peer, peerTimeout, listMethod, struct{}{})
	isCopied := map[id.Volume]bool{}
	for _, grant := range grants {
		isCopied[grant.Value.Volume] = reports[grant.Value.ID].Watermark != 0
	}
	return isCopied, err
}

// CatchUp sends heads to the standby of a volume, if it has one, until one is quick to pull. A failure only lengthens the cut-over.
func (s *Service) CatchUp(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, maxCatchUpTime)
	defer cancel()
	grant, err := s.Records.grants.Get(ctx, name)
	for duration, previous := time.Hour, 2*time.Hour; err == nil && duration > shortCatchUpTime && duration < previous*3/4; {
		start := time.Now()
		var published volume.PublishedHead
		if published, err = s.publishHead(ctx, grant.Value, volume.HeadRequest{}); err == nil {
			_, err = callPeer[struct{}](ctx, s, grant.Value.Peer, maxCatchUpTime, advanceMethod, advanceRequest{Feed: grant.Value.newRequest(), Head: published.Head})
		}
		duration, previous = time.Since(start), duration
	}
}

func (s *Service) handleAdvance(ctx context.Context, peer string, request advanceRequest) (struct{}, error) {
	return struct{}{}, s.advanceTo(ctx, peer, request.Feed, func(previous volume.Head) (volume.Head, bool) {
		return request.Head, request.Head.Watermark > previous.Watermark
	})
}

// StoreSealedHead advances the standby of a volume that peer offers. After a failure, NewArrivalStep keeps the standby as it is.
// requireUndecided must fail once the move has an outcome, because the volume may then have newer writes.
func (s *Service) StoreSealedHead(ctx context.Context, peer string, offered catalog.Volume, requireUndecided catalog.Option) {
	storeContext, cancel := context.WithTimeout(ctx, sealedHeadTimeout)
	defer cancel()
	request := feedRequest{ID: deriveFeedID(offered.GetLineage(), peer, s.Cluster), Name: offered.Name}
	if err := s.advanceTo(storeContext, peer, request, func(previous volume.Head) (volume.Head, bool) {
		return volume.NewHead(offered, previous.Watermark), !hasSealedHead(previous, offered)
	}, requireUndecided); err != nil && ctx.Err() == nil {
		s.Logger.Warn("a standby lacks the last writes of a volume that switches over, so the move pulls them afterwards", "volume", offered.Name, "error", err)
	}
}

func hasSealedHead(head volume.Head, offered catalog.Volume) bool {
	expected := volume.NewHead(offered, head.Watermark)
	return head.Root == expected.Root && head.EarliestTime == expected.EarliestTime && head.Watermark == expected.Watermark &&
		slices.Equal(head.RefusedTimes, expected.RefusedTimes) && head.Has512ByteSectors == expected.Has512ByteSectors
}

// advanceTo stores the head that selectHead returns, beside the standby's follower. It does not start a first copy.
func (s *Service) advanceTo(
	ctx context.Context, peer string, request feedRequest, selectHead func(previous volume.Head) (_ volume.Head, isNew bool), conditions ...catalog.Option,
) error {
	if err := id.ValidateName(request.Name); err != nil {
		return err
	}
	for {
		standby, standbyErr := s.Records.standbys.Get(ctx, request.Name)
		current, err := s.Records.progress.Get(ctx, request.Name)
		if err := ignoreNotFound(cmp.Or(standbyErr, err)); err != nil {
			return err
		}
		if standby.Value.ID != request.ID || standby.Value.Peer != peer || standby.Value.IsPromoted || current.Value.Head.Root.IsZero() {
			return fmt.Errorf("%w: cluster %q has no complete standby of %q", ErrRefused, s.Cluster, request.Name)
		}
		head, isNew := selectHead(current.Value.Head)
		if !isNew {
			return nil
		}
		steps, err := (&follower{Service: s, standby: standby.Value, isFast: true}).storeHead(ctx, current, head)
		if err == nil {
			_, err = s.Catalog.Transact(ctx, append(steps, conditions...)...)
		}
		if !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, catalog.ErrBelowFloor) {
			return err
		}
	}
}

// CheckImport is a step of every import from peer. It fails with ErrRefused if this cluster has promoted its standby of offered, or if another needs the name.
func (s *Service) CheckImport(peer string, offered catalog.Volume) catalog.Option {
	r := s.Records
	return func(tx *catalog.Transaction) error {
		standby, _, err := r.standbys.Read(tx, offered.Name)
		if err != nil || !standby.Value.IsPromoted || standby.Value.Lineage != offered.GetLineage() {
			return cmp.Or(err, s.checkArrivalName(standby.Value, peer, offered.GetLineage()))
		}
		current, _, err := r.progress.Read(tx, offered.Name)
		if done := current.Value.Promotion; err == nil && !done.IsSwitchOver {
			return fmt.Errorf("%w: the standby of %q was promoted to %s", ErrRefused, offered.Name, done.To)
		}
		return err
	}
}

// NewArrivalStep returns the step of the import that turns offered into imported. It ends the volume's standby. A switch-over also grants one
// to peer, and sets hasRoot if this cluster has all that offered.Root retains. SaveFeeds must follow.
func (s *Service) NewArrivalStep(peer string, offered, imported catalog.Volume, isSwitchOver bool, hasRoot *bool) catalog.Option {
	r, grant := s.Records, s.newGrant(imported, peer)
	return func(tx *catalog.Transaction) error {
		if *hasRoot = false; isSwitchOver {
			if err := r.replaceGrant(tx, grant); err != nil {
				return err
			}
		}
		standby, current, err := r.readStandby(tx, imported.Name)
		if err != nil || !s.followsLineage(standby, peer, offered.GetLineage()) || standby.IsPromoted {
			return ignoreMissingStandby(err)
		}
		*hasRoot = isSwitchOver && hasSealedHead(current.Head, offered)
		return s.retireStandby(tx, standby, current, *hasRoot && retainsHistory(offered, current.MinRetention))
	}
}

func (s *Service) followsLineage(standby feed, peer string, lineage id.Lineage) bool {
	return standby.Peer == peer && standby.ID == deriveFeedID(lineage, peer, s.Cluster)
}

// retainsHistory reports whether the settings of offered, which the source chooses, keep each instant for minRetention.
func retainsHistory(offered catalog.Volume, minRetention time.Duration) bool {
	return offered.Retention >= minRetention && offered.DeletedAt == 0 && !offered.HasOpenLoss() &&
		!slices.ContainsFunc(offered.RetentionGaps, func(gap clock.Interval) bool { return gap.Earliest <= 0 || gap.Earliest > gap.Latest })
}

// retireStandby ends a standby whose volume is in this cluster now. Unless isRedundant, it stays for its minimum retention.
func (s *Service) retireStandby(tx *catalog.Transaction, standby feed, current progress, isRedundant bool) error {
	if len(current.Guards) == 0 && (isRedundant || current.Head.Root.IsZero()) {
		return s.Records.removeStandby(tx, standby, current)
	}
	lastInstant := current.Head.Watermark
	for _, guarded := range current.Guards {
		lastInstant = max(lastInstant, guarded.Head.Watermark)
	}
	return s.Records.markPromoted(tx, standby, current, promotion{To: lastInstant, CreatedAt: s.readTime(), IsSettled: true, IsSwitchOver: true})
}

// NewDepartureStep returns the step of the transaction that removes departed after its switch-over to peer.
// It ends the grant, and keeps the root as a standby unless another that follows has the name. SaveFeeds must follow.
func (s *Service) NewDepartureStep(peer string, departed catalog.Volume) catalog.Option {
	r := s.Records
	created := s.newStandby(peer, feedRequest{ID: deriveFeedID(departed.GetLineage(), peer, s.Cluster), Name: departed.Name, Lineage: departed.GetLineage()})
	return func(tx *catalog.Transaction) error {
		grant, _, err := r.grants.Read(tx, departed.Name)
		if err == nil && grant.Value.Volume == departed.ID {
			err = r.deleteGrant(grant.Value)(tx)
		}
		if err != nil {
			return err
		}
		var next progress
		if len(departed.Imports) == 0 {
			next.Head = volume.NewHead(departed, 0)
			next.MinRetention = computeMinRetention(next.Head)
		}
		former, retired, err := r.readStandby(tx, departed.Name)
		if ignoreMissingStandby(err) != nil || err == nil && !retired.Promotion.IsSettled {
			return ignoreMissingStandby(err)
		}
		if err == nil && len(retired.Guards) == 0 && retired.Promotion.Volume == departed.ID { // departed has all of its history.
			if err := r.removeStandby(tx, former, retired); err != nil {
				return err
			}
			former, retired = feed{}, progress{}
		}
		return s.replaceStandby(tx, former, retired, created, next)
	}
}

// replaceStandby stores created with next. What former, which may be zero, retains becomes its guards. If those would be too many, former stays.
func (s *Service) replaceStandby(tx *catalog.Transaction, former feed, retired progress, created feed, next progress) (err error) {
	r := s.Records
	next.Guards, next.MinRetention = retired.Guards, max(next.MinRetention, retired.MinRetention)
	if !retired.Head.Root.IsZero() {
		createdAt := cmp.Or(retired.Promotion.CreatedAt, s.readTime())
		next.Guards = append(slices.Clip(next.Guards), guard{Head: retired.Head, Pin: former.Pin, CreatedAt: createdAt, Reason: "it is an earlier standby of this name"})
	}
	if len(next.Guards) > maxGuardCount {
		return nil
	}
	if former.ID != 0 {
		created.Volume = former.Volume
		err = cmp.Or(r.events.Remove(tx, former.getEventID().String()), catalog.DeletePin(former.HoldPin)(tx))
	}
	if err == nil && !next.Head.Root.IsZero() {
		err = catalog.SetPin((&follower{standby: created}).newPin(created.Pin, next.Head))(tx)
	}
	return cmp.Or(err, r.putFeed(standbyCreated, created)(tx), r.progress.Write(tx, created.Name, next))
}

// SaveFeeds records the grant and the standby of name, where they exist.
func (s *Service) SaveFeeds(ctx context.Context, name string) error {
	for _, feeds := range []*catalog.Collection[feed]{s.Records.grants, s.Records.standbys} {
		record, err := feeds.Get(ctx, name)
		if err == nil {
			err = s.saveEvent(ctx, record.Value.getEventID())
		}
		if ignoreNotFound(err) != nil {
			return err
		}
	}
	return nil
}

func ignoreMissingStandby(err error) error {
	if errors.Is(err, volume.ErrNotFound) {
		return nil
	}
	return err
}
