package migration

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestBackupNamesAVolumeWhoseLogCannotBePublished(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		m.writeBlock(a)
		a.nodes.CrashNode("n1")
		a.nodes.CrashNode("n2")
		_, _, err := a.Volumes.CreateBackup(m.ctx, false)
		require.ErrorIs(m.t, err, volume.ErrBackupIncomplete)
		require.ErrorContains(m.t, err, `["db"]`)
		backupTimes, err := a.Catalog.GetBackupTimes(m.ctx)
		require.NoError(m.t, err)
		require.Zero(m.t, backupTimes)

		_, incompleteNames, err := a.Volumes.CreateBackup(m.ctx, true)
		require.NoError(m.t, err)
		require.Equal(m.t, []string{volumeName}, incompleteNames)
	})
}
