package migration

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// A claim gets an empty volume between the check of Prepare and the destination's record of the move.
func TestCommitRefusesAClaimThatWasBoundAfterTheFirstCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		source, destination := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
		f.pairClusters(source, destination)
		createClaimedVolume := func(c *testCluster) {
			_, err := c.Volumes.Create(f.ctx, volume.CreateRequest{Name: "pvc-" + c.name, SizeBytes: block.Size, Labels: map[string]string{
				claimlabels.NamespaceLabel: "shop", claimlabels.NameLabel: "orders", claimlabels.ClusterLabel: c.name,
			}})
			require.NoError(t, err)
		}
		createClaimedVolume(source)
		moves, err := source.Commands.Prepare(f.ctx, PrepareRequest{Names: []string{"pvc-a"}, Peer: "b", Namespace: "shop"})
		require.NoError(t, err)
		createClaimedVolume(destination)

		_, err = source.Commands.Commit(f.ctx, []id.Move{moves[0].ID})
		require.ErrorIs(t, err, ErrRefused)
		require.ErrorContains(t, err, `claim shop/orders already has volume "pvc-b"`)
		require.NoError(t, destination.Volumes.Delete(f.ctx, volume.DeleteRequest{Name: "pvc-b"}))
		_, err = source.Commands.Commit(f.ctx, []id.Move{moves[0].ID})
		require.NoError(t, err)
	})
}
