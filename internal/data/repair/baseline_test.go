package repair

import (
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// baselineFixture has one volume that a baseline covers.
type baselineFixture struct {
	*fixture
	volume     catalog.Volume
	writeCount int
}

func newBaselineFixture(t *testing.T, options pooltest.ClusterOptions, blockCount int) *baselineFixture {
	f := &baselineFixture{fixture: newFixture(t, options)}
	var err error
	f.volume, err = f.Catalog.CreateVolume(f.ctx, catalog.Volume{Name: "data"})
	require.NoError(t, err)
	f.writeBlocks(blockCount)
	time.Sleep(2 * minBaselineInterval)
	// The tests end before the next poll can renew the baseline.
	time.Sleep(baselinePollInterval - time.Since(f.getService("n0").startTime)%baselinePollInterval + time.Millisecond)
	current, err := f.getService("n0").readBaseline(f.ctx)
	require.NoError(t, err)
	require.NotNil(t, current)
	require.Equal(t, f.volume.Root, current.VolumeRoots[f.volume.ID])
	return f
}

func (f *baselineFixture) writeBlocks(count int) []block.Block {
	client, blocks := f.ListNodes()[0].Client, generateShortBlocks(f.writeCount, count)
	_, err := client.Put(f.ctx, blocks, pool.PutOptions{})
	require.NoError(f.t, err)
	change := timeindex.Change{SizeBytes: 1 << 30}
	for _, written := range blocks {
		f.writeCount++
		change.Entries = append(change.Entries, timeindex.Entry{
			Sequence: id.Sequence(f.writeCount), Time: clock.Timestamp(f.writeCount), Block: block.Index(f.writeCount), Hash: written.Hash,
		})
	}
	index, err := timeindex.NewStore(timeindex.Config{}).Open(f.ctx, client, f.volume.Root)
	require.NoError(f.t, err)
	defer index.Close()
	update, err := index.Prepare(f.ctx, change)
	require.NoError(f.t, err)
	f.volume.Root = update.Root
	require.NoError(f.t, f.setRoot(f.ctx, f.volume, update.Root))
	return blocks
}

func (f *baselineFixture) crashNodes(names ...id.Node) {
	var disks []*vfs.MemFS
	for _, name := range names {
		disks = append(disks, f.CrashNode(name))
	}
	for index, name := range names {
		f.StartNode(name, disks[index])
	}
}

// revertBlock restarts the nodes that have hash from disk images that lack only that block.
func (f *baselineFixture) revertBlock(hash block.Hash) {
	owners := f.listOwners(hash)
	for _, name := range owners {
		store := f.GetNode(name).Store
		_, err := store.DropIfStampAtMost([]blockstore.Entry{{Hash: hash, Stamp: math.MaxUint64}})
		require.NoError(f.t, err)
		require.NoError(f.t, store.Compact(f.ctx)) // It makes the deletion durable.
	}
	f.crashNodes(owners...)
}

func (f *baselineFixture) countLookups() (count uint64) {
	for _, node := range f.ListNodes() {
		count += f.getService(node.Name).lookupCount.Load()
	}
	return count
}

func TestCrashesOfAllNodesCheckOnlyTheNewBlocks(t *testing.T) {
	t.Parallel()
	for _, blockCount := range []int{3000, 30_000} {
		synctest.Test(t, func(t *testing.T) {
			f := newBaselineFixture(t, pooltest.ClusterOptions{}, blockCount)
			f.writeBlocks(200)
			f.crashNodes("n0", "n1", "n2", "n3", "n4")
			f.waitUntilHealthy()
			t.Logf("%d lookups with %d blocks", f.countLookups(), blockCount)
			require.InDelta(t, 350, f.countLookups(), 150)
		})
	}
}

func TestBaselineHidesNoBlockThatRecentDiskImagesLack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1}, 1000)
		images := map[id.Node]*vfs.MemFS{}
		for _, name := range f.listOwners(block.Hash{}) {
			images[name] = f.GetNode(name).Disk.CrashClone(vfs.CrashCloneCfg{})
		}
		f.writeBlocks(10)
		for name := range images {
			f.CrashNode(name)
		}
		for name, image := range images {
			f.StartNode(name, image)
		}
		f.requireOneLostBlock() // The root page, without which the walk finds no other.
	})
}

func TestBaselineHidesNoDataBlockBelowIntactIndexPages(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{}, 1000)
		f.revertBlock(f.writeBlocks(10)[3].Hash)
		f.requireOneLostBlock()
	})
}

func TestSweepOfACycleThatStartedBeforeTheBaselineHidesNoLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newBaselineFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1}, 1000)
		// The cycle reads its roots while the volume has another one, and deletes the root of the baseline.
		require.NoError(t, f.Catalog.AnnounceSweep(f.ctx))
		f.revertBlock(f.volume.Root) // The volume has recreated that root, and the new copies are lost.
		f.requireOneLostBlock()
	})
}

func TestEventsThatCanCostOldBlocksEndTheBaseline(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(context.Context, *baselineFixture){
		"lost disk":    func(_ context.Context, f *baselineFixture) { f.wipeNodes("n4") },
		"table change": func(_ context.Context, f *baselineFixture) { f.StartNode("n5", nil) },
		"collection": func(ctx context.Context, f *baselineFixture) {
			state, err := f.Catalog.RaiseGeneration(ctx)
			require.NoError(f.t, err)
			_, err = f.Catalog.RaiseFloor(ctx, state.Generation)
			require.NoError(f.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newBaselineFixture(t, pooltest.ClusterOptions{}, 1000)
				event(t.Context(), f)
				time.Sleep(time.Second)
				f.crashNodes("n0", "n1", "n2", "n3", "n4")
				f.waitUntilHealthy()
				require.Greater(t, f.countLookups(), uint64(1000))
			})
		})
	}
}

func TestOnlyPartitionsWithThreeLossesAreAtRisk(t *testing.T) {
	var nodes []placement.Node
	for index := range 20 {
		nodes = append(nodes, placement.Node{Name: id.Node(fmt.Sprint("n", index)), CapacityBytes: 1})
	}
	table, err := placement.NewTable(64, nodes)
	require.NoError(t, err)
	holders := table.ListHolders(7)
	atRisk := listPartitionsAtRisk(table, holders[2:], nil)
	require.Contains(t, atRisk, id.Partition(7))
	require.Less(t, len(atRisk), 5)
	require.Equal(t, table.ListPartitions(holders[0]), listPartitionsAtRisk(table, []id.Node{holders[0], holders[1], "delisted"}, slices.Clone(holders[1:2])))
}
