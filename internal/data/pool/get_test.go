package pool_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// Tests that count requests or delays use synctest, so that a loaded machine causes no hedges.

func TestGetReadsOneCopyAndPrefersTheLocalOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks := f.putBlocks("n0", 1, 300)
		f.requireReadable(holders[4], blocks)
		require.EqualValues(t, len(blocks), f.getCount.Load())
		f.hooks.Store(&storeHooks{beforeGet: func(name id.Node) error {
			assert.Equal(t, holders[1], name)
			return nil
		}})
		f.requireReadable(holders[1], blocks)
	})
}

func TestTwoPausedOwnersDelayOnlyTheFirstGet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks := f.putBlocks(holders[4], 1, 512)
		f.Network.Isolate(holders[0])
		f.Network.Isolate(holders[1])
		start := time.Now()
		f.requireReadable(holders[4], blocks[:256])
		require.Less(t, time.Since(start), 50*time.Millisecond)
		start = time.Now()
		f.requireReadable(holders[4], blocks[256:])
		require.Zero(t, time.Since(start))
	})
}

func TestSlowLocalDiskIsHedged(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	blocks := f.putBlocks("n0", 1, 20)
	f.hooks.Store(&storeHooks{beforeGet: func(name id.Node) error {
		if name == holders[0] {
			<-t.Context().Done()
		}
		return nil
	}})
	f.requireReadable(holders[0], blocks)
}

func TestConcurrentMissesAndPrefetchesReadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{CacheBytes: pool.DefaultCacheBytes})
		blocks, client := f.putBlocks("n0", 1, 100), f.GetNode("n0").Client
		f.hooks.Store(&storeHooks{beforeGet: func(id.Node) error {
			time.Sleep(time.Microsecond)
			return nil
		}})
		client.Prefetch(pooltest.ListHashes(blocks[:50]), 0)
		var readers errgroup.Group
		for range 8 {
			readers.Go(func() error { return pooltest.CheckReadable(f.ctx, client, pooltest.ListHashes(blocks[25:])) })
		}
		require.NoError(t, readers.Wait())
		time.Sleep(time.Millisecond)
		require.EqualValues(t, len(blocks), f.getCount.Load())
		f.requireReadable("n0", blocks)
		require.EqualValues(t, len(blocks), f.getCount.Load())
	})
}

func TestGetReturnsPagesOfAnySize(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	blocks := []block.Block{block.New([]byte{1}), block.New(bytes.Repeat([]byte("page"), 9000))}
	random, content := rand.NewChaCha8([32]byte{}), make([]byte, block.MaxPageSize)
	for range pool.MaxHashesPerGet {
		_, _ = random.Read(content)
		blocks = append(blocks, block.New(content))
	}
	client := f.GetNode(holders[4]).Client
	_, err := client.Put(f.ctx, blocks, pool.PutOptions{})
	require.NoError(t, err)
	f.requireReadable(holders[0], blocks)
	require.NoError(t, pooltest.CheckReadableWithOptions(f.ctx, client, pooltest.ListHashes(blocks), pool.GetOptions{IsBackground: true}))
	var encoded block.Encoded
	require.NoError(t, client.GetManyEncoded(f.ctx, []block.Hash{blocks[1].Hash}, pool.GetOptions{}, func(_ int, stored block.Encoded) { encoded = slices.Clone(stored) }))
	require.Equal(t, blocks[1].Encoded, encoded)
}

func TestCorruptCopiesAreSkippedAndDiscarded(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	blocks := pooltest.GenerateBlocks(1, 2)
	corrupt := block.Block{Hash: blocks[0].Hash, Encoded: blocks[1].Encoded}
	for slot, stored := range []block.Block{corrupt, corrupt, corrupt, blocks[0]} {
		require.NoError(t, f.GetNode(holders[slot]).Store.Put(f.ctx, []block.Block{stored}, 0, blockstore.PutOptions{}))
	}
	f.requireReadable(holders[0], blocks[:1])
	require.Eventually(t, func() bool { return slices.Equal(holders[3:4], f.ListCopies(corrupt.Hash)) }, testTimeout, time.Millisecond)
}

func TestNotFoundRequiresEveryHolderThatIsNotDestroyed(t *testing.T) {
	f, holders := newSinglePartitionFixture(t)
	client, hashes := f.GetNode(holders[0]).Client, []block.Hash{f.putBlocks("n0", 1, 1)[0].Hash, {1}}
	_, err := client.Get(f.ctx, hashes[1], pool.GetOptions{})
	require.ErrorIs(t, err, pool.ErrNotFound)

	f.CrashNode(holders[4])
	f.Members.SetUp(holders[4], false)
	_, err = client.Get(newTimeoutContext(t, blockedTimeout), hashes[1], pool.GetOptions{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	missing, err := client.TryGetMany(f.ctx, hashes, pool.GetOptions{}, func(int, []byte) {})
	require.NoError(t, err)
	require.Equal(t, []int{1}, missing)

	f.Members.SetState(holders[4], membership.Destroyed)
	_, err = client.Get(f.ctx, hashes[1], pool.GetOptions{})
	require.ErrorIs(t, err, pool.ErrNotFound)
}

func TestAbsenceIsUnknownWhileADiskOrAnUnlistedNodeMayHaveTheBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		client := f.GetNode(holders[0]).Client
		requireUnknown := func(expected string) {
			_, err := client.Get(newTimeoutContext(t, time.Minute), block.Hash{1}, pool.GetOptions{})
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.ErrorContains(t, err, expected)
			_, err = client.Get(t.Context(), block.Hash{1}, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence})
			require.ErrorIs(t, err, pool.ErrProbablyAbsent)
			require.NotErrorIs(t, err, pool.ErrNotFound)
		}
		f.GetNode(holders[4]).HasUnreadableDisk.Store(true)
		requireUnknown("restart nodes [" + string(holders[4]))
		f.GetNode(holders[4]).HasUnreadableDisk.Store(false)
		require.ErrorIs(t, client.Locate(t.Context(), block.Hash{1}, time.Second, nil), pool.ErrNotFound)
		client.SetUnlistedSource(func(*placement.Table) (up, down []id.Node) { return nil, []id.Node{"n9"} })
		requireUnknown("nodes [n9] may have the last copy")
	})
}

func TestGetWaitsForDisksThatWereMissingAtTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks := f.putBlocks(holders[4], 1, 1)
		require.ElementsMatch(t, holders[:3], f.ListCopies(blocks[0].Hash))
		for _, name := range holders[:3] {
			f.GetNode(name).HasUnreadableDisk.Store(true)
		}
		// A store is opened without the directory of a missing disk.
		f.hooks.Store(&storeHooks{beforeGet: func(id.Node) error { return blockstore.ErrNotFound }})
		time.AfterFunc(time.Minute, func() { f.hooks.Store(&storeHooks{}) })
		_, err := f.GetNode(holders[4]).Client.Get(t.Context(), blocks[0].Hash, pool.GetOptions{})
		require.NoError(t, err)
	})
}

func TestUnavailableStoreIsNotAbsence(t *testing.T) {
	f, _ := newSinglePartitionFixture(t)
	f.hooks.Store(&storeHooks{beforeGet: func(id.Node) error { return blockstore.ErrUnavailable }})
	_, err := f.GetNode("n0").Client.Get(newTimeoutContext(t, blockedTimeout), block.Hash{1}, pool.GetOptions{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestGetCombinesTheReadableCopiesOfHoldersWithBadSectors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks := f.putBlocks(holders[4], 1, placement.OwnerCount+1)
		hashes, unreadableHash := pooltest.ListHashes(blocks), blocks[placement.OwnerCount].Hash
		f.hooks.Store(&storeHooks{isUnreadable: func(name id.Node, hash block.Hash) bool {
			ownerIndex := slices.Index(holders[:placement.OwnerCount], name)
			return ownerIndex >= 0 && (hash == hashes[ownerIndex] || hash == unreadableHash)
		}})
		f.requireReadable(holders[4], blocks[:placement.OwnerCount])

		options := pool.GetOptions{AbsenceCheck: pool.AcceptAbsence}
		err := f.GetNode(holders[4]).Client.GetMany(newTimeoutContext(t, time.Minute), hashes, options, func(int, []byte) {})
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, pool.IsAbsent(err), "an unreadable copy is not absent")
		require.ErrorContains(t, err, blockstore.ErrUnavailable.Error())
	})
}

// getDuringHandoff gets a block that the owners receive only after they have
// answered the first round of a search, and that the spare drops before it answers.
func getDuringHandoff(t *testing.T) (err error) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks := f.putBlocks("n0", 1, 1)
		var isHandedOff atomic.Bool
		f.hooks.Store(&storeHooks{beforeGet: func(name id.Node) error {
			if name == holders[3] {
				time.Sleep(time.Millisecond)
				isHandedOff.Store(true)
			}
			if !isHandedOff.Load() {
				return blockstore.ErrNotFound
			}
			return nil
		}})
		_, err = f.GetNode("n0").Client.Get(f.ctx, blocks[0].Hash, pool.GetOptions{})
	})
	return err
}

func TestGetFindsBlockDuringHandoff(t *testing.T) { require.NoError(t, getDuringHandoff(t)) }

func TestGetWithoutCatalogObtainsNewerTableFromPeer(t *testing.T) {
	f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1, NodeCount: 9})
	holders := f.GetNode("n0").ListHolders(block.Hash{})
	f.GetNode(holders[0]).CatalogStore.SetUnavailable(true)
	f.Members.SetUp(holders[0], false)
	for _, name := range holders {
		f.Members.SetState(name, membership.Draining)
	}
	require.Eventually(t, func() bool {
		return f.GetNode(holders[1]).Tables.GetTable().CountFormerHolders() == len(holders)
	}, testTimeout, time.Millisecond)
	f.requireReadable(holders[0], f.putBlocks(holders[1], 1, 3))
}

func TestCanceledGetDeliversNothingLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks := f.putBlocks("n0", 1, 10)
		f.Network.Isolate(holders[4])
		err := f.GetNode(holders[4]).Client.GetMany(newTimeoutContext(t, time.Millisecond), pooltest.ListHashes(blocks), pool.GetOptions{},
			func(index int, _ []byte) { t.Errorf("index %d was delivered after GetMany returned", index) })
		require.ErrorIs(t, err, context.DeadlineExceeded)
		f.Network.Heal()
		f.requireReadable(holders[4], blocks)
	})
}

func TestAbsenceCheckEndsOnlyTheWaitForOneOrTwoHolders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		getAbsentBlock := func(canEndWait bool) error {
			options := pool.GetOptions{AbsenceCheck: func(context.Context) bool { return canEndWait }}
			_, err := f.GetNode(holders[4]).Client.Get(newTimeoutContext(t, testTimeout), block.Hash{1}, options)
			return err
		}
		require.ErrorIs(t, getAbsentBlock(true), pool.ErrNotFound)
		f.CrashNode(holders[0])
		f.Network.Isolate(holders[1])
		require.ErrorIs(t, getAbsentBlock(false), context.DeadlineExceeded)
		require.ErrorIs(t, getAbsentBlock(true), pool.ErrProbablyAbsent)
		f.CrashNode(holders[2])
		require.ErrorIs(t, getAbsentBlock(true), context.DeadlineExceeded)
	})
}

func TestProbeDoesNotTakeASparesAnswerForThatOfSlowOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		hashes := pooltest.ListHashes(f.putBlocks("n0", 1, 1))
		f.hooks.Store(&storeHooks{beforeGet: func(name id.Node) error {
			if slices.Contains(holders[:3], name) {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}})
		missing, err := f.GetNode("n0").Client.ProbeMany(f.ctx, hashes, pool.GetOptions{}, func(int, []byte) {})
		require.NoError(t, err)
		require.Empty(t, missing)
	})
}
