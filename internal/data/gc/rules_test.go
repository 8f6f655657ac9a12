package gc

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// ruleScenarios return nil, or pool.ErrNotFound under each of their seeded defects.
var ruleScenarios = []struct {
	name    string
	run     func(*testing.T) error
	defects []defect.Name
}{
	{"deduplicating put and publish", raceDeduplicatingPublish,
		[]defect.Name{defect.SkipStampRaise, defect.SkipFloorRaise, defect.ReadRootsBeforeFloor, defect.SweepCurrentGeneration}},
	{"restore", raceRestore, []defect.Name{defect.IgnorePins, defect.SkipFloorRaise}},
	{"clone", raceClone, []defect.Name{defect.IgnorePins}},
	{"handoff", raceHandoff, []defect.Name{defect.SkipStampRecheck}},
	{"handoff by repair", raceRepairService, []defect.Name{defect.SkipStampRecheck, defect.DropDespiteNewerStamp}},
	{"restart", restartBeforeEachStep, []defect.Name{defect.SweepAfterRestart}},
	{"new holder", becomeHolderInMidCycle, []defect.Name{defect.SweepNewPartitions}},
	{"lost marks", loseMarksToOneHolder, []defect.Name{defect.SweepWithIncompleteMarks}},
	{"direct write", collectUnderHold, []defect.Name{defect.IgnoreGCHolds}},
	{"unreadable page", loseIndexPage, []defect.Name{defect.IgnoreUnreadablePage}},
}

func TestSafetyRulesHold(t *testing.T) {
	for _, scenario := range ruleScenarios {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			require.NotEmpty(t, scenario.defects)
			require.NoError(t, scenario.run(t))
		})
	}
}

// restartBeforeEachStep restarts a node, which then also receives a delayed begin request.
func restartBeforeEachStep(t *testing.T) (violation error) {
	f := newFixture(t)
	blocks := f.generateBlocks(40)
	f.createVolume(blocks)
	for position := range len(f.newCycle().listSteps()) {
		c := f.newCycle()
		f.runSteps(c.listSteps()[:position]...)
		f.restartNode("n3")
		if c.sessions != nil {
			request := beginRequest{Generation: c.report.Generation, SweepLimit: c.sweepLimit, TableVersion: 1}
			_, err := f.getCollector("n3").participant.handleBegin(f.ctx, "n0", request)
			require.NoError(t, err)
		}
		f.runSteps(c.listSteps()[position:]...)
		violation = errors.Join(violation, f.checkCopies(blocks))
	}
	return violation
}

func becomeHolderInMidCycle(t *testing.T) error {
	f := newFixture(t)
	for _, name := range []id.Node{"n5", "n6", "n7"} {
		f.StartNode(name, nil)
	}
	f.waitForTables(func(table *placement.Table) bool { return len(table.GetNodes()) == 8 })
	blocks := f.generateBlocks(200)
	f.createVolume(blocks)
	c := f.newCycle()
	f.runSteps(c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions, c.markShards)

	holder := f.GetNode("n7")
	require.Less(t, len(holder.Tables.GetTable().ListPartitions("n7")), 16)
	for _, name := range []id.Node{"n1", "n2", "n3"} {
		f.Members.SetState(name, membership.Draining)
	}
	f.waitForTables(func(table *placement.Table) bool { return len(table.ListPartitions("n7")) == 16 })
	require.NoError(t, holder.Store.Put(f.ctx, blocks, 0, blockstore.PutOptions{}))
	f.runSteps(c.sweepNodes)
	for _, b := range blocks {
		if _, err := holder.Store.GetEntry(b.Hash); err != nil {
			return errors.Join(pool.ErrNotFound, err)
		}
	}
	return nil
}

func loseMarksToOneHolder(t *testing.T) error {
	f := newFixture(t)
	blocks := f.generateBlocks(40)
	f.createVolume(blocks)
	c := f.newCycle()
	f.runSteps(c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions)
	holder := f.getCollector("n3").participant
	begun := holder.getCurrentSession()
	setSession := func(current *session) {
		holder.mutex.Lock()
		defer holder.mutex.Unlock()
		holder.current = current
	}
	setSession(nil) // n3 refuses marks, as if they were lost on the way.
	c.shards = c.rootGroups
	require.NoError(t, c.markShard(f.ctx, "n1", 0))
	setSession(begun)
	f.runSteps(c.sweepNodes)
	return f.checkCopies(blocks)
}

func loseIndexPage(t *testing.T) error {
	f := newFixture(t)
	blocks := f.generateBlocks(30)
	f.createVolume(blocks[:10])
	lostPage := f.createVolume(blocks[10:20]).Root
	for _, node := range f.ListNodes() {
		_, err := node.Store.DropIfStampAtMost([]blockstore.Entry{{Hash: lostPage}})
		require.NoError(t, err)
	}
	f.putBlocks(blocks[20:])
	if _, err := f.getCollector("n0").Collect(f.ctx, ""); err != nil {
		require.ErrorIs(t, err, ErrUnreadableIndex)
		report, err := GetLastReport(f.ctx, f.Catalog)
		require.NoError(t, err)
		require.NotEmpty(t, report.Failure)
		require.NoError(t, f.checkCopies(blocks[20:]), "garbage must remain too")
	}
	return f.checkCopies(blocks[:20])
}

// collectUnderHold also requires that a GC hold keeps no older block.
func collectUnderHold(t *testing.T) error {
	f := newFixture(t)
	volume, garbage, direct := f.createVolume(f.generateBlocks(1)), f.generateBlocks(10), f.generateBlocks(10)
	f.putBlocks(garbage)
	f.runSteps(f.newCycle().raiseGeneration)
	require.NoError(t, f.getClient().RefreshGeneration(f.ctx))
	hold := &catalog.GCHold{Generation: f.putBlocks(direct)}
	_, err := f.Catalog.UpdateVolume(f.ctx, *volume, func(volume *catalog.Volume) error {
		volume.GCHold = hold
		return nil
	})
	require.NoError(t, err)
	f.runCycle()
	require.Zero(t, f.countCopies(garbage))
	return f.checkCopies(direct)
}

func TestCycleRaisesTheGCRevisionAfterItsFloor(t *testing.T) {
	f := newFixture(t)
	c := f.newCycle()
	f.runSteps(c.raiseGeneration, c.raiseFloor)
	before, err := f.Catalog.GetGCRevision(f.ctx)
	require.NoError(t, err)
	f.runSteps(c.readRoots)
	after, err := f.Catalog.GetGCRevision(f.ctx)
	require.NoError(t, err)
	require.Greater(t, after, before)
}

func TestCycleDeletesNothingUnlessItsSweepIsPrepared(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		garbage := f.generateBlocks(10)
		f.putBlocks(garbage)
		c := f.newCycle()
		f.runSteps(c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions, c.markShards)
		config := *c.config
		c.config, config.PrepareSweep = &config, func(context.Context) error { return context.DeadlineExceeded }
		require.ErrorIs(t, c.sweepNodes(f.ctx), context.DeadlineExceeded)
		require.Equal(t, 3*len(garbage), f.countCopies(garbage))
		config.PrepareSweep = func(context.Context) error { return nil }
		f.runSteps(c.sweepNodes)
		require.Zero(t, f.countCopies(garbage))
	})
}
