package repair

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// createVolume writes 50 blocks to 10 offsets, so most are retained only by the history.
func (f *fixture) createVolume(imports ...id.Move) (catalog.Volume, []block.Block) {
	f.t.Helper()
	blocks := f.putBlocks(1, 50)
	change := timeindex.Change{SizeBytes: 1 << 20}
	for index, written := range blocks {
		change.Entries = append(change.Entries, timeindex.Entry{
			Sequence: id.Sequence(index + 1), Time: clock.Timestamp(index + 1), Block: block.Index(index % 10), Hash: written.Hash,
		})
	}
	index, err := timeindex.NewStore(timeindex.Config{}).Open(f.ctx, f.ListNodes()[0].Client, block.Hash{})
	require.NoError(f.t, err)
	defer index.Close()
	update, err := index.Prepare(f.ctx, change)
	require.NoError(f.t, err)
	volume, err := f.Catalog.CreateVolume(f.ctx, catalog.Volume{Name: "data", Root: update.Root, Imports: imports})
	require.NoError(f.t, err)
	f.waitUntilConverged()
	return volume, blocks
}

func (f *fixture) scrubCluster() ScrubReport {
	f.t.Helper()
	report, err := f.getService(f.ListNodes()[0].Name).ScrubCluster(f.ctx)
	require.NoError(f.t, err)
	pins, err := f.Catalog.ListPins(f.ctx)
	require.NoError(f.t, err)
	require.Empty(f.t, slices.DeleteFunc(pins, func(pin catalog.Pin) bool { return pin.Purpose == catalog.PinStandby }))
	return report
}

func (f *fixture) deleteAllCopies(hash block.Hash) {
	for _, name := range f.ListCopies(hash) {
		f.deleteCopy(name, hash)
	}
}

func TestScrubRepairsCorruptAndMissingCopies(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	volume, blocks := f.createVolume()
	clean := f.scrubCluster()
	require.Greater(t, int(clean.CheckedBlockCount), len(blocks))
	require.Equal(t, ScrubReport{CheckedBlockCount: clean.CheckedBlockCount}, clean)

	f.corruptCopy(holders[0], blocks[0].Hash)
	f.corruptCopy(holders[1], volume.Root)
	f.deleteCopy(holders[1], blocks[1].Hash)
	f.deleteCopy(holders[2], blocks[1].Hash)
	require.Equal(t, ScrubReport{CheckedBlockCount: clean.CheckedBlockCount, CorruptCopyCount: 2, RepairedCopyCount: 4}, f.scrubCluster())
	f.requireOnlyOnOwners(append(blocks, block.Block{Hash: volume.Root}), 0)
}

func TestScrubReportsLostBlocksUntilTheyAreNotRetained(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{})
	volume, blocks := f.createVolume()
	require.NoError(t, f.Catalog.CreateSnapshot(f.ctx, catalog.Snapshot{Volume: volume.ID, Name: "kept", Root: volume.Root}))
	f.deleteAllCopies(blocks[0].Hash)
	for _, owner := range f.listOwners(blocks[49].Hash) {
		f.corruptCopy(owner, blocks[49].Hash)
	}
	report, err := f.getService("n0").ScrubCluster(f.ctx)
	require.NoError(t, err)
	require.EqualValues(t, 2, report.LostBlockCount)
	// The three corrupt copies start a walk of the resolver too, which has its own pins.
	require.Eventually(t, func() bool {
		losses, err := f.getService("n0").diskLosses.fetchSet(f.ctx)
		return err == nil && len(losses.nodes) == 0
	}, testTimeout, time.Millisecond)
	require.Len(t, report.Problems, 2)
	require.Eventually(t, func() bool { return f.getService("n0").getDamage().LostBlockCount == 2 }, testTimeout, time.Millisecond)
	require.False(t, f.getStatus().Healthy)

	f.deleteAllCopies(volume.Root)
	require.NoError(t, f.Catalog.RemoveVolume(f.ctx, volume))
	require.EqualValues(t, 1, f.scrubCluster().LostBlockCount)
	require.NoError(t, f.Catalog.RemoveSnapshot(f.ctx, volume.ID, "kept"))
	require.Equal(t, ScrubReport{}, f.scrubCluster())
	f.waitUntilHealthy()
}

func TestSnapshotsOfAVolumeShareOneWalk(t *testing.T) {
	const snapshotCount = 20
	f := newFixture(t, pooltest.ClusterOptions{})
	blocks := f.putBlocks(1, 100+snapshotCount)
	for index := range snapshotCount {
		image := append(slices.Clone(blocks[:100]), blocks[100+index])
		root, _, err := timeindex.NewStore(timeindex.Config{}).StoreBlocks(f.ctx, f.ListNodes()[0].Client, image)
		require.NoError(t, err)
		require.NoError(t, f.Catalog.CreateSnapshot(f.ctx, catalog.Snapshot{Volume: 1, Name: fmt.Sprint("s", index), Root: root}))
	}
	f.waitUntilConverged()
	report := f.scrubCluster()
	require.Greater(t, int(report.CheckedBlockCount), len(blocks))
	require.Less(t, int(report.CheckedBlockCount), 2*len(blocks))

	f.deleteAllCopies(blocks[107].Hash)
	report = f.scrubCluster()
	require.EqualValues(t, 1, report.LostBlockCount)
	require.Len(t, report.Problems, 1)
	require.Contains(t, report.Problems[0], "snapshot s7 ")
}

func TestSharedWalkRepairsOnlyWhileItsSnapshotExists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		volume, blocks := f.createVolume()
		snapshot := catalog.Snapshot{Volume: volume.ID, Name: "s", Root: volume.Root}
		require.NoError(t, f.Catalog.CreateSnapshot(f.ctx, snapshot))
		require.NoError(t, f.Catalog.RemoveVolume(f.ctx, volume))
		roots, err := f.Catalog.ListRoots(f.ctx)
		require.NoError(t, err)
		// A sweep of the snapshot's blocks passes through this state.
		walkWithOneCopy := func() (isIntact bool) {
			for _, name := range f.ListCopies(blocks[0].Hash)[1:] {
				f.deleteCopy(name, blocks[0].Hash)
			}
			isIntact, err := f.getService("n0").newClusterScrub(walkOptions{}).scrubSeries(f.ctx, 0, listRootReferences(roots))
			require.NoError(t, err)
			return isIntact
		}
		require.True(t, walkWithOneCopy())
		require.Len(t, f.ListCopies(blocks[0].Hash), 3)

		require.NoError(t, f.Catalog.RemoveSnapshot(f.ctx, volume.ID, snapshot.Name))
		require.False(t, walkWithOneCopy())
		require.Len(t, f.ListCopies(blocks[0].Hash), 1)
		require.Zero(t, f.scrubCluster().CheckedBlockCount)
	})
}

func TestScrubWithDownNodeRestoresThreeCopiesAndClaimsNoLoss(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	_, blocks := f.createVolume()
	f.killNode(holders[0])
	for _, owner := range holders[1:3] { // Its comparison would restore the first deleted copy from the second.
		require.Eventually(t, func() bool { return len(f.getService(owner).backlog.getProgress().Pending) == 0 }, testTimeout, time.Millisecond)
	}
	f.deleteAllCopies(blocks[0].Hash)
	report := f.scrubCluster()
	require.Zero(t, report.LostBlockCount)
	require.EqualValues(t, 1, report.UnavailableBlockCount)
	require.Len(t, report.Warnings, 1)
	f.requireThreeCopies(blocks[1:])
}

// copyToSource gives the source cluster a copy of a block.
func (f *fixture) copyToSource(hash block.Hash) {
	content, err := f.ListNodes()[0].Client.Get(f.ctx, hash, pool.GetOptions{IsBackground: true})
	require.NoError(f.t, err)
	_, err = f.source.Put(f.ctx, []block.Block{block.New(content)}, pool.PutOptions{})
	require.NoError(f.t, err)
}

func TestScrubDoesNotReportUnhydratedBlocksAsLost(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{})
	volume, blocks := f.createVolume(7)
	for index, remote := range []block.Hash{blocks[3].Hash, volume.Root} {
		f.copyToSource(remote)
		f.deleteAllCopies(remote)
		report := f.scrubCluster()
		require.Empty(t, report.Problems)
		require.Zero(t, report.LostBlockCount)
		require.EqualValues(t, index+1, report.RemoteBlockCount)
	}
}

func TestScrubReportsLostLocalBlockOfRootWithImports(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{})
	_, blocks := f.createVolume(7)
	f.deleteAllCopies(blocks[0].Hash)
	f.isLinkDown.Store(true)
	report := f.scrubCluster()
	require.EqualValues(t, 1, report.UnavailableBlockCount)
	require.Zero(t, report.LostBlockCount+report.RemoteBlockCount)

	f.isLinkDown.Store(false)
	report = f.scrubCluster()
	require.EqualValues(t, 1, report.LostBlockCount)
	require.Zero(t, report.UnavailableBlockCount+report.RemoteBlockCount)
}

func TestScrubPullsLostBlocksOfAStandbyAgain(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{})
	clone, blocks := f.createVolume()
	_, err := f.Catalog.CreatePin(f.ctx, catalog.Pin{Root: clone.Root, Volume: 1, Purpose: catalog.PinStandby, Feed: 7})
	require.NoError(t, err)
	f.copyToSource(blocks[0].Hash)
	f.deleteAllCopies(blocks[0].Hash)
	f.isLinkDown.Store(true)
	require.EqualValues(t, 1, f.scrubCluster().LostBlockCount)

	f.isLinkDown.Store(false)
	f.copyToSource(clone.Root)
	f.deleteAllCopies(clone.Root)
	report := f.scrubCluster()
	require.Empty(t, report.Problems)
	require.Zero(t, report.LostBlockCount+report.RemoteBlockCount)
	f.requireThreeCopies(append(blocks, block.Block{Hash: clone.Root}))
}

func TestScrubWaitsOncePerVolumeForUnreachableSource(t *testing.T) {
	const snapshotCount = 30
	f := newFixture(t, pooltest.ClusterOptions{})
	volume, blocks := f.createVolume(7)
	for index := range snapshotCount {
		snapshot := catalog.Snapshot{Volume: volume.ID, Name: fmt.Sprint("s", index), Root: volume.Root, Imports: volume.Imports}
		require.NoError(t, f.Catalog.CreateSnapshot(f.ctx, snapshot))
	}
	f.deleteAllCopies(blocks[0].Hash)
	f.deleteCopy(f.listOwners(blocks[1].Hash)[0], blocks[1].Hash)
	f.isLinkDown.Store(true)
	report := f.scrubCluster()
	require.EqualValues(t, 1, f.sourceTimeoutCount.Load())
	require.EqualValues(t, 1+snapshotCount, report.UnavailableBlockCount)
	require.Zero(t, report.LostBlockCount)
	f.requireThreeCopies(blocks[1:])
}

func TestWalkAfterThreeDiskLossesPullsHydratedBlocksAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		_, blocks := f.createVolume(7)
		require.NoError(t, f.GetNode(holders[0]).Store.Scan(blockstore.AllHashes, func(entry blockstore.Entry) error {
			f.copyToSource(entry.Hash)
			return nil
		}))
		f.wipeNodes(holders[:3]...)
		f.waitUntilHealthy()
		f.requireThreeCopies(blocks)
	})
}

func TestScrubPinsRootWhileItWalks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		volume, _ := f.createVolume()
		f.Network.Isolate("n0")
		results := make(chan rootScrubResult)
		go func() {
			result, _ := f.getService("n0").handleScrubRoot(f.ctx, "n0", rootReference{Volume: volume.ID})
			results <- result
		}()
		synctest.Wait()
		require.NoError(t, f.Catalog.RemoveVolume(f.ctx, volume))
		roots, err := f.Catalog.ListRoots(f.ctx)
		require.NoError(t, err)
		require.Len(t, roots.Pins, 1)
		require.Equal(t, volume.Root, roots.Pins[0].Root)
		f.Network.Heal()
		require.NotZero(t, (<-results).CheckedCount)

		result, err := f.getService("n0").handleScrubRoot(f.ctx, "n0", rootReference{Volume: volume.ID})
		require.NoError(t, err)
		require.Zero(t, result, "a root that is no longer retained is skipped")
	})
}

func TestScrubDiscardsWalkWhosePinExpired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		volume, blocks := f.createVolume()
		f.Network.Isolate("n0")
		failures := make(chan error)
		go func() {
			_, err := f.getService("n0").handleScrubRoot(f.ctx, "n0", rootReference{Volume: volume.ID})
			failures <- err
		}()
		synctest.Wait()
		pins, err := f.Catalog.ListPins(f.ctx)
		require.NoError(t, err)
		require.NoError(t, f.Catalog.RemovePin(f.ctx, pins[0].ID))
		f.deleteAllCopies(blocks[0].Hash)
		f.Network.Heal()
		require.ErrorIs(t, <-failures, errPinExpired)
	})
}

func TestBackgroundScrubRepairsUnreadCopy(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	blocks := f.putBlocks(1, 1)
	f.scrubInterval = 20 * time.Millisecond
	f.StartNode(holders[0], f.CrashNode(holders[0]))
	f.waitUntilConverged()
	f.corruptCopy(holders[0], blocks[0].Hash)
	require.Eventually(t, func() bool { return f.getService(holders[0]).copiedBlockCount.Load() == 1 }, testTimeout, time.Millisecond)
	f.requireOnlyOnOwners(blocks, 0)
}

func TestScrubChecksTheCurrentRootOfAReplacedPin(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	volume, blocks := f.createVolume()
	listed := catalog.NewHeatPin(volume.ID, block.Hash{1}, nil) // This root was collected after the listing.
	_, err := f.Catalog.Transact(f.ctx, catalog.SetPin(catalog.NewHeatPin(volume.ID, volume.Root, nil)))
	require.NoError(t, err)
	result, err := f.getService(holders[0]).handleScrubRoot(f.ctx, holders[0], rootReference{Volume: listed.Volume, Pin: &listed})
	require.NoError(t, err)
	require.Empty(t, result.Lost)
	require.Greater(t, int(result.CheckedCount), len(blocks))
}

func TestSlowWalkDoesNotEraseTheFindingOfALaterScrub(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := newSinglePartitionFixture(t)
		volume, blocks := f.createVolume(1)
		f.copyToSource(blocks[0].Hash)
		f.deleteAllCopies(blocks[0].Hash)
		f.pullDelay.Store(int64(20 * time.Second))
		var slowWalk errgroup.Group
		slowWalk.Go(func() error {
			_, err := f.getService("n1").checkRetainedBlocks(f.ctx, walkOptions{PullsData: true})
			return err
		})
		time.Sleep(time.Second)
		require.NoError(t, f.Catalog.CreateSnapshot(f.ctx, catalog.Snapshot{Volume: volume.ID, Name: "lost", Root: block.Hash{1}}))
		report, err := f.getService("n0").ScrubCluster(f.ctx)
		require.NoError(t, err)
		require.EqualValues(t, 1, report.LostBlockCount)
		require.NoError(t, slowWalk.Wait())
		synctest.Wait()
		require.False(t, f.getStatus().Healthy)
	})
}
