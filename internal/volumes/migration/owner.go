package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// lineagesPerRequest keeps a list of claims within transport.MaxMessageSize.
const lineagesPerRequest = 2000

// verdict is what becomes of an unconfirmed volume.
type verdict int

const (
	verdictWait verdict = iota
	// verdictRemove means that another copy is the owner.
	verdictRemove
	// verdictRename keeps the data under another name, because another copy may be the owner.
	verdictRename
	verdictOwn
)

// decision is the verdict on one unconfirmed volume.
type decision struct {
	record  catalog.Volume
	verdict verdict
	// cause is the claim that the verdict follows from.
	cause claim
	// isStoredAtDestination means that a restored peer has verified all blocks of a departure of record that the catalog lacks.
	isStoredAtDestination bool
}

// departures indexes the outgoing moves that were imported.
type departures struct {
	timeByName        map[string]clock.Timestamp
	hydratingByVolume map[id.Volume]id.Move
	// isUnverifiedByName is the result of findUnverifiedDepartures.
	isUnverifiedByName map[string]bool
	// lostTimeByName is the timeByName of the result of listLostDepartures.
	lostTimeByName map[string]clock.Timestamp
}

// selectRecoveredName returns preferredName, unless a volume has left this cluster under it. An earlier recovery of the same state
// can have had that name, and no claims were collected for it. The other name is unique to record and restore.
func (d departures) selectRecoveredName(preferredName string, record catalog.Volume, restore catalog.Restore) string {
	if d.timeByName[preferredName] == 0 && d.lostTimeByName[preferredName] == 0 {
		return preferredName
	}
	return formatRecoveredName(getLineage(record).Name, id.Move(derivePinID(id.Move(restore.Time), record.ID.String())))
}

func findDepartures(moves []registry.Move) departures {
	found := departures{timeByName: map[string]clock.Timestamp{}, hydratingByVolume: map[id.Volume]id.Move{}}
	for _, move := range moves {
		if move.Direction != registry.Outgoing || !move.State.IsImported() {
			continue
		}
		found.timeByName[move.Name] = max(found.timeByName[move.Name], move.ImportedAt)
		if move.State == registry.Hydrating {
			found.hydratingByVolume[move.Volume] = move.ID
		}
	}
	return found
}

// findUnverifiedDepartures returns the names of the adopted departures to a former peer.
// A merge stores those as completed, although their hydration may never have ended.
func findUnverifiedDepartures(moves []registry.Move, peers []registry.Peer, restore catalog.Restore) map[string]bool {
	isUnverified, skippedPeers := map[string]bool{}, slices.Concat(restore.UnpairedPeers, restore.DestroyedPeers)
	for _, move := range moves {
		isPaired := slices.ContainsFunc(peers, func(peer registry.Peer) bool { return peer.Name == move.Peer })
		if move.IsAdopted && (!isPaired || move.IsPeerReplaced(peers) || slices.Contains(skippedPeers, move.Peer)) {
			isUnverified[move.Name] = true
		}
	}
	return isUnverified
}

// selectOwners confirms, renames or removes each unconfirmed volume, and fails if one is left.
func (s *Service) selectOwners(ctx context.Context, restore catalog.Restore) error {
	decisions, err := s.listDecisions(ctx)
	if err != nil {
		return err
	}
	moves, movesErr := s.Registry.ListMoves(ctx, true)
	peers, peersErr := s.Registry.ListPeers(ctx)
	lostMoves, lostErr := s.listLostDepartures(ctx)
	if err := errors.Join(movesErr, peersErr, lostErr); err != nil {
		return err
	}
	departed := findDepartures(moves)
	departed.lostTimeByName = findDepartures(lostMoves).timeByName
	departed.isUnverifiedByName = findUnverifiedDepartures(moves, peers, restore)
	var claimants []catalog.Volume
	for index, decided := range decisions {
		if decided.verdict == verdictOwn && restore.HasUnknownPeers {
			decisions[index].verdict, decisions[index].cause.Cluster = verdictWait, s.Cluster
		} else if decided.verdict == verdictOwn && decided.record.ClaimedName != "" {
			claimants = append(claimants, decided.record)
		}
	}
	err = runConcurrently(decisions, func(decided decision) error { return s.applyDecision(ctx, decided, restore, departed) })
	// The removals have freed their names. Of two volumes that claim one, the newer gets it.
	slices.SortFunc(claimants, func(a, b catalog.Volume) int { return cmp.Compare(b.PublishedTime, a.PublishedTime) })
	for _, record := range claimants {
		err = errors.Join(err, s.confirmClaimedName(ctx, record, restore, departed))
	}
	return err
}

func (s *Service) listDecisions(ctx context.Context) (decisions []decision, err error) {
	lostMoves, lostErr := s.listLostDepartures(ctx)
	moves, movesErr := s.Registry.ListMoves(ctx, true)
	if err := errors.Join(lostErr, movesErr); err != nil {
		return nil, err
	}
	unattributed, departed := findUnattributedDepartures(lostMoves), findDepartures(slices.Concat(moves, lostMoves))
	volumes, err := s.Catalog.ListVolumes(ctx)
	volumes = slices.DeleteFunc(volumes, func(record catalog.Volume) bool { return record.Leaving != catalog.UnconfirmedMove })
	for batch := range slices.Chunk(volumes, lineagesPerRequest) {
		var request claimsRequest
		for _, record := range batch {
			request.Lineages = append(request.Lineages, getLineage(record))
		}
		claims, err := s.collectClaims(ctx, request)
		if err != nil {
			return nil, err
		}
		claimsByLineage := map[lineage][]claim{}
		for _, collected := range claims {
			if collected.mayConcernCopyIn(s.Cluster, departed) {
				claimsByLineage[collected.Lineage] = append(claimsByLineage[collected.Lineage], collected)
			}
		}
		for _, record := range batch {
			volume := getLineage(record)
			claims := claimsByLineage[volume]
			if move, hasLeft := unattributed[volume.Name]; hasLeft {
				claims = append(slices.Clip(claims), claim{Lineage: volume, Kind: claimUntraceable, Cluster: move.Peer, Move: move.ID, Time: move.ImportedAt})
			}
			decided := decideOwner(s.Cluster, record, claims)
			if decided.verdict == verdictRemove && decided.cause.IsHydrating {
				decided = s.checkStoredAtDestination(ctx, decided, claims, lostMoves)
			}
			decisions = append(decisions, decided)
		}
	}
	return decisions, err
}

// checkStoredAtDestination sets decided.isStoredAtDestination, or the verdict to verdictWait until the merge of that peer has ended.
// The peer can repeat a completed import after this cluster has merged its moves. It claims a loss if that lacks any block.
func (s *Service) checkStoredAtDestination(ctx context.Context, decided decision, claims []claim, lostMoves []registry.Move) decision {
	index := slices.IndexFunc(lostMoves, func(move registry.Move) bool {
		return move.Volume == decided.record.ID && !move.State.NeedsSource() && move.ImportedAt >= decided.record.PublishedTime
	})
	if index < 0 || slices.ContainsFunc(claims, func(c claim) bool { return c.Kind == claimUntraceable || c.IsIncomplete }) {
		return decided
	}
	lost := lostMoves[index]
	if slices.ContainsFunc(claims, func(c claim) bool { return c.Kind == claimUndecided && c.Cluster == lost.Peer }) {
		return decision{record: decided.record, verdict: verdictWait, cause: claim{Cluster: lost.Peer}}
	}
	manifest, err := callPeer[*registry.Manifest](ctx, s, lost.Peer, manifestMethod, lost.ID)
	decided.isStoredAtDestination = err == nil && manifest != nil // Any error keeps the copy.
	return decided
}

// mayConcernCopyIn is false for another cluster's loss of a volume with the same name, if nothing shows that one has left cluster.
func (c claim) mayConcernCopyIn(cluster string, departed departures) bool {
	return c.LossSource == "" || c.LossSource == cluster || c.Cluster == cluster || departed.timeByName[c.Lineage.Name] != 0
}

// findUnattributedDepartures returns, by volume name, the newest outgoing move without a PeerIdentity that the nodes have recorded and no peer has
// listed. Its destination may be another cluster than the present peer of that name. Peers get no claim of it, because one of them may be that destination.
func findUnattributedDepartures(lostMoves []registry.Move) map[string]registry.Move {
	newest := map[string]registry.Move{}
	for _, move := range lostMoves {
		if move.PeerIdentity == nil && move.ImportedAt > newest[move.Name].ImportedAt {
			newest[move.Name] = move
		}
	}
	return newest
}

// decideOwner gives the volume to a confirmed copy, or else to the restored one with precedence. All clusters
// order the copies alike, so concurrent decisions remove all but one.
func decideOwner(cluster string, record catalog.Volume, claims []claim) decision {
	ownIndex := slices.IndexFunc(claims, func(own claim) bool {
		return own.Cluster == cluster && own.Volume == record.ID && own.Kind == claimRestored
	})
	if ownIndex < 0 {
		if record.Root.IsZero() { // The record remains only for its snapshots.
			return decision{record: record, verdict: verdictOwn}
		}
		return decision{record: record, verdict: verdictWait, cause: claim{Cluster: cluster}}
	}
	own := claims[ownIndex]
	for _, rule := range []struct {
		kind            claimKind
		needsPrecedence bool
		verdict         verdict
	}{
		{claimOwned, false, verdictRemove}, {claimUndecided, false, verdictWait}, {claimRestored, true, verdictRemove}, {claimUntraceable, true, verdictRename},
	} {
		for _, other := range claims {
			if other.Kind == rule.kind && (other.hasPrecedenceOver(own) || !rule.needsPrecedence) {
				// An incomplete copy replaces no other, and an older one lacks the writes of record.
				if rule.verdict == verdictRemove && (other.IsIncomplete || own.IsIncomplete && other.Time < own.Time) {
					rule.verdict = verdictRename
				}
				return decision{record: record, verdict: rule.verdict, cause: other}
			}
		}
	}
	return decision{record: record, verdict: verdictOwn}
}

// applyDecision leaves an owner with a ClaimedName to confirmClaimedName.
func (s *Service) applyDecision(ctx context.Context, decided decision, restore catalog.Restore, departed departures) error {
	record, name := decided.record, getLineage(decided.record).Name
	// A volume can have had a writer before a node reported a peer. And if no cluster
	// remembers its departure, no move retains the blocks that the owner has yet to pull.
	mayHaveUniqueData := record.Epoch > restore.GetEpoch() || decided.cause.IsHydrating && departed.isUnverifiedByName[name] ||
		decided.cause.IsHydrating && !decided.isStoredAtDestination && departed.timeByName[name] < record.PublishedTime ||
		!decided.cause.descendsFrom(record, departed.timeByName[name])
	switch {
	case decided.verdict == verdictWait:
		return fmt.Errorf("%w: cluster %q has not said whether it owns volume %q", ErrWrongState, decided.cause.Cluster, name)
	case decided.verdict == verdictRemove && !mayHaveUniqueData:
		s.Logger.Warn("removing a restored copy of a volume that has another owner", "volume", name, "cluster", decided.cause.Cluster)
		return s.removeUnconfirmedVolume(ctx, record, departed.hydratingByVolume[record.ID])
	case decided.verdict != verdictOwn:
		newName := departed.selectRecoveredName(formatRecoveredName(name, cmp.Or(decided.cause.Move, id.Move(record.ID))), record, restore)
		s.Logger.Warn("renaming a restored volume that may have another owner", "volume", name, "name", newName, "cluster", decided.cause.Cluster)
		fenced, err := s.Volumes.Fence(ctx, record, func(current *catalog.Volume) error { return checkUnconfirmed(*current) })
		if err != nil {
			return err
		}
		return s.confirmVolume(ctx, fenced, newName, restore)
	case record.ClaimedName == "":
		return s.confirmVolume(ctx, record, record.Name, restore)
	}
	return nil
}

// confirmClaimedName gives record a recovered name if a confirmed volume has its ClaimedName.
func (s *Service) confirmClaimedName(ctx context.Context, record catalog.Volume, restore catalog.Restore, departed departures) error {
	switch holder, err := s.Catalog.GetVolumeByName(ctx, record.ClaimedName); {
	case errors.Is(err, catalog.ErrNotFound):
		return s.confirmVolume(ctx, record, record.ClaimedName, restore)
	case err != nil || holder.Leaving == catalog.UnconfirmedMove:
		return cmp.Or(err, fmt.Errorf("%w: an unconfirmed volume has the name %q", ErrWrongState, holder.Name))
	default:
		return s.confirmVolume(ctx, record, departed.selectRecoveredName(record.Name, record, restore), restore)
	}
}

func (s *Service) confirmVolume(ctx context.Context, record catalog.Volume, name string, restore catalog.Restore) error {
	_, err := s.Catalog.UpdateVolume(ctx, record, func(current *catalog.Volume) error {
		err := checkUnconfirmed(*current)
		current.Name, current.ClaimedName, current.Leaving = name, "", 0
		if current.Attachment != nil {
			s.Volumes.AdvanceEpoch(current) // This makes the attachment's node start its writer.
		}
		return err
	}, catalog.RequireRestore(restore))
	return err
}

// removeUnconfirmedVolume leaves the snapshots to the release of hydrating, the move that still serves them, unless that is zero.
func (s *Service) removeUnconfirmedVolume(ctx context.Context, record catalog.Volume, hydrating id.Move) error {
	if hydrating != 0 {
		return s.Catalog.RemoveVolume(ctx, record, s.Registry.RequireState(hydrating, registry.Hydrating))
	}
	if err := s.removeSnapshots(ctx, record.ID, catalog.RequireVolume(record, checkUnconfirmed)); err != nil {
		return err
	}
	return s.Catalog.RemoveVolume(ctx, record)
}

func checkUnconfirmed(record catalog.Volume) error {
	if record.Leaving != catalog.UnconfirmedMove {
		return fmt.Errorf("volume %q is already confirmed: %w", record.Name, catalog.ErrConflict)
	}
	return nil
}
