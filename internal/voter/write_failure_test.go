package voter

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/testenv"
	"golang.org/x/sys/unix"
)

func TestLeaderExitsAfterFailedWriteAndRecoversAtRestart(t *testing.T) {
	c := startCluster(t, 5, 5, time.Hour)
	c.createVolume("before")
	leader := c.findLeader()
	require.NoError(t, unix.Prlimit(c.processes[leader].Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
	c.createVolume("during")
	require.NotZero(t, c.waitForExit(leader))

	c.startNodes(leader)
	c.waitUntilUp(leader)
	c.killNodes(c.listIndexes(leader)[:2]...)
	c.requireVolumes("before", "during")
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
		for retry.Sleep(ctx, 10*time.Millisecond) == nil {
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

func TestVotersOnFullDisksStopWithoutExitAndRecoverWithSpace(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	disk := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", disk, "tmpfs", 0, "size=256m"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	c := newCluster(t, 3, 3, time.Hour)
	for index := range 3 {
		c.settings[index].Directory = filepath.Join(disk, fmt.Sprint(index))
	}
	c.startNodes(0, 1, 2)
	c.waitUntilUp(0, 1, 2, 3)
	freeSpace := fillDisk(t, disk)
	c.createVolume("in-reserved-space")

	records := catalog.NewCollection[[]byte](c.catalog, "padding")
	for !strings.Contains(c.service.GetStatus(c.ctx).Message, unix.ENOSPC.Error()) {
		require.NoError(t, retry.Sleep(c.ctx, manageInterval/2), "the reserves never ran low")
		ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
		// The commit fails once two voters have stopped.
		_, _ = c.catalog.Transact(ctx, func(tx *catalog.Transaction) error { return records.Write(tx, "record", make([]byte, 256<<10)) })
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
