package gc

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestErasureWarnsOfEachRootThatAPurgeDoesNotList(t *testing.T) {
	const liveID, purgedID, removedID = 1, 2, 3
	listProblems := func(roots catalog.Roots) []string {
		roots.Volumes = []catalog.Volume{{ID: liveID, Root: block.Hash{1}}, {ID: purgedID}}
		c := &cycle{erasure: erasure{requests: make([]catalog.ErasureRequest, 1)}}
		c.inspectRoots(roots)
		return c.report.Problems
	}
	for _, purpose := range []catalog.PinPurpose{"scrub", catalog.PinRead, catalog.PinClone, catalog.PinMove, catalog.PinImport} {
		require.Empty(t, listProblems(catalog.Roots{Pins: []catalog.Pin{{Volume: liveID, Purpose: purpose}}}), purpose)
		require.Len(t, listProblems(catalog.Roots{Pins: []catalog.Pin{{Volume: purgedID, Purpose: purpose}, {Volume: removedID, Purpose: purpose}}}), 1, purpose)
	}
	require.Len(t, listProblems(catalog.Roots{Snapshots: []catalog.Snapshot{{Volume: removedID}}}), 1)
	require.Empty(t, listProblems(catalog.Roots{
		Snapshots: []catalog.Snapshot{{Volume: purgedID}}, Pins: []catalog.Pin{{Volume: purgedID, Purpose: catalog.PinBackup}},
	}))
}

func (f *fixture) newErasingCycle() *cycle {
	_, err := f.Catalog.Transact(f.ctx, catalog.RequestErasure(0))
	require.NoError(f.t, err)
	return &cycle{config: f.getCollector("n0").config, isFullCompaction: true}
}

func (f *fixture) runErasure() (problems []string) {
	report, err := f.newErasingCycle().run(f.ctx)
	require.NoError(f.t, err)
	return report.Problems
}

func (f *fixture) hasErasureRequest() bool {
	requests, err := f.Catalog.ListErasureRequests(f.ctx)
	require.NoError(f.t, err)
	return len(requests) > 0
}

func TestErasureWaitsForACopyThatRepairHasFetched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, current := newRepairingFixture(t)
		garbage := f.generateBlocks(1)
		pause, resume := context.WithTimeout(f.ctx, 5*time.Second)
		defer resume()
		handoff := &pausedHandoff{hash: garbage[0].Hash, owner: f.GetNode("n0").ListHolders(garbage[0].Hash)[0], resumed: pause.Done()}
		current.Store(handoff)
		f.putBlocks(garbage)
		time.Sleep(handoffDuration)
		require.True(t, handoff.wasPaused.Load())

		require.Empty(t, f.runErasure())
		time.Sleep(time.Minute)
		require.Zero(t, f.countCopies(garbage))
	})
}

// newFixtureWithSweepObserver returns a fixture in which n1 calls observe before each sweep of an erasure, with its number from 1.
func newFixtureWithSweepObserver(t *testing.T, observe func(f *fixture, round int32)) (f *fixture) {
	var roundCount atomic.Int32
	f = newFixture(t, func(config *Config) {
		if config.Self == "n1" {
			config.WaitForCopies = func(context.Context) error {
				time.Sleep(time.Second) // The other nodes have swept.
				observe(f, roundCount.Add(1))
				return nil
			}
		}
	})
	return f
}

func TestErasureSweepsUntilNoGarbageHasMoved(t *testing.T) {
	storeCopy := func(f *fixture, name id.Node, garbage []block.Block) {
		require.NoError(f.t, f.GetNode(name).Store.Put(f.ctx, garbage, 0, blockstore.PutOptions{}))
	}
	// In each of these, n2 receives the garbage from n1 after its own sweep and before that of n1.
	for name, finishTransfer := range map[string]func(*fixture, []blockstore.Entry){
		"comparison": func(*fixture, []blockstore.Entry) {},
		"handoff": func(f *fixture, entries []blockstore.Entry) {
			f.getCollector("n1").ObserveDrop(entries)
			_, err := f.GetNode("n1").Store.DropIfStampAtMost(entries)
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				garbage, hasMoved := pooltest.GenerateBlocks(0, 1), false
				f := newFixtureWithSweepObserver(t, func(f *fixture, round int32) {
					if round == 2 {
						storeCopy(f, "n1", garbage)
						storeCopy(f, "n2", garbage)
						finishTransfer(f, []blockstore.Entry{{Hash: garbage[0].Hash}})
						hasMoved = true
					}
				})
				require.Empty(t, f.runErasure())
				require.True(t, hasMoved)
				require.Zero(t, f.countCopies(garbage))
				require.False(t, f.hasErasureRequest())
			})
		})
	}
}

func TestErasureWarnsOfACopyOnANodeThatIsNoHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixtureWithOptions(t, pooltest.ClusterOptions{NodeCount: 6})
		garbage := f.generateBlocks(1)
		for _, node := range f.ListNodes() {
			if !slices.Contains(node.ListHolders(garbage[0].Hash), node.Name) {
				require.NoError(t, node.Store.Put(f.ctx, garbage, 0, blockstore.PutOptions{}))
			}
		}
		require.Contains(t, f.runErasure(), "repair or rebalancing is moving blocks, which may include purged data; run `varve cluster gc` again when no partition is pending")
		require.Equal(t, 1, f.countCopies(garbage))
		require.True(t, f.hasErasureRequest())
	})
}

func TestErasureWarnsOfANodeThatCrashedAfterItsSweep(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		garbage := f.generateBlocks(20)
		f.putBlocks(garbage)
		c := f.newErasingCycle()
		steps := c.listSteps()
		f.runSteps(steps[:len(steps)-1]...)
		require.Zero(t, f.countCopies(garbage))
		f.restartNode("n1")
		f.runSteps(c.compactNodes)
		require.NotZero(t, f.countCopies(garbage))
		require.Contains(t, c.report.Problems, "node n1 may keep purged data in its files; run `varve cluster gc` again when it takes part")
		require.True(t, f.hasErasureRequest())

		require.Empty(t, f.runErasure())
		require.Zero(t, f.countCopies(garbage))
	})
}
