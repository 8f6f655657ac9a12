package migration

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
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
		check := blockCheck{pool: emptied.Client}
		_, err = check.isRootStored(t.Context(), blocks[0].Hash)
		require.ErrorIs(t, err, pool.ErrProbablyAbsent)
	})
}

func TestRootThatAMissingDiskMayHaveIsNotTakenForCollected(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		nodes := pooltest.NewCluster(t, pooltest.ClusterOptions{NodeCount: 3}).ListNodes()
		check := blockCheck{pool: nodes[0].Client, index: timeindex.NewStore(timeindex.Config{})}
		var manifest registry.Manifest
		manifest.Volume.Root = block.Hash{1}
		for _, expected := range []error{pool.ErrProbablyAbsent, nil} {
			nodes[1].HasUnreadableDisk.Store(expected != nil)
			_, err := check.isRootStored(t.Context(), manifest.Volume.Root)
			require.ErrorIs(t, err, expected)
			require.NotErrorIs(t, err, pool.ErrNotFound)
			_, err = check.hasAllBlocks(t.Context(), manifest)
			require.ErrorIs(t, err, expected)
		}
	})
}
