package voter

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// replaceWithBadSector makes reads of the file at path fail with EIO, as those of address 0 do, until repair is called.
func replaceWithBadSector(t *testing.T, path string) (repair func()) {
	keptPath := path + ".intact"
	require.NoError(t, os.Rename(path, keptPath))
	require.NoError(t, os.Symlink("/proc/self/mem", path))
	return func() { require.NoError(t, os.Rename(keptPath, path)) }
}

func TestColdStartGivesUpAnUnreadableReplicaOnlyBesideAnIntactQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.createVolume("committed")
	c.killNodes(0, 1, 2)
	var repairs []func()
	for index := range 2 {
		repairs = append(repairs, replaceWithBadSector(t, filepath.Join(c.getReplicaPath(index), incarnationFileName)))
	}
	c.startNodes(0, 1, 2)
	c.waitForStartFailure(0, syscall.EIO)
	time.Sleep(replicaFaultTimeout + time.Second)
	require.NotContains(t, c.waitForStatusMessage(syscall.EIO.Error()), "lost their replicas")

	repairs[1]()
	c.waitUntilFollowing(0, 1, 2)
	c.requireVolumes("committed")
	require.FileExists(t, datadir.ToBackendFileName(filepath.Join(c.settings[0].Directory, faultyReplicaDirectoryName)))
}

func TestVoterStartsWithUnreadableStateFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.killNodes(0)
	replaceWithBadSector(t, filepath.Join(c.settings[0].Directory, stateFileName))
	c.startNodes(0)
	c.waitUntilFollowing(0)
}
