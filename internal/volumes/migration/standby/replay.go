package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// LostPromotion is a promotion that a restored catalog lacks.
type LostPromotion struct {
	// Volume is the record that the promotion has created.
	Volume catalog.Volume
	// NewReplayStep returns the step for the transaction that recovers Volume, or that gives it up unless hasRoot.
	// The step fails with registry.ErrUnchanged if the promotion is replayed already.
	NewReplayStep func(hasRoot, isComplete bool) catalog.Option
}

// ReplayEvents gives a restored catalog the grants, standbys and supersessions since its backup, and returns the promotions.
// This node must have the handover records of all others. A standby returns without data, and is copied again.
func (s *Service) ReplayEvents(ctx context.Context, restore catalog.Restore) (promotions []LostPromotion, _ error) {
	r := s.Records
	events, err := r.events.ListLost(ctx, s.Handovers)
	if err != nil {
		return nil, err
	}
	requireLost := func(lost event, step catalog.Option) catalog.Option {
		return func(tx *catalog.Transaction) error {
			if _, exists, err := r.events.Read(tx, lost.ID.String()); err != nil || exists {
				return cmp.Or(err, registry.ErrUnchanged)
			}
			return cmp.Or(catalog.RequireRestore(restore)(tx), step(tx))
		}
	}
	var others []event
	for _, lost := range events {
		if lost.Kind != standbyPromoted {
			others = append(others, lost)
		} else {
			promotions = append(promotions, LostPromotion{Volume: *lost.Volume, NewReplayStep: func(hasRoot, isComplete bool) catalog.Option {
				if !isComplete {
					lost.LossTime = restore.Time
				}
				return requireLost(lost, r.replayPromotion(lost, hasRoot))
			}})
		}
	}
	return promotions, runConcurrently(others, func(lost event) error {
		if _, err := s.Catalog.Transact(ctx, requireLost(lost, s.replayFeedEvent(lost))); !errors.Is(err, registry.ErrUnchanged) {
			return err
		}
		return nil
	})
}

// replayFeedEvent replaces an older grant or standby of the name, except a standby that can follow the same volume.
func (s *Service) replayFeedEvent(lost event) catalog.Option {
	r := s.Records
	return func(tx *catalog.Transaction) error {
		switch name := lost.Feed.Name; lost.Kind {
		case grantCreated:
			if other, _, err := r.grants.Read(tx, name); err != nil || other.Value.CreatedAt > lost.Feed.CreatedAt {
				return cmp.Or(err, registry.ErrUnchanged)
			}
			return r.replaceGrant(tx, lost.Feed)
		case standbyCreated:
			former, current, err := r.readStandby(tx, name)
			if err = ignoreMissingStandby(err); err != nil || former.CreatedAt >= lost.Feed.CreatedAt {
				return cmp.Or(err, registry.ErrUnchanged)
			}
			if former.ID == lost.Feed.ID && !current.Promotion.IsSwitchOver {
				former.CreatedAt = lost.Feed.CreatedAt // ReconcileFeeds compares it with the arrivals.
				return r.standbys.Write(tx, name, former)
			}
			return s.replaceStandby(tx, former, current, lost.Feed, progress{IsLost: true})
		}
		return r.putEvent(lost)(tx)
	}
}

// replayPromotion makes the standby fence its source again. Without a volume, the standby can be promoted again instead.
func (r *Records) replayPromotion(lost event, hasVolume bool) catalog.Option {
	return func(tx *catalog.Transaction) error {
		standby, current, err := r.readStandby(tx, lost.Feed.Name)
		switch {
		case errors.Is(err, volume.ErrNotFound):
			err = nil
		case err == nil && hasVolume && standby.ID == lost.Feed.ID && standby.Peer == lost.Feed.Peer && !standby.IsPromoted:
			current.IsLost = false
			err = r.markPromoted(tx, standby, current, lost.Promotion)
		}
		return cmp.Or(err, r.putEvent(lost)(tx))
	}
}

// ListLostPromotions returns the names of the promoted volumes that the restore at restoreTime has not recovered completely.
func (r *Records) ListLostPromotions(ctx context.Context, restoreTime clock.Timestamp) (names []string, _ error) {
	events, err := r.events.List(ctx, "")
	for _, record := range events {
		if record.Value.LossTime == restoreTime {
			names = append(names, record.Value.Feed.Name)
		}
	}
	return names, err
}

// checkRestoreConfirmed fails while a restored catalog may lack a grant, or its volume.
func (s *Service) checkRestoreConfirmed(ctx context.Context) error {
	restore, err := s.Catalog.GetRestore(ctx)
	if restore.IsUnconfirmed {
		return s.newRestoredError()
	}
	return err
}

// checkEventsReplayed fails while a restored catalog may lack a promotion.
func (s *Service) checkEventsReplayed(ctx context.Context) error {
	restore, err := s.Catalog.GetRestore(ctx)
	if restore.IsReplaying() {
		return s.newRestoredError()
	}
	return err
}

func (s *Service) newRestoredError() error {
	return fmt.Errorf("%w: the catalog of cluster %q was restored; `varve cluster status --cluster %[2]s` says what it waits for", ErrRefused, s.Cluster)
}

// getSupersessionID is the same for every repetition.
func getSupersessionID(lineage id.Lineage) id.Move { return ^id.Move(lineage) }
