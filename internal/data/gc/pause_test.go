package gc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestNoNodeSweepsUntilTheCopiesAreMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, func(config *Config) { config.Interval = 10 * time.Second })
		_, err := f.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster2))
		require.NoError(t, err)
		garbage := f.generateBlocks(20)
		f.putBlocks(garbage)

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
