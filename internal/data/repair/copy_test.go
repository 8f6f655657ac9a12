package repair

import (
	"context"
	"fmt"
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
	"github.com/varve-storage/varve/internal/sys/scheduling"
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

func TestRepairRateAppliesToEachSourceOnlyWhileANodeIsFilled(t *testing.T) {
	const bytesPerSecond, sourceCount = 1 << 20, 4
	for isFill, expected := range map[bool]time.Duration{true: 10 * time.Second, false: sourceCount * 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) { // The time is virtual.
			limits, startTime := newThrottle(bytesPerSecond, scheduling.NewScheduler(nil)), time.Now()
			require.NoError(t, runConcurrently(t.Context(), sourceCount, sourceCount, func(ctx context.Context, index int) error {
				source := copySource{node: id.Node(fmt.Sprint("n", index)), flow: limits.repairFlow, isBusy: true, isFill: isFill}
				return limits.waitForCopy(ctx, source, 10*bytesPerSecond)
			}))
			require.InDelta(t, expected.Seconds(), time.Since(startTime).Seconds(), 1)
		})
	}
}

func TestOnlyANodeWithEmptyDisksCountsAsFilling(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 6, DownTimeout: time.Second})
		f.putBlocks(1, 600)
		f.killNode("n5")
		f.waitUntilConverged()
		require.NotZero(t, f.getService("n0").copiedBlockCount.Load())
		require.False(t, f.getService("n0").isFilling.Load())
		f.wipeNodes("n0")
		f.waitUntilConverged()
		require.True(t, f.getService("n0").isFilling.Load())
	})
}
