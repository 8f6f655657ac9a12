package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// reopenRequest asks a restored peer to serve Replacement, because the catalogs of both ends have lost the move Lost.
type reopenRequest struct {
	Lost        id.Move
	Lineage     lineage
	Replacement registry.Move
	// Imports are the moves through which the peer read the volume at the cut-over of Lost.
	Imports []id.Move `cbor:",omitempty"`
}

// rebuildEarlierMove stores the incoming move through which later reads, if no peer has listed it.
// Release 0.1.0 lists no outgoing moves, and a restored source may have lost the move too.
func (m *merger) rebuildEarlierMove(ctx context.Context, earlierID id.Move, later registry.Move, volume lineage) error {
	if known, err := m.Registry.GetMove(ctx, earlierID); !errors.Is(err, registry.ErrUnknownMove) && known.State != registry.Warming {
		return err
	}
	recorded, _, recordedErr := m.Registry.GetRecordedMove(ctx, earlierID)
	moves, movesErr := m.Registry.ListMoves(ctx, true)
	isRepetition := func(move registry.Move) bool { // A merge has stored it under another ID.
		return move.ID == m.deriveMoveID(earlierID) && move.Direction == registry.Incoming && move.State.IsImported() || recorded.Move.IsRepeatedBy(move)
	}
	if err := errors.Join(recordedErr, movesErr); err != nil || slices.ContainsFunc(moves, isRepetition) {
		return err
	}
	if recorded.Manifest != nil && m.importsErr != nil { // The move below has no volume, and would take the ID of that import.
		return m.newPendingImportError(earlierID)
	}
	earlier := registry.Move{
		Proposal: registry.Proposal{ID: earlierID, Name: later.Name}, State: registry.Hydrating, Root: later.Root,
		StartedAt: later.StartedAt - 1, ImportedAt: later.StartedAt - 1,
	}
	var err error
	earlier.Peer, err = m.findHydratingSource(ctx, earlierID)
	if err == nil && earlier.Peer == "" {
		earlier.Peer = recorded.Move.Peer
		earlier, err = m.reopenAtRestoredSource(ctx, earlier, volume)
	}
	if err != nil || earlier.Peer == "" {
		return err
	}
	created, err := m.createIncomingMove(ctx, earlier.Peer, nil, earlier.Proposal, catalog.RequireRestore(m.restore))
	if err != nil {
		return err
	}
	_, err = m.Catalog.Transact(ctx, catalog.RequireRestore(m.restore), m.acceptMove(created, earlier.Root, func(move *registry.Move) {
		move.StartedAt, move.ImportedAt, move.RestoreTime = earlier.StartedAt, earlier.ImportedAt, m.restore.Time
	}))
	return ignoreUnchanged(err)
}

// rebuildEarlierMoveWithoutManifest is rebuildEarlierMove for a destination of release 0.1.0, which names no earlier move.
func (m *merger) rebuildEarlierMoveWithoutManifest(ctx context.Context, later registry.Move) error {
	report, reportErr := m.getReport(ctx, later)
	moves, movesErr := m.Registry.ListMoves(ctx, true)
	if err := errors.Join(reportErr, movesErr); err != nil || report.Volume == nil {
		return err
	}
	volume := lineage{Name: later.Name, CreatedAt: report.Volume.CreatedAt}
	if slices.ContainsFunc(moves, func(move registry.Move) bool {
		return move.Direction == registry.Incoming && move.Name == volume.Name && move.ImportedAt >= volume.CreatedAt
	}) {
		return nil
	}
	return m.rebuildEarlierMove(ctx, m.deriveMoveID(later.ID), later, volume)
}

// deriveMoveID returns the same ID in every attempt of one merge.
func (m *merger) deriveMoveID(moveID id.Move) id.Move {
	return id.Move(derivePinID(moveID, m.restore.Time.String()))
}

// findHydratingSource returns the peer that serves the pulls of moveID, or "".
func (m *merger) findHydratingSource(ctx context.Context, moveID id.Move) (string, error) {
	states, err := mapConcurrently(m.peers, func(peer registry.Peer) (registry.State, error) {
		return m.fetchSourceState(ctx, peer.Name, moveID)
	})
	if index := slices.Index(states, registry.Hydrating); index >= 0 {
		return m.peers[index].Name, nil
	}
	return "", err
}

// fetchSourceState returns the state of peer's outgoing move moveID, or "" if peer has none or is merging.
func (m *merger) fetchSourceState(ctx context.Context, peer string, moveID id.Move) (registry.State, error) {
	current, err := callPeer[offer](ctx, m.Service, peer, offerMethod, moveID)
	if errors.Is(err, registry.ErrUnknownMove) || errors.Is(err, ErrWrongState) { // A merging peer lists all its moves.
		err = nil
	}
	return current.State, err
}

// reopenAtRestoredSource returns the move that replaces lost, or the zero Move if no peer serves one.
// It has another ID, because the source may have aborted its record of lost. An empty lost.Peer selects every peer.
func (m *merger) reopenAtRestoredSource(ctx context.Context, lost registry.Move, volume lineage) (registry.Move, error) {
	if isStored, err := m.isRootStored(ctx, lost.Root); !isStored {
		return registry.Move{}, err
	}
	replacement := lost
	replacement.ID = m.deriveMoveID(lost.ID)
	for _, peer := range m.peers {
		if lost.Peer != "" && lost.Peer != peer.Name {
			continue
		}
		sourceVolume, err := callPeer[id.Volume](ctx, m.Service, peer.Name, reopenMethod, reopenRequest{Lost: lost.ID, Lineage: volume, Replacement: replacement})
		if err != nil && !errors.Is(err, transport.ErrUnknownMethod) {
			return registry.Move{}, err
		}
		if sourceVolume != 0 {
			replacement.Peer, replacement.SourceVolume = peer.Name, sourceVolume
			return replacement, nil
		}
	}
	return registry.Move{}, nil
}

// handleReopen returns the volume whose blocks this cluster now serves, or zero if it has none. That is an unconfirmed
// volume, or one that only the nodes' record of the lost move names. Either suspends GC until peer has merged its moves.
func (s *Service) handleReopen(ctx context.Context, peer string, request reopenRequest) (id.Volume, error) {
	restore, restoreErr := s.Catalog.GetRestore(ctx)
	known, knownErr := s.Registry.GetMove(ctx, request.Lost)
	if errors.Is(knownErr, registry.ErrUnknownMove) {
		knownErr = nil
	}
	if err := errors.Join(restoreErr, knownErr); err != nil || !restore.IsUnconfirmed || known.State.IsImported() {
		return 0, err
	}
	remote, m := request.Replacement, &merger{Service: s, restore: restore}
	remote.Peer, remote.PeerIdentity = peer, nil // The request has the identity of this cluster.
	for _, earlierID := range request.Imports {
		earlier, err := m.findRepeatedImport(ctx, earlierID)
		if err != nil || earlier.ID == 0 {
			return 0, err
		}
		remote.ImportedAt = max(remote.ImportedAt, earlier.ImportedAt+1) // reopenHydration selects the imports by these times.
	}
	volumes, err := s.Catalog.ListVolumesByPrefix(ctx, request.Lineage.Name)
	slices.SortFunc(volumes, func(a, b catalog.Volume) int { return cmp.Compare(b.PublishedTime, a.PublishedTime) })
	hasLaterCopy := false
	for _, record := range volumes {
		switch {
		case record.Leaving != catalog.UnconfirmedMove || getLineage(record) != request.Lineage:
		case record.ID != remote.SourceVolume && record.PublishedTime > remote.ImportedAt:
			hasLaterCopy = true
		default:
			remote.SourceVolume = record.ID
			return record.ID, m.storeAdoptedMove(ctx, remote, nil)
		}
	}
	if hasLaterCopy { // It has returned since, and could not leave again while a move has its ID.
		remote.SourceVolume, m.isVolumeLost = id.Volume(remote.ID), true
		return remote.SourceVolume, m.storeAdoptedMove(ctx, remote, nil)
	}
	lostMoves, listErr := s.listLostHydrations(ctx)
	for _, lost := range lostMoves {
		if lost.ID == request.Lost && lost.Peer == peer {
			remote.SourceVolume, m.isVolumeLost = lost.Volume, true
			return lost.Volume, m.storeAdoptedMove(ctx, remote, nil)
		}
	}
	return 0, errors.Join(err, listErr)
}

// findRepeatedImport returns the move that gives this cluster all blocks of its incoming move moveID, or the zero Move if there is none.
// It fails while the merge has yet to repeat that import. An import waits only for earlier ones, so the clusters cannot deadlock.
func (m *merger) findRepeatedImport(ctx context.Context, moveID id.Move) (registry.Move, error) {
	recorded, isMerged, err := m.Registry.GetRecordedMove(ctx, moveID)
	moves, movesErr := m.Registry.ListMoves(ctx, true)
	if err := errors.Join(err, movesErr); err != nil {
		return registry.Move{}, err
	}
	candidateIDs := []id.Move{moveID, m.deriveMoveID(moveID), deriveAbortedMoveID(recorded.Move)}
	if index := slices.IndexFunc(moves, recorded.Move.IsRepeatedBy); index >= 0 {
		candidateIDs = append(candidateIDs, moves[index].ID)
	}
	for _, candidateID := range candidateIDs {
		// A transaction that stores an import also stores its loss, so the move is read first.
		move, moveErr := m.Registry.GetMove(ctx, candidateID)
		if errors.Is(moveErr, registry.ErrUnknownMove) {
			moveErr = nil
		}
		isLost, lostErr := m.Registry.IsImportLost(ctx, m.restore, candidateID)
		if err := errors.Join(moveErr, lostErr); err != nil || isLost || move.IsIncomplete {
			return registry.Move{}, err
		}
		if move.State.IsImported() {
			return move, nil
		}
	}
	if m.restore.IsMerging() && !isMerged && recorded.Move.State.IsImported() && recorded.Manifest != nil {
		return registry.Move{}, m.newPendingImportError(moveID)
	}
	return registry.Move{}, nil
}

func (m *merger) newPendingImportError(moveID id.Move) error {
	return fmt.Errorf("%w: the restored cluster %q has yet to repeat the import of move %s", ErrWrongState, m.Cluster, moveID)
}

// listLostHydrations returns the lost departures that the nodes have recorded as hydrating.
func (s *Service) listLostHydrations(ctx context.Context) ([]registry.Move, error) {
	lostMoves, err := s.listLostDepartures(ctx)
	return slices.DeleteFunc(lostMoves, func(move registry.Move) bool { return move.State != registry.Hydrating }), err
}

// listLostDepartures returns the outgoing moves that the nodes have recorded as imported, and whose import the catalog lacks.
func (s *Service) listLostDepartures(ctx context.Context) (lostMoves []registry.Move, _ error) {
	recordedMoves, err := s.Registry.ListRecordedMoves(ctx)
	for _, recorded := range recordedMoves {
		if recorded.Move.Direction != registry.Outgoing || !recorded.Move.State.IsImported() {
			continue
		}
		known, err := s.Registry.GetMove(ctx, recorded.Move.ID)
		if err != nil && !errors.Is(err, registry.ErrUnknownMove) {
			return nil, err
		}
		if known.ImportedAt == 0 {
			lostMoves = append(lostMoves, recorded.Move)
		}
	}
	return lostMoves, err
}

// checkLostHydrationsMerged fails while the destination of such a move may still call handleReopen.
func (s *Service) checkLostHydrationsMerged(ctx context.Context) error {
	lostMoves, err := s.listLostHydrations(ctx)
	peers := map[string]bool{}
	for _, lost := range lostMoves {
		peers[lost.Peer] = true
	}
	return errors.Join(err, runConcurrently(slices.Collect(maps.Keys(peers)), func(peer string) error {
		_, err := s.requestClaims(ctx, peer, claimsRequest{Path: []string{s.Cluster}}) // A merging peer refuses it.
		if errors.Is(err, registry.ErrNotPaired) || errors.Is(err, transport.ErrUnknownMethod) {
			return nil
		}
		return err
	}))
}
