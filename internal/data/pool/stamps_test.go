package pool_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

type slowStampStore struct {
	pool.Store
	delay time.Duration
}

func (s slowStampStore) RaiseStamps(ctx context.Context, entries []blockstore.Entry) ([]block.Hash, error) {
	if err := retry.Sleep(ctx, s.delay); err != nil {
		return nil, err
	}
	return s.Store.RaiseStamps(ctx, entries)
}

func TestRaiseStampsWaitsForSlowOwnersButNotForAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := map[id.Node]time.Duration{"n0": 5 * time.Second, "n1": 10 * time.Second, "n2": time.Hour}
		cluster := pooltest.NewCluster(t, pooltest.ClusterOptions{NodeCount: 3, WrapStore: func(name id.Node, store pool.Store) pool.Store {
			return slowStampStore{store, delays[name]}
		}})
		client, blocks := cluster.GetNode("n0").Client, pooltest.GenerateBlocks(1, 1)
		_, err := client.Put(t.Context(), blocks, pool.PutOptions{})
		require.NoError(t, err)
		copyCounts, err := client.RaiseStamps(newTimeoutContext(t, time.Minute), pooltest.ListHashes(blocks), 0)
		require.NoError(t, err)
		require.Equal(t, []int{2}, copyCounts)
	})
}
