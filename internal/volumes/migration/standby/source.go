package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// feedRequest names a standby in a call to its other cluster.
type feedRequest struct {
	ID      id.Move
	Name    string
	Lineage id.Lineage
	// Retention is that of the volume, for createMethod and checkRetentionMethod.
	Retention time.Duration `cbor:",omitempty"`
}

func (f feed) newRequest() feedRequest {
	return feedRequest{ID: f.ID, Name: f.Name, Lineage: f.Lineage}
}

// Create makes peer keep a standby of a volume. A repetition changes nothing, and a stopped standby of that volume continues.
func (s *Service) Create(ctx context.Context, name, peer string) error {
	info, err := s.Volumes.Get(ctx, name)
	if err := cmp.Or(err, id.ValidateName(peer), s.checkClusterVersion(ctx)); err != nil {
		return err
	}
	source, err := s.Catalog.GetVolume(ctx, info.ID)
	if err != nil {
		return err
	}
	grant := s.newGrant(source, peer)
	stored := grant
	_, err = s.Catalog.Transact(ctx, catalog.RequireVolume(source, func(current catalog.Volume) error {
		if current.Name != name || current.GetLineage() != grant.Lineage {
			return fmt.Errorf("%w: volume %q has just been renamed to %q", ErrRefused, name, current.Name)
		}
		return volume.CheckHasHead(current)
	}), s.Records.addGrant(grant, &stored))
	if err != nil {
		return err
	}
	if err = s.saveEvent(ctx, stored.getEventID()); err == nil {
		request := grant.newRequest()
		request.Retention = source.Retention
		_, err = callPeer[struct{}](ctx, s, peer, peerTimeout, createMethod, request)
	}
	if err != nil && stored == grant {
		return errors.Join(err, s.removeGrant(ctx, grant))
	}
	return err
}

func (s *Service) newGrant(source catalog.Volume, peer string) feed {
	return feed{
		ID: deriveFeedID(source.GetLineage(), s.Cluster, peer), Name: source.Name, Peer: peer,
		Volume: source.ID, Lineage: source.GetLineage(), Pin: id.NewRandom[id.Pin](), CreatedAt: s.readTime(),
	}
}

func deriveFeedID(lineage id.Lineage, sourceCluster, standbyCluster string) id.Move {
	return id.Move(xxhash.Sum64String(fmt.Sprintf("standby/%016x/%s/%s", uint64(lineage), sourceCluster, standbyCluster)))
}

// addGrant is the transaction step that sets stored to grant, or to the existing grant with its ID.
func (r *Records) addGrant(grant feed, stored *feed) catalog.Option {
	return func(tx *catalog.Transaction) error {
		existing, exists, err := r.grants.Read(tx, grant.Name)
		if *stored = grant; !exists {
			return cmp.Or(err, r.putFeed(grantCreated, grant)(tx))
		}
		if *stored = existing.Value; stored.ID != grant.ID {
			return fmt.Errorf("%w: volume %q, or an earlier one of that name, has a standby in cluster %q; run `varve standby delete %[2]s` first",
				volume.ErrExists, grant.Name, stored.Peer)
		}
		stored.Volume = grant.Volume // The volume may have left and returned.
		return r.grants.Write(tx, grant.Name, *stored)
	}
}

// StopFeed ends the grant of a volume, if it has one. The standby keeps what it has.
func (s *Service) StopFeed(ctx context.Context, name string) error {
	grant, err := s.Records.grants.Get(ctx, name)
	if err != nil {
		return ignoreNotFound(err)
	}
	return s.removeGrant(ctx, grant.Value)
}

// ListStandbyClusters returns the clusters with a standby that keeps data of the volume name. That is this one after a promotion.
func (s *Service) ListStandbyClusters(ctx context.Context, name string) (clusters []string, _ error) {
	grant, grantErr := s.Records.grants.Get(ctx, name)
	if grantErr == nil {
		clusters = append(clusters, grant.Value.Peer)
	}
	local, localErr := s.Records.progress.Get(ctx, name)
	if local.Value.Promotion.To != 0 {
		clusters = append(clusters, s.Cluster)
	}
	return clusters, cmp.Or(ignoreNotFound(grantErr), ignoreNotFound(localErr))
}

func (s *Service) removeGrant(ctx context.Context, grant feed) error {
	_, err := s.Catalog.Transact(ctx, requireFeed(s.Records.grants, grant), s.Records.deleteGrant(grant))
	if errors.Is(err, catalog.ErrConflict) {
		return nil // Another call has removed it.
	}
	if err != nil {
		return err
	}
	return s.Handovers.CancelEvent(ctx, grant.getEventID())
}

func (r *Records) replaceGrant(tx *catalog.Transaction, grant feed) error {
	former, exists, err := r.grants.Read(tx, grant.Name)
	if exists {
		err = r.deleteGrant(former.Value)(tx)
	}
	return cmp.Or(err, r.putFeed(grantCreated, grant)(tx))
}

func (r *Records) deleteGrant(grant feed) catalog.Option {
	return func(tx *catalog.Transaction) error {
		return errors.Join(r.grants.Remove(tx, grant.Name), r.watermarks.Remove(tx, grant.Name), r.events.Remove(tx, grant.getEventID().String()), catalog.DeletePin(grant.Pin)(tx))
	}
}

func (s *Service) getGrant(ctx context.Context, peer string, request feedRequest) (feed, error) {
	if err := id.ValidateName(request.Name); err != nil {
		return feed{}, err
	}
	record, err := s.Records.grants.Get(ctx, request.Name)
	if err = ignoreNotFound(err); err == nil && (record.Value.ID != request.ID || record.Value.Peer != peer) {
		err = fmt.Errorf("%w; `varve standby create %s --to %s --cluster %s` resumes it", errStopped, request.Name, peer, s.Cluster)
	}
	return record.Value, err
}

func (s *Service) handleEnd(ctx context.Context, peer string, request feedRequest) (struct{}, error) {
	grant, err := s.getGrant(ctx, peer, request)
	if err == nil {
		err = s.removeGrant(ctx, grant)
	}
	return struct{}{}, err
}

func (s *Service) translateMissingVolume(grant feed, err error) error {
	if errors.Is(err, catalog.ErrNotFound) || errors.Is(err, volume.ErrDeleted) {
		return fmt.Errorf("%w: volume %q was deleted in cluster %q, or has moved away", errStopped, grant.Name, s.Cluster)
	}
	return err
}

func ignoreNotFound(err error) error {
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}
