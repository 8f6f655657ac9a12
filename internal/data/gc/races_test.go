package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// party is an operation that races with the collector. check returns the violation, if any.
type party struct {
	steps []step
	check func() error
}

// listSchedules returns every non-decreasing sequence of stepCount positions from 0 to lastPosition.
func listSchedules(stepCount, lastPosition int) [][]int {
	if stepCount == 0 {
		return [][]int{nil}
	}
	var schedules [][]int
	for position := range lastPosition + 1 {
		for _, prefix := range listSchedules(stepCount-1, position) {
			schedules = append(schedules, append(slices.Clone(prefix), position))
		}
	}
	return schedules
}

// interleaveWithCycles runs a new party in every interleaving with two whole cycles, and returns the first violation.
func interleaveWithCycles(f *fixture, newParty func(*fixture) party) error {
	listCycleSteps := func() []step {
		// Beginning the sessions and compacting change nothing that a party can observe.
		steps := f.newCycle().listSteps()
		beginAndMark := func(ctx context.Context) error { return errors.Join(steps[3](ctx), steps[4](ctx)) }
		return []step{steps[0], steps[1], steps[2], beginAndMark, steps[5]}
	}
	for _, schedule := range listSchedules(len(newParty(f).steps), 2*len(listCycleSteps())) {
		f.removeVolumes()
		concurrent, steps := newParty(f), append(listCycleSteps(), listCycleSteps()...)
		for i, position := range slices.Backward(schedule) {
			steps = slices.Insert(steps, position, concurrent.steps[i])
		}
		for _, runStep := range append(steps, func(context.Context) error { return concurrent.check() }) {
			if err := runStep(f.ctx); err != nil {
				return fmt.Errorf("party steps before cycle steps %v: %w", schedule, err)
			}
		}
	}
	return nil
}

// raceDeduplicatingPublish publishes blocks that already exist as garbage.
func raceDeduplicatingPublish(t *testing.T) error {
	outcomes := map[bool]int{}
	err := interleaveWithCycles(newFixture(t), func(f *fixture) party {
		blocks, volume := f.generateBlocks(2), f.createVolume()
		f.putBlocks(blocks)
		var generation id.Generation
		var isPublished bool
		readGeneration := func(ctx context.Context) error {
			state, err := f.Catalog.GetGCState(ctx)
			generation = state.Generation
			return err
		}
		putBlocks := func(ctx context.Context) (err error) {
			for i, b := range blocks {
				for _, owner := range f.GetNode("n0").ListHolders(b.Hash)[:3] {
					err = errors.Join(err, f.GetNode(owner).Store.Put(ctx, blocks[i:i+1], generation, blockstore.PutOptions{}))
				}
			}
			return err
		}
		publishRoot := func(context.Context) error {
			update, err := f.prepareChange(volume.Root, makeWrite(10, blocks))
			require.NoError(t, err)
			err = f.publishUpdate(volume, update, catalog.RequireFloorAtMost(generation))
			if isPublished = err == nil; errors.Is(err, catalog.ErrBelowFloor) {
				return nil
			}
			return err
		}
		return party{steps: []step{readGeneration, putBlocks, publishRoot}, check: func() error {
			if outcomes[isPublished]++; !isPublished {
				return nil
			}
			return errors.Join(f.checkImage(volume.Root, 10, blocks), f.checkCopies(blocks))
		}}
	})
	require.True(t, err != nil || len(outcomes) == 2, "some publishes must succeed and some be refused")
	return err
}

func raceRestore(t *testing.T) error { return raceAtRetentionEdge(t, false) }

func raceClone(t *testing.T) error { return raceAtRetentionEdge(t, true) }

// raceAtRetentionEdge revives an instant that retention trims right after it was pinned.
func raceAtRetentionEdge(t *testing.T, isClone bool) error {
	return interleaveWithCycles(newFixture(t), func(f *fixture) party {
		expiring := f.generateBlocks(1)
		source := f.createVolume(expiring, f.generateBlocks(1))
		target := source
		if isClone {
			target = f.createVolume()
		}
		var pin catalog.Pin
		var update *timeindex.Update
		pinAndTrim := func(ctx context.Context) (err error) {
			pin, _, err = f.Catalog.PinVolume(ctx, catalog.Pin{Volume: source.ID, Purpose: catalog.PinRestore})
			f.publishChange(source, timeindex.Change{TrimBefore: 25})
			return err
		}
		putPages := func(context.Context) error {
			view, err := f.openView(pin.Root, 10)
			if err == nil {
				update, err = f.prepareChange(target.Root, timeindex.Change{Time: 30, RestoreTo: view})
			}
			return err
		}
		publishRoot := func(ctx context.Context) error {
			for {
				err := f.publishUpdate(target, update, catalog.RequirePin(pin.ID), catalog.DeletePin(pin.ID))
				if !errors.Is(err, catalog.ErrBelowFloor) {
					return err
				}
				if err := putPages(ctx); err != nil {
					return err
				}
			}
		}
		return party{steps: []step{pinAndTrim, putPages, publishRoot}, check: func() error {
			return errors.Join(f.checkImage(target.Root, 30, expiring), f.checkCopies(expiring))
		}}
	})
}

// raceHandoff moves an old garbage copy from a spare to an owner. In the meantime a
// writer deduplicates onto the spare's copy, which is then one of its three.
func raceHandoff(t *testing.T) error {
	return interleaveWithCycles(newFixture(t), func(f *fixture) party {
		blocks, volume := f.generateBlocks(1), f.createVolume()
		var stores []*blockstore.Store
		for _, holder := range f.GetNode("n0").ListHolders(blocks[0].Hash)[:4] {
			stores = append(stores, f.GetNode(holder).Store)
		}
		owners, spare := stores[:3], stores[3]
		putOn := func(targets []*blockstore.Store, stamp id.Generation) {
			for _, store := range targets {
				require.NoError(t, store.Put(f.ctx, blocks, stamp, blockstore.PutOptions{}))
			}
		}
		putOn(stores[3:], 0)
		copyToOwners := func(context.Context) error { putOn(owners, 0); return nil }
		writeWithoutFirstOwner := func(ctx context.Context) error {
			state, err := f.Catalog.GetGCState(ctx)
			putOn(stores[1:], state.Generation)
			f.publishChange(volume, makeWrite(10, blocks))
			return err
		}
		dropCopy := func(context.Context) error {
			_, err := spare.DropIfStampAtMost([]blockstore.Entry{{Hash: blocks[0].Hash}})
			return err
		}
		return party{steps: []step{copyToOwners, writeWithoutFirstOwner, dropCopy}, check: func() error { return f.checkCopies(blocks) }}
	})
}
