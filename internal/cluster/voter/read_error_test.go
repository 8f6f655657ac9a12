package voter

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestVoterThatTheQuorumNeedsServesAgainAfterTransientReadErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.createVolume("before")
	c.waitUntilFollowing(0, 1, 2)
	c.killNodes(2)
	paths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(c.getReplicaPath(0)), "*.wal"))
	require.NoError(t, err)
	repair := replaceWithBadSector(t, paths[0])
	c.waitUntil("the voter reports the error", func() bool { return strings.Contains(c.fetchNodeReport(0).StartFailure, unix.EIO.Error()) })
	repair()
	c.waitUntil("the voter serves again", func() bool {
		r := c.fetchNodeReport(0)
		return r.IsFollowing && r.StartFailure == ""
	})
	c.requireVolumes("before")
}

func TestVoterFindsDamageUnderItsCachedLog(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		testenv.ReportMissing(t, "/dev/loop-control")
	}
	disk, imagePath := t.TempDir(), filepath.Join(testenv.CreateClusterDirectory(t), "image")
	for _, command := range [][]string{{testenv.RequireProgram(t, "mkfs.ext4"), "-q", "-b", "4096", imagePath, "128M"}, {"mount", "-o", "loop", imagePath, disk}} {
		output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	c := newCluster(t, 1, 1, time.Hour)
	c.settings[0].Directory, c.settings[0].LogEvictionInterval = filepath.Join(disk, "node"), time.Nanosecond
	c.formCatalog()
	name := []byte(c.createVolume("damaged-on-disk").Name)
	// A later append must not write the damaged page again.
	_, err := c.catalog.Transact(c.ctx, catalog.NewCollection[[]byte](c.catalog, "padding").PutRecord("last", bytes.Repeat([]byte{1}, 128<<10)))
	require.NoError(t, err)
	image, err := os.ReadFile(imagePath)
	require.NoError(t, err)
	require.True(t, bytes.Contains(image, name))
	for offset := bytes.LastIndex(image, name); offset >= 0; offset = bytes.LastIndex(image[:offset], name) {
		overwriteBytes(t, imagePath, offset, []byte("b"))
	}
	c.waitUntil("the voter reports the damage", func() bool { return strings.Contains(c.fetchNodeReport(0).StartFailure, errDamagedReplica.Error()) })
}
