package repair

import (
	"cmp"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// replacedStore confirms puts that the node's own store never receives, as a replaced process does.
type replacedStore struct{ pool.Store }

func (replacedStore) Put(context.Context, []block.Block, id.Generation, blockstore.PutOptions) error {
	return nil
}

// freezableView returns frozen, if that is set, instead of the current snapshot.
type freezableView struct {
	membership.View
	frozen atomic.Pointer[membership.Snapshot]
}

func (v *freezableView) GetSnapshot() *membership.Snapshot {
	return cmp.Or(v.frozen.Load(), v.View.GetSnapshot())
}

// putToReplacedProcess lets n0 count copies under the name n2 after the successor of n2 has compared its partitions.
func putToReplacedProcess(t *testing.T, nodeCount int) (*fixture, *freezableView, []block.Block) {
	clientView := &freezableView{}
	f := newFixture(t, pooltest.ClusterOptions{
		NodeCount: nodeCount, DownTimeout: 200 * time.Millisecond,
		OnStart: func(node *pooltest.Node) {
			if node.Name == "n0" && clientView.View == nil {
				clientView.View, node.Members = node.Members, clientView
			}
		},
		WrapStore: func(name id.Node, store pool.Store) pool.Store {
			if name == "n2" {
				return replacedStore{store}
			}
			return store
		},
	})
	clientView.frozen.Store(f.Members.GetSnapshot())
	f.wipeNodes("n2")
	time.Sleep(10 * time.Second)
	require.Empty(t, f.getService("n2").backlog.getProgress().Pending)
	blocks := f.putBlocks(1, 50)
	require.False(t, f.getService("n1").GetClusterStatus(f.ctx).Healthy)
	return f, clientView, blocks
}

func TestCopiesThatAReplacedProcessConfirmedAreRepairedBeforeThePoolIsHealthy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, clientView, blocks := putToReplacedProcess(t, 3)
		clientView.frozen.Store(nil)
		f.waitUntilHealthy()
		f.requireThreeCopies(blocks)
	})
}

func TestCopiesThatAReplacedProcessConfirmedAreRepairedAfterTheClientCrashes(t *testing.T) {
	for name, endClient := range map[string]func(*fixture){
		"it restarts":   func(f *fixture) { f.wipeNodes("n0") },
		"it stays down": func(f *fixture) { f.killNode("n0") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, _, blocks := putToReplacedProcess(t, 10)
				time.Sleep(5 * time.Minute) // No timeout may end the tracking of n0, whose heartbeats still arrive.
				f.Members.SetUp("n0", false)
				endClient(f)
				f.waitUntilHealthy()
				f.requireThreeCopies(blocks)
			})
		})
	}
}

func TestStatusSeesALossThatASpareTransfersDuringTheQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, holders := newSinglePartitionFixture(t)
		spare, requester := f.getService(holders[3]), f.getService(holders[4])
		time.Sleep(time.Minute)
		current := requester.backlog.getView()
		isHealthy := func() bool {
			return combineReports(current, requester.collectReports(f.ctx, current), damageRecord{}).Healthy
		}
		require.True(t, isHealthy())
		f.Network.SetDelay(holders[4], holders[3], 300*time.Millisecond)
		require.True(t, isHealthy())
		time.AfterFunc(100*time.Millisecond, func() { spare.backlog.addLoss(blockstore.AllHashes) })
		require.False(t, isHealthy(), "the owners reported before the transfer, and the spare after it")
		require.Empty(t, spare.backlog.getProgress().Pending)
		time.Sleep(time.Second)
		require.True(t, isHealthy())
	})
}
