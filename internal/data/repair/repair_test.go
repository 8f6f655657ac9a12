package repair

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/sys/scheduling/schedulingtest"
)

func TestRebootCopiesOnlyWhatItMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		before := f.putBlocks(1, 300)
		disk := f.CrashNode("n4")
		require.False(t, f.getStatus().Healthy, "the membership still reports the node as up")
		f.Members.SetUp("n4", false)
		missed := f.putBlocks(2, 100)
		require.EqualValues(t, 400*block.Size, f.getStatus().UniqueBytes)
		f.StartNode("n4", disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(slices.Concat(before, missed), 0)
		require.Equal(t, f.countOwned("n4", missed), f.getService("n4").copiedBlockCount.Load())
		require.EqualValues(t, 1, f.getStatus().TableVersion)
		require.EqualValues(t, 400*block.Size, f.getStatus().UniqueBytes)
	})
}

func TestTwoNodesReturnWithEmptyAndOlderDisks(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{})
	f.putBlocks(1, 100)
	olderDisk := f.GetNode("n4").Disk.CrashClone(vfs.CrashCloneCfg{})
	_, err := f.Catalog.RaiseGeneration(f.ctx)
	require.NoError(t, err)
	require.NoError(t, f.GetNode("n0").Client.RefreshGeneration(f.ctx))
	blocks := f.putBlocks(1, 300) // Raises the stamps of the first 100.
	f.waitUntilConverged()
	f.CrashNode("n3")
	f.CrashNode("n4")
	f.StartNode("n3", nil)
	f.StartNode("n4", olderDisk)
	require.NoError(t, pooltest.CheckReadable(f.ctx, f.GetNode("n3").Client, pooltest.ListHashes(blocks)))
	f.waitUntilHealthy()
	f.requireOnlyOnOwners(blocks, 1)
}

func TestComparisonFindsFewDifferencesAmongManyBlocks(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	blocks := generateShortBlocks(0, 5000)
	f.storeBlocks(holders[0], blocks[2:], 0)
	f.storeBlocks(holders[1], slices.Concat(blocks[:2], blocks[4:]), 0)
	f.storeBlocks(holders[2], blocks[5:], 0)
	f.storeBlocks(holders[2], blocks[5:6], 9)
	f.StartNode(holders[4], f.CrashNode(holders[4]))
	f.waitUntilHealthy()
	f.requireOnlyOnOwners(blocks[:5], 0)
	f.requireOnlyOnOwners(blocks[5:6], 9)
	require.EqualValues(t, 5, f.getService(holders[2]).copiedBlockCount.Load())
}

func TestComparisonDividesRangesBelowOneBucket(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	var blocks []block.Block
	for _, candidate := range generateShortBlocks(0, 300) {
		candidate.Hash[0], candidate.Hash[1] = 0, 0 // A store does not verify a put.
		blocks = append(blocks, candidate)
	}
	missing := generateShortBlocks(88484, 1)
	require.Equal(t, []byte{0, 0}, missing[0].Hash[:2])
	f.storeBlocks(holders[0], missing, 0)
	for _, owner := range holders[:3] {
		f.storeBlocks(owner, blocks, 0)
	}
	f.StartNode(holders[4], f.CrashNode(holders[4]))
	f.waitUntilHealthy()
	f.requireOnlyOnOwners(missing, 0)
}

func TestOwnersReplaceTheCopyOfAFailedSpare(t *testing.T) {
	for name, loseCopy := range map[string]func(*fixture, id.Node, block.Hash){
		"death": func(f *fixture, spare id.Node, _ block.Hash) { f.killNode(spare) },
		"corruption": func(f *fixture, spare id.Node, hash block.Hash) {
			f.corruptCopy(spare, hash)
			require.ErrorIs(f.t, f.GetNode(spare).Store.Verify(hash), block.ErrCorrupt)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, holders := newSinglePartitionFixture(t)
			blocks := pooltest.GenerateBlocks(1, 1)
			for _, holder := range holders[1:4] {
				f.storeBlocks(holder, blocks, 0)
			}
			loseCopy(f, holders[3], blocks[0].Hash)
			require.Eventually(t, func() bool { return slices.Contains(f.ListCopies(blocks[0].Hash), holders[0]) }, testTimeout, time.Millisecond)
		})
	}
}

// startDelayedHandoff leaves a spare waiting for one owner's reply to its offer of a block.
func startDelayedHandoff(t *testing.T) (f *fixture, spare id.Node, blocks []block.Block) {
	f, holders := newSinglePartitionFixture(t)
	blocks, spare = pooltest.GenerateBlocks(1, 1), holders[3]
	for _, holder := range holders[:4] {
		f.storeBlocks(holder, blocks, 1)
	}
	f.Network.Cut(holders[2], spare)
	f.getService(spare).backlog.addSparePuts([]id.Partition{0})
	time.Sleep(time.Second)
	return f, spare, blocks
}

func checkSpareKeepsUnconfirmedCopy(t *testing.T, expected bool) {
	synctest.Test(t, func(t *testing.T) {
		f, spare, blocks := startDelayedHandoff(t)
		require.Equal(t, expected, slices.Contains(f.ListCopies(blocks[0].Hash), spare))
		f.Network.Heal()
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 1)
	})
}

func TestSpareKeepsCopyUntilAllOwnersConfirm(t *testing.T) { checkSpareKeepsUnconfirmedCopy(t, true) }

func checkStampRaisedDuringHandoff(t *testing.T, expected id.Generation) {
	synctest.Test(t, func(t *testing.T) {
		f, spare, blocks := startDelayedHandoff(t)
		f.storeBlocks(spare, blocks, 2)
		f.getService(spare).backlog.addSparePuts([]id.Partition{0})
		f.Network.Heal()
		f.waitUntilConverged()
		for _, owner := range f.listOwners(blocks[0].Hash) {
			entry, err := f.GetNode(owner).Store.GetEntry(blocks[0].Hash)
			require.NoError(t, err)
			require.Equal(t, expected, entry.Stamp)
		}
	})
}

func TestStampRaisedDuringHandoffReachesOwners(t *testing.T) { checkStampRaisedDuringHandoff(t, 2) }

func TestSpareThatBecomesOwnerDuringHandoffKeepsItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, spare, blocks := startDelayedHandoff(t)
		for _, name := range f.GetNode(spare).ListHolders(blocks[0].Hash)[:2] {
			f.Members.SetState(name, membership.Draining)
		}
		time.Sleep(time.Second)
		offer := offerRequest{Version: 1, Entries: []stampedHash{{Hash: blocks[0].Hash, Stamp: 1}}}
		require.ErrorIs(t, f.getService(spare).dropOffered(f.ctx, offer), pool.ErrStaleTable)
		f.Network.Heal()
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 1)
	})
}

func TestJoinAndDrainStayHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3})
		blocks := f.putBlocks(1, 400)
		for _, name := range []id.Node{"n3", "n4", "n5"} {
			f.StartNode(name, nil)
			f.waitUntilConverged()
			f.requireOnlyOnOwners(blocks, 0)
			require.Equal(t, f.countOwned(name, blocks), f.getService(name).copiedBlockCount.Load())
		}
		f.Network.SetDelay("n1", "n2", 20*time.Millisecond)
		f.Members.SetState("n1", membership.Draining)
		hasReportedProgress := false
		for len(f.GetNode("n0").Tables.GetTable().ListPartitions("n1")) > 0 {
			require.NoError(t, retry.Sleep(f.ctx, 7*time.Millisecond))
			status := f.getStatus()
			require.True(t, status.Healthy, status.Problems)
			require.EqualValues(t, len(blocks)*block.Size, status.UniqueBytes)
			hasReportedProgress = hasReportedProgress || status.PendingPartitionCount > 0
		}
		require.True(t, hasReportedProgress)
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestNodesThatStayDownAreReplacedAndMayReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 7, DownTimeout: time.Second})
		blocks := f.putBlocks(1, 300)
		disk := f.killNode("n5")
		f.killNode("n6")
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)

		f.Members.SetState("n5", membership.Draining)
		f.StartNode("n5", disk)
		f.waitUntilConverged()
		require.Eventually(t, func() bool { return f.GetNode("n5").Store.GetUsage().BlockCount == 0 }, testTimeout, time.Millisecond)
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestDestroyedNodesAreReplacedWithoutTimeout(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{})
	blocks := f.putBlocks(1, 200)
	for _, name := range []id.Node{"n3", "n4"} {
		f.killNode(name)
		f.Members.SetState(name, membership.Destroyed)
	}
	f.waitUntilHealthy()
	f.requireOnlyOnOwners(blocks, 0)
}

func TestThreeDownOwnersStayListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 8, PartitionCount: 1, DownTimeout: time.Second})
		blocks := f.putBlocks(1, 10)
		owners := f.listOwners(blocks[0].Hash)
		disk := f.killNode(owners[0])
		f.killNode(owners[1])
		f.killNode(owners[2])
		time.Sleep(time.Minute)
		require.False(t, f.getStatus().Healthy)
		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		_, err := f.ListNodes()[0].Client.Get(ctx, blocks[0].Hash, pool.GetOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		f.StartNode(owners[0], disk)
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}

func TestPartitionsWithFewestCopiesStartFirst(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 128})
	work := newBacklog("n0", f.GetNode("n0").Tables, f.Members, true)
	f.killNode("n3")
	f.killNode("n4")
	startedCount := 0
	work.startTasks(f.ctx, maxRunningTasks, func(_ context.Context, started task) {
		require.Subset(t, started.view.table.ListHolders(started.partition)[:3], []id.Node{"n0", "n3", "n4"})
		require.True(t, started.mayHaveSingleCopy())
		startedCount++
	})
	require.Equal(t, maxRunningTasks, startedCount)
}

func TestThrottleSlowsDownBesideForegroundRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for scheduler, expectedSeconds := range map[*scheduling.Scheduler]float64{nil: 1.0 / idleRateFactor, schedulingtest.NewBusyScheduler(t.Context()): 1} {
			limited, start := newThrottle(1<<30, scheduler), time.Now()
			require.NoError(t, limited.waitForBytes(t.Context(), limited.urgentFlow, 1<<30))
			require.InEpsilon(t, expectedSeconds, time.Since(start).Seconds(), 0.01)
		}
	})
}

func TestRepairOfOnePartitionOverlapsItsGets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const getCount, roundTrip = 30, 200 * time.Millisecond
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1})
		blocks := f.putBlocks(1, getCount*pool.MaxHashesPerGet)
		f.CrashNode("n2")
		f.Network.SetDelay("n2", "n0", roundTrip)
		f.Network.SetDelay("n2", "n1", roundTrip)
		f.StartNode("n2", nil)
		time.Sleep(getCount / 2 * roundTrip)
		require.EqualValues(t, len(blocks), f.getService("n2").copiedBlockCount.Load())
	})
}

func TestBusySourceLimitsRateOfIdleNode(t *testing.T) {
	for _, isSourceBusy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1})
			blocks := f.putBlocks(1, 3000)
			if isSourceBusy {
				schedulingtest.StartRequests(t.Context(), f.getService("n0").config.Scheduler)
				schedulingtest.StartRequests(t.Context(), f.getService("n1").config.Scheduler)
			}
			f.CrashNode("n2")
			f.StartNode("n2", nil)
			waitUntilCopied := func(count int) time.Time {
				for f.getService("n2").copiedBlockCount.Load() < uint64(count) {
					require.NoError(t, retry.Sleep(f.ctx, time.Millisecond))
				}
				return time.Now()
			}
			start := waitUntilCopied(1)
			bytesPerSecond := float64(len(blocks)*block.Size) / waitUntilCopied(len(blocks)).Sub(start).Seconds()
			require.Equal(t, isSourceBusy, bytesPerSecond < 2*DefaultBytesPerSecond, "%.0f bytes per simulated second", bytesPerSecond)
		})
	}
}
