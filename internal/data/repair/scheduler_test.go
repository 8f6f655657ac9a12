package repair

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func TestLossesOfSinglePartitionsDoNotEachSortALongQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 512}).getService("n0").config
		b := newBacklog("n0", config.Tables, config.Members, true)
		var last task
		startTasks := func() {
			b.startTasks(t.Context(), maxRunningTasks, func(_ context.Context, started task) { last = started })
		}
		startTasks()
		lost := last.partition
		b.finishTask(last, nil)
		b.requestWork(lost, true, 0)
		startTasks()
		require.Len(t, b.queue, 512-maxRunningTasks-1)

		time.Sleep(time.Second)
		b.finishTask(last, nil)
		startTasks()
		require.Contains(t, append(b.queue, last.partition), lost)
	})
}

func TestOfferEndsWhenTheDiskOfItsOwnerStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stalledNode atomic.Value
		resumed := make(chan struct{})
		defer close(resumed)
		f := newFixture(t, pooltest.ClusterOptions{PartitionCount: 1, ConfigureStore: func(name id.Node, config *blockstore.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, ".pack") && stalledNode.Load() == name {
					<-resumed
				}
				return nil
			}))
		}})
		blocks := pooltest.GenerateBlocks(1, 1)
		holders := f.GetNode("n0").ListHolders(blocks[0].Hash)
		stalledNode.Store(holders[0])
		f.storeBlocks(holders[3], blocks, 1)
		b := f.getService(holders[3]).backlog
		b.requestAll()
		time.Sleep(time.Second)
		require.True(t, b.hasAwaitedWork())
		f.Members.UpdateNode(holders[0], func(node *membership.Node) { node.StoreFailedSince = time.Now() })
		time.Sleep(time.Second)
		require.False(t, b.hasAwaitedWork())
	})
}

func TestEmptyPartitionsOfOtherNodesNeedNoTask(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 10, PartitionCount: 64})
		node := f.GetNode("n0")
		table := node.Tables.GetTable()
		blocks := generateShortBlocks(0, 100)
		stray := blocks[slices.IndexFunc(blocks, func(b block.Block) bool { return !slices.Contains(node.ListHolders(b.Hash), node.Name) })]
		f.storeBlocks(node.Name, []block.Block{stray}, 0)
		started := &Service{config: f.getService(node.Name).config, self: node.Name, backlog: newBacklog(node.Name, node.Tables, f.Members, false)}
		started.skipEmptyPartitions(f.ctx)
		require.ElementsMatch(t, append(table.ListPartitions(node.Name), table.GetPartition(stray.Hash)), started.backlog.getProgress().Pending)
	})
}
