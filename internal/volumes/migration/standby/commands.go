package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// maxStandbyCount bounds the records that peers can create, and keeps the reply of listMethod within transport.MaxMessageSize.
const maxStandbyCount = 12_000

// handleCreate takes no ID of a local record from the peer, which could name an existing one.
func (s *Service) handleCreate(ctx context.Context, peer string, request feedRequest) (struct{}, error) {
	if err := cmp.Or(id.ValidateName(request.Name), s.checkClusterVersion(ctx)); err != nil {
		return struct{}{}, err
	}
	r, refusal := s.Records, s.checkNewStandby(ctx, request)
	var stored feed
	_, err := s.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		existing, current, err := r.readStandby(tx, request.Name)
		isOther := existing.ID != request.ID || existing.Peer != peer
		switch stored = existing; {
		case ignoreMissingStandby(err) != nil:
			return err
		case err != nil, (isOther && current.Promotion.IsSettled || current.Promotion.IsSwitchOver) && len(current.Guards) < maxGuardCount:
			stored = s.newStandby(peer, request)
			return cmp.Or(refusal, s.checkRetention(current, request), s.replaceStandby(tx, existing, current, stored, progress{}))
		case isOther:
			return fmt.Errorf("%w: cluster %q has a standby of another volume %q; its administrator can run `varve standby delete %[3]s`",
				volume.ErrExists, s.Cluster, request.Name)
		case current.Promotion.To != 0:
			return fmt.Errorf("%w: cluster %q has promoted its standby of %q to %s", volume.ErrExists, s.Cluster, request.Name, current.Promotion.To)
		case current.Failure.State != Stopped:
			return s.checkRetention(current, request)
		}
		current.Failure = failure{}
		return cmp.Or(s.checkRetention(current, request), r.progress.Write(tx, request.Name, current))
	})
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, s.saveEvent(ctx, stored.getEventID())
}

func (s *Service) newStandby(peer string, request feedRequest) feed {
	return feed{
		ID: request.ID, Name: request.Name, Peer: peer, Lineage: request.Lineage, CreatedAt: s.readTime(),
		Volume: id.NewRandom[id.Volume](), Pin: id.NewRandom[id.Pin](), HoldPin: id.NewRandom[id.Pin](),
	}
}

func (s *Service) checkNameFree(ctx context.Context, name string) error {
	if _, err := s.Catalog.GetVolumeByName(ctx, name); !errors.Is(err, catalog.ErrNotFound) {
		return cmp.Or(err, s.newNameConflictError(name))
	}
	return nil
}

func (s *Service) newNameConflictError(name string) error {
	return fmt.Errorf("%w: cluster %q has a volume %q, which may be deleted; delete and purge it there first", volume.ErrExists, s.Cluster, name)
}

func newNotFoundError(name string) error {
	return fmt.Errorf("standby %.300q %w in this cluster; `varve standby list` shows the cluster of each", name, volume.ErrNotFound)
}

func (s *Service) checkNewStandby(ctx context.Context, request feedRequest) error {
	if err := s.checkNameFree(ctx, request.Name); err != nil {
		return err
	}
	feeds := s.Records.cachedStandbys.getFeeds()
	if other, exists := feeds[request.ID]; exists && other.Name != request.Name || s.Gateway.HasMove(ctx, request.ID) {
		return fmt.Errorf("%w: ID %s is in use in cluster %q", ErrRefused, request.ID, s.Cluster)
	}
	if len(feeds) >= maxStandbyCount {
		return fmt.Errorf("%w: cluster %q has %d standbys, which is the limit", ErrRefused, s.Cluster, len(feeds))
	}
	return s.checkSpace()
}

// Delete drops a standby of this cluster with its history, if it exists. The source ends its grant if it answers.
func (s *Service) Delete(ctx context.Context, name string) error {
	return s.deleteStandby(ctx, name, s.Volumes.RequireUnlocked("drop a standby"))
}

func (s *Service) deleteStandby(ctx context.Context, name string, condition catalog.Option) error {
	r := s.Records
	if current, err := r.progress.Get(ctx, name); err == nil { // Nothing else would complete an interrupted promotion.
		if err := s.completePromotions(ctx, []*member{{standby: feed{Name: name}, progress: current.Value}}); err != nil {
			return err
		}
	}
	var deleted feed
	var done promotion
	remove := func(tx *catalog.Transaction) error {
		standby, current, err := r.readStandby(tx, name)
		if deleted, done = standby, current.Promotion; err != nil {
			return err
		}
		return errors.Join(r.removeStandby(tx, standby, current), catalog.RequestErasure(standby.Volume)(tx))
	}
	_, err := s.Catalog.Transact(ctx, remove, condition, s.Volumes.RequireNoClusterHold())
	if errors.Is(err, volume.ErrNotFound) {
		return nil
	}
	if err != nil {
		return err
	}
	if done.To == 0 {
		// Otherwise the source lists the standby as stopped, until its own deletion.
		_, _ = callPeer[struct{}](ctx, s, deleted.Peer, optionalPeerTimeout, endMethod, deleted.newRequest())
	}
	return s.Handovers.CancelEvent(ctx, deleted.getEventID())
}

func (r *Records) removeStandby(tx *catalog.Transaction, standby feed, current progress) error {
	err := errors.Join(catalog.DeletePin(standby.Pin)(tx), catalog.DeletePin(standby.HoldPin)(tx))
	for _, guarded := range current.Guards {
		err = errors.Join(err, catalog.DeletePin(guarded.Pin)(tx))
	}
	return errors.Join(err, r.standbys.Remove(tx, standby.Name), r.progress.Remove(tx, standby.Name), r.events.Remove(tx, standby.getEventID().String()))
}

func (r *Records) readStandby(tx *catalog.Transaction, name string) (feed, progress, error) {
	if err := id.ValidateName(name); err != nil {
		return feed{}, progress{}, err
	}
	standby, exists, err := r.standbys.Read(tx, name)
	if !exists {
		return feed{}, progress{}, cmp.Or(err, newNotFoundError(name))
	}
	current, _, err := r.progress.Read(tx, name)
	return standby.Value, current.Value, err
}

// Clone makes a writable volume from a standby of this cluster, at instant or, if that is zero, at its watermark.
func (s *Service) Clone(ctx context.Context, name, newName string, instant clock.Timestamp) (volume.Info, error) {
	return s.Volumes.CloneHead(ctx, newName, s.Records.selectHeadInstant(name, instant))
}

// selectHeadInstant does not let the source shorten the retention of the resulting volume.
func (r *Records) selectHeadInstant(name string, instant clock.Timestamp) func(*catalog.Transaction) (volume.HeadInstant, error) {
	return func(tx *catalog.Transaction) (volume.HeadInstant, error) {
		standby, current, err := r.readStandby(tx, name)
		selected := volume.HeadInstant{Name: name, Volume: standby.Volume, Time: cmp.Or(instant, current.Head.Watermark)}
		if err == nil {
			selected.Head, err = current.selectHead(name, selected.Time)
		}
		selected.Head.Retention = max(selected.Head.Retention, current.MinRetention)
		return selected, err
	}
}

// selectHead returns the oldest head that has instant, which is the first that the source has sent for it.
func (p progress) selectHead(name string, instant clock.Timestamp) (volume.Head, error) {
	if index := slices.IndexFunc(p.Guards, func(g guard) bool { return g.Head.CheckInstant(name, instant) == nil }); index >= 0 {
		return p.Guards[index].Head, nil
	}
	if p.Head.Root.IsZero() {
		return volume.Head{}, fmt.Errorf("%w: the first copy of %q is not complete; see `varve standby list`", volume.ErrTimeOutOfRange, name)
	}
	return p.Head, p.Head.CheckInstant(name, instant)
}
