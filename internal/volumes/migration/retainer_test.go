package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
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

func TestPurgeListsTheClonesOfAVolumeThatAnEarlierReleaseImported(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		createClone := func(c *testCluster, name string) {
			_, err := c.Volumes.Clone(m.ctx, volume.CloneRequest{Source: volumeName, Name: name})
			require.NoError(m.t, err)
		}
		createClone(a, "of-predecessor")
		m.moveAndSettle(a, "b")
		m.purgeVolume(b)

		m.createVolume(a)
		createClone(a, "stayed")
		m.moveAndSettle(a, "b")
		createClone(b, "arrived")
		moves, err := b.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName, "arrived"}, Peer: "a"})
		require.NoError(m.t, err)
		_, err = b.Commands.Commit(m.ctx, []id.Move{moves[0].ID, moves[1].ID})
		require.NoError(m.t, err)
		m.waitUntilSettled()
		record, err := a.Catalog.GetVolumeByName(m.ctx, volumeName)
		require.NoError(m.t, err)
		_, err = a.Catalog.UpdateVolume(m.ctx, record, func(record *catalog.Volume) error {
			record.FormerIDs = nil // An earlier release writes none.
			return nil
		})
		require.NoError(m.t, err)

		require.NoError(m.t, a.Volumes.Delete(m.ctx, volume.DeleteRequest{Name: volumeName}))
		retainers, err := a.Volumes.Purge(m.ctx, volumeName)
		require.NoError(m.t, err)
		require.Equal(m.t, []volume.Retainer{{Kind: volume.RetainerClone, Name: "arrived"}, {Kind: volume.RetainerClone, Name: "stayed"}}, retainers)
	})
}
