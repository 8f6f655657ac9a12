package gc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/pool"
)

func TestNoNodeSweepsFromTheFirstUpgradeUntilTheCopiesAreMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *Config) { config.Interval = 10 * time.Second })
		f.Members.UpdateNode("n4", func(node *membership.Node) { node.MaxClusterVersion = version.Cluster1 })
		f.Members.SetClusterVersion(version.Cluster1)
		garbage := f.generateBlocks(20)
		f.putBlocks(garbage)

		_, err := f.getCollector("n0").Collect(f.ctx, "")
		require.ErrorIs(t, err, ErrPaused)
		_, err = f.newCycle().run(f.ctx) // A coordinator of release 0.1.0 makes no check of its own.
		require.ErrorIs(t, err, pool.ErrStaleTable)
		time.Sleep(time.Minute)

		_, err = f.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster2))
		require.NoError(t, err)
		f.Members.SetClusterVersion(version.Cluster2)
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		_, err = f.getCollector("n0").Collect(ctx, "")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3*len(garbage), f.countCopies(garbage))

		require.NoError(t, f.Catalog.AdvanceRecount(f.ctx, catalog.RecountVerifying))
		_, err = f.getCollector("n0").Collect(f.ctx, "")
		require.NoError(t, err)
		require.Zero(t, f.countCopies(garbage))
	})
}
