package migration

import (
	"cmp"
	"context"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const reasonLostArrival = "a catalog restore could not recover all of the volume"

// replayArrival imports the root of an incoming move again, as an unconfirmed volume. If the source still retains
// its blocks, a new hydration pulls those that this cluster lacks. Otherwise it checks that this cluster has them.
func (s *replayer) replayArrival(ctx context.Context, restore catalog.Restore, lost lostMove, check blockCheck) error {
	if lost.Stage < handover.StageImported {
		return s.closeUnimportedMove(ctx, restore, lost)
	}
	manifest, err := s.loadLostManifest(ctx, lost)
	if err != nil {
		return err
	}
	move := &lost.Move
	created, err := s.destination.createIncomingMove(ctx, move.Peer, move.PeerIdentity, move.Proposal, catalog.RequireRestore(restore))
	if err := cmp.Or(err, requireState(&created, registry.Warming)); err != nil {
		return err
	}
	move.Volume, move.State, move.Reason, move.IsIncomplete = created.Volume, registry.Hydrating, "", false
	move.ImportedAt, move.EndedAt = cmp.Or(move.ImportedAt, move.StartedAt, restore.Time), 0
	if lost.Stage == handover.StageReleased || lost.isPeerGone || manifest == nil {
		wasHydrated := lost.Stage == handover.StageReleased
		var isComplete bool
		if manifest, isComplete, err = check.selectStoredRoots(ctx, manifest); err != nil {
			return err
		}
		// A source that still has its pins polls for the state.
		move.State, move.IsSourceReleased, lost.Stage = registry.Releasing, true, handover.StageReleased
		if !isComplete {
			s.Logger.Warn("a volume that arrived after the backup lacks blocks or snapshots", "volume", move.Name, "move", move.ID)
			move.IsIncomplete, move.Reason = true, reasonLostArrival
		}
		// A volume that was never hydrated would stop garbage collection, as in abandonHydration.
		if manifest == nil || !isComplete && !wasHydrated {
			move.State, move.EndedAt = registry.Aborted, restore.Time // Such a source recovers the volume.
			if err := s.removeStagedSnapshots(ctx, created); err != nil {
				return err
			}
			return s.storeReplayedMove(ctx, restore, lost)
		}
	}
	return s.importUnconfirmedVolume(ctx, restore, lost, manifest)
}

func (s *replayer) importUnconfirmedVolume(ctx context.Context, restore catalog.Restore, lost lostMove, manifest *registry.Manifest) error {
	move := lost.Move
	record := s.destination.newImportedVolume(move, manifest.Volume)
	steps := []catalog.Option{s.Registry.SetManifest(move.ID, manifest)}
	if move.IsSwitchOver && lost.recordedStage < handover.StageImported { // Without the grant, a promotion in the source could not fence the volume.
		steps = append(steps, s.Standbys.NewArrivalStep(move.Peer, manifest.Volume, record, true, new(bool)))
	}
	markUnconfirmed(&record, restore)
	move.Root, move.Lineage = record.Root, record.Lineage
	if err := cmp.Or(s.stageSnapshots(ctx, move, manifest.Snapshots), s.Registry.StoreManifestPages(ctx, move.ID, manifest)); err != nil {
		return err
	}
	// No garbage is collected yet. The selection of the owner may remove the volume before a hydration retains it.
	if err := s.hydrator.retainRootsForBackups(ctx, move, catalog.RequireRestore(restore)); err != nil {
		return err
	}
	if move.State == registry.Hydrating {
		pin := newImportPin(move, move.Root)
		move.Pins, steps = []id.Pin{pin.ID}, append(steps, catalog.AddPin(pin))
	}
	_, err := s.Catalog.CreateVolume(ctx, record, append(steps, s.replaceMove(restore, move))...)
	return err
}

// markUnconfirmed edits the record of a volume that a replay creates. It gets its name back once it is confirmed.
func markUnconfirmed(record *catalog.Volume, restore catalog.Restore) {
	record.Name, record.ClaimedName = formatRecoveredName(record.Name, id.Move(record.ID)), record.Name
	record.Leaving, record.Epoch = catalog.UnconfirmedMove, restore.GetEpoch()
	record.MarkLostWrites(restore.Time)
}
