package migration

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/version"
)

func TestMoveNeedsClusterVersion3OnBothSides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		current, older := f.startCluster(&testCluster{name: "current"}), f.startCluster(&testCluster{name: "older", clusterVersion: version.Cluster2})
		f.pairClusters(current, older)
		for source, destination := range map[*testCluster]*testCluster{current: older, older: current} {
			require.NoError(t, source.Pairing.CheckPeer(f.ctx, destination.name))
			f.createVolume(source)
			err := moveVolume(f.ctx, source.Service, destination.name)
			require.ErrorIs(t, err, ErrRefused)
			require.ErrorContains(t, err, `upgrade all nodes of cluster "older"`)
		}
		// An earlier release checks only the destination, and sends the version that its volume needs.
		_, err := callPeer[checkResponse](f.ctx, older.core, "current", checkMethod, checkRequest{Version: version.Cluster2, Names: []string{"other"}})
		require.ErrorContains(t, err, `upgrade all nodes of cluster "older"`)
	})
}
