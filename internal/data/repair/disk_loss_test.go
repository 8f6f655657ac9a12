package repair

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// delayedStore calls beforePut before each put and stamp raise.
type delayedStore struct {
	pool.Store
	beforePut func()
}

func (s delayedStore) Put(ctx context.Context, blocks []block.Block, stamp id.Generation, options blockstore.PutOptions) error {
	s.beforePut()
	return s.Store.Put(ctx, blocks, stamp, options)
}

func (s delayedStore) RaiseStamps(ctx context.Context, entries []blockstore.Entry) ([]block.Hash, error) {
	s.beforePut()
	return s.Store.RaiseStamps(ctx, entries)
}

// runAcrossDiskLoss wipes and repairs node n2 after it has answered operation, and before n0 and n1
// apply it. All nodes start with stored. The client does not learn of the restart.
func runAcrossDiskLoss(t *testing.T, stored []block.Block, operation func(context.Context, *pool.Client) error) *fixture {
	resume := make(chan struct{})
	f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, WrapStore: func(name id.Node, store pool.Store) pool.Store {
		if name == "n2" {
			return store
		}
		return delayedStore{Store: store, beforePut: func() { <-resume }}
	}})
	time.Sleep(time.Minute)
	for _, node := range f.ListNodes() {
		f.storeBlocks(node.Name, stored, 0)
	}
	node, staleMembers := f.GetNode("n0"), membership.NewPublisher(f.Members.GetSnapshot())
	client := pool.NewClient(pool.ClientConfig{Endpoint: node.Endpoint, Catalog: node.Catalog, Members: staleMembers, Tables: node.Tables})
	var call errgroup.Group
	call.Go(func() error { return operation(f.ctx, client) })
	time.Sleep(time.Second)
	require.EqualValues(t, 1, f.GetNode("n2").Store.GetUsage().BlockCount)
	f.wipeNodes("n2")
	f.waitUntilConverged()
	require.EqualValues(t, len(stored), f.GetNode("n2").Store.GetUsage().BlockCount)
	close(resume)
	require.NoError(t, call.Wait())
	return f
}

func TestPutThatOverlapsAnUnnoticedDiskLossLeavesThreeCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocks := pooltest.GenerateBlocks(1, 1)
		runAcrossDiskLoss(t, nil, func(ctx context.Context, client *pool.Client) error {
			_, err := client.Put(ctx, blocks, pool.PutOptions{})
			return err
		}).requireThreeCopies(blocks)
	})
}

func TestStampRaiseThatOverlapsAnUnnoticedDiskLossLeavesThreeStamps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const generation = 5
		blocks := pooltest.GenerateBlocks(1, 1)
		var copyCounts []int
		runAcrossDiskLoss(t, blocks, func(ctx context.Context, client *pool.Client) (err error) {
			copyCounts, err = client.RaiseStamps(ctx, pooltest.ListHashes(blocks), generation)
			return err
		}).requireOnlyOnOwners(blocks, generation)
		require.Equal(t, []int{3}, copyCounts)
	})
}

func (f *fixture) wipeNodes(names ...id.Node) {
	for _, name := range names {
		f.CrashNode(name)
	}
	for _, name := range names {
		f.StartNode(name, nil)
	}
}

func (f *fixture) requireUnhealthyFor(duration time.Duration) {
	f.t.Helper()
	for start := time.Now(); time.Since(start) < duration; time.Sleep(100 * time.Millisecond) {
		require.False(f.t, f.getStatus().Healthy, "after %s", time.Since(start))
	}
}

// requireOneLostBlock also requires that the pool is unhealthy until it reports the loss.
func (f *fixture) requireOneLostBlock() {
	f.t.Helper()
	f.requireUnhealthyFor(10 * time.Second)
	require.Equal(f.t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
}

func TestPoolIsNeverHealthyAfterTheLossOfAllCopies(t *testing.T) {
	for name, loseCopies := range map[string]func(*fixture, []id.Node){
		"three wiped": func(f *fixture, owners []id.Node) { f.wipeNodes(owners...) },
		"three destroyed": func(f *fixture, owners []id.Node) {
			for _, owner := range owners {
				f.killNode(owner)
				f.Members.SetState(owner, membership.Destroyed)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newReplacementFixture(t)
				volume, _ := f.createVolume()
				loseCopies(f, f.listOwners(volume.Root))
				f.requireOneLostBlock()
			})
		})
	}
}

func TestWalkAfterThreeDiskLossesCoversUnpublishedDirectWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		volume, _ := f.createVolume()
		require.NoError(t, f.setRoot(f.ctx, volume, block.Hash{}))
		f.unpublished.Store(&volume)
		f.wipeNodes(holders[:3]...)
		time.Sleep(10 * time.Second)
		require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
	})
}

func TestOlderDiskImageCountsAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		f.putBlocks(2, 1) // An empty image would count as lost anyway.
		time.Sleep(minSerialInterval)
		image := f.GetNode(holders[0]).Disk.CrashClone(vfs.CrashCloneCfg{})
		f.createVolume()
		time.Sleep(2 * minSerialInterval)
		f.CrashNode(holders[0])
		f.wipeNodes(holders[1:3]...)
		f.StartNode(holders[0], image)
		f.requireOneLostBlock()
	})
}

func TestThreeDiskLossesThatLoseNoBlockEndHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		_, blocks := f.createVolume()
		f.wipeNodes(holders[1:4]...)
		f.waitUntilHealthy()
		f.requireThreeCopies(blocks)
	})
}

func TestRestartsJoinsAndRepairedLossesNeedNoWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		_, blocks := f.createVolume()
		f.deleteAllCopies(blocks[0].Hash) // A walk would report this block.
		for _, node := range f.ListNodes() {
			require.NoError(t, node.Store.Close()) // A crash counts as a loss, and would undo the deletion.
			f.StartNode(node.Name, f.CrashNode(node.Name))
			f.StartNode(node.Name+"-new", nil)
		}
		for _, name := range []id.Node{"n0", "n1", "n2"} {
			f.wipeNodes(name)
			f.waitUntilConverged()
			time.Sleep(5 * time.Second)
		}
		require.True(t, f.getStatus().Healthy)
	})
}

func TestRunningNodeWithFailedStoreIsReplacedAndMayReturn(t *testing.T) {
	checkReplacementAndReturn(t, func(errorfs.Op) bool { return true })
}

func TestNodeWithReadOnlyDiskIsReplacedAndMayReturn(t *testing.T) {
	checkReplacementAndReturn(t, func(op errorfs.Op) bool { return op.Kind.ReadOrWrite() == errorfs.OpIsWrite })
}

func checkReplacementAndReturn(t *testing.T, isAffected func(errorfs.Op) bool) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		f := newFixture(t, pooltest.ClusterOptions{DownTimeout: time.Second, ConfigureStore: func(name id.Node, config *blockstore.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if name == "n4" && isFailing.Load() && isAffected(op) {
					return syscall.EIO
				}
				return nil
			}))
		}})
		blocks, store := f.putBlocks(1, 100), f.GetNode("n4").Store
		isFailing.Store(true)
		require.Error(t, store.Put(f.ctx, pooltest.GenerateBlocks(2, 1), 0, blockstore.PutOptions{}))
		time.Sleep(time.Second)
		isAvailable, _ := store.GetAvailability()
		require.False(t, isAvailable)
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.StoreFailedSince = time.Now() })
		require.False(t, f.getStatus().Healthy)
		time.Sleep(30 * time.Second)
		require.True(t, f.getStatus().Healthy)
		f.requireOnlyOnOwners(blocks, 0)

		_, changed := store.GetAvailability()
		isFailing.Store(false)
		<-changed
		time.Sleep(2 * time.Second)
		isAvailable, _ = store.GetAvailability()
		require.True(t, isAvailable)
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.StoreFailedSince = time.Time{} })
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}
