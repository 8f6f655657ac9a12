package csi

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/export/device/kernel"
)

func TestXFSGrowsAgainOnlyAfterItsSuperblockIsWritten(t *testing.T) {
	testenv.RequireBlockDevices(t)
	t.Parallel()
	runCommand := func(name string, arguments ...string) {
		t.Helper()
		output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, name), arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	imagePath, mountPath := filepath.Join(t.TempDir(), "image"), t.TempDir()
	// `losetup --find` could take a device that another test has added and not yet configured.
	device, err := kernel.AllocateDevice("/run/varve-devices/counter", kernel.DriverLoop, "")
	require.NoError(t, err)
	control, err := os.Open("/dev/loop-control")
	require.NoError(t, err)
	defer func() { _ = control.Close() }()
	runCommand("truncate", "--size", "384M", imagePath)
	runCommand("mkfs.xfs", "-q", imagePath)
	runCommand("losetup", device.GetPath(), imagePath)
	defer func() { _ = unix.IoctlSetInt(int(control.Fd()), unix.LOOP_CTL_REMOVE, int(device.Index)) }()
	defer runCommand("losetup", "--detach", device.GetPath())
	runCommand("mount", device.GetPath(), mountPath)
	defer runCommand("umount", "--lazy", mountPath)
	growFilesystem := func(size string, timeout time.Duration) error {
		runCommand("truncate", "--size", size, imagePath)
		runCommand("losetup", "--set-capacity", device.GetPath())
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return xfs.growToDevice(ctx, device.GetPath(), mountPath)
	}

	require.NoError(t, growFilesystem("448M", time.Minute))
	require.NoError(t, growFilesystem("448M", time.Minute))
	if err := growFilesystem("512M", time.Second); err == nil { // The kernel may have written the superblock by itself.
		storedBytes, err := readStoredXFSSize(device.GetPath())
		require.NoError(t, err)
		require.GreaterOrEqual(t, storedBytes, uint64(448<<20))
	} else {
		require.ErrorIs(t, err, errGrowthPending)
	}
	runCommand("fsfreeze", "--freeze", mountPath)
	runCommand("fsfreeze", "--unfreeze", mountPath)
	require.NoError(t, growFilesystem("512M", time.Minute))
	mountedBytes, err := readMountedXFSSize(mountPath)
	require.NoError(t, err)
	require.EqualValues(t, 512<<20, mountedBytes)
}
