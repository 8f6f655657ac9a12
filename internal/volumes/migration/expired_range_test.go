package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestExpiryDuringTheWarmUpStopsAMoveToClusterVersion1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		source := f.startCluster(&testCluster{name: "a"})
		f.pairClusters(source, f.startCluster(&testCluster{name: "b", clusterVersion: version.Cluster1}))
		created, err := source.Volumes.Create(f.ctx, volume.CreateRequest{Name: "data", SizeBytes: 1 << 20, SectorSize: block.SectorSize4096})
		require.NoError(t, err)
		moves, err := source.Prepare(f.ctx, PrepareRequest{Names: []string{"data"}, Peer: "b"})
		require.NoError(t, err)
		time.Sleep(time.Second)
		expiry := catalog.VolumeExpiry{Times: clock.OpenInterval{From: created.CreatedAt, To: source.readTime()}}
		_, err = source.Volumes.Expire(f.ctx, volume.ExpireRequest{Name: "data", Expiry: expiry})
		require.NoError(t, err)

		_, err = source.Commit(f.ctx, []id.Move{moves[0].ID})
		require.ErrorContains(t, err, "needs cluster version 2")
		require.ErrorIs(t, source.markLeaving(f.ctx, moves[0], protocolVersion), volume.ErrPreconditionFailed, "a check that preceded the expiry is void")
	})
}
