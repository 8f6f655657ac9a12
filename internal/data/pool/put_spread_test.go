package pool_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

// A put of largePutBlockCount has 24 MiB of copies, which the least rate would spread over more than spreadDuration.
const (
	largePutBlockCount = 2048
	spreadDuration     = 2 * time.Second
)

// measureSpreadPut returns the time until each of blockCount blocks has three copies.
func (f *pacingFixture) measureSpreadPut(blockCount int) time.Duration {
	start, blocks := time.Now(), pooltest.GenerateBlocks(1, blockCount)
	_, err := f.GetNode("n0").Client.Put(f.ctx, blocks, pool.PutOptions{Flow: f.flow, SpreadDeadline: start.Add(spreadDuration)})
	require.NoError(f.t, err)
	for _, stored := range blocks {
		require.GreaterOrEqual(f.t, len(f.ListCopies(stored.Hash)), 3)
	}
	return time.Since(start)
}

func TestSpreadPutIsEvenAndEndsAtItsDeadline(t *testing.T) {
	runWithPacing(t, 5, func(t *testing.T, f *pacingFixture) {
		halfwayBytes := make(chan uint64, 1)
		time.AfterFunc(spreadDuration/2, func() { halfwayBytes <- f.GetNode("n1").Store.GetUsage().StoredBytes })
		require.InDelta(t, spreadDuration, f.measureSpreadPut(largePutBlockCount), float64(spreadDuration/5))
		require.InDelta(t, 0.5, float64(<-halfwayBytes)/float64(f.GetNode("n1").Store.GetUsage().StoredBytes), 0.25)
		require.Zero(t, f.countSpareCopies(pooltest.GenerateBlocks(1, largePutBlockCount)))
	})
}

func TestSmallPutIsHardlySpread(t *testing.T) {
	runWithPacing(t, 5, func(t *testing.T, f *pacingFixture) {
		require.Less(t, f.measureSpreadPut(16), spreadDuration/10)
	})
}

func TestExpeditedPutIsNoLongerSpread(t *testing.T) {
	runWithPacing(t, 5, func(t *testing.T, f *pacingFixture) {
		time.AfterFunc(spreadDuration/10, func() { f.flow.Expedite() })
		require.Less(t, f.measureSpreadPut(largePutBlockCount), spreadDuration/4)
	})
}

func TestSpreadPutReplacesAnIsolatedTarget(t *testing.T) {
	runWithPacing(t, 5, func(t *testing.T, f *pacingFixture) {
		f.Network.Isolate("n3")
		require.Less(t, f.measureSpreadPut(largePutBlockCount), 3*spreadDuration)
	})
}
