package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/handover"
	"github.com/varve-storage/varve/internal/volumes/migration/hydration"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

const (
	// offerPollInterval is how often the destination asks about a move that the source may be unable to finish.
	offerPollInterval = 2 * time.Second
	// releaseTimeout is how long a silent source delays reporting volumes as hydrated.
	releaseTimeout = 2 * time.Second
	// commandPollInterval is how often the end of a hydration looks for the end of a clone, restore or snapshot.
	commandPollInterval = 200 * time.Millisecond
	// lossPollInterval precedes each check of a hydration's own blocks.
	lossPollInterval = 5 * time.Second
)

// hydrator pulls the blocks of the incoming moves, and releases their sources.
type hydrator struct {
	*core
	destination *destination
	config      hydration.Config
}

// warmUntilDecided copies the hot set. It also decides the move if the source has sealed or aborted it without saying so.
func (s *hydrator) warmUntilDecided(ctx context.Context, move registry.Move) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { _ = s.Gateway.OpenConnections(ctx, move.ID) })
	tasks.Go(func() { _ = hydration.Warm(ctx, s.config, move) }) // The progress has the failure.
	for wasSealed := false; ; {
		if err := retry.Sleep(ctx, offerPollInterval); err != nil {
			return err
		}
		current, err := callPeer[offer](ctx, s.core, move.Peer, offerMethod, move.ID)
		switch {
		case errors.Is(err, registry.ErrUnknownMove), errors.Is(err, registry.ErrNotPaired), current.State == registry.Aborted, current.State.IsImported():
			_, err = s.destination.refuseMove(ctx, move.Peer, move.ID, "the source no longer offers the volume")
			return err
		case err != nil:
			return err
		case current.Volume != nil && wasSealed:
			_, err = s.destination.handleImport(ctx, move.Peer, current)
			return err
		}
		wasSealed = current.Volume != nil
	}
}

func (s *hydrator) hydrateMove(ctx context.Context, move registry.Move) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { _ = s.Gateway.OpenConnections(ctx, move.ID) })
	if err := cmp.Or(s.retainImportForBackups(ctx, move), s.saveOutcome(ctx, move, handover.StageImported)); err != nil {
		return err
	}
	if s.Disabled.Hydration {
		<-ctx.Done()
	}
	defect.PauseAt(ctx, defect.PointMoveHydrating)
	current, roots, err := s.listHydrationRoots(ctx, move)
	if err != nil {
		return errors.Join(err, s.saveHydrationFailure(ctx, move, err))
	}
	if err := hydration.Hydrate(ctx, s.config, current, roots); err != nil {
		return err
	}
	if err := s.waitUntilBlocksAreChecked(ctx, current, roots); err != nil {
		return err
	}
	defect.PauseAt(ctx, defect.PointMoveHydrated)
	_, err = s.Registry.UpdateMove(ctx, move.ID, newTransition(registry.Releasing, registry.Hydrating))
	return err
}

// waitUntilBlocksAreChecked returns once the pool has checked its losses, or this node has checked the blocks of move.
// The former covers all moves, and so waits for any source that is unreachable.
func (s *hydrator) waitUntilBlocksAreChecked(ctx context.Context, move registry.Move, roots []block.Hash) error {
	if s.WaitUntilLossesAreChecked == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var ownCheck sync.WaitGroup
	isComplete := false
	ownCheck.Go(func() {
		for s.GetLossRevision != nil && !isComplete && retry.Sleep(ctx, lossPollInterval) == nil {
			if isComplete = s.restoreLostBlocks(ctx, move, roots); isComplete {
				cancel()
			}
		}
	})
	err := s.WaitUntilLossesAreChecked(ctx)
	cancel()
	if ownCheck.Wait(); isComplete {
		return nil
	}
	return err
}

// restoreLostBlocks reports whether every block of move has had three copies since the last loss in the pool.
func (s *hydrator) restoreLostBlocks(ctx context.Context, move registry.Move, roots []block.Hash) bool {
	revisionBefore, isSettled, err := s.GetLossRevision(ctx)
	if err != nil || !isSettled || hydration.RepeatWalk(ctx, s.config, move, roots) != nil {
		return false
	}
	revisionAfter, _, err := s.GetLossRevision(ctx)
	return err == nil && revisionAfter == revisionBefore
}

// saveHydrationFailure records why a hydration could not start. Its next progress clears that.
func (s *hydrator) saveHydrationFailure(ctx context.Context, move registry.Move, cause error) error {
	progress, err := s.Registry.GetProgress(ctx, move.ID)
	if err != nil || progress.Failure != "" {
		return err
	}
	progress.Failure, progress.BlocksPerSecond, progress.BytesPerSecond = cause.Error(), 0, 0
	return s.Registry.SaveProgress(ctx, move, progress)
}

// releaseSource tells the source first, so that its space is collectable when a volume shows as hydrated.
func (s *hydrator) releaseSource(ctx context.Context, move registry.Move) error {
	defect.PauseAt(ctx, defect.PointMoveReleasing)
	if err := s.saveOutcome(ctx, move, handover.StageReleased); err != nil {
		return err
	}
	sendRelease := func(ctx context.Context) error {
		if move.IsSourceReleased { // A restored source may have an aborted record, whose release it refuses.
			return nil
		}
		_, err := callPeer[struct{}](ctx, s.core, move.Peer, releaseMethod, move.ID)
		if errors.Is(err, registry.ErrNotPaired) || errors.Is(err, registry.ErrUnknownMove) {
			return nil // The source was unpaired or replaced.
		}
		return err
	}
	releaseContext, cancel := context.WithTimeout(ctx, releaseTimeout)
	releaseErr := sendRelease(releaseContext)
	cancel()
	if err := s.removeImport(ctx, move.ID); err != nil {
		return err
	}
	for releaseErr != nil {
		if err := retry.Sleep(ctx, releaseTimeout); err != nil {
			return err
		}
		releaseErr = sendRelease(ctx)
	}
	return s.completeMove(ctx, move)
}

// removeImport removes a move from the imports of all volumes and snapshots. It
// repeats until no command is left that could copy the import from its pin to a new record.
func (s *hydrator) removeImport(ctx context.Context, moveID id.Move) error {
	for {
		roots, err := s.Catalog.ListLiveRoots(ctx)
		if err != nil {
			return err
		}
		roots = roots.SelectImporting(moveID)
		changeCount, err := s.removeImportFromRoots(ctx, moveID, roots)
		if err != nil && !errors.Is(err, catalog.ErrNotFound) {
			return err
		}
		if slices.ContainsFunc(roots.Pins, mayCopyImports) {
			_ = retry.Sleep(ctx, commandPollInterval) // The next listing fails if ctx has ended.
		} else if changeCount == 0 {
			return nil
		}
	}
}

// mayCopyImports reports whether pin belongs to a command that stores pin.Imports in a volume or snapshot.
func mayCopyImports(pin catalog.Pin) bool {
	return pin.Purpose == catalog.PinClone || pin.Purpose == catalog.PinRestore || pin.Purpose == catalog.PinSnapshot
}

func (s *hydrator) removeImportFromRoots(ctx context.Context, moveID id.Move, roots catalog.Roots) (changeCount int, err error) {
	removeMove := func(imports *[]id.Move) error {
		*imports = slices.DeleteFunc(*imports, func(other id.Move) bool { return other == moveID })
		return nil
	}
	snapshotsErr := runConcurrently(roots.Snapshots, func(snapshot catalog.Snapshot) error {
		return s.Catalog.UpdateSnapshot(ctx, snapshot.Volume, snapshot.Name, func(snapshot *catalog.Snapshot) error { return removeMove(&snapshot.Imports) })
	})
	_, volumesErr := mapConcurrently(roots.Volumes, func(record catalog.Volume) (catalog.Volume, error) {
		return s.Catalog.UpdateVolume(ctx, record, func(record *catalog.Volume) error { return removeMove(&record.Imports) })
	})
	return len(roots.Snapshots) + len(roots.Volumes), errors.Join(snapshotsErr, volumesErr)
}
