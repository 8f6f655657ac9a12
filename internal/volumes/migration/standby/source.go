package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// watermarkIntervalCount is the number of heads after which the source stores the standby's watermark.
const watermarkIntervalCount = 10

// feedRequest names a standby in a call to its other cluster.
type feedRequest struct {
	ID      id.Move
	Name    string
	Lineage id.Lineage
}

type headRequest struct {
	Feed feedRequest
	// Watermark is that of the standby's head.
	Watermark clock.Timestamp
	// NeedsPin makes the source retain the root until a request with ReleasesPin.
	NeedsPin, ReleasesPin bool `cbor:",omitempty"`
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
	grant := feed{
		ID: id.Move(xxhash.Sum64String(fmt.Sprintf("standby/%s/%s", source.ID, peer))), Name: name, Peer: peer,
		Volume: source.ID, Lineage: source.GetLineage(), Pin: id.NewRandom[id.Pin](), CreatedAt: s.readTime(),
	}
	stored, err := s.Records.grants.Update(ctx, name, func(stored *feed, exists bool) error {
		if !exists {
			*stored = grant
		} else if stored.ID != grant.ID {
			return fmt.Errorf("%w: volume %q, or an earlier one of that name, has a standby in cluster %q; run `varve standby delete %[2]s` first",
				volume.ErrExists, name, stored.Peer)
		}
		return nil
	}, catalog.RequireVolume(source, volume.CheckHasHead))
	if err != nil {
		return err
	}
	if _, err = callPeer[struct{}](ctx, s, peer, peerTimeout, createMethod, grant.newRequest()); err != nil && stored.Value == grant {
		return errors.Join(err, s.removeGrant(ctx, grant))
	}
	return err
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
	r := s.Records
	err := r.grants.Delete(ctx, grant.Name, requireFeed(r.grants, grant), r.watermarks.DeleteRecord(grant.Name), catalog.DeletePin(grant.Pin))
	if errors.Is(err, catalog.ErrConflict) {
		return nil // Another call has removed it.
	}
	return err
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

func (s *Service) handleHead(ctx context.Context, peer string, request headRequest) (volume.Head, error) {
	grant, err := s.getGrant(ctx, peer, request.Feed)
	if err == nil {
		err = s.recordWatermark(ctx, grant, request.Watermark)
	}
	if err == nil && request.ReleasesPin {
		err = s.Catalog.RemovePin(ctx, grant.Pin)
	}
	if err != nil {
		return volume.Head{}, err
	}
	var pinRoot func(volume.Head) []catalog.Option
	if request.NeedsPin {
		pinRoot = func(head volume.Head) []catalog.Option {
			pin := catalog.Pin{ID: grant.Pin, Root: head.Root, Volume: grant.Volume, Purpose: catalog.PinStandbySource}
			return []catalog.Option{requireFeed(s.Records.grants, grant), catalog.SetPin(pin)}
		}
	}
	head, err := s.Volumes.PublishHead(ctx, grant.Volume, pinRoot)
	if err = s.translateMissingVolume(grant, err); errors.Is(err, errStopped) {
		return head, cmp.Or(s.Catalog.RemovePin(ctx, grant.Pin), err)
	}
	return head, err
}

func (s *Service) translateMissingVolume(grant feed, err error) error {
	if errors.Is(err, catalog.ErrNotFound) || errors.Is(err, volume.ErrDeleted) {
		return fmt.Errorf("%w: volume %q was deleted in cluster %q, or has moved away", errStopped, grant.Name, s.Cluster)
	}
	return err
}

// recordWatermark lets the source show a lag while the link is down.
func (s *Service) recordWatermark(ctx context.Context, grant feed, watermark clock.Timestamp) error {
	r := s.Records
	stored, err := r.watermarks.Get(ctx, grant.Name)
	if err = ignoreNotFound(err); err != nil || watermark.Sub(stored.Value) < watermarkIntervalCount*r.cachedGrants.getPollInterval() {
		return err
	}
	_, err = s.Catalog.Transact(ctx, requireFeed(r.grants, grant), r.watermarks.PutRecord(grant.Name, min(watermark, s.readTime())))
	return err
}

func ignoreNotFound(err error) error {
	if errors.Is(err, catalog.ErrNotFound) {
		return nil
	}
	return err
}
