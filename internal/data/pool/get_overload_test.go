package pool_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/data/pool/pooltest"
)

func TestGetsFromManySlowPeersAreRarelyHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, pooltest.ClusterOptions{NodeCount: 60, PartitionCount: 256})
		blocks := f.putBlocks("n0", 1, 300)
		for _, node := range f.ListNodes()[1:] {
			f.Network.SetDelay(node.Name, "n0", 30*time.Millisecond)
		}
		f.requireReadable("n0", blocks)
		synctest.Wait()
		require.Less(t, int(f.getCount.Load()), 2*len(blocks))
	})
}
