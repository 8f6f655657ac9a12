package migration

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/pool"
	"github.com/varve-storage/varve/internal/pool/pooltest"
)

func TestRootWhoseLastCopiesAreOnNodesThatAreDownIsNotTakenForCollected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, blocks := pooltest.NewCluster(t, pooltest.ClusterOptions{}), pooltest.GenerateBlocks(1, 1)
		_, err := cluster.ListNodes()[0].Client.Put(t.Context(), blocks, pool.PutOptions{})
		require.NoError(t, err)
		holders := cluster.ListCopies(blocks[0].Hash)
		for _, name := range holders {
			cluster.CrashNode(name)
		}
		emptied := cluster.StartNode(holders[0], nil)
		synctest.Wait()
		m := &merger{Service: &Service{Config: Config{Pool: emptied.Client}}}
		_, err = m.isRootStored(t.Context(), blocks[0].Hash)
		require.ErrorIs(t, err, pool.ErrProbablyAbsent)
	})
}
