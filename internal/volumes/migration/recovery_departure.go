package migration

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// replayDeparture brings an outgoing move to its recorded stage. isWaiting has the moves that are not replayed yet.
func (s *replayer) replayDeparture(ctx context.Context, restore catalog.Restore, lost lostMove, isWaiting map[id.Move]bool) error {
	if lost.Stage < handover.StageImported {
		return s.closeUnimportedMove(ctx, restore, lost)
	}
	move := &lost.Move
	move.ImportedAt, move.Reason = cmp.Or(move.ImportedAt, move.StartedAt, restore.Time), ""
	// The backup may have the volume under its own ID, with other snapshots.
	departedID := id.Volume(derivePinID(move.ID, "departed "+restore.Time.String()))
	isAbandoned := slices.Contains(restore.DestroyedPeers, move.Peer) // AbandonMoves then recovers the volume at its cut-over.
	if lost.Stage == handover.StageReleased || lost.isPeerGone && !isAbandoned {
		move.IsIncomplete = move.IsIncomplete || lost.Stage != handover.StageReleased
		move.State, move.EndedAt, lost.Stage = registry.Completed, restore.Time, handover.StageReleased
		if err := s.removeSnapshots(ctx, departedID, s.Registry.RequireNoImport(move.ID)); err != nil { // An earlier attempt may have staged them.
			return err
		}
		return s.storeReplayedMove(ctx, restore, lost)
	}
	manifest, err := s.loadLostManifest(ctx, lost)
	if err != nil {
		return err
	}
	move.State, move.Volume = registry.Hydrating, departedID
	pins := []catalog.Pin{{Volume: departedID, Purpose: catalog.PinAllBlocks}} // An earlier release may have kept no manifest.
	if manifest != nil {
		move.Departed, move.Imports = new(manifest.Volume), manifest.Volume.Imports
		move.Departed.ChangeID(departedID)
		heatPin := catalog.NewHeatPin(departedID, move.HeatRoot, move.Imports)
		heatPin.Purpose = catalog.PinMove
		pins = []catalog.Pin{newSourcePin(*move, 0, manifest.Volume.Root), heatPin}
	}
	// The move would report the blocks of such an import as absent.
	if index := slices.IndexFunc(move.Imports, func(earlierID id.Move) bool { return isWaiting[earlierID] }); index >= 0 {
		return fmt.Errorf("%w: move %s reads through move %s, which is not replayed yet", ErrWrongState, move.ID, move.Imports[index])
	}
	if manifest != nil {
		if err := s.storeSnapshots(ctx, departedID, manifest.Snapshots, move.Imports, s.Registry.RequireNoImport(move.ID)); err != nil {
			return err
		}
	}
	var steps []catalog.Option
	for _, pin := range pins {
		pin.ID = id.NewRandom[id.Pin]()
		move.Pins, steps = append(move.Pins, pin.ID), append(steps, catalog.AddPin(pin))
	}
	return s.storeReplayedMove(ctx, restore, lost, steps...)
}
