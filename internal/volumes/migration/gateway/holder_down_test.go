package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/membership/membershiptest"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestAbsentBlockDelaysNoOtherWhileASourceNodeIsDown(t *testing.T) {
	for name, isChained := range map[string]bool{"direct": false, "chained": true} {
		t.Run(name, func(t *testing.T) {
			source, destination := newMovePair(t, 1e9)
			moveID := testMove
			if isChained {
				last := newTestCluster(t, "c")
				openMove(t, testMove+1, destination, last, 1e9, testMove)
				destination, moveID = last, testMove+1
			}
			present, absent := source.putBlocks(t, 1, 80), block.Hash{1}
			source.pool.Network.Isolate("n4")
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			reader := destination.OpenReader([]id.Move{moveID}, PriorityDemand)

			blockedContext, cancelBlocked := context.WithTimeout(ctx, time.Second)
			defer cancelBlocked()
			err := pooltest.CheckReadable(blockedContext, reader, append([]block.Hash{absent}, present...))
			require.ErrorIs(t, err, context.DeadlineExceeded, "the node that is down may have the only copy")
			require.NoError(t, pooltest.CheckReadable(ctx, reader, present))
			_, err = destination.StoreBlocks(ctx, moveID, PriorityLive, 0, present)
			require.NoError(t, err)

			_, err = reader.Get(ctx, absent, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence})
			require.ErrorIs(t, err, pool.ErrProbablyAbsent)
			source.pool.Network.Heal()
			_, err = reader.Get(ctx, absent, pool.GetOptions{})
			require.ErrorIs(t, err, pool.ErrNotFound)
		})
	}
}

func TestCallLeavesAShardThatIsNoLongerAnOwner(t *testing.T) {
	for name, degradeNode := range map[string]func(*membership.Node){
		"partly connected": func(node *membership.Node) { node.IsPartlyConnected = true },
		"down":             func(node *membership.Node) { node.Up = false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, members := pooltest.NewCluster(t, pooltest.ClusterOptions{}).ListNodes(), membershiptest.NewView()
			var callCount atomic.Int64
			for _, node := range nodes {
				members.SetNode(membershiptest.NewNode(node.Name))
				transport.HandleTyped(node.Endpoint, storeMethod, func(ctx context.Context, _ id.Node, _ pullRequest) (StoreResult, error) {
					if callCount.Add(1) == 1 {
						members.UpdateNode(node.Name, degradeNode)
						<-ctx.Done()
					}
					return StoreResult{}, ctx.Err()
				})
			}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			g := &Gateway{config: Config{Endpoint: nodes[0].Endpoint, Members: members}}
			_, err := callShard[StoreResult](ctx, g, registry.Peer{}, 0, storeMethod, pullRequest{})
			require.NoError(t, err)
		})
	}
}

func TestBlockThatAMissingSourceDiskMayHaveIsNotLost(t *testing.T) {
	t.Parallel()
	source, destination := newMovePair(t, 1e9)
	reader := destination.OpenReader([]id.Move{testMove}, PriorityDemand)
	for index, expected := range []error{pool.ErrProbablyAbsent, pool.ErrNotFound} {
		for _, node := range source.pool.ListNodes() {
			node.HasUnreadableDisk.Store(index == 0)
		}
		_, err := reader.Get(t.Context(), block.Hash{1, byte(index)}, pool.GetOptions{AbsenceCheck: pool.AcceptAbsence})
		require.ErrorIs(t, err, expected)
	}
}

func TestBlockThatAMissingSourceDiskMayHaveIsNotListedAsAbsent(t *testing.T) {
	t.Parallel()
	source, _ := newMovePair(t, 1e9)
	request := pullRequest{Move: testMove, Hashes: []block.Hash{{1}}}
	listAbsent := func(hasUnreadableDisk bool) ([]block.Hash, error) {
		for _, node := range source.pool.ListNodes() {
			node.HasUnreadableDisk.Store(hasUnreadableDisk)
		}
		return source.serveFind(t.Context(), "b", request)
	}

	absent, err := listAbsent(true)
	require.ErrorIs(t, err, pool.ErrProbablyAbsent)
	require.Empty(t, absent)

	absent, err = listAbsent(false)
	require.NoError(t, err)
	require.Equal(t, request.Hashes, absent)
}
