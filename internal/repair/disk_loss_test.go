package repair

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/blockstore"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/pool/pooltest"
)

// delayedStore calls beforePut before each put.
type delayedStore struct {
	pool.Store
	beforePut func()
}

func (s delayedStore) Put(ctx context.Context, blocks []block.Block, stamp id.Generation, options blockstore.PutOptions) error {
	s.beforePut()
	return s.Store.Put(ctx, blocks, stamp, options)
}

func TestPutThatOverlapsAnUnnoticedDiskLossLeavesThreeCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume := make(chan struct{})
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, WrapStore: func(name id.Node, store pool.Store) pool.Store {
			if name == "n2" {
				return store
			}
			return delayedStore{Store: store, beforePut: func() { <-resume }}
		}})
		time.Sleep(time.Minute)
		node, blocks := f.GetNode("n0"), pooltest.GenerateBlocks(1, 1)
		staleMembers := membership.NewPublisher(f.Members.GetSnapshot())
		client := pool.NewClient(pool.ClientConfig{Endpoint: node.Endpoint, Catalog: node.Catalog, Members: staleMembers, Tables: node.Tables})
		var put errgroup.Group
		put.Go(func() error {
			_, err := client.Put(f.ctx, blocks)
			return err
		})
		time.Sleep(time.Second)
		require.Equal(t, []id.Node{"n2"}, f.ListCopies(blocks[0].Hash))
		f.wipeNodes("n2")
		f.waitUntilConverged()
		close(resume)
		require.NoError(t, put.Wait())
		f.requireThreeCopies(blocks)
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

func TestPoolIsNeverHealthyAfterTheLossOfAllCopies(t *testing.T) {
	for name, loseCopies := range map[string]func(*fixture, []id.Node){
		"three wiped": func(f *fixture, owners []id.Node) { f.wipeNodes(owners...) },
		"three destroyed": func(f *fixture, owners []id.Node) {
			for _, owner := range owners {
				f.killNode(owner)
				f.Members.SetState(owner, membership.Destroyed)
			}
		},
		"two replaced and one wiped": func(f *fixture, owners []id.Node) {
			f.killNode(owners[0])
			f.killNode(owners[1])
			f.wipeNodes(owners[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, pooltest.ClusterOptions{NodeCount: 6, PartitionCount: 1, DownTimeout: time.Second})
				volume, _ := f.createVolume()
				loseCopies(f, f.listOwners(volume.Root))
				for range 100 {
					require.False(t, f.getStatus().Healthy)
					time.Sleep(100 * time.Millisecond)
				}
				require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
			})
		})
	}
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
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		f := newFixture(t, pooltest.ClusterOptions{DownTimeout: time.Second, ConfigureStore: func(name id.Node, config *blockstore.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(errorfs.Op) error {
				if name == "n4" && isFailing.Load() {
					return syscall.EIO
				}
				return nil
			}))
		}})
		blocks, store := f.putBlocks(1, 100), f.GetNode("n4").Store
		_, changed := store.GetAvailability()
		isFailing.Store(true)
		require.Error(t, store.Put(f.ctx, pooltest.GenerateBlocks(2, 1), 0, blockstore.PutOptions{}))
		<-changed
		isAvailable, _ := store.GetAvailability()
		require.False(t, isAvailable)
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.StoreFailedSince = time.Now() })
		require.False(t, f.getStatus().Healthy)
		time.Sleep(30 * time.Second)
		require.True(t, f.getStatus().Healthy)
		f.requireOnlyOnOwners(blocks, 0)

		isFailing.Store(false)
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.StoreFailedSince = time.Time{} })
		f.waitUntilConverged()
		f.requireOnlyOnOwners(blocks, 0)
	})
}
