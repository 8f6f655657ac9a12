package standby

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

type headRequest struct {
	Feed feedRequest
	// Watermark, unless zero, is that of the standby's head. The source stores it, to show a lag while the link is down.
	Watermark clock.Timestamp `cbor:",omitempty"`
	// PutDelay is that of volume.HeadRequest.
	PutDelay time.Duration `cbor:",omitempty"`
	// NeedsPin makes the source retain the root until a request with ReleasesPin.
	NeedsPin, ReleasesPin bool `cbor:",omitempty"`
}

type headResponse struct {
	Head       volume.Head
	IsDeferred bool `cbor:",omitempty"`
	// WriterKey is equal for the volumes of one node.
	WriterKey uint64
}

func (s *Service) handleHead(ctx context.Context, peer string, request headRequest) (_ headResponse, err error) {
	grant := s.Records.cachedGrants.getFeeds()[request.Feed.ID] // It authorizes the pulls too.
	if grant.Peer != peer || grant.Name != request.Feed.Name || request.NeedsPin {
		grant, err = s.getGrant(ctx, peer, request.Feed)
	}
	if r := s.Records; err == nil && request.Watermark != 0 {
		_, err = s.Catalog.Transact(ctx, requireFeed(r.grants, grant), r.watermarks.PutRecord(grant.Name, min(request.Watermark, s.readTime())))
	}
	if err == nil && request.ReleasesPin {
		err = s.Catalog.RemovePin(ctx, grant.Pin)
	}
	if err != nil {
		return headResponse{}, err
	}
	published := volume.HeadRequest{PutDelay: max(request.PutDelay, 0)}
	if request.NeedsPin {
		published.Retain = func(head volume.PublishedHead) []catalog.Option {
			pin := catalog.Pin{ID: grant.Pin, Root: head.Root, Volume: grant.Volume, Imports: head.Imports, Purpose: catalog.PinStandbySource}
			return []catalog.Option{requireFeed(s.Records.grants, grant), catalog.SetPin(pin)}
		}
	}
	result, err := s.publishHead(ctx, grant, published)
	if errors.Is(err, errStopped) {
		err = cmp.Or(s.Catalog.RemovePin(ctx, grant.Pin), err)
	}
	return headResponse{Head: result.Head, IsDeferred: result.IsDeferred, WriterKey: xxhash.Sum64String(cmp.Or(string(result.WriterNode), grant.Name))}, err
}

// publishHead returns the head of the volume of grant. It fails with errStopped unless that volume has the newest writes of the grant's lineage.
func (s *Service) publishHead(ctx context.Context, grant feed, request volume.HeadRequest) (volume.PublishedHead, error) {
	request.Volume = grant.Volume
	result, err := s.Volumes.PublishHead(ctx, request)
	if err == nil && result.Lineage != grant.Lineage {
		err = s.checkSuperseded(ctx, grant, result.Epoch)
	}
	if err != nil {
		return volume.PublishedHead{}, s.translateMissingVolume(grant, err)
	}
	return result, nil
}
