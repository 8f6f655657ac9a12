package migration

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// listArrivalsToAdopt returns the replacements of the lost hydrations from a restored peer of release 0.2.0.
// That release reopens its own lost import at a third cluster only while it adopts a move that the destination lists.
// It also adopts a move that it cannot serve, so each has the ID for which checkManifestBlocks verifies the blocks.
func (s *Service) listArrivalsToAdopt(ctx context.Context, peer string) (moves []registry.Move, _ error) {
	m, arrivals, err := s.listLostChainedArrivals(ctx, peer)
	if err != nil || len(arrivals) == 0 {
		return nil, err
	}
	// An empty request matches no volume, and so changes nothing.
	if _, err := callPeer[id.Volume](ctx, s, peer, reopenChainedMethod, reopenRequest{}); !errors.Is(err, transport.ErrUnknownMethod) {
		return nil, err
	}
	history, err := s.fetchHistory(ctx, peer, m.restore.Time)
	for _, arrival := range arrivals {
		move := arrival.Move
		isSameMove := func(other registry.Move) bool {
			return other.ID == move.ID && other.State.IsImported() || move.HasSameCutOver(other)
		}
		if !slices.ContainsFunc(history, isSameMove) && !slices.ContainsFunc(moves, isSameMove) {
			move.ID = m.deriveUnverifiedMoveID(move)
			move.SourceVolume = id.Volume(move.ID) // The end of the move must not affect a restored copy.
			moves = append(moves, move)
		}
	}
	return moves, err
}

// findArrivalManifest returns the manifest of a result of listArrivalsToAdopt, or nil.
func (s *Service) findArrivalManifest(ctx context.Context, peer string, moveID id.Move) (*registry.Manifest, error) {
	m, arrivals, err := s.listLostChainedArrivals(ctx, peer)
	for _, arrival := range arrivals {
		if m.deriveUnverifiedMoveID(arrival.Move) == moveID {
			return arrival.Manifest, nil
		}
	}
	return nil, err
}

// listLostChainedArrivals returns the recorded hydrations from peer that read through a third cluster, and that the merge has yet to decide.
func (s *Service) listLostChainedArrivals(ctx context.Context, peer string) (_ *merger, arrivals []registry.RecordedMove, _ error) {
	restore, err := s.Catalog.GetRestore(ctx)
	if err != nil || !restore.IsMerging() || slices.Contains(restore.DestroyedPeers, peer) {
		return nil, nil, err
	}
	recordedMoves, recordedErr := s.Registry.ListRecordedMoves(ctx)
	moves, movesErr := s.Registry.ListPeerMoves(ctx, peer, true)
	peers, peersErr := s.Registry.ListPeers(ctx)
	m := &merger{Service: s, restore: restore, peers: peers}
	if err := errors.Join(recordedErr, movesErr, peersErr); err != nil || !m.isPaired(peer) {
		return nil, nil, err
	}
	isDeparture, isSettled := map[id.Move]bool{}, map[registry.CutOver]bool{}
	for _, move := range moves {
		if move.State.IsImported() {
			isSettled[move.GetCutOver()] = true
		}
	}
	for _, recorded := range recordedMoves {
		if isDeparture[recorded.Move.ID] = recorded.Move.Direction == registry.Outgoing; recorded.Move.State != registry.Hydrating {
			isSettled[recorded.Move.GetCutOver()] = true
		}
	}
	for _, recorded := range recordedMoves {
		move := recorded.Move
		if recorded.Manifest == nil || move.Peer != peer || move.IsPeerReplaced(peers) || move.IsSourceReleased || isSettled[move.GetCutOver()] ||
			!slices.ContainsFunc(recorded.Manifest.Volume.Imports, func(earlierID id.Move) bool { return !isDeparture[earlierID] }) {
			continue
		}
		if isLost, err := s.Registry.IsImportLost(ctx, restore, move.ID); err != nil {
			return nil, nil, err
		} else if !isLost {
			arrivals = append(arrivals, recorded)
		}
	}
	return m, arrivals, nil
}

// refuseUnverifiedMove ends a move whose source lacks blocks. If that has adopted a result of
// listArrivalsToAdopt, it is also released, because it would otherwise recover the incomplete volume.
func (m *merger) refuseUnverifiedMove(ctx context.Context, remote registry.Move) error {
	hasManifest := remote.SourceVolume == id.Volume(remote.ID)
	if hasManifest {
		if _, err := m.requestClaims(ctx, remote.Peer, claimsRequest{Path: []string{m.Cluster}}); err != nil { // A merging peer refuses it.
			return err
		}
	}
	_, err := m.refuseMove(ctx, remote.Peer, remote.ID, "the restored source lacks blocks of the volume")
	if err == nil && hasManifest {
		_, err = callPeer[struct{}](ctx, m.Service, remote.Peer, releaseMethod, remote.ID)
	}
	return err
}
