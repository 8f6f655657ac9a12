package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/ownership"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	claimsPerEvent        = 1000
	claimDeliveryInterval = time.Second
	// claimRepetitionInterval bounds how long a copy runs that a peer has imported, replayed or promoted only after a delivery.
	claimRepetitionInterval = time.Minute
)

// claimMethod tells a peer about claims, so that it fences the copies that they replace.
var claimMethod = transport.Method{Code: 0x0832, Lane: transport.LaneLog, Name: "move.claim"}

// claimEvent is never deleted. Field names are part of the stored format.
type claimEvent struct {
	ID     id.Move
	Claims []ownership.Claim
	// Volume, unless it is zero, is the copy in this cluster that the only claim has replaced.
	Volume id.Volume `cbor:",omitempty"`
}

// claimLog records the claims of this cluster and those that concern it, and delivers them to every peer, present or future.
// A claim thus follows the moves of its lineage to the cluster that has it, and fences that copy at the first contact.
type claimLog struct {
	*core
	events handover.EventLog[claimEvent]
}

func newClaimLog(shared *core) *claimLog {
	return &claimLog{core: shared, events: handover.NewEventLog[claimEvent](shared.Catalog, "claim-event")}
}

// recordClaims must precede the confirmation of the volumes. Below version.Cluster3, a node could drop their epochs, so it records nothing.
func (s *claimLog) recordClaims(ctx context.Context, restore catalog.Restore, claims []ownership.Claim) error {
	if current, err := s.Catalog.GetClusterVersion(ctx); err != nil || current < version.Cluster3 {
		return err
	}
	return runConcurrently(slices.Collect(slices.Chunk(claims, claimsPerEvent)), func(batch []ownership.Claim) error {
		created := claimEvent{ID: id.NewRandom[id.Move](), Claims: batch}
		if _, err := s.Catalog.Transact(ctx, catalog.RequireRestoreTime(restore.Time), s.events.PutRecord(created.ID.String(), created)); err != nil {
			return err
		}
		return s.events.Save(ctx, s.Handovers, created.ID)
	})
}

func (s *claimLog) listClaims(ctx context.Context, includesLost bool) (claims []ownership.Claim, _ error) {
	events, err := s.events.ListAll(ctx, s.Handovers, includesLost)
	for _, stored := range events {
		claims = append(claims, stored.Claims...)
	}
	return claims, err
}

func (s *claimLog) replayClaims(ctx context.Context, restore catalog.Restore) error {
	events, err := s.events.ListLost(ctx, s.Handovers)
	return cmp.Or(err, runConcurrently(events, func(lost claimEvent) error {
		_, err := s.Catalog.Transact(ctx, catalog.RequireRestore(restore), s.events.PutRecord(lost.ID.String(), lost))
		return err
	}))
}

// deliverClaims returns when ctx ends.
func (s *claimLog) deliverClaims(ctx context.Context) error {
	var cached atomic.Pointer[[]catalog.Record[claimEvent]]
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return s.events.Watch(ctx, "", func(records map[string]catalog.Record[claimEvent]) {
			cached.Store(new(slices.Collect(maps.Values(records))))
		})
	})
	deliveredRevisions, failureLog := map[registry.PeerIdentity]id.Revision{}, rate.Sometimes{Interval: time.Hour}
	var repetitionTime time.Time
	for retry.Sleep(ctx, claimDeliveryInterval) == nil {
		if records := cached.Load(); records != nil && len(*records) > 0 && s.isCoordinator() {
			var err error
			if time.Since(repetitionTime) >= claimRepetitionInterval {
				clear(deliveredRevisions)
				repetitionTime, err = time.Now(), s.overruleClaims(ctx, *records)
			}
			if err = errors.Join(err, s.deliverToPeers(ctx, *records, deliveredRevisions)); err != nil && ctx.Err() == nil {
				failureLog.Do(func() {
					s.Logger.Warn("a peer has not confirmed that it has no copy of a claimed volume", "error", err)
				})
			}
		}
	}
	return group.Wait()
}

// overruleClaims answers the claims of each lineage that a promotion has ended with one in the name of the promoted volume.
func (s *claimLog) overruleClaims(ctx context.Context, records []catalog.Record[claimEvent]) error {
	successors, err := s.Standbys.ListEndedLineages(ctx, false)
	answers := map[id.Lineage]ownership.Claim{}
	for _, record := range records {
		for _, claim := range record.Value.Claims {
			if cluster := successors[claim.Lineage]; cluster != "" {
				answers[claim.Lineage] = ownership.Claim{Cluster: cluster, Name: claim.Name, Lineage: claim.Lineage, IsPromotion: true}
			}
		}
	}
	if len(answers) > 0 {
		_, err = s.handleClaims(ctx, s.Cluster, slices.Collect(maps.Values(answers)))
	}
	return err
}

func (s *claimLog) deliverToPeers(ctx context.Context, records []catalog.Record[claimEvent], deliveredRevisions map[registry.PeerIdentity]id.Revision) error {
	peers, peersErr := s.Registry.ListPeers(ctx)
	revisions, err := mapConcurrently(peers, func(peer registry.Peer) (id.Revision, error) {
		var claims []ownership.Claim
		delivered := deliveredRevisions[*peer.GetIdentity()]
		newest := delivered
		for _, record := range records {
			if record.Revision > delivered {
				claims, newest = append(claims, record.Value.Claims...), max(newest, record.Revision)
			}
		}
		for batch := range slices.Chunk(claims, lineagesPerRequest) {
			if _, err := callPeer[struct{}](ctx, s.core, peer.Name, claimMethod, batch); err != nil {
				return delivered, fmt.Errorf("cluster %q: %w", peer.Name, err)
			}
		}
		return newest, nil
	})
	for index, peer := range peers {
		deliveredRevisions[*peer.GetIdentity()] = revisions[index]
	}
	return errors.Join(peersErr, err)
}

// handleClaims supersedes the arrived volumes that claims replace, and stores the claims of those that have moved on.
func (s *claimLog) handleClaims(ctx context.Context, _ string, claims []ownership.Claim) (struct{}, error) {
	current, versionErr := s.Catalog.GetClusterVersion(ctx)
	if versionErr == nil && current < version.Cluster3 {
		versionErr = fmt.Errorf("%w: cluster %q needs cluster version %d", ErrRefused, s.Cluster, version.Cluster3)
	}
	// A volume that leaves in between is in the moves.
	volumes, volumesErr := s.Catalog.ListVolumes(ctx)
	moves, movesErr := s.Registry.ListMoves(ctx, true)
	events, eventsErr := s.events.ListAll(ctx, s.Handovers, false)
	successors, successorsErr := s.Standbys.ListEndedLineages(ctx, false)
	if err := errors.Join(versionErr, volumesErr, movesErr, eventsErr, successorsErr); err != nil {
		return struct{}{}, err
	}
	custody := newCustody(volumes, moves, events, successors)
	maxEpoch := ownership.GetClaimEpoch(s.readTime().Add(expiryMargin))
	return struct{}{}, runConcurrently(claims, func(claim ownership.Claim) error {
		if claim.Epoch > maxEpoch || claim.IsPromotion != (claim.Epoch == 0) || errors.Join(id.ValidateName(claim.Name), id.ValidateName(claim.Cluster)) != nil {
			return fmt.Errorf("%w: a claim has an invalid name or epoch", volume.ErrInvalidArgument)
		}
		return s.applyClaim(ctx, claim, custody)
	})
}

func (s *claimLog) applyClaim(ctx context.Context, claim ownership.Claim, known custody) error {
	applied := claimEvent{ID: id.Move(xxhash.Sum64String(fmt.Sprintf("claim/%d/%d", claim.Lineage, claim.Epoch))), Claims: []ownership.Claim{claim}}
	name, fenced := claim.Name, known.events[applied.ID]
	if arrived, exists := known.arrivals[claim.Lineage]; exists && (claim.IsPromotion || arrived.OwnershipEpoch < claim.Epoch) {
		name, fenced.Volume = arrived.GetClaimedName(), arrived.ID
		s.Logger.Warn("another cluster has claimed a volume, which is fenced, renamed and put on hold", "volume", name, "cluster", claim.Cluster)
	}
	applied.Volume = fenced.Volume
	store := s.events.PutRecord(applied.ID.String(), applied)
	var err error
	switch {
	case applied.Volume != 0: // A repetition completes the fence.
		err = s.Volumes.Supersede(ctx, applied.Volume, claim.Lineage, name, claim.Cluster, func(tx *catalog.Transaction, _ catalog.Volume) error { return store(tx) })
		if fenced.ID != 0 && errors.Is(err, catalog.ErrNotFound) {
			err = nil
		}
	case fenced.ID != 0:
	case known.needsForwarding(claim):
		_, err = s.Catalog.Transact(ctx, store)
	default:
		return nil
	}
	if err != nil {
		return err
	}
	return s.events.Save(ctx, s.Handovers, applied.ID)
}

// custody is what a cluster knows about the lineages that have passed through it.
type custody struct {
	// arrivals has the volumes that a move has brought or a claim has confirmed. No peer can fence any other.
	arrivals map[id.Lineage]catalog.Volume
	// successors is the result of ListEndedLineages.
	successors map[id.Lineage]string
	// departedEpochs has the highest epoch that each lineage has left with, and claimedEpochs the highest of a stored claim.
	departedEpochs, claimedEpochs map[id.Lineage]id.OwnershipEpoch
	// departedNames are those of the moves of earlier releases, which have no lineage.
	departedNames map[string]bool
	// isOverruled means that a stored claim is that of a promotion.
	isOverruled map[id.Lineage]bool
	events      map[id.Move]claimEvent
}

func newCustody(volumes []catalog.Volume, moves []registry.Move, events []claimEvent, successors map[id.Lineage]string) custody {
	c := custody{
		successors: successors, isOverruled: map[id.Lineage]bool{},
		arrivals: map[id.Lineage]catalog.Volume{}, departedEpochs: map[id.Lineage]id.OwnershipEpoch{}, claimedEpochs: map[id.Lineage]id.OwnershipEpoch{},
		departedNames: map[string]bool{}, events: map[id.Move]claimEvent{},
	}
	hasArrived := map[id.Volume]bool{}
	for _, move := range moves {
		switch {
		case handover.NewRecord(move).Stage < handover.StageImported:
		case move.Direction == registry.Incoming:
			hasArrived[move.Volume] = true
		case move.Epoch == 0:
			c.departedNames[move.Name] = true
		default:
			c.departedEpochs[move.Lineage] = max(c.departedEpochs[move.Lineage], move.Epoch)
		}
	}
	for _, stored := range events {
		c.events[stored.ID] = stored
		for _, claim := range stored.Claims {
			c.claimedEpochs[claim.Lineage] = max(c.claimedEpochs[claim.Lineage], claim.Epoch)
			c.isOverruled[claim.Lineage] = c.isOverruled[claim.Lineage] || claim.IsPromotion
		}
	}
	for _, record := range volumes {
		if (hasArrived[record.ID] || record.ImportedTime != 0 || c.claimedEpochs[record.GetLineage()] != 0) && !record.Root.IsZero() {
			c.arrivals[record.GetLineage()] = record
		}
	}
	return c
}

// needsForwarding reports whether claim concerns a copy that has left or was promoted, and no stored claim does. That bounds what a peer can store.
func (c custody) needsForwarding(claim ownership.Claim) bool {
	departedEpoch, hasDeparted := c.departedEpochs[claim.Lineage]
	claimedEpoch, hasDeparted := c.claimedEpochs[claim.Lineage], hasDeparted || c.departedNames[claim.Name]
	switch {
	case c.isOverruled[claim.Lineage]:
		return false
	case claim.IsPromotion:
		return hasDeparted || claimedEpoch != 0
	case c.successors[claim.Lineage] != "":
		return claimedEpoch == 0
	}
	return hasDeparted && departedEpoch < claim.Epoch && claimedEpoch <= departedEpoch
}
