package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// merger adds to a restored catalog the moves that it has lost, from the records of its peers. It creates an
// unconfirmed volume for every state that may be the last one left, and leaves the choice to selectOwners.
type merger struct {
	*Service
	restore catalog.Restore
	peers   []registry.Peer
	// local holds this cluster's moves at the start of the attempt.
	local map[id.Move]registry.Move
	// recorded holds the moves that this cluster's nodes have reported.
	recorded map[id.Move]registry.RecordedMove
	// unknownToPeer holds the moves among those that no peer serves.
	unknownToPeer map[id.Move]bool
	// straysErr is the result of CheckNoStrays before the first read of the attempt. A block counts as absent only if it is nil.
	straysErr error
	// importsErr is not nil if the attempt has left imports to a later one.
	importsErr error
	// isVolumeLost means that the move to adopt is of a volume that was created after the backup, and that its destination has no report on it.
	isVolumeLost bool
}

// mergeMoves merges the moves of the peers that answer, and fails unless all have.
func (s *Service) mergeMoves(ctx context.Context, restore catalog.Restore) error {
	moves, movesErr := s.Registry.ListMoves(ctx, true)
	peers, peersErr := s.Registry.ListPeers(ctx)
	missingPeers, missingErr := s.Registry.ListMissingPeers(ctx, peers)
	peers = slices.DeleteFunc(peers, func(peer registry.Peer) bool { return slices.Contains(restore.DestroyedPeers, peer.Name) })
	m := &merger{Service: s, restore: restore, peers: peers, local: map[id.Move]registry.Move{}}
	for _, move := range moves {
		m.local[move.ID] = move
	}
	open := slices.DeleteFunc(moves, func(move registry.Move) bool { return move.State.IsFinal() })
	if err := errors.Join(movesErr, peersErr, missingErr, m.applyToMoves(ctx, open, m.prepareOpenMove)); err != nil {
		return err
	}
	histories, fetchErr := mapConcurrently(peers, func(peer registry.Peer) ([]registry.Move, error) {
		history, err := s.fetchHistory(ctx, peer.Name, restore.Time)
		for index := range history {
			history[index].Peer, history[index].PeerIdentity = peer.Name, peer.GetIdentity()
		}
		return history, err
	})
	remote := slices.Concat(histories...)
	if fetchErr == nil {
		remote, fetchErr = m.addRecordedMoves(ctx, remote, missingPeers)
	}
	m.straysErr = s.checkNoStraysInTime(ctx)
	// An outgoing move reads through the incoming ones, so those come first.
	m.importsErr = errors.Join(fetchErr, m.applyToMoves(ctx, remote, m.repeatImport))
	if err := errors.Join(m.importsErr, m.applyToMoves(ctx, remote, m.adoptImport)); err != nil {
		return err
	}
	if len(missingPeers) > 0 {
		return fmt.Errorf("%w: the backup lacks the peers %q; run `varve cluster pair`", registry.ErrNotPaired, missingPeers)
	}
	return m.applyToMoves(ctx, open, m.abortUndecidedMove)
}

func (m *merger) applyToMoves(ctx context.Context, moves []registry.Move, apply func(context.Context, registry.Move) error) error {
	return runConcurrently(moves, func(move registry.Move) error { return ignoreUnchanged(apply(ctx, move)) })
}

// prepareOpenMove marks a move of the backup, and keeps its departed volume, whose destination may no longer have it.
func (m *merger) prepareOpenMove(ctx context.Context, move registry.Move) error {
	if err := m.markRestored(ctx, move, cmp.Or(move.RestoreTime, m.restore.Time)); err != nil || move.State != registry.Hydrating {
		return err
	}
	// A backup of version.Cluster1 copies the pins after the move, and lacks them if it was released in between.
	_, err := mapConcurrently(move.Pins, func(pinID id.Pin) (catalog.Pin, error) { return m.Catalog.GetPin(ctx, pinID) })
	if errors.Is(err, catalog.ErrNotFound) {
		_, err = m.startRelease(ctx, move.ID)
		return err
	}
	if err != nil || move.Departed == nil || move.IsAdopted {
		return err
	}
	err = m.createRecoveredVolume(ctx, m.newCandidate(move, *move.Departed), catalog.RequireRestore(m.restore))
	if errors.Is(err, catalog.ErrExists) {
		return nil
	}
	return err
}

// newCandidate returns the unconfirmed record of a volume in its state at the cut-over of move.
func (m *merger) newCandidate(move registry.Move, sealed catalog.Volume) catalog.Volume {
	record := newRecoveredVolume(move, sealed, m.restore.Time)
	record.Leaving, record.ClaimedName, record.Epoch = catalog.UnconfirmedMove, move.Name, m.restore.GetEpoch()
	return record
}

// abortUndecidedMove requires that the moves of every peer are merged.
func (m *merger) abortUndecidedMove(ctx context.Context, move registry.Move) error {
	if move.Direction == registry.Incoming {
		decided, err := m.refuseMove(ctx, move.Peer, move.ID, "the destination's catalog was restored from a backup")
		if decided.State != registry.Aborted {
			return err
		}
		return m.discardRefusedMove(ctx, move) // Its staged snapshots would fail the first GC cycle.
	}
	_, err := m.Registry.UpdateMove(ctx, move.ID, func(move *registry.Move) error { return m.markAborted(move, reasonRestored) }, catalog.RequireRestore(m.restore))
	return err
}

// repeatImport imports a volume again that remote, the source's record of a move, shows as offered or imported.
// Its hydration then verifies the blocks that this cluster still has, and pulls the others.
func (m *merger) repeatImport(ctx context.Context, remote registry.Move) error {
	local := m.local[remote.ID]
	if remote.Direction != registry.Outgoing || remote.Root.IsZero() || remote.State == registry.Aborted {
		return nil
	}
	if err := cmp.Or(requireState(&local, "", registry.Warming), id.ValidateName(remote.Name)); err != nil {
		return err
	}
	handedOver, err := m.fetchManifest(ctx, remote)
	recorded := m.recorded[remote.ID]
	if recorded.Manifest != nil && (recorded.Move.ID != remote.ID || remote.IsAdopted) { // A source that has reopened a move describes the volume as of its own backup.
		handedOver = recorded.Manifest
	}
	if handedOver = cmp.Or(handedOver, recorded.Manifest); err != nil {
		return err
	}
	manifest, incompleteRoot, err := m.checkManifestBlocks(ctx, remote, handedOver)
	if err != nil {
		return err
	}
	// A volume that was never hydrated would stop garbage collection, as in abandonHydration.
	wasNeverHydrated := !m.isKnownToPeer(remote) && recorded.Move.State.NeedsSource()
	if manifest == nil || !incompleteRoot.IsZero() && wasNeverHydrated {
		return m.reportLostImport(ctx, remote, handedOver)
	}
	move, err := m.createIncomingMove(ctx, remote.Peer, remote.PeerIdentity, remote.Proposal, catalog.RequireRestore(m.restore))
	if err != nil {
		return err
	}
	if err := m.stageSnapshots(ctx, move, manifest.Snapshots); err != nil {
		return err
	}
	if err := m.Registry.StoreManifestPages(ctx, move.ID, manifest); err != nil {
		return err
	}
	record := m.newCandidate(move, manifest.Volume)
	record.Imports, record.ImportedTime = []id.Move{move.ID}, record.PublishedTime
	editMove := func(move *registry.Move) {
		move.StartedAt = remote.StartedAt // The nodes record the move again, and a later restore dates the arrival by that.
		move.Root, move.ImportedAt, move.RestoreTime = record.Root, max(record.PublishedTime+1, remote.StartedAt), m.restore.Time
		move.IsSourceReleased, move.IsIncomplete = !remote.State.NeedsSource(), incompleteRoot == record.Root
	}
	acceptMove := m.acceptMove(move, record.Root, editMove)
	isPartlyLost := !incompleteRoot.IsZero() || handedOver.IsTruncated || lacksSnapshots(manifest, handedOver)
	if isPartlyLost {
		m.Logger.Warn("a volume that arrived after the backup lacks blocks or snapshots", "volume", move.Name, "move", move.ID, "root", incompleteRoot)
	}
	if !incompleteRoot.IsZero() || !m.isKnownToPeer(remote) { // No source serves the absent blocks, so a hydration would never end.
		if incompleteRoot.IsZero() {
			imported := move
			editMove(&imported)
			if err := m.retainImportForBackups(ctx, imported, catalog.RequireRestore(m.restore)); err != nil {
				return err
			}
		}
		acceptMove = m.Registry.ChangeMove(move.ID, func(move *registry.Move) error {
			editMove(move)
			return newTransition(registry.Releasing, registry.Warming)(move)
		})
	}
	setLoss := m.Registry.DeleteLostImport(move.ID)
	if remote.IsAdopted && record.Root != remote.Root { // The manifest is of the source's backup. Later moves may still read through this one.
		lost := m.newLostImport(remote, handedOver)
		lost.CutOverTime = remote.StartedAt + 1 // It must exceed the ImportedAt of editMove.
		setLoss = m.Registry.SetLostImport(move.ID, lost)
	} else if isPartlyLost {
		setLoss = m.Registry.SetLostImport(move.ID, m.newLostImport(remote, handedOver))
	}
	if _, err := m.Catalog.CreateVolume(ctx, record, catalog.RequireRestore(m.restore), m.Registry.SetManifest(move.ID, manifest), acceptMove, setLoss); err != nil {
		return err
	}
	if move, err = m.Registry.GetMove(ctx, move.ID); err != nil || move.State != registry.Hydrating {
		return err
	}
	return m.retainImportForBackups(ctx, move, catalog.RequireRestore(m.restore)) // selectOwners may remove the snapshots before the hydration starts.
}

// reportLostImport ignores a move that the catalog lacks only because its record had expired before the backup.
func (m *merger) reportLostImport(ctx context.Context, remote registry.Move, handedOver *registry.Manifest) error {
	backupTimes, err := m.Catalog.GetBackupTimes(ctx)
	_, isRecorded := m.recorded[remote.ID]
	if err != nil || !isRecorded && remote.EndedAt != 0 && remote.EndedAt < cmp.Or(backupTimes.Earliest, m.restore.Time) {
		return err
	}
	lost := m.newLostImport(remote, handedOver)
	steps := []catalog.Option{catalog.RequireRestore(m.restore), m.Registry.SetLostImport(remote.ID, lost)}
	for moveID, recorded := range m.recorded { // A later move of the volume may name any of these IDs.
		if moveID != remote.ID && remote.IsRepeatedBy(recorded.Move) {
			steps = append(steps, m.Registry.SetLostImport(moveID, lost))
		}
	}
	if _, err := m.Catalog.Transact(ctx, steps...); err != nil || remote.ID != m.deriveUnverifiedMoveID(remote) {
		return err
	}
	return m.refuseUnverifiedMove(ctx, remote)
}

// newLostImport accepts a nil handedOver.
func (m *merger) newLostImport(remote registry.Move, handedOver *registry.Manifest) registry.LostImport {
	lost := registry.LostImport{Name: remote.Name, Source: remote.Peer, RestoreTime: m.restore.Time, CutOverTime: cmp.Or(remote.ImportedAt, remote.StartedAt)}
	if handedOver != nil {
		lost.CreatedAt, lost.CutOverTime = handedOver.Volume.CreatedAt, max(handedOver.Volume.PublishedTime, remote.StartedAt)
	}
	return lost
}
