package voter

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func (c *testCluster) requireUnavailable() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err := c.catalog.ListVolumes(ctx)
	require.ErrorIs(c.t, err, catalog.ErrUnavailable)
}

// releaseReplicas waits until the cold start is blocked by the running nodes at indexes, and gives up their replicas.
func (c *testCluster) releaseReplicas(indexes ...int) {
	c.t.Helper()
	for ; len(indexes) > 0; indexes = indexes[1:] {
		c.waitUntilBlockedBy(indexes...)
		c.declareDestroyed(indexes[0])
	}
}

func TestFormerVotersAndOlderDisksStartNoOlderCatalog(t *testing.T) {
	t.Parallel()
	for expectedMessage, clearFormerVoter := range map[string]func(*testCluster, ...int){
		"were voters replaced":     (*testCluster).reinstallMachines,
		"n-2 has seen a change of": (*testCluster).clearDisks,
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			t.Parallel()
			c := startFormerVoters(t, 0, clearFormerVoter)
			c.waitUntilBlockedBy(2)
			require.Contains(t, c.service.GetStatus(c.ctx).Message, expectedMessage)
			c.requireUnavailable()
			c.startNodes(5, 6, 7)
			c.requireVolumes("later")
		})
	}
}

func TestColdStartWaitsForTheReleaseOfEachReinstalledVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.createVolume("committed")
	c.killNodes(c.listIndexes()...)
	c.reinstallMachines(0, 1)
	c.startNodes(c.listIndexes()...)
	c.waitUntilBlockedBy(0, 1)
	require.ElementsMatch(t, []id.Node{"n-0", "n-1"}, c.service.GetStatus(c.ctx).Faulty)
	require.ErrorIs(t, c.service.DeclareDestroyed(c.ctx, "n-2", c.agent.GetSnapshot()), ErrRunning)
	c.declareDestroyed(0)
	c.waitUntilBlockedBy(1)
	c.requireUnavailable()
	c.declareDestroyed(1)
	c.requireVolumes("committed")
	c.waitUntilUp(c.listIndexes()...)
	require.Equal(t, membership.Active, c.getNode(0).State, "the release gives up only the replica")
}

func TestReadOnlyMarkersDelayAReplacementAndKeepTheCatalog(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	c := startCluster(t, 3, 4, time.Hour)
	setMountOption := func(option string) {
		for _, settings := range c.settings[:3] {
			output, err := exec.Command("mount", "--options", "remount,bind,"+option, settings.MarkerDirectory).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
	}
	for _, settings := range c.settings[:3] {
		require.NoError(t, unix.Mount(settings.MarkerDirectory, settings.MarkerDirectory, "", unix.MS_BIND, ""))
		t.Cleanup(func() { require.NoError(t, unix.Unmount(settings.MarkerDirectory, unix.MNT_DETACH)) })
	}
	setMountOption("ro")
	c.waitUntil("the status names the voters", func() bool {
		return strings.Contains(strings.Join(c.service.GetStatus(c.ctx).Warnings, ""), "marker directory of n-0, n-1, n-2")
	})
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[0].Name, membership.Draining))
	for start := time.Now(); time.Since(start) < 2*time.Second; time.Sleep(minPollInterval) {
		for index := range 3 {
			require.NotContains(t, c.fetchNodeReport(index).StartFailure, "neither replace nor delete")
		}
	}
	c.createVolume("during")
	setMountOption("rw")
	c.waitForVoters(1, 2, 3)
}

func TestMemberMarkerIsNeverOutdated(t *testing.T) {
	t.Parallel()
	config := Config{MarkerDirectory: t.TempDir(), Logger: slog.Default()}
	markers := openMarkerStore(config)
	first, second := logPosition{ClusterID: 1, Term: 2, Index: 10}, logPosition{ClusterID: 1, Term: 3, Index: 20}
	require.NoError(t, markers.recordSnapshot(first, &raftpb.ConfState{Voters: []uint64{1, 2}}))
	require.NoError(t, markers.recordSnapshot(second, &raftpb.ConfState{Voters: []uint64{1}}))
	require.Equal(t, &first, openMarkerStore(config).getLastAddition())
	require.NoError(t, markers.recordSnapshot(second, &raftpb.ConfState{Voters: []uint64{1}, Learners: []uint64{3}}))
	require.Equal(t, &second, openMarkerStore(config).getLastAddition())

	require.NoError(t, os.Remove(markers.memberPath))
	require.NoError(t, os.MkdirAll(markers.memberPath+"/undeletable", 0o700))
	require.ErrorContains(t, markers.recordSnapshot(second, &raftpb.ConfState{Voters: []uint64{4}}), "neither replace nor delete")
	require.NoError(t, os.Remove(markers.memberPath+"/undeletable"))
	require.NoError(t, markers.recordSnapshot(second, &raftpb.ConfState{Voters: []uint64{4}}))
	require.NoDirExists(t, markers.memberPath)
}
