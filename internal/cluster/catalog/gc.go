package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
)

const gcStateKey = "current"

// GCState is the garbage collector's position. Both fields start at zero and never decrease.
type GCState struct {
	// Generation is the stamp of new puts.
	Generation id.Generation
	// Floor is the lowest generation whose puts a new root may name.
	Floor id.Generation
}

// Roots is everything that the garbage collector must retain, read at one revision.
type Roots struct {
	Volumes   []Volume
	Pins      []Pin
	Snapshots []Snapshot
}

// GetSweepLimit returns the lowest stamp that the cycle of generation must not delete.
func (r Roots) GetSweepLimit(generation id.Generation) id.Generation {
	for _, pin := range r.Pins {
		if pin.Purpose == PinAllBlocks {
			return 0
		}
		if pin.GCHold != nil {
			generation = min(generation, pin.GCHold.Generation)
		}
	}
	for _, volume := range r.Volumes {
		if volume.GCHold != nil && !defect.IsEnabled(defect.IgnoreGCHolds) {
			generation = min(generation, volume.GCHold.Generation)
		}
	}
	return generation
}

// SelectImporting returns the roots that read through a move. It overwrites r.
func (r Roots) SelectImporting(moveID id.Move) Roots {
	return Roots{
		Volumes:   slices.DeleteFunc(r.Volumes, func(volume Volume) bool { return !slices.Contains(volume.Imports, moveID) }),
		Pins:      slices.DeleteFunc(r.Pins, func(pin Pin) bool { return !slices.Contains(pin.Imports, moveID) }),
		Snapshots: slices.DeleteFunc(r.Snapshots, func(snapshot Snapshot) bool { return !slices.Contains(snapshot.Imports, moveID) }),
	}
}

// GetGCState returns the current GC state.
func (c *Catalog) GetGCState(ctx context.Context) (GCState, error) {
	record, err := c.gcState.Get(ctx, gcStateKey)
	if errors.Is(err, ErrNotFound) {
		return GCState{}, nil
	}
	return record.Value, err
}

// RaiseGeneration increases the generation by at least one. No two calls return the same generation.
// It returns ErrOwnershipUnconfirmed while Restore.IsUnconfirmed is set.
func (c *Catalog) RaiseGeneration(ctx context.Context, options ...Option) (GCState, error) {
	options = append([]Option{requireConfirmedOwnership}, options...)
	record, err := c.gcState.Update(ctx, gcStateKey, func(state *GCState, _ bool) error {
		state.Generation++
		return nil
	}, options...)
	return record.Value, err
}

// RaiseFloor raises the floor to at least floor, which must not exceed the generation.
func (c *Catalog) RaiseFloor(ctx context.Context, floor id.Generation, options ...Option) (GCState, error) {
	record, err := c.gcState.Update(ctx, gcStateKey, func(state *GCState, _ bool) error {
		if floor > state.Generation {
			return fmt.Errorf("GC floor %d exceeds generation %d", floor, state.Generation)
		}
		state.Floor = max(state.Floor, floor)
		return nil
	}, options...)
	return record.Value, err
}

// AnnounceSweep raises the result of GetGCRevision. A cycle calls it after it has read its roots, and before it deletes a block.
func (c *Catalog) AnnounceSweep(ctx context.Context) error {
	_, err := c.RaiseFloor(ctx, 0)
	return err
}

// GetGCRevision returns the revision of the GC state. While that is unchanged, no cycle deletes a block of a root
// that was listed after the call, even if the root is no longer retained.
func (c *Catalog) GetGCRevision(ctx context.Context) (id.Revision, error) {
	record, err := c.gcState.Get(ctx, gcStateKey)
	if errors.Is(err, ErrNotFound) {
		return 0, nil
	}
	return record.Revision, err
}

// ReadGCRevision is GetGCRevision within tx.
func ReadGCRevision(tx *Transaction) (id.Revision, error) {
	record, _, err := tx.catalog.gcState.Read(tx, gcStateKey)
	return record.Revision, err
}

// WatchGCState calls observe with the GC state, at once and after changes. It returns
// as Collection.Watch does.
func (c *Catalog) WatchGCState(ctx context.Context, observe func(GCState)) error {
	return c.gcState.Watch(ctx, gcStateKey, func(records map[string]Record[GCState]) {
		observe(records[gcStateKey].Value)
	})
}

// RequireFloorAtMost fails the transaction with ErrBelowFloor if the floor exceeds generation.
func RequireFloorAtMost(generation id.Generation) Option {
	return func(tx *Transaction) error {
		c := tx.catalog
		if cached := c.cachedGCState.Load(); cached != nil {
			if err := c.gcState.assumeRecord(tx, *cached); err != nil {
				return err
			}
		}
		record, _, err := c.gcState.Read(tx, gcStateKey)
		if err != nil {
			return err
		}
		c.cachedGCState.Store(&record)
		if record.Value.Floor > generation && !defect.IsEnabled(defect.SkipFloorCheck) {
			return fmt.Errorf("%w: generation %d, floor %d", ErrBelowFloor, generation, record.Value.Floor)
		}
		return nil
	}
}

// ListRoots reads all volumes, pins, snapshots and roots of backups at one revision, which is not
// older than any commit that preceded the call, and at which no backup is in progress.
func (c *Catalog) ListRoots(ctx context.Context) (Roots, error) {
	ctx = requireConfirmation(ctx)
	for {
		sets, revision, err := c.listSettledRootSets(ctx)
		if err != nil {
			return Roots{}, err
		}
		roots, rootsErr := c.readRoots(ctx, revision)
		roots.Pins, err = c.appendRootSets(ctx, roots.Pins, sets, revision)
		if err = errors.Join(rootsErr, err); !errors.Is(err, ErrCompacted) {
			return roots, err
		}
	}
}

// ListLiveRoots is ListRoots for a caller that needs no roots of backups.
func (c *Catalog) ListLiveRoots(ctx context.Context) (Roots, error) {
	for {
		if roots, err := c.readRoots(ctx, 0); !errors.Is(err, ErrCompacted) {
			return roots, err
		}
	}
}

// readRoots reads at revision or, if that is zero, at the newest one.
func (c *Catalog) readRoots(ctx context.Context, revision id.Revision) (Roots, error) {
	volumes, revision, err := c.volumes.listAtRevision(ctx, "", revision)
	if err != nil {
		return Roots{}, err
	}
	pins, _, pinsErr := c.pins.listAtRevision(ctx, "", revision)
	snapshots, _, snapshotsErr := c.snapshots.listAtRevision(ctx, "", revision)
	return Roots{Volumes: convertVolumes(volumes), Pins: collectValues(pins), Snapshots: collectValues(snapshots)}, errors.Join(pinsErr, snapshotsErr)
}
