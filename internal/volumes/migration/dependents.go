package migration

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// dependentsPollInterval is the shortest time between two searches for hydrations without dependents.
const dependentsPollInterval = 5 * time.Second

// dependents holds GC roots and open moves that may read through an incoming move.
// A new dependent derives from an existing one, so a move without any never gets one.
type dependents struct {
	catalog.Roots
	moves []registry.Move
}

// listDependents returns the dependents of all moves.
func (s *hydrator) listDependents(ctx context.Context) (dependents, error) {
	// A move with catalog.PinAllBlocks has no pin of its root. So the moves are read first.
	moves, movesErr := s.Registry.ListMoves(ctx, false)
	roots, rootsErr := s.Catalog.ListRoots(ctx)
	return dependents{Roots: roots, moves: moves}, errors.Join(movesErr, rootsErr)
}

// selectForMove returns the dependents of move without its own pins, heat maps and roots that a standby is copying, and the steps that unpin the last two.
func (d dependents) selectForMove(move registry.Move) (selected dependents, unpinSteps []catalog.Option) {
	selected.Roots = catalog.Roots{Volumes: slices.Clone(d.Volumes), Pins: slices.Clone(d.Pins), Snapshots: slices.Clone(d.Snapshots)}.SelectImporting(move.ID)
	selected.Pins = slices.DeleteFunc(selected.Pins, func(pin catalog.Pin) bool {
		isOptional := pin.Purpose == catalog.PinHeat || pin.Purpose == catalog.PinStandbySource
		if isOptional {
			unpinSteps = append(unpinSteps, catalog.DeletePin(pin.ID))
		}
		return isOptional || slices.Contains(move.Pins, pin.ID)
	})
	for _, later := range d.moves {
		if later.State.NeedsSource() && slices.Contains(later.Imports, move.ID) {
			selected.moves = append(selected.moves, later)
		}
	}
	return selected, unpinSteps
}

func (d dependents) isEmpty() bool {
	return len(d.Volumes)+len(d.Snapshots)+len(d.Pins)+len(d.moves) == 0
}

func (s *hydrator) endUnneededHydrationsPeriodically(ctx context.Context) error {
	failureLog := rate.Sometimes{Interval: failureLogInterval}
	for moveCount := 0; retry.Sleep(ctx, max(dependentsPollInterval, time.Duration(moveCount)*pollTimePerMove)) == nil; {
		open, _ := s.Registry.ListCachedMoves()
		if moveCount = len(open); !s.isCoordinator() {
			continue
		}
		if err := s.endUnneededHydrations(ctx, open); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { s.Logger.Warn("cannot check which hydrations are still needed", "error", err) })
		}
	}
	return nil
}

// endUnneededHydrations releases the sources of the incoming moves in open that have no dependent.
func (s *hydrator) endUnneededHydrations(ctx context.Context, open []registry.Move) (err error) {
	candidates := slices.DeleteFunc(open, func(move registry.Move) bool {
		if move.Direction != registry.Incoming || move.State != registry.Hydrating || s.mayHaveImportedVolume(ctx, move) {
			return true
		}
		// This is the only step that derives a root from the move's own pin, so it precedes the listing.
		retainErr := s.retainImportForBackups(ctx, move)
		err = errors.Join(err, retainErr)
		return retainErr != nil
	})
	if len(candidates) == 0 {
		return err
	}
	restore, restoreErr := s.Catalog.GetRestore(ctx)
	all, listErr := s.listDependents(ctx)
	if restoreErr != nil || listErr != nil || restore.IsUnconfirmed { // A replay may add dependents.
		return errors.Join(err, restoreErr, listErr)
	}
	for _, move := range candidates {
		if selected, steps := all.selectForMove(move); selected.isEmpty() {
			_, updateErr := s.Registry.UpdateMove(ctx, move.ID, func(move *registry.Move) error {
				move.IsIncomplete = true
				return newTransition(registry.Releasing, registry.Hydrating)(move)
			}, append(steps, catalog.RequireRestore(restore))...)
			err = errors.Join(err, updateErr)
		}
	}
	return err
}

// mayHaveImportedVolume returns false only if the volume that move has created is purged or has left.
func (s *hydrator) mayHaveImportedVolume(ctx context.Context, move registry.Move) bool {
	record, err := s.Catalog.GetVolume(ctx, move.Volume)
	return !record.Root.IsZero() || err != nil && !errors.Is(err, catalog.ErrNotFound)
}
