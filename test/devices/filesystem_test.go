package devices

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestFileSystem(t *testing.T) {
	cluster := startCluster(t)
	t.Run("Discard", func(t *testing.T) { testDiscard(t, cluster) })
	t.Run("OnlineGrowth", func(t *testing.T) { testOnlineGrowth(t, cluster) })
	t.Run("ReadOnlyView", func(t *testing.T) { testReadOnlyView(t, cluster) })
	t.Run("DetachInUse", func(t *testing.T) { testDetachInUse(t, cluster) })
}

func testDiscard(t *testing.T, cluster *harness.Cluster) {
	const fileSize = 8 << 20
	f := createExt4(t, cluster, "discard", "a-0")
	client := cluster.AttachVolume(t, "discard").Dial(t)
	countAllocatedBytes := func() (total int) {
		extents, err := client.ListExtents(harness.NewContext(t), 0, volumeSize)
		require.NoError(t, err)
		for _, extent := range extents {
			if extent.Allocated {
				total += int(extent.Length)
			}
		}
		return total
	}
	path := filepath.Join(f.directory, "file")
	func() {
		// A child that a parallel test forks would keep the file open until its exec, and so keep its blocks allocated.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		writeSyncedFile(t, path, harness.GenerateBytes(fileSize))
	}()
	require.NoError(t, os.Remove(path))
	harness.RunProgram(t, "sync", "--file-system", f.directory)
	require.Greater(t, countAllocatedBytes(), fileSize)
	harness.RunProgram(t, "fstrim", f.directory)
	require.Less(t, countAllocatedBytes(), fileSize/4)
	f.unmountAndCheck(t)
}

// testOnlineGrowth uses XFS, because growing a mounted ext4 needs CAP_SYS_RESOURCE.
func testOnlineGrowth(t *testing.T, cluster *harness.Cluster) {
	cluster.CreateVolume(t, "growth", volumeSize)
	f := formatAndMount(t, attachDevice(t, cluster, "growth", "a-1"), "xfs")
	workload := startFileWorkload(t, f)
	cluster.Run(t, "volume", "resize", "growth", "--size", strconv.Itoa(3*volumeSize))
	harness.RunProgram(t, "xfs_growfs", f.directory)
	workload.waitForProgress(t)
	workload.stopWorkers(t)
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(f.directory, &usage))
	require.Greater(t, usage.Bavail*uint64(usage.Bsize), uint64(2*volumeSize))
	f.unmount(t)
	harness.RunProgram(t, "xfs_repair", "-n", f.device)
}

func testReadOnlyView(t *testing.T, cluster *harness.Cluster) {
	live := createExt4(t, cluster, "view", "a-2")
	writeSyncedFile(t, filepath.Join(live.directory, "file"), []byte("earlier"))
	live.unmount(t) // A read-only device cannot replay a journal.
	instant := harness.FormatTime(time.Now())
	live = mountDevice(t, live.device, "rw")
	writeSyncedFile(t, filepath.Join(live.directory, "file"), []byte("later"))

	view := mountDevice(t, attachDevice(t, cluster, "view", "a-2", "--at", instant), "ro")
	require.Equal(t, "1\n", harness.RunProgram(t, "blockdev", "--getro", view.device))
	cluster.KillNodes(t, "a-2")
	cluster.StartNode(t, "a-2")
	requireFileContent(t, filepath.Join(view.directory, "file"), []byte("earlier"))
	require.Equal(t, view.device, attachDevice(t, cluster, "view", "a-2", "--at", instant))

	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "detach", "view", "--views"), view.device+" is mounted")
	view.unmount(t)
	cluster.Run(t, "volume", "detach", "view", "--views")
	waitUntilRemoved(t, view.device)
	live.unmountAndCheck(t)
}

func testDetachInUse(t *testing.T, cluster *harness.Cluster) {
	f := createExt4(t, cluster, "busy", "a-3")
	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "detach", "busy"), f.device+" is mounted at "+f.directory)
	writeSyncedFile(t, filepath.Join(f.directory, "file"), []byte("content"))
	f.unmountAndCheck(t)
	// A descriptor of this process could outlive its Close in a child of a parallel test.
	reader := exec.CommandContext(t.Context(), "sh", "-c", `exec <"$0" && echo && exec sleep infinity`, f.device)
	output, err := reader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, reader.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "detach", "busy"), f.device+" is open in process")
	require.NoError(t, reader.Process.Kill())
	require.Error(t, reader.Wait())
	cluster.Run(t, "volume", "detach", "busy")
	waitUntilRemoved(t, f.device)
}
