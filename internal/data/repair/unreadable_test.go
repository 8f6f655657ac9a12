package repair

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// packFaults makes the reads of selected packs fail with EIO.
type packFaults struct{ created, failing sync.Map }

type packKey struct {
	node id.Node
	path string
}

func (p *packFaults) configureStore(name id.Node, config *blockstore.Config) {
	config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".pack") {
			p.created.Store(packKey{name, op.Path}, nil)
		}
		if _, isFailing := p.failing.Load(packKey{name, op.Path}); isFailing && op.Kind == errorfs.OpFileReadAt && op.Offset < 64 {
			return syscall.EIO
		}
		return nil
	}))
}

// failFirstRecords affects the packs that a node has now.
func (p *packFaults) failFirstRecords(name id.Node) {
	for key := range p.created.Range {
		if key.(packKey).node == name {
			p.failing.Store(key, nil)
		}
	}
}

func TestBadSectorIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var faults packFaults
		f := newFixture(t, pooltest.ClusterOptions{ConfigureStore: faults.configureStore})
		hash := f.putBlocks(1, 1)[0].Hash
		owner := f.listOwners(hash)[0]
		faults.failFirstRecords(owner)
		require.ErrorIs(t, f.GetNode(owner).Store.Verify(hash), blockstore.ErrUnavailable)
		time.Sleep(5 * time.Second)
		require.True(t, f.getStatus().Healthy)
		require.NoError(t, f.GetNode(owner).Store.Verify(hash))
	})
}

func TestPassingErrorsOnAllCopiesLoseNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var faults packFaults
		f := newFixture(t, pooltest.ClusterOptions{ConfigureStore: faults.configureStore})
		blocks := f.putBlocks(1, 1)
		for _, owner := range f.listOwners(blocks[0].Hash) {
			faults.failFirstRecords(owner)
		}
		result := make(chan error, 1)
		go func() {
			_, err := f.GetNode("n0").Client.Get(f.ctx, blocks[0].Hash, pool.GetOptions{})
			result <- err
		}()
		time.Sleep(2 * time.Minute)
		require.Empty(t, result)
		require.False(t, f.getStatus().Healthy)
		faults.failing.Clear()
		require.NoError(t, <-result)
		f.waitUntilHealthy()
		f.requireThreeCopies(blocks)
	})
}

func TestReadOfThreeCorruptCopiesMakesThePoolUnhealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{})
		_, blocks := f.createVolume()
		for _, owner := range f.listOwners(blocks[0].Hash) {
			f.corruptCopy(owner, blocks[0].Hash)
		}
		_, err := f.GetNode("n0").Client.Get(f.ctx, blocks[0].Hash, pool.GetOptions{})
		require.ErrorIs(t, err, pool.ErrNotFound)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.False(t, f.getStatus().Healthy)
		}
		require.Equal(t, []string{"the last scrub found no copy of 1 retained blocks"}, f.getStatus().Problems)
	})
}

func TestOneCorruptCopyStartsAScrubOfItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		blocks, store := f.putBlocks(1, 2), f.GetNode(holders[0]).Store
		f.corruptCopy(holders[0], blocks[0].Hash)
		f.corruptCopy(holders[0], blocks[1].Hash)
		require.ErrorIs(t, store.Verify(blocks[0].Hash), blockstore.ErrNotFound)
		time.Sleep(2 * lossScrubInterval)
		require.NoError(t, store.Verify(blocks[1].Hash))
	})
}

func TestRestartKeepsPendingVerification(t *testing.T) {
	for _, cause := range []string{"unreadable copy", "corrupt copy"} {
		t.Run(cause, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var faults packFaults
				f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1, ConfigureStore: faults.configureStore})
				blocks := f.putBlocks(1, 2)
				firstDisk, secondDisk := f.killNode("n1"), f.killNode("n2")
				f.getService("n0").runningScrubCount.Add(1) // This postpones the scrub, which has a random phase.
				if cause == "corrupt copy" {
					f.corruptCopy("n0", blocks[0].Hash)
					f.corruptCopy("n0", blocks[1].Hash)
				} else {
					faults.failFirstRecords("n0")
					_ = f.GetNode("n0").Store.Verify(blocks[1].Hash) // Either block can be the first record.
				}
				_ = f.GetNode("n0").Store.Verify(blocks[0].Hash)
				require.NotZero(t, f.GetNode("n0").Store.CountLosses())
				time.Sleep(2 * minSerialInterval)

				f.StartNode("n0", f.CrashNode("n0"))
				f.StartNode("n1", firstDisk)
				f.StartNode("n2", secondDisk)
				f.waitUntilHealthy()
				for _, stored := range blocks {
					require.NoError(t, f.GetNode("n0").Store.Verify(stored.Hash))
				}
			})
		})
	}
}
