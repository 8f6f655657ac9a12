package gc

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

func TestCollectKeepsRetainedBlocksAndReturnsSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var applyRetention func()
		f := newFixture(t, func(config *Config) {
			config.ApplyRetention = func(context.Context) error { applyRetention(); return nil }
		})
		snapshotted, expired, past, live := f.generateBlocks(100), f.generateBlocks(100), f.generateBlocks(100), f.generateBlocks(100)
		volume := f.createVolume(snapshotted)
		snapshot := catalog.Snapshot{Volume: volume.ID, Name: "first", Root: volume.Root, Time: 10}
		require.NoError(t, f.Catalog.CreateSnapshot(f.ctx, snapshot))
		for i, image := range [][]block.Block{expired, past, live} {
			f.putBlocks(image)
			f.publishChange(volume, makeWrite(clock.Timestamp(20+10*i), image))
		}
		applyRetention = func() { f.publishChange(volume, timeindex.Change{TrimBefore: 30}) }

		report, err := f.getCollector("n2").Collect(f.ctx, "")
		require.NoError(t, err)
		require.Empty(t, report.Problems)
		require.NoError(t, f.checkImage(snapshot.Root, 10, snapshotted))
		require.NoError(t, f.checkImage(volume.Root, 30, past))
		require.NoError(t, f.checkImage(volume.Root, 40, live))
		require.NoError(t, f.checkCopies(slices.Concat(snapshotted, past, live)))
		require.Zero(t, f.countCopies(expired))
		require.Greater(t, report.FreedBytes, uint64(300*block.Size))
		const maxPageCopyCount = 40
		require.InDelta(t, f.countCopies(live), report.Live.BlockCount, maxPageCopyCount)
		require.InDelta(t, f.countCopies(slices.Concat(snapshotted, past)), report.History.BlockCount, maxPageCopyCount)
		stored, err := GetLastReport(f.ctx, f.Catalog)
		require.NoError(t, err)
		require.Equal(t, report, stored)

		require.NoError(t, f.Catalog.RemoveSnapshot(f.ctx, volume.ID, snapshot.Name))
		applyRetention = f.removeVolumes
		_, err = f.getCollector("n4").Collect(f.ctx, "")
		require.NoError(t, err)
		for _, node := range f.ListNodes() {
			usage := node.Store.GetUsage()
			require.Zero(t, usage.BlockCount+usage.GarbageBytes)
			require.False(t, f.getCollector(node.Name).IsSweeping())
		}
	})
}

func TestCollectRunsWhenPoolIsTooFullToTrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *Config) { config.ApplyRetention = func(context.Context) error { return pool.ErrFull } })
		garbage := f.generateBlocks(10)
		f.putBlocks(garbage)
		_, err := f.getCollector("n0").Collect(f.ctx, "")
		require.ErrorIs(t, err, pool.ErrFull)
		require.Zero(t, f.countCopies(garbage))
	})
}

func TestConcurrentRequestsAllSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var requests errgroup.Group
		for _, node := range f.ListNodes() {
			garbage := f.generateBlocks(10)
			generation := f.putBlocks(garbage)
			requests.Go(func() error {
				report, err := f.getCollector(node.Name).Collect(f.ctx, "")
				assert.Greater(t, report.Generation, generation)
				assert.Zero(t, f.countCopies(garbage))
				return err
			})
		}
		require.NoError(t, requests.Wait())
	})
}

func TestCollectProgressesWithTwoNodesDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		live, garbage := f.generateBlocks(100), f.generateBlocks(100)
		volume := f.createVolume(live)
		f.putBlocks(garbage)
		undetectedDisk, detectedDisk := f.CrashNode("n3"), f.CrashNode("n4")
		f.Members.SetUp("n4", false)
		require.Len(t, f.runCycle().Problems, 2)
		require.Zero(t, f.countCopies(garbage))
		require.NoError(t, f.checkImage(volume.Root, 10, live))

		f.StartNode("n3", undetectedDisk)
		f.StartNode("n4", detectedDisk)
		f.waitUntilReachable("n3")
		f.waitUntilReachable("n4")
		require.Positive(t, f.countCopies(garbage))
		require.Empty(t, f.runCycle().Problems)
		require.Zero(t, f.countCopies(garbage))
		require.NoError(t, f.checkCopies(live))
	})
}

func TestCollectSurvivesNodeLossDuringMark(t *testing.T) {
	for _, role := range []string{"coordinator", "worker"} {
		t.Run(role, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				marking, resume := make(chan id.Node, 1000), make(chan struct{})
				f := newFixture(t, func(config *Config) {
					config.Pool = interceptedReader{config.Pool, func(ctx context.Context) error {
						marking <- config.Self
						select {
						case <-resume:
						case <-ctx.Done():
						}
						return ctx.Err()
					}}
				})
				live, garbage := f.generateBlocks(50), f.generateBlocks(50)
				for image := range slices.Chunk(live, 10) {
					f.createVolume(image)
				}
				f.putBlocks(garbage)
				coordinator := f.Members.GetSnapshot().SelectCoordinator(coordinatorKey)
				others := slices.DeleteFunc(f.ListNodes(), func(node *pooltest.Node) bool { return node.Name == coordinator })
				target := map[string]id.Node{"coordinator": coordinator, "worker": others[1].Name}[role]

				var request errgroup.Group
				var report Report
				request.Go(func() (err error) {
					report, err = f.getCollector(others[0].Name).Collect(f.ctx, "")
					return err
				})
				for range 5 {
					<-marking
				}
				disk := f.CrashNode(target)
				f.Members.SetUp(target, false)
				close(resume)
				require.NoError(t, request.Wait())
				require.Equal(t, role == "coordinator", report.Generation > 1, "only a new coordinator starts a new cycle")
				require.Zero(t, f.countCopies(garbage))
				f.StartNode(target, disk)
				require.NoError(t, f.checkCopies(live))
			})
		})
	}
}

// TestPausedCoordinatorResumesAfterNewerCycle pauses a cycle before each step, while its garbage is revived.
func TestPausedCoordinatorResumesAfterNewerCycle(t *testing.T) {
	f := newFixture(t)
	for position := range len(f.newCycle().listSteps()) {
		blocks := f.generateBlocks(20)
		f.putBlocks(blocks)
		steps := f.newCycle().listSteps()
		f.runSteps(steps[:position]...)
		volume := f.createVolume(blocks)
		_, err := (&cycle{config: f.getCollector("n1").config}).run(f.ctx)
		require.NoError(t, err)
		for _, runStep := range steps[position:] {
			if err := runStep(f.ctx); err != nil {
				require.ErrorIs(t, err, errInterrupted)
				break
			}
		}
		require.NoError(t, f.checkImage(volume.Root, 10, blocks))
		require.NoError(t, f.checkCopies(blocks))
	}
}

func TestMarkReadsImportedPagesFromSource(t *testing.T) {
	source := pooltest.NewMemory()
	f := newFixture(t, func(config *Config) {
		config.OpenReader = func(imports []id.Move) pool.Reader {
			assert.Equal(t, []id.Move{7}, imports)
			return source
		}
	})
	hydrated := f.generateBlocks(20)
	index, err := timeindex.NewStore(timeindex.Config{}).Open(f.ctx, source, block.Hash{})
	require.NoError(t, err)
	update, err := index.Prepare(f.ctx, makeWrite(10, hydrated))
	require.NoError(t, err)
	_, err = f.Catalog.CreatePin(f.ctx, catalog.Pin{Root: update.Root, Imports: []id.Move{7}, Purpose: catalog.PinImport})
	require.NoError(t, err)
	f.putBlocks(hydrated)
	f.runCycle()
	require.NoError(t, f.checkCopies(hydrated))
}

func TestAutomaticCyclesCollectGarbage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		blocks := f.generateBlocks(20)
		f.createVolume(blocks)
		running := f.getCollector(f.Members.GetSnapshot().SelectCoordinator(coordinatorKey)).coordinator
		config := *running.config
		config.Interval = 10 * time.Millisecond
		running.config = &config
		f.GetNode(config.Self).RunComponent(func(ctx context.Context) error { running.runAutomaticCycles(ctx); return nil })

		require.Eventually(t, func() bool {
			report, err := GetLastReport(f.ctx, f.Catalog)
			return err == nil && report.Live.BlockCount > 0 && time.Since(report.EndTime.Time()) > config.Interval+idleRatio*report.Duration
		}, testTimeout, pollInterval)
		isDue, err := (&coordinator{config: &config}).isCycleDue(f.ctx) // The running one owns its schedule.
		require.NoError(t, err)
		require.False(t, isDue, "an unchanged cluster needs no cycle")
		require.NoError(t, f.checkCopies(blocks))

		f.removeVolumes()
		require.Eventually(t, func() bool { return f.countCopies(blocks) == 0 }, testTimeout, pollInterval)
	})
}

// TestRandomHistoriesSurviveCollection marks many related roots with one walker.
func TestRandomHistoriesSurviveCollection(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(5, 6))
	contents, volume := f.generateBlocks(1500), f.createVolume()
	image := slices.Clone(contents[:300])
	retained := map[*catalog.Snapshot][]block.Block{}
	for instant := clock.Timestamp(1); instant <= 24; instant++ {
		written := image
		if instant > 1 {
			written = image[:1+random.IntN(len(image))]
		}
		for i := range written {
			written[i] = contents[random.IntN(len(contents))]
		}
		f.putBlocks(written)
		change := makeWrite(instant, written)
		change.TrimBefore = instant - 1
		f.publishChange(volume, change)
		if random.IntN(3) == 0 {
			view, err := f.openView(volume.Root, instant)
			require.NoError(t, err)
			update, err := f.prepareChange(block.Hash{}, timeindex.Change{Time: instant, RestoreTo: view})
			require.NoError(t, err)
			snapshot := catalog.Snapshot{Volume: volume.ID, Name: fmt.Sprint("s", int(instant)), Root: update.Root, Time: instant}
			require.NoError(t, f.Catalog.CreateSnapshot(f.ctx, snapshot))
			retained[&snapshot] = slices.Clone(image)
		}
		if report := f.runCycle(); instant > 1 {
			require.Positive(t, report.Deleted.BlockCount)
		}
		require.NoError(t, f.checkImage(volume.Root, instant, image))
	}
	require.NotEmpty(t, retained)
	for snapshot, expected := range retained {
		require.NoError(t, f.checkImage(snapshot.Root, snapshot.Time, expected))
	}
}

func TestReportHasTheTimeOfTheOldestBackup(t *testing.T) {
	f := newFixture(t)
	for _, backupTime := range []clock.Timestamp{100, 200} {
		volume := f.createVolume(f.generateBlocks(1)) // A backup counts only while it retains a root that no later one has.
		_, err := f.Catalog.CreateBackup(f.ctx, backupTime)
		require.NoError(t, err)
		require.NoError(t, f.Catalog.RemoveVolume(f.ctx, *volume))
	}
	for _, expected := range []clock.Timestamp{100, 200, 0} {
		require.Equal(t, expected, f.runCycle().OldestBackupTime)
		_, err := f.Catalog.ReleaseBackups(f.ctx, expected+1)
		require.NoError(t, err)
	}
}

func TestMarkOfACollectedRootDoesNotWaitForAHolderThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		root, stale, newer := f.createVolume(f.generateBlocks(1)).Root, f.newCycle(), f.newCycle()
		f.runSteps(stale.raiseGeneration, stale.raiseFloor, stale.readRoots)
		f.removeVolumes()
		f.runSteps(newer.listSteps()...)
		require.Empty(t, f.ListCopies(root))
		f.CrashNode("n4")
		f.Members.SetUp("n4", false)
		f.runSteps(stale.beginSessions)
		err := stale.markShards(f.ctx)
		require.NoError(t, f.ctx.Err())
		require.ErrorIs(t, stale.abort(f.ctx, err), errInterrupted)
	})
}
