package repair

import (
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
)

// stalledStore answers no get before resume is closed.
type stalledStore struct {
	pool.Store
	resume   <-chan struct{}
	getCount *atomic.Int64
}

func (s stalledStore) StartGetMany(hashes []block.Hash, done func([]block.Encoded, error)) {
	s.getCount.Add(1)
	go func() {
		<-s.resume
		s.Store.StartGetMany(hashes, done)
	}()
}

func TestStalledSourceDoesNotKeepTheCopyLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resume, getCount := make(chan struct{}), &atomic.Int64{}
		defer close(resume)
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 3, PartitionCount: 1, WrapStore: func(name id.Node, store pool.Store) pool.Store {
			if name == "n2" {
				return stalledStore{store, resume, getCount}
			}
			return store
		}})
		f.waitUntilConverged()
		service := f.getService("n0")
		startOffer := func() {
			offer := offerRequest{Version: 1, Entries: []stampedHash{{Hash: pooltest.GenerateBlocks(1, 1)[0].Hash}}}
			expectedCount := getCount.Load() + 1
			go func() { _, _ = service.handleOffer(f.ctx, "n2", offer) }()
			time.Sleep(time.Second)
			require.Equal(t, expectedCount, getCount.Load())
		}
		startOffer()
		f.Members.UpdateNode("n2", func(node *membership.Node) { node.StoreFailedSince = time.Now() })
		startOffer()
		require.True(t, service.copyLocks[0].TryAcquire(1))
		service.copyLocks[0].Release(1)
	})
}
