package gc

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

// progressFixture has eight nodes and volumes. Each read of an index page takes pageDelay.
type progressFixture struct {
	*fixture
	live, garbage []block.Block
}

func newProgressFixture(t *testing.T, interval, pageDelay time.Duration) *progressFixture {
	f := &progressFixture{fixture: newFixtureWithOptions(t, pooltest.ClusterOptions{NodeCount: 8}, func(config *Config) {
		config.Interval, config.Pool = interval, delayedIndexReader{delayedReader{config.Pool, pageDelay}}
	})}
	var cancel context.CancelFunc
	f.ctx, cancel = context.WithTimeout(t.Context(), MaxIdleInterval)
	t.Cleanup(cancel)
	_, err := f.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))
	require.NoError(t, errors.Join(err, f.Catalog.AdvanceRecount(f.ctx, catalog.RecountVerifying)))
	f.live, f.garbage = f.generateBlocks(80), f.generateBlocks(50)
	for image := range slices.Chunk(f.live, 10) {
		f.createVolume(image)
	}
	f.putBlocks(f.garbage)
	return f
}

// storeProgress saves c at once, as if it had run for saveInterval.
func (f *progressFixture) storeProgress(c *cycle) {
	c.stopSaving()
	c.planShards(c.selectWorkers())
	require.NoError(f.t, c.saveProgress(f.ctx))
	c.renewSessions(f.ctx)
}

func (f *progressFixture) resumeCycle(coordinator id.Node) (Report, error) {
	c, err := findUnfinishedCycle(f.ctx, f.getCollector(coordinator).config)
	require.NoError(f.t, err)
	require.NotNil(f.t, c)
	return c.run(f.ctx)
}

func (f *progressFixture) requireGarbageOnlyOn(nodes ...id.Node) {
	for _, deleted := range f.garbage {
		require.Subset(f.t, nodes, f.ListCopies(deleted.Hash))
	}
	require.NoError(f.t, f.checkCopies(f.live))
}

func TestCycleCompletesAlthoughItsCoordinatorCrashesEveryTenMinutes(t *testing.T) {
	const crashInterval, pageDelay = 10 * time.Minute, 11 * time.Minute
	for name, interval := range map[string]time.Duration{"automatic": time.Minute, "requested": -1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newProgressFixture(t, interval, pageDelay)
				preferred := f.Members.GetSnapshot().SelectCoordinator(coordinatorKey)
				var request errgroup.Group
				if interval < 0 {
					client := f.ListNodes()[slices.IndexFunc(f.ListNodes(), func(node *pooltest.Node) bool { return node.Name != preferred })]
					request.Go(func() error {
						_, err := f.getCollector(client.Name).Collect(f.ctx, "")
						return err
					})
				}
				var report Report
				for crashCount := 0; report.Generation == 0; crashCount++ {
					require.Less(t, crashCount, 12)
					time.Sleep(crashInterval - time.Minute)
					disk := f.CrashNode(preferred)
					f.Members.SetUp(preferred, false)
					time.Sleep(time.Minute / 10)
					f.StartNode(preferred, disk)
					time.Sleep(time.Minute)
					report, _ = GetLastReport(f.ctx, f.Catalog)
				}
				require.NoError(t, request.Wait())
				require.EqualValues(t, 1, report.Generation)
				require.Greater(t, report.Duration, 2*crashInterval)
				f.requireGarbageOnlyOn(preferred)
			})
		})
	}
}

func TestAnyPastProgressResumesWithTheSameReport(t *testing.T) {
	// The first coordinator saves after some steps and completes further ones. After five steps, it also sweeps without ending the sessions.
	const markedStepCount = 5
	for _, counts := range [][2]int{{4, 4}, {4, 5}, {5, 5}, {6, 6}, {6, 7}} {
		synctest.Test(t, func(t *testing.T) {
			savedCount, completedCount := counts[0], counts[1]
			f := newProgressFixture(t, -1, 0)
			c := f.newCycle()
			f.runSteps(c.listSteps()[:savedCount]...)
			f.storeProgress(c)
			f.runSteps(c.listSteps()[savedCount:completedCount]...)
			if c.stopSaving(); completedCount == markedStepCount {
				f.runSteps(c.runSweeps)
			}
			report, err := f.resumeCycle("n1")
			require.NoError(t, err, counts)
			require.Empty(t, report.Problems, counts)
			require.GreaterOrEqual(t, report.Deleted.BlockCount, uint64(3*len(f.garbage)), counts)
			require.Equal(t, c.report.Generation, report.Generation)
			if c.report.Deleted.BlockCount > 0 {
				require.Equal(t, c.report.Census, report.Census, counts)
			}
			f.requireGarbageOnlyOn()
			unfinished, err := findUnfinishedCycle(f.ctx, c.config)
			require.NoError(t, err)
			require.Nil(t, unfinished)
		})
	}
}

func TestResumedCycleExcludesAHolderThatAJoinedShardOmits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newProgressFixture(t, -1, 0)
		c := f.newCycle()
		f.runSteps(c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions)
		f.storeProgress(c)
		c.excludeNode("n3", "it was unreachable")
		for index := range c.shards {
			for worker := range c.copySessions() {
				require.NoError(t, c.markShard(f.ctx, worker, index))
			}
		}
		report, err := f.resumeCycle("n1")
		require.NoError(t, err)
		require.Len(t, report.Problems, 1)
		f.requireGarbageOnlyOn("n3")
	})
}

func TestNewerCycleOrAnExpiredLeaseEndsTheStoredCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newProgressFixture(t, -1, 0)
		c := f.newCycle()
		f.runSteps(c.raiseGeneration, c.raiseFloor, c.readRoots, c.beginSessions)
		f.storeProgress(c)
		time.Sleep(sessionLease + time.Second)
		require.Nil(t, f.getCollector("n2").participant.getCurrentSession())
		_, err := f.resumeCycle("n1")
		require.ErrorIs(t, err, errInterrupted)

		f.storeProgress(c)
		newer := f.newCycle()
		f.runSteps(newer.raiseGeneration, newer.raiseFloor)
		unfinished, err := findUnfinishedCycle(f.ctx, c.config)
		require.NoError(t, err)
		require.Nil(t, unfinished)
		require.NoError(t, f.checkCopies(slices.Concat(f.live, f.garbage)))
	})
}

// delayedIndexReader delays only the gets of a walk.
type delayedIndexReader struct{ delayedReader }

func (r delayedIndexReader) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(int, []byte)) error {
	if options.AbsenceCheck == nil {
		return r.Reader.GetMany(ctx, hashes, options, deliver)
	}
	return r.delayedReader.GetMany(ctx, hashes, options, deliver)
}
