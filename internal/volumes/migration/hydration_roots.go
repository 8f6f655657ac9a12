package migration

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

// derivePinID returns the same ID in every repetition of a step of a move.
func derivePinID(moveID id.Move, label string) id.Pin {
	return id.Pin(xxhash.Sum64String(moveID.String() + label))
}

// listHydrationRoots returns the current record of an incoming move, and the roots to store besides its own.
func (s *hydrator) listHydrationRoots(ctx context.Context, move registry.Move) (registry.Move, []block.Hash, error) {
	snapshots, listErr := s.destination.listSourceSnapshots(ctx, move)
	// A restored source sets RestoreTime before it can return an incomplete list.
	move, err := s.Registry.GetMove(ctx, move.ID)
	if err != nil || move.RestoreTime == 0 {
		return move, listSnapshotRoots(snapshots), cmp.Or(err, listErr)
	}
	// The source may have forgotten snapshots, released the move or ceased to exist, and the imported heat map may be
	// collected in both clusters. So the hydration covers every root here that may need the source.
	move.HeatRoot, move.HasLocalRoot = block.Hash{}, false
	local, err := s.pinAndListImportingRoots(ctx, move.ID)
	roots := listSnapshotRoots(slices.Concat(snapshots, local.Snapshots))
	for _, pin := range local.Pins {
		if pin.Root != move.Root && !slices.Contains(roots, pin.Root) {
			roots = append(roots, pin.Root)
		}
	}
	return move, roots, err
}

// listSnapshotRoots orders the roots by time, because a walk costs only the difference from the previous root.
func listSnapshotRoots(snapshots []catalog.Snapshot) []block.Hash {
	slices.SortStableFunc(snapshots, func(a, b catalog.Snapshot) int { return cmp.Compare(b.Time, a.Time) })
	roots := make([]block.Hash, len(snapshots))
	for index, snapshot := range snapshots {
		roots[index] = snapshot.Root
	}
	return slices.Compact(roots)
}

// pinAndListImportingRoots returns the snapshots and pins that read through a move. They include a new pin of each such volume.
func (s *hydrator) pinAndListImportingRoots(ctx context.Context, moveID id.Move) (catalog.Roots, error) {
	roots, err := s.Catalog.ListRoots(ctx)
	roots = roots.SelectImporting(moveID)
	volumePins, pinErr := mapConcurrently(roots.Volumes, func(record catalog.Volume) (catalog.Pin, error) {
		pin := catalog.Pin{ID: derivePinID(moveID, record.ID.String()), Volume: record.ID, Purpose: catalog.PinImport}
		_, err := s.Catalog.Transact(ctx,
			catalog.RequireVolume(record, func(current catalog.Volume) error {
				pin.Root, pin.Imports = current.Root, current.Imports
				return nil
			}),
			func(tx *catalog.Transaction) error { return catalog.SetPin(pin)(tx) },
			s.Registry.ChangeMove(moveID, func(move *registry.Move) error {
				if !slices.Contains(move.Pins, pin.ID) {
					move.Pins = append(move.Pins, pin.ID)
				}
				return requireState(move, registry.Hydrating)
			}))
		return pin, err
	})
	// The pins of an earlier attempt were just replaced.
	roots.Pins = append(slices.DeleteFunc(roots.Pins, func(pin catalog.Pin) bool { return pin.Purpose == catalog.PinImport }), volumePins...)
	return roots, errors.Join(err, pinErr)
}

// retainImportForBackups adds the imported roots to the newest backup. A catalog
// that is restored to before the import can then repeat it, although the source was released.
func (s *hydrator) retainImportForBackups(ctx context.Context, move registry.Move) error {
	backupTimes, err := s.Catalog.GetBackupTimes(ctx)
	if err != nil || backupTimes.Earliest > move.ImportedAt && !s.mayHaveImportedVolume(ctx, move) {
		return err
	}
	return s.retainRootsForBackups(ctx, move, catalog.RequirePin(move.Pins[0]))
}

// retainRootsForBackups pins move.Root and the snapshots of move.Volume. requireRetained must fail once move.Root can be collected.
func (s *hydrator) retainRootsForBackups(ctx context.Context, move registry.Move, requireRetained catalog.Option) error {
	backupTimes, err := s.Catalog.GetBackupTimes(ctx)
	if err != nil || backupTimes.Latest == 0 {
		return err
	}
	retainRoot := func(root block.Hash, requireRoot catalog.Option) error {
		_, err := s.Catalog.Transact(ctx, requireRoot, catalog.AddPin(catalog.Pin{
			ID: derivePinID(move.ID, root.String()), Root: root, Volume: move.Volume, Imports: []id.Move{move.ID}, Purpose: catalog.PinBackup, BackupTime: backupTimes.Latest,
		}))
		if errors.Is(err, catalog.ErrExists) {
			return nil
		}
		return err
	}
	snapshots, err := s.Catalog.ListSnapshots(ctx, move.Volume)
	return errors.Join(err, retainRoot(move.Root, requireRetained),
		runConcurrently(snapshots, func(snapshot catalog.Snapshot) error {
			return retainRoot(snapshot.Root, catalog.RequireSnapshot(snapshot))
		}))
}
