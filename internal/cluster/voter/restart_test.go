package voter

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

func TestRestartOfAllNodesKeepsCommits(t *testing.T) {
	t.Parallel()
	for _, voterCount := range []int{1, 3, 5} {
		c := startCluster(t, voterCount, voterCount, 0)
		c.createVolume("before")
		c.killNodes(c.listIndexes()...)
		c.startNodes(c.listIndexes()...)
		c.createVolume("after")
		c.waitUntilUp(c.listIndexes()...)
		c.requireVolumes("before", "after")
	}
}

func TestRollingRestartKeepsCatalogAvailable(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, 0)
	for _, index := range c.listIndexes() {
		c.signalNodes(syscall.SIGTERM, index)
		require.Zero(t, c.waitForExit(index))
		c.createVolume(string(c.settings[index].Name))
		c.startNodes(index)
		c.waitUntilUp(index)
	}
	c.requireVolumes("n-0", "n-1", "n-2")
}

func TestVotersWithEmptyAndOlderDisksRejoinRunningQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	leader := c.findLeader()
	followers := c.listIndexes(leader)
	restarted := followers[:2]
	c.killNodes(restarted[0])
	revertDisk := c.copyDisks(restarted[0])
	c.startNodes(restarted[0])
	c.waitUntilUp(restarted[0])
	c.createVolume("committed")

	c.killNodes(restarted...)
	revertDisk()
	c.clearDisks(restarted[1])
	c.startNodes(restarted...)
	c.waitUntilUp(restarted...)

	c.killNodes(leader, followers[2])
	c.createVolume("needs-both-restarted-voters")
	c.requireVolumes("committed", "needs-both-restarted-voters")
}

// startMajorityWithoutCommit commits the volume "committed" on nodes 0 to 2, stops all
// nodes, reverts the disks of 1 and 2, and starts all but node 0, the only holder.
func startMajorityWithoutCommit(t *testing.T) *testCluster {
	c := startCluster(t, 5, 5, 0)
	c.killNodes(1, 2)
	revertDisks := c.copyDisks(1, 2)
	c.startNodes(1, 2)
	c.waitUntilUp(1, 2)
	c.killNodes(3, 4)
	c.createVolume("committed")
	c.killNodes(0, 1, 2)
	revertDisks()
	c.startNodes(1, 2, 3, 4)
	return c
}

func TestColdStartWaitsForOnlyHolderOfCommit(t *testing.T) {
	t.Parallel()
	c := startMajorityWithoutCommit(t)
	c.waitUntilBlockedBy(0)
	require.Contains(t, c.service.GetStatus(c.ctx).Message, "n-0")
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err := c.catalog.ListVolumes(ctx)
	require.ErrorIs(t, err, catalog.ErrUnavailable)

	c.startNodes(0)
	c.waitUntilUp(c.listIndexes()...)
	c.requireVolumes("committed")
}

func TestRestartedMajorityRejoinsRunningMinority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	restarted := c.listIndexes(c.findLeader())[:3]
	c.createVolume("committed")
	c.killNodes(restarted...)
	c.clearDisks(restarted[:2]...)
	c.startNodes(restarted...)
	c.waitUntilUp(c.listIndexes()...)
	c.requireVolumes("committed")
}

func TestNonVoterRestoresADeclarationThatAllVotersHaveLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.killNodes(0, 1, 2)
	mountOlderDisk := c.copyDisks(0)
	c.startNodes(0)
	c.declareDestroyed(2)
	c.waitUntilBlockedBy(1)
	c.killNodes(0)
	mountOlderDisk()
	c.startNodes(0, 1)
	c.createVolume("after")
}

func TestDeclareDestroyedReleasesColdStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	c.createVolume("committed")
	c.killNodes(c.listIndexes()...)
	require.ErrorIs(t, c.service.DeclareDestroyed(c.ctx, "n-3", c.agent.GetSnapshot()), catalog.ErrUnavailable)
	c.startNodes(0, 1, 2)
	c.waitUntilBlockedBy(3, 4)
	require.ErrorIs(t, c.service.DeclareDestroyed(c.ctx, "unknown", c.agent.GetSnapshot()), catalog.ErrNotFound)
	require.NoError(t, c.service.DeclareDestroyed(c.ctx, "n-3", c.agent.GetSnapshot()))

	c.killNodes(0, 1, 2)
	c.startNodes(0, 1, 2)
	c.waitUntilBlockedBy(4)
	require.NoError(t, c.service.DeclareDestroyed(c.ctx, "n-4", c.agent.GetSnapshot()))
	c.requireVolumes("committed")
	c.waitUntil("both nodes are destroyed, and one has left the voters", func() bool {
		return c.getNode(3).State == membership.Destroyed && c.getNode(4).State == membership.Destroyed && len(c.service.ListAddresses()) == 4
	})

	c.clearDisks(3, 4)
	c.startNodes(3, 4)
	c.waitUntilUp(3, 4)
	c.waitForVoters(c.listIndexes()...)

	// The declarations do not cover the new processes.
	c.killNodes(c.listIndexes()...)
	c.startNodes(0, 1, 2)
	c.waitUntilBlockedBy(3, 4)
}

func TestCorruptReplicasCountAsEmpty(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	damageFiles := func(index int, pattern string, damage func([]byte) []byte) {
		paths, err := filepath.Glob(filepath.Join(c.settings[index].Directory, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(path, damage(content), 0o600))
		}
	}
	flipBit := func(content []byte) []byte {
		return bytes.ReplaceAll(content, []byte("committed"), []byte("bommitted"))
	}
	truncate := func(content []byte) []byte { return content[:min(len(content)/2, 9000)] }
	c.createVolume("committed")
	for _, damage := range []func([]byte) []byte{flipBit, truncate} {
		c.signalNodes(syscall.SIGTERM, 0) // A graceful stop flushes the database.
		require.Zero(t, c.waitForExit(0))
		c.killNodes(1, 2, 3, 4)
		damageFiles(0, "replica/member/snap/db", damage)
		damageFiles(1, "replica/member/wal/*.wal", damage)
		damageFiles(1, stateFileName, truncate)
		c.startNodes(c.listIndexes()...)
		c.waitUntilUp(c.listIndexes()...)
		c.requireVolumes("committed")
	}
}

func TestRunningVoterIsNotDeclaredDestroyed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	c.waitUntilUp(c.listIndexes()...)
	require.ErrorIs(t, c.service.DeclareDestroyed(c.ctx, "n-3", c.agent.GetSnapshot()), ErrRunning)
}

func TestColdStartProceedsWithoutVotersThatCannotStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	c.killNodes(3, 4)
	c.createVolume("committed")
	c.killNodes(0, 1, 2)
	failing := slices.MinFunc([]int{0, 1, 2}, func(a, b int) int { return compareLogs(c.readLogPosition(a), c.readLogPosition(b)) })
	// etcd writes a file of this name to test its directory.
	require.NoError(t, os.Mkdir(filepath.Join(c.settings[failing].Directory, replicaDirectoryName, ".touch"), 0o700))
	c.startNodes(c.listIndexes()...)
	c.waitUntilUp(c.listIndexes()...)
	c.requireVolumes("committed")
}

func TestColdStartSkipsTermsThatOnlyAStoppedVoterKnows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	c.killNodes(4)
	c.createVolume("committed")
	c.killNodes(0, 1, 2, 3)
	usedTerm := c.readLogPosition(4).CurrentTerm + 100
	directory := datadir.ToWALDir(filepath.Join(c.settings[4].Directory, replicaDirectoryName))
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	require.NoError(t, err)
	// A child that a parallel test forks would keep the log locked until its exec.
	syscall.ForkLock.RLock()
	unlockForks := sync.OnceFunc(syscall.ForkLock.RUnlock)
	defer unlockForks()
	log, err := wal.Open(zap.NewNop(), directory, snapshots[len(snapshots)-1])
	require.NoError(t, err)
	_, hardState, _, err := log.ReadAll()
	require.NoError(t, err)
	hardState.Term = &usedTerm
	require.NoError(t, errors.Join(log.Save(hardState, nil), log.Close()))
	unlockForks()

	c.startNodes(c.listIndexes()...)
	c.createVolume("after")
	leader := c.findLeader()
	c.killNodes(leader)
	require.Greater(t, c.readLogPosition(leader).Term, usedTerm)
}

func (c *testCluster) readLogPosition(index int) *logPosition {
	summary, err := inspectReplica(filepath.Join(c.settings[index].Directory, replicaDirectoryName), slog.Default())
	require.NoError(c.t, err)
	return summary.log
}
