package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volume"
)

func TestPurgeListsTheRetainersFromBeforeAMove(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		_, err := a.Volumes.Clone(m.ctx, volume.CloneRequest{Source: volumeName, Name: "clone"})
		require.NoError(m.t, err)
		a.createBackup()
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		outgoing, err := a.Registry.ListMoves(m.ctx, false)
		require.NoError(m.t, err)
		require.NoError(m.t, moveVolume(m.ctx, b.Service, "a"))
		require.NoError(m.t, a.Volumes.Delete(m.ctx, volume.DeleteRequest{Name: volumeName, Force: true}))

		retainers, err := a.Volumes.Purge(m.ctx, volumeName)
		require.NoError(m.t, err)
		require.Contains(m.t, retainers, volume.Retainer{Kind: volume.RetainerClone, Name: "clone"})
		require.Contains(m.t, retainers, volume.Retainer{Kind: volume.RetainerMove, Name: outgoing[0].ID.String()})
		require.Equal(m.t, volume.RetainerBackup, retainers[0].Kind)
	})
}
