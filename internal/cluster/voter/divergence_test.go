package voter

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// startOlderCatalog is startFormerVoters with an administrator who releases the reinstalled voter, although it was replaced.
func startOlderCatalog(t *testing.T, laterCommitCount int) *testCluster {
	c := startFormerVoters(t, laterCommitCount, (*testCluster).reinstallMachines)
	c.releaseReplicas(2)
	return c
}

// startFormerVoters replaces voters 3 and 4 while they are down, and voter 2, with nodes that 3 and 4 have never seen. It creates a volume
// and makes laterCommitCount commits. After a stop of all nodes, it starts voters 0 and 1 on earlier disks, 2 after erase, and 3 and 4 on their own.
func startFormerVoters(t *testing.T, laterCommitCount int, erase func(*testCluster, ...int)) *testCluster {
	c := newCluster(t, 5, 8, time.Hour)
	c.startNodes(0, 1, 2, 3, 4)
	c.waitUntilUp(0, 1, 2, 3, 4, 8)
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[8].Name, membership.Draining))
	c.waitForVoters(0, 1, 2, 3, 4)
	c.waitUntilRedundant()
	c.killNodes(0, 1)
	revertDisks := c.copyDisks(0, 1)
	c.startNodes(0, 1)
	c.waitUntilUp(0, 1)
	c.waitUntilRedundant()
	c.killNodes(3, 4)
	c.startNodes(5, 6, 7)
	c.waitUntilUp(5, 6, 7)
	for _, index := range []int{2, 3, 4} {
		require.NoError(c.t, c.agent.SetState(c.ctx, c.settings[index].Name, membership.Draining))
	}
	c.waitForVoters(0, 1, 5, 6, 7)
	c.waitUntilRedundant()
	c.createVolume("later")
	if laterCommitCount > 0 {
		c.commitCounters(laterCommitCount)
		c.killNodes(5)
		c.startNodes(5) // It copies a database that has those commits.
		c.waitUntilFollowing(5)
	}
	c.killNodes(0, 1, 2, 5, 6, 7)
	c.stopObserver()
	erase(c, 2, 8)
	revertDisks()
	c.startNodes(0, 1, 2, 3, 4)
	c.startObserver()
	return c
}

func TestVoterKeepsAReplicaThatTheRunningCatalogLacks(t *testing.T) {
	t.Parallel()
	c := startOlderCatalog(t, 0)
	position := c.readLogPosition(5)
	c.commitCounters(int(position.Index)) // The configuration with the higher index counts as newer.
	c.startNodes(5)
	c.waitUntil("the voter reports the older catalog", func() bool { return strings.Contains(c.fetchNodeReport(5).StartFailure, "older disks") })
	c.waitUntil("the status names the voter", func() bool {
		return strings.Contains(strings.Join(c.service.GetStatus(c.ctx).Problems, ""), "lacks commits that node n-5 has")
	})
	c.killNodes(5)
	require.Equal(t, position, c.readLogPosition(5))
}

func TestVoterKeepsAReplicaWithAHigherIndexThanTheRunningCatalog(t *testing.T) {
	t.Parallel()
	const laterCommitCount = 500
	c := startOlderCatalog(t, laterCommitCount)
	position := c.readLogPosition(5)
	c.commitCounters(int(position.Index) - laterCommitCount) // Passes the index of the saved configuration, but not that of the database.
	c.startNodes(5)
	c.waitUntil("the status names the voter", func() bool {
		return strings.Contains(strings.Join(c.service.GetStatus(c.ctx).Problems, ""), "lacks commits that node n-5 has")
	})
	c.killNodes(5)
	require.Equal(t, position, c.readLogPosition(5))
}

func TestReplicaIsNotObsoleteWithoutALeader(t *testing.T) {
	t.Parallel()
	service := &supervisor{Service: &Service{config: Config{Directory: t.TempDir()}}, hasDiverged: true}
	require.NoError(t, service.checkReplicaObsolete(t.Context(), &survey{}))
	require.NoError(t, os.Mkdir(service.getPath(replicaDirectoryName), 0o700))
	require.ErrorIs(t, service.checkReplicaObsolete(t.Context(), &survey{}), errUnreachableLeader)
}

func TestVoterKeepsAReplicaWhoseConfigurationHasTheHighestIndex(t *testing.T) {
	t.Parallel()
	c := startOlderCatalog(t, 0)
	c.waitUntilFollowing(0, 1, 2, 3, 4)
	position, statePath := c.readLogPosition(5), filepath.Join(c.settings[5].Directory, stateFileName)
	var state storedState
	require.NoError(t, catalog.LoadCacheFile(statePath, &state, slog.Default()))
	require.True(t, state.Configuration.hasNode(c.settings[5].Name))
	state.Configuration.Index += 1 << 20 // As after that many commits before the replacement.
	require.NoError(t, catalog.SaveCacheFile(statePath, state))
	c.startNodes(5)
	c.waitUntil("the voter reports the older catalog", func() bool { return strings.Contains(c.fetchNodeReport(5).StartFailure, "older disks") })
	c.killNodes(5)
	require.Equal(t, position, c.readLogPosition(5))
}
