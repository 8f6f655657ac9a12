package pool_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func (f *fixture) delayPuts(getDelay func(id.Node) time.Duration) {
	f.hooks.Store(&storeHooks{beforePut: func(name id.Node) error {
		time.Sleep(getDelay(name))
		return nil
	}})
}

func (f *fixture) countSpareCopies(blocks []block.Block) (count int) {
	for _, stored := range blocks {
		for _, name := range f.ListCopies(stored.Hash) {
			if !slices.Contains(f.GetNode("n0").ListHolders(stored.Hash)[:placement.OwnerCount], name) {
				count++
			}
		}
	}
	return count
}

// putConcurrently puts each run of blocksPerPut blocks separately, with at most depth puts in progress.
func (f *fixture) putConcurrently(blocks []block.Block, blocksPerPut, depth int, class scheduling.Class) {
	sender := f.GetNode("n0")
	var puts errgroup.Group
	puts.SetLimit(depth)
	for chunk := range slices.Chunk(blocks, blocksPerPut) {
		puts.Go(func() error {
			_, err := sender.Client.Put(f.ctx, chunk, pool.PutOptions{Flow: sender.Scheduler.NewFlow(class)})
			return err
		})
	}
	require.NoError(f.t, puts.Wait())
}

func runForEachLane(t *testing.T, test func(*testing.T, *fixture, scheduling.Class)) {
	for _, class := range []scheduling.Class{scheduling.ClassUrgent, scheduling.ClassBulk, scheduling.ClassDestage} {
		t.Run(class.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, pooltest.ClusterOptions{PartitionCount: 64}), class) })
		})
	}
}

func TestSuddenOverloadAddsNoCopiesOrMessages(t *testing.T) {
	runForEachLane(t, func(t *testing.T, f *fixture, class scheduling.Class) {
		var delay, storeCount atomic.Int64
		f.delayPuts(func(id.Node) time.Duration {
			storeCount.Add(1)
			return time.Duration(delay.Load())
		})
		blocks := pooltest.GenerateBlocks(1, 2000)
		f.putConcurrently(blocks[:1000], 20, 1, class)
		unloadedCount := storeCount.Swap(0)
		delay.Store(int64(3 * time.Second))
		f.putConcurrently(blocks[1000:], 20, 16, class)
		require.Less(t, storeCount.Load(), unloadedCount)
		require.Zero(t, f.countSpareCopies(blocks))
	})
}

func TestOneSlowHolderDoesNotLimitPuts(t *testing.T) {
	runForEachLane(t, func(t *testing.T, f *fixture, class scheduling.Class) {
		const delay = 5 * time.Second
		f.delayPuts(func(name id.Node) time.Duration { return map[id.Node]time.Duration{"n3": delay}[name] })
		start := time.Now()
		f.putConcurrently(pooltest.GenerateBlocks(1, 1000), 20, 8, class)
		require.Less(t, time.Since(start), delay)
		time.Sleep(delay)
	})
}

func TestNodesWithCommitsDelayPutsByClass(t *testing.T) {
	for role, busyNode := range map[string]id.Node{"sender": "n0", "receiver": "n1"} {
		t.Run(role, func(t *testing.T) {
			runForEachLane(t, func(t *testing.T, f *fixture, class scheduling.Class) {
				f.GetNode(busyNode).Scheduler.NoteRequests(1)
				f.GetNode(busyNode).Scheduler.ObserveLatency(scheduling.StageWriter, time.Millisecond)
				start := time.Now()
				f.putConcurrently(pooltest.GenerateBlocks(1, 2000), 2000, 1, class)
				// A receiver delays destage only while it is congested.
				isDelayExpected := class == scheduling.ClassBulk || class == scheduling.ClassDestage && role == "sender"
				require.Equal(t, isDelayExpected, time.Since(start) > 0)
			})
		})
	}
}

func TestSenderAndHoldersChargeTheClassOfAPut(t *testing.T) {
	runForEachLane(t, func(t *testing.T, f *fixture, class scheduling.Class) {
		const blockCount = 2000
		f.putConcurrently(pooltest.GenerateBlocks(1, blockCount), blockCount, 1, class)
		for _, node := range f.ListNodes() {
			expected := node.Store.GetUsage().StoredBytes / placement.OwnerCount
			if node.Name == "n0" {
				expected += blockCount * block.Size
			}
			require.InEpsilon(t, expected, node.ReadGrantedBytes(t, class), 0.02)
		}
	})
}

func TestPutFailsFastOnlyWithoutThreeTargets(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	client, options := f.GetNode(holders[4]).Client, pool.PutOptions{FailsFast: true}
	f.CrashNode(holders[0])
	f.CrashNode(holders[1])
	_, err := client.Put(f.ctx, pooltest.GenerateBlocks(1, 4), options)
	require.NoError(t, err)
	f.CrashNode(holders[2])
	_, err = client.Put(f.ctx, pooltest.GenerateBlocks(2, 4), options)
	require.ErrorIs(t, err, pool.ErrUnavailable)
}

func TestPutPassesHungOwnersWhenSparesAreReportedAsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		const delay = testTimeout / 2
		f.delayPuts(func(name id.Node) time.Duration {
			return map[id.Node]time.Duration{holders[0]: delay, holders[1]: delay}[name]
		})
		f.Members.SetUp(holders[3], false)
		f.Members.SetUp(holders[4], false)
		require.ElementsMatch(t, holders[2:], f.ListCopies(f.putBlocks(holders[2], 1, 1)[0].Hash))
		time.Sleep(delay)
	})
}
