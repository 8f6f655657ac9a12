// Package devices tests file systems and PostgreSQL on the block devices of real clusters.
//
// The tests use the driver that the kernel offers. Package kernelnbd repeats some on a kernel with NBD.
package devices

import (
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

const volumeSize = 512 << 20

var isFullSize = flag.Bool("full-size", false, "run 500 attach cycles, 12 crashes during resizes, and partitions of up to two minutes")

// The private mount namespace of testbed keeps other processes from inheriting the tests' mounts.
func TestMain(m *testing.M) { testbed.RunTests(m) }

func startCluster(t *testing.T, upArguments ...string) *harness.Cluster {
	t.Parallel()
	testenv.RequireBlockDevices(t)
	return harness.StartCluster(t, upArguments...)
}

func attachDevice(t testing.TB, cluster *harness.Cluster, volume, node string, flags ...string) string {
	t.Helper()
	device := cluster.AttachVolume(t, volume, append([]string{"--device", "--node", node}, flags...)...).Device
	require.Regexp(t, `^/dev/(nbd\d{4,}(p1)?|loop\d{4,})$`, device)
	t.Logf("the device is %s", device) // Package kernelnbd requires this line.
	return device
}

// mountedFileSystem is unmounted when the test ends.
type mountedFileSystem struct{ device, directory string }

// createExt4 creates, attaches, formats and mounts a volume.
func createExt4(t testing.TB, cluster *harness.Cluster, volume, node string) mountedFileSystem {
	t.Helper()
	cluster.CreateVolume(t, volume, volumeSize)
	return formatAndMount(t, attachDevice(t, cluster, volume, node), "ext4")
}

func formatAndMount(t testing.TB, device, fileSystemType string) mountedFileSystem {
	t.Helper()
	harness.RunProgram(t, "mkfs."+fileSystemType, "-q", device)
	return mountDevice(t, device, "rw")
}

func mountDevice(t testing.TB, device, options string) mountedFileSystem {
	t.Helper()
	f := mountedFileSystem{device: device, directory: createPublicDirectory(t)}
	harness.RunProgram(t, "mount", "-o", options, device, f.directory)
	t.Cleanup(func() {
		// After a failure the device may have no server, and then the call returns only when the cluster is removed.
		unmount := func() { _ = unix.Unmount(f.directory, unix.MNT_DETACH) }
		if t.Failed() {
			go unmount()
		} else {
			unmount()
		}
		harness.WaitUntil(t, "the mount point is free", func() bool { return os.Remove(f.directory) == nil })
	})
	return f
}

func (f mountedFileSystem) unmount(t testing.TB) {
	t.Helper()
	// A child of a parallel test holds copies of this process's descriptors between fork and exec.
	harness.WaitUntil(t, f.device+" is unmounted", func() bool { return unix.Unmount(f.directory, 0) == nil })
}

func (f mountedFileSystem) unmountAndCheck(t testing.TB) {
	t.Helper()
	f.unmount(t)
	harness.RunProgram(t, "e2fsck", "-f", "-n", f.device)
}

// createPublicDirectory is t.TempDir for programs that do not run as root.
func createPublicDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("/tmp", "varve-devices-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o755))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func waitUntilRemoved(t testing.TB, path string) {
	t.Helper()
	harness.WaitUntil(t, path+" is removed", func() bool { return unix.Access(path, unix.F_OK) != nil })
}
