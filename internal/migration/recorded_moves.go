package migration

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/migration/registry"
)

// addRecordedMoves appends to remote the peers' side of the moves that only this cluster's nodes have recorded, and sets m.recorded.
// A former peer lists no moves, and release 0.1.0 no outgoing ones. missingPeers may still list theirs.
func (m *merger) addRecordedMoves(ctx context.Context, remote []registry.Move, missingPeers []string) ([]registry.Move, error) {
	isListed := map[id.Move]bool{}
	for _, move := range remote {
		isListed[move.ID] = true
	}
	recordedMoves, err := m.Registry.ListRecordedMoves(ctx)
	m.recorded = map[id.Move]registry.RecordedMove{}
	for _, recorded := range recordedMoves {
		move := recorded.Move
		m.recorded[move.ID] = recorded
		if isListed[move.ID] || !move.State.IsImported() || m.local[move.ID].ImportedAt != 0 || slices.Contains(missingPeers, move.Peer) {
			continue
		}
		derived, err := m.derivePeerRecord(ctx, move)
		if err != nil {
			return remote, err
		}
		if derived.State.IsImported() {
			remote, m.recorded[derived.ID] = append(remote, derived), recorded
		}
	}
	return remote, err
}

// derivePeerRecord returns the peer's side of move. Its State is empty if a paired peer has lost the move too.
func (m *merger) derivePeerRecord(ctx context.Context, move registry.Move) (registry.Move, error) {
	derived := registry.Move{
		Proposal: move.Proposal, Direction: registry.Outgoing, Peer: move.Peer, Root: move.Root,
		StartedAt: move.StartedAt, ImportedAt: move.ImportedAt, EndedAt: move.EndedAt,
	}
	if move.Direction == registry.Outgoing {
		derived.Direction = registry.Incoming
	}
	switch {
	case !m.isPaired(move.Peer):
		derived.State = registry.Completed
		if m.local[move.ID].State == registry.Aborted { // The backup had the move open, and the unpair has closed it.
			derived.ID = id.Move(derivePinID(move.ID, move.Peer))
		}
	case move.Direction == registry.Incoming:
		var err error
		derived.State, err = m.fetchSourceState(ctx, move.Peer, move.ID)
		return derived, err
	}
	return derived, nil
}

func (m *merger) isPaired(name string) bool {
	return slices.ContainsFunc(m.peers, func(peer registry.Peer) bool { return peer.Name == name })
}
