package migration

import (
	"context"
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// addRecordedMoves appends to remote the peers' side of the moves that only this cluster's nodes have recorded, and sets m.recorded and m.unknownToPeer.
// A former peer lists no moves, release 0.1.0 no outgoing ones, and a restored peer none since its backup. missingPeers may still list theirs.
func (m *merger) addRecordedMoves(ctx context.Context, remote []registry.Move, missingPeers []string) ([]registry.Move, error) {
	isListed, listedIDs := map[id.Move]bool{}, map[registry.CutOver]id.Move{}
	for _, move := range remote {
		isListed[move.ID] = !move.Root.IsZero() && move.State != registry.Aborted
		if move.IsAdopted && move.State.IsImported() {
			listedIDs[move.GetCutOver()] = move.ID
		}
	}
	recordedMoves, movesErr := m.Registry.ListRecordedMoves(ctx)
	peers, peersErr := m.Registry.ListPeers(ctx) // The requests for their histories have recorded their catalog IDs.
	if err := errors.Join(movesErr, peersErr); err != nil {
		return remote, err
	}
	m.recorded, m.unknownToPeer = map[id.Move]registry.RecordedMove{}, map[id.Move]bool{}
	var deriveErr error
	// Earlier restores can have recorded one arrival under several IDs. The record with the most progress represents them.
	stateOrder := []registry.State{registry.Hydrating, registry.Releasing, registry.Completed}
	slices.SortStableFunc(recordedMoves, func(a, b registry.RecordedMove) int {
		return slices.Index(stateOrder, b.Move.State) - slices.Index(stateOrder, a.Move.State)
	})
	isSelected := map[registry.CutOver]bool{}
	for _, move := range m.local {
		if move.Direction == registry.Incoming && move.State.IsImported() {
			isSelected[move.GetCutOver()] = true
		}
	}
	for _, recorded := range recordedMoves {
		move := recorded.Move
		m.recorded[move.ID] = recorded
		if isListed[move.ID] || !move.State.IsImported() || m.local[move.ID].ImportedAt != 0 || slices.Contains(missingPeers, move.Peer) {
			continue
		}
		if cutOver := move.GetCutOver(); move.Direction == registry.Incoming {
			if listedID, isReplaced := listedIDs[cutOver]; isReplaced {
				m.recorded[listedID] = recorded // An earlier restore has replaced it, and the source still lists that move.
				continue
			}
			if isSelected[cutOver] {
				continue
			}
			isSelected[cutOver] = true
		}
		derived, isKnown, err := m.derivePeerRecord(ctx, recorded, m.isPaired(move.Peer) && !move.IsPeerReplaced(peers))
		if errors.Is(err, ErrWrongState) { // The peer may wait for another of these moves.
			deriveErr = errors.Join(deriveErr, err)
			continue
		}
		if err != nil {
			return remote, err
		}
		if derived.State.IsImported() {
			remote = append(slices.DeleteFunc(remote, func(listed registry.Move) bool { return listed.ID == derived.ID }), derived)
			m.recorded[derived.ID], m.unknownToPeer[derived.ID] = recorded, !isKnown
		}
	}
	return remote, deriveErr
}

// derivePeerRecord returns the peer's side of a move, and whether the peer has that record. Its State is not imported if there is nothing to merge.
func (m *merger) derivePeerRecord(ctx context.Context, recorded registry.RecordedMove, isPaired bool) (derived registry.Move, isKnown bool, err error) {
	move := recorded.Move
	derived = registry.Move{
		Proposal: move.Proposal, Direction: registry.Outgoing, Peer: move.Peer, PeerIdentity: move.PeerIdentity, Root: move.Root,
		StartedAt: move.StartedAt, ImportedAt: move.ImportedAt, EndedAt: move.EndedAt,
	}
	if move.Direction == registry.Outgoing {
		if derived.Direction = registry.Incoming; isPaired {
			return derived, false, nil // A restored destination repeats the import from its own record, and its claims decide.
		}
	}
	if isPaired {
		derived.State, err = m.fetchSourceState(ctx, move.Peer, move.ID)
		if hasLostMove := derived.State == "" || derived.State == registry.Warming || derived.State == registry.Aborted; err != nil || !hasLostMove {
			return derived, true, err
		}
		if m.local[m.deriveMoveID(move.ID)].ImportedAt != 0 {
			return derived, false, nil // An earlier attempt has imported the replacement.
		}
		if replacement, err := m.reopenRecordedMove(ctx, recorded, derived); err != nil || replacement.SourceVolume != 0 {
			return replacement, true, err
		}
	}
	derived.State = registry.Completed
	if m.local[move.ID].State == registry.Aborted { // The backup had the move open, and an unpair or an earlier merge has closed it.
		derived.ID = deriveAbortedMoveID(move)
	}
	return derived, false, nil
}

// deriveAbortedMoveID returns the ID under which a merge repeats a move that its catalog has aborted.
func deriveAbortedMoveID(move registry.Move) id.Move { return id.Move(derivePinID(move.ID, move.Peer)) }

// reopenRecordedMove returns the move under which a restored source continues the hydration of lost, or the zero Move.
// A source that was hydrating the volume itself continues only if it has recovered its own import.
func (m *merger) reopenRecordedMove(ctx context.Context, recorded registry.RecordedMove, lost registry.Move) (registry.Move, error) {
	if !recorded.Move.State.NeedsSource() || recorded.Manifest == nil {
		return registry.Move{}, nil
	}
	replacement := lost
	replacement.ID, replacement.State = m.deriveMoveID(lost.ID), registry.Hydrating
	request := reopenRequest{Lost: lost.ID, Lineage: getLineage(recorded.Manifest.Volume), Replacement: replacement, Imports: recorded.Manifest.Volume.Imports}
	method := reopenMethod
	if len(request.Imports) > 0 {
		method = reopenChainedMethod
	}
	var err error
	replacement.SourceVolume, err = callPeer[id.Volume](ctx, m.Service, lost.Peer, method, request)
	if errors.Is(err, transport.ErrUnknownMethod) && len(request.Imports) > 0 {
		replacement, err = m.reopenUnverifiedMove(ctx, request)
	}
	if errors.Is(err, transport.ErrUnknownMethod) {
		err = nil
	}
	return replacement, err
}

// reopenUnverifiedMove serves a source of release 0.2.0, which agrees even if it has lost request.Imports.
// It reads only through the imports that it has by then, so its merge must have ended. That merge waits for no other.
func (m *merger) reopenUnverifiedMove(ctx context.Context, request reopenRequest) (replacement registry.Move, err error) {
	source := request.Replacement.Peer
	claims, err := m.requestClaims(ctx, source, claimsRequest{Lineages: []lineage{request.Lineage}, Path: []string{m.Cluster}}) // A merging peer refuses it.
	if err != nil {
		return registry.Move{}, err
	}
	request.Replacement.ID = m.deriveUnverifiedMoveID(request.Replacement)
	if state, err := m.fetchSourceState(ctx, source, request.Replacement.ID); err != nil || state == registry.Hydrating {
		request.Replacement.SourceVolume = id.Volume(request.Replacement.ID) // It has adopted a result of listArrivalsToAdopt since it listed its moves.
		return request.Replacement, err
	}
	// A source without a copy could still find blocks of a third cluster through another move, which does not retain them.
	hasCopy := slices.ContainsFunc(claims, func(c claim) bool { return c.Cluster == source && c.Kind == claimRestored })
	for _, earlierID := range request.Imports {
		if recorded, _, err := m.Registry.GetRecordedMove(ctx, earlierID); err != nil || !hasCopy && recorded.Move.Direction != registry.Outgoing {
			return registry.Move{}, err
		}
	}
	request.Imports = nil
	replacement = request.Replacement
	replacement.SourceVolume, err = callPeer[id.Volume](ctx, m.Service, replacement.Peer, reopenMethod, request)
	return replacement, err
}

// deriveUnverifiedMoveID returns the ID by which every attempt of one merge recognizes a result of reopenUnverifiedMove.
func (m *merger) deriveUnverifiedMoveID(move registry.Move) id.Move {
	return m.deriveMoveID(id.Move(derivePinID(id.Move(move.StartedAt), move.Name+move.Root.String())))
}

// isKnownToPeer reports whether the peer of remote is paired, and can describe and serve that move.
func (m *merger) isKnownToPeer(remote registry.Move) bool {
	return m.isPaired(remote.Peer) && !m.unknownToPeer[remote.ID]
}

func (m *merger) isPaired(name string) bool {
	return slices.ContainsFunc(m.peers, func(peer registry.Peer) bool { return peer.Name == name })
}
