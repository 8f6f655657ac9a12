package voter

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSalvageWritesNothingToTheVotersDisk(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.createVolume("only-in-the-log")
	survivor := c.findLeader()
	c.killNodes(0, 1, 2)
	fillDisk(t, disk)
	backup, err := SalvageReplica(c.settings[survivor].Directory, 1, false)
	require.NoError(t, err)
	require.EqualValues(t, 1, backup.CountVolumes())
}

func TestSalvageDoesNotCallAnInaccessibleReplicaInvalid(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, unix.Symlink(replicaDirectoryName, directory+"/"+replicaDirectoryName))
	_, err := SalvageReplica(directory, 1, false)
	require.ErrorIs(t, err, unix.ELOOP)
	require.ErrorContains(t, err, "read the catalog replica")
}
