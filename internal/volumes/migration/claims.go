package migration

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// lineage identifies a volume in every cluster. A move changes its ID, but neither of these.
type lineage struct {
	Name      string
	CreatedAt clock.Timestamp
}

func getLineage(record catalog.Volume) lineage {
	return lineage{Name: cmp.Or(record.ClaimedName, record.Name), CreatedAt: record.CreatedAt}
}

type claimKind string

const (
	// claimOwned means that Cluster owns the volume.
	claimOwned claimKind = "owned"
	// claimRestored means that Cluster has an unconfirmed copy, which is complete through Time.
	claimRestored claimKind = "restored"
	// claimUndecided means that the volume is in a cut-over, or that a cluster which may own it does not answer.
	claimUndecided claimKind = "undecided"
	// claimUntraceable means that the volume left Cluster at Time, and that no cluster can tell its owner,
	// or that Cluster has lost the state of Time, which had arrived there.
	claimUntraceable claimKind = "untraceable"
)

// claim is what one cluster knows about the owner of a volume.
type claim struct {
	Lineage lineage
	Kind    claimKind
	Cluster string
	Time    clock.Timestamp `cbor:",omitempty"`
	// Volume is set if the cluster has a record, and otherwise Move is the last move that it knows.
	Volume id.Volume `cbor:",omitempty"`
	Move   id.Move   `cbor:",omitempty"`
	// IsHydrating means that the record may still need the blocks of another cluster.
	IsHydrating bool `cbor:",omitempty"`
	// IsIncomplete means that the record lacks blocks which no source retains.
	IsIncomplete bool `cbor:",omitempty"`
	// ArrivedAt is when Cluster created or imported the record. Earlier releases send neither it nor AmbiguousTimes.
	ArrivedAt clock.Timestamp `cbor:",omitempty"`
	// AmbiguousTimes are the newest maxClaimedRangeCount of the record.
	AmbiguousTimes []clock.Interval `cbor:",omitempty"`
	// LossSource is the source of a lost arrival of which Cluster knows only the name, so that it may be of another lineage.
	LossSource string `cbor:",omitempty"`
}

// maxClaimedRangeCount keeps the claims of lineagesPerRequest volumes within transport.MaxMessageSize.
const maxClaimedRangeCount = 16

// descendsFrom reports whether the copy of c has all writes of record, which last left this cluster at departureTime, or zero.
// That needs a later arrival, and no loss of earlier writes that record does not share.
func (c claim) descendsFrom(record catalog.Volume, departureTime clock.Timestamp) bool {
	for _, lost := range c.AmbiguousTimes {
		isShared := slices.ContainsFunc(record.AmbiguousTimes, func(own clock.Interval) bool { return own.Contains(lost.Earliest) })
		if !isShared && lost.Earliest <= record.PublishedTime && lost.Latest >= record.EarliestTime {
			return false
		}
	}
	return cmp.Or(c.ArrivedAt, departureTime) >= record.PublishedTime
}

// hasPrecedenceOver prefers a complete copy, and then the newer one.
func (c claim) hasPrecedenceOver(other claim) bool {
	if c.Kind == claimRestored && c.IsIncomplete != other.IsIncomplete {
		return other.IsIncomplete
	}
	return cmp.Or(cmp.Compare(c.Time, other.Time), cmp.Compare(c.Volume, other.Volume)) > 0
}

// claimsRequest searches all clusters that are connected by pairings.
type claimsRequest struct {
	Lineages []lineage
	// Path lists the clusters that wait for the answer, and Asked the peers of those.
	Path, Asked []string
}

// lastMoves holds, by peer and volume name, the imported moves, newest first. A peer that another cluster of its name
// has replaced gets formerPeerSuffix, which no paired cluster has.
type lastMoves map[string]map[string][]registry.Move

const formerPeerSuffix = " (former)"

func findLastMoves(moves []registry.Move, peers []registry.Peer) lastMoves {
	last := lastMoves{}
	for _, move := range slices.SortedFunc(slices.Values(moves), func(a, b registry.Move) int { return cmp.Compare(b.ImportedAt, a.ImportedAt) }) {
		if move.IsPeerReplaced(peers) {
			move.Peer += formerPeerSuffix
		}
		if move.State.IsImported() && move.ImportedAt > 0 {
			if last[move.Peer] == nil {
				last[move.Peer] = map[string][]registry.Move{}
			}
			last[move.Peer][move.Name] = append(last[move.Peer][move.Name], move)
		}
	}
	return last
}

func (l lastMoves) getLastImportTime(peer, name string) clock.Timestamp {
	if moves := l[peer][name]; len(moves) > 0 {
		return moves[0].ImportedAt
	}
	return 0
}

// findLastMove omits the moves of earlier volumes with the same name, and the arrivals of other such volumes. moves is a value of lastMoves.
func (s *Service) findLastMove(ctx context.Context, moves []registry.Move, volume lineage) (_ registry.Move, exists bool, _ error) {
	for _, move := range moves {
		if move.ImportedAt < volume.CreatedAt {
			break
		}
		if move.Direction == registry.Outgoing {
			return move, true, nil
		}
		if createdAt, err := s.Registry.GetVolumeCreationTime(ctx, move); createdAt == 0 || createdAt == volume.CreatedAt {
			return move, true, err
		}
	}
	return registry.Move{}, false, nil
}

func (s *Service) handleClaims(ctx context.Context, _ string, request claimsRequest) ([]claim, error) {
	return s.collectClaims(ctx, request)
}

// collectClaims returns the claims of this cluster and of all that it reaches outside request.Path.
func (s *Service) collectClaims(ctx context.Context, request claimsRequest) ([]claim, error) {
	movesBefore, movesErr := s.Registry.ListMoves(ctx, true)
	volumes, volumesErr := s.Catalog.ListVolumes(ctx)
	peers, peersErr := s.Registry.ListPeers(ctx)
	lostImports, lostErr := s.Registry.GroupLostImportsByName(ctx)
	if err := errors.Join(movesErr, volumesErr, peersErr, lostErr); err != nil {
		return nil, err
	}
	lastBefore := findLastMoves(movesBefore, peers)
	forwarded := claimsRequest{Lineages: request.Lineages, Path: append(slices.Clip(request.Path), s.Cluster), Asked: slices.Clip(request.Asked)}
	targets := slices.Collect(maps.Keys(lastBefore))
	for _, peer := range peers {
		if !slices.Contains(request.Asked, peer.Name) {
			targets, forwarded.Asked = append(targets, peer.Name), append(forwarded.Asked, peer.Name)
		}
	}
	slices.Sort(targets)
	targets = slices.DeleteFunc(slices.Compact(targets), func(peer string) bool { return slices.Contains(request.Path, peer) })
	remote, _ := mapConcurrently(targets, func(peer string) ([]claim, error) { return s.fetchClaims(ctx, peer, forwarded, lastBefore), nil })

	claims := append(slices.Concat(remote...), s.listLocalClaims(request.Lineages, volumes, movesBefore)...)
	claims = append(claims, s.listLossClaims(request.Lineages, lostImports)...)
	// A volume that moved during the search may have been absent from each cluster when that was read.
	movesAfter, err := s.Registry.ListMoves(ctx, true)
	lastAfter := findLastMoves(movesAfter, peers)
	for peer := range lastAfter {
		for _, volume := range request.Lineages {
			if lastAfter.getLastImportTime(peer, volume.Name) != lastBefore.getLastImportTime(peer, volume.Name) {
				claims = append(claims, claim{Lineage: volume, Kind: claimUndecided, Cluster: s.Cluster})
			}
		}
	}
	return claims, err
}

func (s *Service) listLocalClaims(lineages []lineage, volumes []catalog.Volume, moves []registry.Move) (claims []claim) {
	imports, needsSource := map[id.Volume]registry.Move{}, map[id.Move]bool{}
	for _, move := range moves {
		if move.Direction == registry.Incoming {
			imports[move.Volume], needsSource[move.ID] = move, move.State.NeedsSource() && !move.IsSourceReleased
		}
	}
	claimsByLineage := map[lineage][]claim{}
	for _, record := range volumes {
		local := claim{
			Lineage: getLineage(record), Kind: claimUndecided, Cluster: s.Cluster, Volume: record.ID,
			Time:           max(record.PublishedTime, imports[record.ID].ImportedAt),
			ArrivedAt:      max(record.CreatedAt, imports[record.ID].ImportedAt),
			AmbiguousTimes: record.AmbiguousTimes[max(0, len(record.AmbiguousTimes)-maxClaimedRangeCount):],
			IsIncomplete:   imports[record.ID].IsIncomplete,
			IsHydrating:    slices.ContainsFunc(record.Imports, func(moveID id.Move) bool { return needsSource[moveID] }),
		}
		switch {
		case record.Root.IsZero(): // It is purged.
			continue
		case record.Leaving == 0:
			local.Kind = claimOwned
		case record.Leaving == catalog.UnconfirmedMove:
			local.Kind = claimRestored
		}
		claimsByLineage[local.Lineage] = append(claimsByLineage[local.Lineage], local)
	}
	for _, volume := range lineages {
		claims = append(claims, claimsByLineage[volume]...)
	}
	return claims
}

// listLossClaims returns the claims that deny a volume's name to every copy that is older than a lost arrival.
func (s *Service) listLossClaims(lineages []lineage, lostImports map[string][]registry.LostImport) (claims []claim) {
	for _, volume := range lineages {
		timesBySource := map[string]clock.Timestamp{}
		for _, lost := range lostImports[volume.Name] {
			switch lost.CreatedAt {
			case 0:
				timesBySource[lost.Source] = max(timesBySource[lost.Source], lost.CutOverTime)
			case volume.CreatedAt:
				timesBySource[""] = max(timesBySource[""], lost.CutOverTime)
			}
		}
		for _, source := range slices.Sorted(maps.Keys(timesBySource)) {
			if lossTime := timesBySource[source]; lossTime != 0 {
				claims = append(claims, claim{Lineage: volume, Kind: claimUntraceable, Cluster: s.Cluster, Time: lossTime, LossSource: source})
			}
		}
	}
	return claims
}

// fetchClaims returns the claims of peer. If that gives none, it derives them from the moves with peer.
func (s *Service) fetchClaims(ctx context.Context, peer string, request claimsRequest, last lastMoves) []claim {
	claims, err := s.requestClaims(ctx, peer, request)
	if err == nil {
		return claims
	}
	isOldRelease := errors.Is(err, transport.ErrUnknownMethod)
	mayAnswerLater := !isOldRelease && !errors.Is(err, registry.ErrNotPaired)
	derived, _ := mapConcurrently(request.Lineages, func(volume lineage) ([]claim, error) {
		move, hasMoved, err := s.findLastMove(ctx, last[peer][volume.Name], volume)
		derived := claim{Lineage: volume, Kind: claimUntraceable, Cluster: peer, Move: move.ID, Time: move.ImportedAt}
		switch {
		case err != nil, mayAnswerLater && (hasMoved || len(request.Path) == 1):
			derived.Kind = claimUndecided
		case !hasMoved || move.Direction == registry.Incoming:
			return nil, nil
		case isOldRelease:
			derived.Kind, derived.IsHydrating = s.traceMove(ctx, move, volume)
		}
		return []claim{derived}, nil
	})
	return slices.Concat(derived...)
}

// requestClaims treats a peer that a restore no longer waits for as unpaired.
func (s *Service) requestClaims(ctx context.Context, peer string, request claimsRequest) ([]claim, error) {
	if restore, err := s.Catalog.GetRestore(ctx); err != nil || restore.IsUnconfirmed && slices.Contains(restore.DestroyedPeers, peer) {
		return nil, cmp.Or[error](err, registry.ErrNotPaired)
	}
	return callPeer[[]claim](ctx, s, peer, claimsMethod, request)
}

// traceMove asks a destination of release 0.1.0 whether it still has volume.
func (s *Service) traceMove(ctx context.Context, move registry.Move, volume lineage) (kind claimKind, isHydrating bool) {
	switch report, err := s.getReport(ctx, move); {
	case err != nil && !errors.Is(err, registry.ErrUnknownMove):
		return claimUndecided, false
	case report.Volume != nil && report.Volume.CreatedAt == volume.CreatedAt:
		return claimOwned, !report.Volume.Hydrated
	default:
		return claimUntraceable, false
	}
}
