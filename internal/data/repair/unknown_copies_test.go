package repair

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestEveryHolderStartsWithItsPartitionsDegraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		f.Network.Isolate(holders[0])
		f.storeBlocks(holders[0], generateShortBlocks(0, 1), 0) // Its handoff fails, so the node stays a former holder.
		f.Members.SetState(holders[0], membership.Draining)
		time.Sleep(time.Second)
		for _, name := range holders {
			started := newBacklog(name, f.GetNode(name).Tables, f.Members, true)
			require.Len(t, started.getProgress().Degraded, 1, "node %s", name)
		}
	})
}

func TestNewOwnerIsDegradedByALossOfThePreviousOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		time.Sleep(time.Minute)
		for _, spare := range holders[3:] {
			f.Network.Isolate(spare) // One of them becomes an owner, and cannot compare.
		}
		countDegraded := func() (count int) {
			for _, spare := range holders[3:] {
				report, err := f.getService(spare).handleReport(f.ctx, spare, struct{}{})
				require.NoError(t, err)
				count += len(report.Progress.Degraded)
			}
			return count
		}
		f.Members.SetState(holders[0], membership.Draining)
		time.Sleep(time.Second)
		require.Zero(t, countDegraded())
		require.NoError(t, f.getService(holders[0]).diskLosses.addNodes(f.ctx, lossCertain, holders[0]))
		time.Sleep(time.Second)
		require.Equal(t, 1, countDegraded())
	})
}

func TestDrainWaitsForAnUnreadableDiskWithTheLastCopies(t *testing.T) {
	for _, outage := range []time.Duration{30 * time.Second, 12 * time.Minute} {
		t.Run(outage.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var failingNodes sync.Map
				f := newFixture(t, pooltest.ClusterOptions{NodeCount: 6, PartitionCount: 1, ConfigureStore: func(name id.Node, config *blockstore.Config) {
					config.Directories = append(config.Directories, "/extra")
					config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if _, isFailing := failingNodes.Load(name); isFailing && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "/extra") {
							return syscall.EIO
						}
						return nil
					}))
				}})
				f.ctx = t.Context()
				volume, blocks := f.createVolume()
				owners := f.listOwners(volume.Root)
				for _, owner := range owners { // All disks fail before repair can copy the blocks from one of them.
					failingNodes.Store(owner, nil)
				}
				for _, owner := range owners {
					store := f.GetNode(owner).Store
					if _, err := store.Scrub(f.ctx); err != nil { // Otherwise repair has found the failure first.
						require.ErrorIs(t, err, blockstore.ErrUnavailable)
					}
					require.Eventually(t, store.HasSkippedData, time.Second, time.Millisecond)
					f.Members.SetState(owner, membership.Draining)
				}
				time.Sleep(outage)
				require.Subset(t, f.GetNode("n0").ListHolders(volume.Root), owners)
				require.Regexp(t, "its unreadable disk|lost a copy", f.getStatus().DrainWaits[owners[0]])

				failingNodes.Clear()
				for _, owner := range owners {
					f.StartNode(owner, f.CrashNode(owner))
				}
				time.Sleep(time.Minute)
				require.Empty(t, f.scrubCluster().Problems)
				f.waitUntilConverged()
				f.requireOnlyOnOwners(append(blocks, block.Block{Hash: volume.Root}), 0)
			})
		})
	}
}

func TestDiskImagesWithTheCurrentSerialCountAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		f.putBlocks(2, 1) // An empty image would count as lost anyway.
		time.Sleep(minSerialInterval)
		images := map[id.Node]*vfs.MemFS{}
		for _, owner := range holders[:3] {
			images[owner] = f.GetNode(owner).Disk.CrashClone(vfs.CrashCloneCfg{})
		}
		f.createVolume()
		for owner := range images {
			f.CrashNode(owner)
		}
		for owner, image := range images {
			f.StartNode(owner, image)
		}
		f.requireOneLostBlock()
	})
}

func TestBlockOfADelistedNodeIsUnavailableAfterThreeLosses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplacementFixture(t)
		volume, blocks := f.createVolume()
		delisted := f.listOwners(volume.Root)[0]
		disk := f.killNode(delisted)
		f.waitUntilConverged()
		f.wipeNodes(f.listOwners(volume.Root)...)
		f.requireUnhealthyFor(10 * time.Second)
		report := f.scrubCluster()
		require.Zero(t, report.LostBlockCount)
		require.NotZero(t, report.UnavailableBlockCount)

		f.StartNode(delisted, disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestScrubCompletesWithoutANodeThatIsUpButUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newSinglePartitionFixture(t)
		_, blocks := f.createVolume()
		f.deleteAllCopies(blocks[0].Hash)
		worker, requester := f.Members.GetSnapshot().SelectCoordinator(0), id.Node("n0")
		if worker == requester {
			requester = "n1"
		}
		f.GetNode(worker).Endpoint.Close()
		report, err := f.getService(requester).ScrubCluster(f.ctx)
		require.NoError(t, err)
		require.Len(t, report.Warnings, 1)
		require.Zero(t, report.LostBlockCount)
		require.EqualValues(t, 1, report.UnavailableBlockCount)
	})
}

func TestRestartedNodeThatIsDownNeedsItsNotificationOnlyAfterItsReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newSinglePartitionFixture(t)
		observer := newBacklog("n0", f.GetNode("n0").Tables, f.Members, true)
		observer.getView()
		f.wipeNodes("n1")
		f.Members.SetUp("n1", false)
		require.False(t, observer.getProgress().HasUnnotified)
		f.Members.SetUp("n1", true)
		require.True(t, observer.getProgress().HasUnnotified)
	})
}

func TestUnreadableCopyCountsInNoLookupOrOffer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var hasBadSectors atomic.Bool
		f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1, ConfigureStore: func(_ id.Node, config *blockstore.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if hasBadSectors.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".pack") {
					return syscall.EIO
				}
				return nil
			}))
		}})
		blocks := generateShortBlocks(0, 1)
		hash := blocks[0].Hash
		owner := f.listOwners(hash)[0]
		f.storeBlocks(owner, blocks, 0) // Repair cannot replace the only copy.
		hasBadSectors.Store(true)
		require.ErrorIs(t, f.GetNode(owner).Store.Verify(hash), syscall.EIO)

		present, err := f.getService(owner).handleLookup(f.ctx, owner, []block.Hash{hash})
		require.NoError(t, err)
		require.Empty(t, present)
		missing, err := f.getService(owner).raiseStamps(f.ctx, copySource{}, []stampedHash{{Hash: hash}})
		require.NoError(t, err)
		require.Equal(t, []block.Hash{hash}, missing)
	})
}

func TestFailedScrubOfARunningNodeIsAProblem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, _ := newSinglePartitionFixture(t)
		synctest.Wait()
		f.getService("n1").config.ScrubLog = func(context.Context) error { return syscall.EIO }
		problems := f.scrubCluster().Problems
		require.Len(t, problems, 1)
		require.Contains(t, problems[0], "the disks of node n1 were not verified")
	})
}

func TestDrainOfANodeWithAMissingDiskWaitsWhileBlocksAreLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		_, blocks := f.createVolume()
		f.deleteAllCopies(blocks[0].Hash)
		require.EqualValues(t, 1, f.scrubCluster().LostBlockCount)
		synctest.Wait()
		f.GetNode(holders[0]).HasUnreadableDisk.Store(true)
		f.Members.SetState(holders[0], membership.Draining)
		time.Sleep(time.Minute)
		require.Contains(t, f.GetNode("n0").ListHolders(blocks[0].Hash), holders[0])

		f.storeBlocks(holders[1], blocks[:1], 0)
		require.Zero(t, f.scrubCluster().LostBlockCount)
		f.waitUntilConverged()
	})
}
