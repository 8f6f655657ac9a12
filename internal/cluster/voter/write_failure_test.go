package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// limitResource sets the soft limit of resource in the node processes at indexes, until restore is called.
func (c *testCluster) limitResource(resource int, limit uint64, indexes ...int) (restore func()) {
	var original unix.Rlimit
	require.NoError(c.t, unix.Prlimit(c.processes[indexes[0]].Process.Pid, resource, nil, &original))
	setLimit := func(limit uint64) {
		for _, index := range indexes {
			require.NoError(c.t, unix.Prlimit(c.processes[index].Process.Pid, resource, &unix.Rlimit{Cur: limit, Max: original.Max}, nil))
		}
	}
	setLimit(limit)
	return func() { setLimit(original.Cur) }
}

func (c *testCluster) waitForStartFailure(index int, expected error) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("node %d reports %q", index, expected), func() bool {
		r := c.fetchNodeReport(index)
		return !r.isRunning() && strings.Contains(r.StartFailure, expected.Error())
	})
}

func TestLeaderRecoversFromAFailedWriteWithoutRestart(t *testing.T) {
	for name, causeWrite := range map[string]func(c *testCluster, leader int){
		"log": func(*testCluster, int) {},
		"database": func(c *testCluster, leader int) { // The request commits the database, and appends nothing to the log.
			_ = (&supervisor{Service: c.service}).downloadDatabase(c.ctx, c.settings[leader].Address, appliedDatabasePath, filepath.Join(c.t.TempDir(), "copy"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 5, 5, time.Hour)
			c.waitUntilRedundant()
			c.createVolume("before")
			leader := c.findLeader()
			restoreLimit := c.limitResource(unix.RLIMIT_FSIZE, 0, leader)
			causeWrite(c, leader)
			c.createVolume("during")
			c.waitForStartFailure(leader, unix.EFBIG)

			restoreLimit()
			c.waitUntilRedundant()
			c.killNodes(c.listIndexes(leader)[:2]...)
			c.requireVolumes("before", "during")
		})
	}
}

func TestNoCommitSucceedsWhileMostLogsFail(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	c.waitUntilFollowing(0, 1, 2)
	c.createVolume("before")
	followers := c.listIndexes(c.findLeader())
	restoreLimit := c.limitResource(unix.RLIMIT_FSIZE, 0, followers...)
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	_, err := c.catalog.RaiseGeneration(ctx)
	require.Error(t, err)

	restoreLimit()
	c.createVolume("after")
	c.waitUntilFollowing(0, 1, 2)
	c.requireVolumes("before", "after")
}

func TestFailedPurgeDoesNotStopAVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, time.Hour)
	c.createVolume("before")
	c.killNodes(0)
	snapshotDirectory := datadir.ToSnapDir(filepath.Join(c.settings[0].Directory, replicaDirectoryName))
	for index := range 3 { // A purge cannot remove a directory that has content.
		require.NoError(t, os.MkdirAll(filepath.Join(snapshotDirectory, fmt.Sprintf("%016x.snap.db", index), "content"), 0o700))
	}
	c.startNodes(0)
	c.waitUntilUp(0)
	c.requireVolumes("before")
}

func (c *testCluster) waitForStatusMessage(expected string) (message string) {
	c.t.Helper()
	c.waitUntil("the status mentions "+expected, func() bool {
		message = c.service.GetStatus(c.ctx).Message
		return strings.Contains(message, expected)
	})
	return message
}

func TestVotersRecoverByThemselvesFromPassingErrors(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		pattern, expectedMessage string
		lockFile                 func(descriptor uintptr) error
	}{
		"inspection times out": {"snap/db", "read the replica: timeout", func(descriptor uintptr) error {
			return unix.Flock(int(descriptor), unix.LOCK_EX)
		}},
		"start fails with the database open": {"wal/*.wal", "failed to open WAL", func(descriptor uintptr) error {
			return unix.FcntlFlock(descriptor, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3, 3, time.Hour)
			c.createVolume("committed")
			c.killNodes(0, 1, 2)
			var lockedFiles []*os.File
			for index := range 3 {
				paths, err := filepath.Glob(filepath.Join(c.settings[index].Directory, replicaDirectoryName, "member", testCase.pattern))
				require.NoError(t, err)
				file, err := os.OpenFile(paths[0], os.O_RDWR, 0)
				require.NoError(t, err)
				require.NoError(t, testCase.lockFile(file.Fd()))
				lockedFiles = append(lockedFiles, file)
			}
			c.startNodes(0, 1, 2)
			require.NotContains(t, c.waitForStatusMessage(testCase.expectedMessage), "restore")
			for _, file := range lockedFiles {
				require.NoError(t, file.Close())
			}
			c.waitUntilUp(0, 1, 2)
			c.requireVolumes("committed")
		})
	}
}

// fillDisk takes all space in directory, also what is freed later, until freeSpace is called.
func fillDisk(t *testing.T, directory string) (freeSpace func()) {
	file, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	appendUntilFull := func() {
		for chunk, err := make([]byte, 1<<20), error(nil); err == nil; {
			_, err = file.Write(chunk)
		}
	}
	appendUntilFull()
	ctx, cancel := context.WithCancel(t.Context())
	var filler sync.WaitGroup
	filler.Go(func() {
		for retry.Sleep(ctx, time.Millisecond) == nil {
			appendUntilFull()
		}
	})
	freeSpace = sync.OnceFunc(func() {
		cancel()
		filler.Wait()
		require.NoError(t, errors.Join(file.Close(), os.Remove(file.Name())))
	})
	t.Cleanup(freeSpace)
	return freeSpace
}

// startClusterOnSmallDisk starts three voters that share the file system at disk.
func startClusterOnSmallDisk(t *testing.T) (c *testCluster, disk string) {
	testenv.RequireRoot(t)
	disk = t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", disk, "tmpfs", 0, "size=256m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	c = newCluster(t, 3, 3, time.Hour)
	for index := range 3 {
		c.settings[index].Directory = filepath.Join(disk, fmt.Sprint(index))
	}
	c.startNodes(0, 1, 2)
	c.waitUntilUp(0, 1, 2, 3)
	return c, disk
}

func TestVotersRestartOnFullDisks(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.createVolume("before")
	c.waitUntilFollowing(0, 1, 2)
	fillDisk(t, disk)
	for _, name := range []string{"first", "second"} {
		c.signalNodes(syscall.SIGTERM, 0, 1, 2)
		require.Zero(t, c.waitForExit(0)+c.waitForExit(1)+c.waitForExit(2))
		c.startNodes(0, 1, 2)
		c.createVolume(name)
	}
	c.killNodes(0, 1, 2) // Only the logs have the last commit.
	c.startNodes(0, 1, 2)
	c.requireVolumes("before", "first", "second")
}

func TestVotersRejoinOneByOneOnFullDisks(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.waitUntilFollowing(0, 1, 2)
	fillDisk(t, disk)
	var names []string
	for index := range 3 {
		c.killNodes(index)
		names = append(names, fmt.Sprint("without-", index))
		c.createVolume(names[index])
		c.startNodes(index)
		c.waitUntilFollowing(0, 1, 2)
	}
	c.requireVolumes(names...)
}

func TestVoterRejoinsOnAFullDiskWithAnOlderLog(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.waitUntilFollowing(0, 1, 2)
	followers := c.listIndexes(c.findLeader())
	c.killNodes(followers[0])
	revertDisk := c.copyDisks(followers[0])
	c.startNodes(followers[0])
	c.waitUntilFollowing(followers[0])
	c.signalNodes(syscall.SIGSTOP, followers[1])
	c.createVolume("acknowledged-by-the-older-log")
	c.killNodes(followers[0])
	c.signalNodes(syscall.SIGCONT, followers[1])
	revertDisk()
	require.NoError(t, prepareForWrites(c.getReplicaPath(followers[0]), 0))
	fillDisk(t, disk)
	c.startNodes(followers[0])
	c.waitUntilFollowing(0, 1, 2)
	c.killNodes(c.listIndexes(followers...)...)
	c.requireVolumes("acknowledged-by-the-older-log")
}

func TestVotersTakeRaftSnapshotsOnFullDisks(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.waitUntilFollowing(0, 1, 2)
	fillDisk(t, disk)
	c.commitCounters(etcdserver.DefaultSnapshotCount)
	c.waitUntil("the log has a snapshot", func() bool {
		snapshot, _ := readLastSnapshot(filepath.Join(c.settings[0].Directory, replicaDirectoryName))
		return snapshot.GetIndex() >= etcdserver.DefaultSnapshotCount
	})
	c.createVolume("after")
}

func TestVotersOnFullDisksStopWithoutExitAndRecoverWithSpace(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	freeSpace := fillDisk(t, disk)
	c.createVolume("in-reserved-space")

	records := catalog.NewCollection[[]byte](c.catalog, "padding")
	for index := 0; !strings.Contains(c.service.GetStatus(c.ctx).Message, unix.ENOSPC.Error()); index++ {
		require.NoError(t, retry.Sleep(c.ctx, manageInterval/2), "the reserves never ran low")
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		// The commit fails once two voters have stopped.
		_, _ = c.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
			return records.Write(tx, fmt.Sprint(index), make([]byte, 256<<10))
		})
		cancel()
	}
	require.NotContains(t, c.waitForStatusMessage(unix.ENOSPC.Error()), "restore")

	c.killNodes(0, 1) // Node 2 must recover without a restart.
	c.startNodes(0, 1)
	c.waitUntil("the restarted voters report the full disk", func() bool { return c.fetchNodeReport(0).StartFailure+c.fetchNodeReport(1).StartFailure != "" })
	freeSpace()
	c.waitUntilUp(0, 1)
	c.waitUntil("node 2 votes again", func() bool { return c.fetchNodeReport(2).IsFollowing })
	c.requireVolumes("in-reserved-space")
}

// commitCounters makes more than minCommitCount small commits.
func (c *testCluster) commitCounters(minCommitCount int) {
	records := catalog.NewCollection[int](c.catalog, "counter")
	var writers errgroup.Group
	const writerCount = 100
	for writer := range writerCount {
		writers.Go(func() (err error) {
			for index := 0; err == nil && index <= minCommitCount/writerCount; index++ {
				_, err = c.catalog.Transact(c.ctx, func(tx *catalog.Transaction) error { return records.Write(tx, fmt.Sprint(writer), index) })
			}
			return err
		})
	}
	require.NoError(c.t, writers.Wait())
}

func TestVoterThatIsFarBehindOnAFullDiskCatchesUpWithSpace(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.waitUntilFollowing(0, 1, 2)
	freeSpace := fillDisk(t, disk)
	c.killNodes(0)
	c.commitCounters(int(etcdserver.DefaultSnapshotCatchUpEntries) + 200)
	c.createVolume("missed")
	c.startNodes(0)
	c.waitUntilUp(0)
	c.waitUntil("the status does not count the voter", func() bool {
		return strings.Contains(strings.Join(c.service.GetStatus(c.ctx).Problems, ""), "2 running voters")
	})

	freeSpace()
	c.waitUntilFollowing(0)
	c.killNodes(1)
	c.requireVolumes("missed")
}

func TestCommitsDoNotUseUpTheReserveOfVotersOnFullDisks(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	fillDisk(t, disk)
	c.createVolume("in-reserved-space")
	records := catalog.NewCollection[[]byte](c.catalog, "padding")
	var violation error
	for index := 0; violation == nil && index < 128; index++ {
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		_, err := c.catalog.Transact(ctx, records.PutRecord("record", make([]byte, 256<<10)))
		cancel()
		require.NoError(t, retry.Sleep(c.ctx, manageInterval/4))
		if message := c.service.GetStatus(c.ctx).Message; err != nil && strings.Contains(message, unix.ENOSPC.Error()) {
			violation = fmt.Errorf("commit %d of one record failed: %s", index, message)
		}
	}
	require.NoError(t, violation)

	c.createVolume("in-recycled-segment")
	c.killNodes(0, 1, 2)
	for index := range 3 {
		_, err := inspectReplica(c.getReplicaPath(index), c.service.config.Logger)
		require.NoError(t, err)
	}
	c.startNodes(0, 1, 2)
	c.requireVolumes("in-reserved-space", "in-recycled-segment")
}

// exhaustInodes makes the tmpfs at disk refuse new files until freeInodes is called. No process may create or remove one meanwhile.
func exhaustInodes(t *testing.T, disk string) (freeInodes func()) {
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(disk, &usage))
	require.NoError(t, unix.Mount("", disk, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", usage.Files-usage.Ffree+1)))
	require.NoError(t, os.WriteFile(filepath.Join(disk, "last-inode"), nil, 0o600))
	return func() {
		require.NoError(t, unix.Mount("", disk, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", usage.Files)))
	}
}

// XFS creates no file without a free block either.
func TestVotersStartOnDisksThatCreateNoFile(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.createVolume("before")
	c.waitUntilFollowing(0, 1, 2)
	c.killNodes(0, 1, 2)
	freeInodes := exhaustInodes(t, disk)
	c.startNodes(0, 1, 2)
	var violation error
	c.waitUntil("the catalog is available or reports the full disk", func() bool {
		status := c.service.GetStatus(c.ctx)
		if strings.Contains(status.Message, unix.ENOSPC.Error()) {
			violation = errors.New(status.Message)
		}
		return status.Available || violation != nil
	})
	require.NoError(t, violation)
	c.waitUntilFollowing(0, 1, 2)
	c.createVolume("during")

	freeInodes()
	c.requireVolumes("before", "during")
	c.killNodes(0, 1, 2)
	c.startNodes(0, 1, 2)
	c.requireVolumes("before", "during")
}

func TestVoterCompletesASnapshotInstallationOnADiskThatCreatesNoFile(t *testing.T) {
	t.Parallel()
	c, disk := startClusterOnSmallDisk(t)
	c.waitUntilFollowing(0, 1, 2)
	c.signalNodes(syscall.SIGTERM, 0)
	require.Zero(t, c.waitForExit(0))
	databasePath := datadir.ToBackendFileName(c.getReplicaPath(0))
	olderDatabase, err := os.ReadFile(databasePath)
	require.NoError(t, err)
	c.createVolume("in-snapshot")
	c.startNodes(0) // The log of a copied replica starts with a snapshot.
	c.waitUntilUp(0)
	c.waitUntilFollowing(0)
	c.killNodes(0, 1, 2)
	snapshot, err := readLastSnapshot(c.getReplicaPath(0))
	require.NoError(t, err)
	receivedPath := filepath.Join(filepath.Dir(databasePath), fmt.Sprintf("%016x.snap.db", snapshot.GetIndex()))
	require.NoError(t, errors.Join(os.Rename(databasePath, receivedPath), os.WriteFile(databasePath, olderDatabase, 0o600)))

	exhaustInodes(t, disk)
	c.startNodes(0, 1, 2)
	c.waitUntilFollowing(0, 1, 2)
	require.NoFileExists(t, receivedPath)
	c.killNodes(1)
	c.requireVolumes("in-snapshot")
}
