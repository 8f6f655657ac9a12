package pool_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestPutSyncsBlocksOnThreeNodes(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 7} {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: nodeCount})
		blocks := f.putBlocks("n0", 1, 700)
		for _, node := range f.ListNodes() {
			f.StartNode(node.Name, f.CrashNode(node.Name))
		}
		for _, stored := range blocks {
			require.GreaterOrEqual(t, len(f.ListCopies(stored.Hash)), 3)
		}
		f.requireReadable("n1", slices.Repeat(blocks, 3))
	}
}

func TestDeduplicatedPutRaisesThreeStamps(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, CacheBytes: pool.DefaultCacheBytes})
	blocks, client := f.putBlocks("n0", 1, 1), f.GetNode("n0").Client
	f.requireReadable("n0", blocks)
	state, err := f.Catalog.RaiseGeneration(f.ctx)
	require.NoError(t, err)
	require.NoError(t, client.RefreshGeneration(f.ctx))
	generation, err := client.Put(f.ctx, blocks, pool.PutOptions{})
	require.NoError(t, err)
	require.Equal(t, state.Generation, generation)
	for _, node := range f.ListNodes() {
		entry, err := node.Store.GetEntry(blocks[0].Hash)
		require.NoError(t, err)
		require.Equal(t, generation, entry.Stamp)
	}
}

func TestPutUsesSparesWhenTwoOwnersFail(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	f.CrashNode(holders[0])
	f.Network.Isolate(holders[1])
	blocks := f.putBlocks(holders[4], 1, 600)
	for _, stored := range blocks {
		require.ElementsMatch(t, holders[2:], f.ListCopies(stored.Hash))
	}
}

func TestUniformlySlowOwnersAreNotHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		f.hooks.Store(&storeHooks{beforePut: func(name id.Node) error {
			time.Sleep(time.Duration(400+150*slices.Index(holders, name)) * time.Millisecond)
			return nil
		}})
		var puts errgroup.Group
		for seed := range uint64(40) {
			puts.Go(func() error {
				_, err := f.GetNode("n0").Client.Put(f.ctx, pooltest.GenerateBlocks(seed, 1), pool.PutOptions{})
				return err
			})
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, puts.Wait())
		time.Sleep(10 * time.Second)
		for _, spare := range holders[3:] {
			require.Zero(t, f.GetNode(spare).Store.GetUsage().BlockCount)
		}
	})
}

func TestPutWaitsForThirdCopy(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	f.CrashNode(holders[0])
	f.CrashNode(holders[1])
	f.CrashNode(holders[3])
	client, blocks := f.GetNode(holders[2]).Client, pooltest.GenerateBlocks(1, 4)
	var waiting errgroup.Group
	waiting.Go(func() error {
		_, err := client.Put(f.ctx, blocks, pool.PutOptions{})
		return err
	})
	_, err := client.Put(newTimeoutContext(t, blockedTimeout), blocks, pool.PutOptions{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, string(holders[3]))
	f.StartNode(holders[3], nil)
	require.NoError(t, waiting.Wait())
	require.Len(t, f.ListCopies(blocks[0].Hash), 3)
}

func TestPutFailsOnlyWhenThreeTargetsAreFull(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	setFull := func(names []id.Node) {
		f.hooks.Store(&storeHooks{beforePut: func(name id.Node) error {
			if slices.Contains(names, name) {
				return blockstore.ErrFull
			}
			return nil
		}})
	}
	setFull(holders[:2])
	blocks := f.putBlocks("n0", 1, 4)
	setFull(holders[:3])
	_, err := f.GetNode("n0").Client.Put(f.ctx, blocks, pool.PutOptions{})
	require.ErrorIs(t, err, pool.ErrFull)
	_, err = f.GetNode("n0").Client.Put(f.ctx, blocks, pool.PutOptions{Reserve: blockstore.TailReserve})
	require.NoError(t, err)
}

func TestPutRejectsContentThatDoesNotMatchItsHash(t *testing.T) {
	f, _ := newSinglePartitionFixture(t)
	blocks := pooltest.GenerateBlocks(1, 1)
	blocks[0].Encoded[100] ^= 1
	_, err := f.GetNode("n0").Client.Put(f.ctx, blocks, pool.PutOptions{})
	require.ErrorIs(t, err, pool.ErrInvalidBlock)
	require.Empty(t, f.ListCopies(blocks[0].Hash))
}

func TestConcurrentPutsShareMessages(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3})
	var messageCount atomic.Int64
	f.hooks.Store(&storeHooks{beforePut: func(id.Node) error {
		messageCount.Add(1)
		time.Sleep(100 * time.Millisecond)
		return nil
	}})
	blocks := pooltest.GenerateBlocks(1, 300)
	var puts errgroup.Group
	for index := range blocks {
		puts.Go(func() error {
			_, err := f.GetNode("n0").Client.Put(f.ctx, blocks[index:index+1], pool.PutOptions{})
			return err
		})
	}
	require.NoError(t, puts.Wait())
	require.Less(t, int(messageCount.Load()), len(blocks), "separate messages would number three per block")
	f.requireReadable("n1", blocks)
}

func TestPutRepeatsCopyOfNodeThatRestarted(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3})
	f.Network.Isolate("n2")
	blocks := pooltest.GenerateBlocks(1, 1)
	var put errgroup.Group
	put.Go(func() error {
		_, err := f.GetNode("n0").Client.Put(f.ctx, blocks, pool.PutOptions{})
		return err
	})
	require.Eventually(t, func() bool { return len(f.ListCopies(blocks[0].Hash)) == 2 }, testTimeout, 20*time.Millisecond)
	f.CrashNode("n1")
	f.StartNode("n1", nil)
	f.Network.Heal()
	require.NoError(t, put.Wait())
	require.Len(t, f.ListCopies(blocks[0].Hash), 3)
}

// putUnderStaleTable puts from a node that has lost the catalog before an owner
// was drained, and reports whether that former holder stored the block.
func putUnderStaleTable(t *testing.T) (isOnFormerHolder bool) {
	f, holders := newSinglePartitionFixture(t)
	stale := f.GetNode(holders[4])
	require.NoError(t, stale.Client.RefreshGeneration(f.ctx))
	stale.CatalogStore.SetUnavailable(true)
	f.Members.SetUp(stale.Name, false)
	f.Members.SetState(holders[0], membership.Draining)
	for _, name := range holders[:4] {
		_, err := f.GetNode(name).Tables.WaitForVersion(f.ctx, 2)
		require.NoError(t, err)
	}
	return slices.Contains(f.ListCopies(f.putBlocks(stale.Name, 1, 1)[0].Hash), holders[0])
}

func TestPutUnderStaleTableIsRefusedAndRepeated(t *testing.T) {
	require.False(t, putUnderStaleTable(t))
}

func TestOperationsUnderDifferentTablesDoNotOverlap(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	server := f.GetNode("n0").Server
	var hasNewerRun atomic.Bool
	var newer errgroup.Group
	require.NoError(t, server.RunUnderTable(f.ctx, "n0", 1, func(*placement.Table) error {
		f.Members.SetState(holders[0], membership.Draining)
		newer.Go(func() error {
			return server.RunUnderTable(f.ctx, "n0", 2, func(*placement.Table) error {
				hasNewerRun.Store(true)
				return nil
			})
		})
		require.Never(t, hasNewerRun.Load, blockedTimeout, 10*time.Millisecond)
		return nil
	}))
	require.NoError(t, newer.Wait())
	require.ErrorIs(t, server.RunUnderTable(f.ctx, "n0", 1, nil), pool.ErrStaleTable)
}

// A serial that repair writes during a put does not cover that put, so the count must rise afterwards.
func TestPutCountRisesAfterBlocksAreStored(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	server := f.GetNode(holders[0]).Server
	var countBeforeStore atomic.Uint64
	f.hooks.Store(&storeHooks{beforePut: func(name id.Node) error {
		if name == holders[0] {
			countBeforeStore.Store(server.CountPuts())
		}
		return nil
	}})
	f.CrashNode(holders[3])
	f.CrashNode(holders[4])
	blocks := f.putBlocks(holders[0], 1, 1)
	count := server.CountPuts()
	require.Greater(t, count, countBeforeStore.Load())
	f.requireReadable(holders[0], blocks)
	require.Equal(t, count, server.CountPuts(), "a get is no put")
}
