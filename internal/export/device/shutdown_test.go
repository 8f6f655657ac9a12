package device

import (
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/testenv"
)

func TestShutdownScriptFindsADeviceThatIsOpenUnderAnotherPath(t *testing.T) {
	path := attachUnusedDevice(t)
	otherPath := copyDeviceFile(t, path)
	other, err := os.Open(otherPath)
	require.NoError(t, os.Remove(otherPath))
	require.NoError(t, err)
	defer func() { _ = other.Close() }()
	require.Equal(t, path+"\n", runShutdownScript(t, path))
}

func TestShutdownScriptFindsAFileSystemWithoutAMountPoint(t *testing.T) {
	path := attachUnusedDevice(t)
	output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "mkfs.ext4"), "-q", path, "16M").CombinedOutput()
	require.NoError(t, err, "%s", output)
	requireScriptWaitsForFileSystem(t, path, "ext4")
}

func TestShutdownScriptFindsAFileSystemOfAnotherTypeWithoutAMountPoint(t *testing.T) {
	testenv.RequireProgram(t, "perl")
	path := attachUnusedDevice(t)
	// An empty EROFS: the magic, blocks of 2^12 bytes, and the root directory as inode 36.
	image := make([]byte, 4096)
	copy(image[1024:], []byte{0xe2, 0xe1, 0xf5, 0xe0, 12: 12, 14: 36})
	copy(image[36*32:], []byte{5: unix.S_IFDIR >> 8, 6: 2})
	device, err := os.OpenFile(path, os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = device.Write(image)
	require.NoError(t, errors.Join(err, device.Close()))
	requireScriptWaitsForFileSystem(t, path, "erofs")
}

func requireScriptWaitsForFileSystem(t *testing.T, path, fileSystemType string) {
	// This is the state after a lazy unmount, and the mount namespaces of other tests cannot inherit it.
	descriptor, err := unix.Fsopen(fileSystemType, unix.FSOPEN_CLOEXEC)
	if errors.Is(err, unix.ENODEV) && fileSystemType == "erofs" {
		t.Skip("the kernel lacks EROFS")
	}
	require.NoError(t, err)
	fileSystem := os.NewFile(uintptr(descriptor), fileSystemType)
	defer func() { _ = fileSystem.Close() }()
	require.NoError(t, unix.FsconfigSetString(descriptor, "source", path))
	require.NoError(t, unix.FsconfigCreate(descriptor))
	require.Equal(t, path+"\n", runShutdownScript(t, path))

	require.NoError(t, fileSystem.Close())
	for start := time.Now(); runShutdownScript(t, path) != ""; {
		require.Less(t, time.Since(start), testTimeout, "the script waits for an unused device")
	}
}

func TestShutdownScriptFindsALoopDeviceOnAnotherDeviceFile(t *testing.T) {
	testenv.RequireProgram(t, "perl")
	path := attachUnusedDevice(t)
	losetup := testenv.RequireProgram(t, "losetup")
	otherPath := copyDeviceFile(t, path)
	output, err := exec.CommandContext(t.Context(), losetup, "--find", "--show", otherPath).Output()
	require.NoError(t, os.Remove(otherPath))
	require.NoError(t, err)
	loopDevice, err := os.Open(strings.TrimSpace(string(output)))
	require.NoError(t, err)
	defer func() {
		require.NoError(t, errors.Join(unix.IoctlSetInt(int(loopDevice.Fd()), unix.LOOP_CLR_FD, 0), loopDevice.Close()))
	}()
	require.Contains(t, runShutdownScript(t, path), loopDevice.Name()+"\n")
}

func attachUnusedDevice(t *testing.T) (path string) {
	file := attachAndOpen(t, newTestSet(t), testKey, newTestBackend())
	if !strings.Contains(file.Name(), "loop") {
		t.Skip("the guest with kernel NBD has no source tree")
	}
	require.NoError(t, file.Close())
	return file.Name()
}

func copyDeviceFile(t *testing.T, path string) (otherPath string) {
	var attributes unix.Stat_t
	require.NoError(t, unix.Stat(path, &attributes))
	otherPath = filepath.Join("/dev", "varve-test-"+rand.Text()) // Other file systems may have the option nodev.
	require.NoError(t, unix.Mknod(otherPath, attributes.Mode, int(attributes.Rdev)))
	return otherPath
}

// runShutdownScript returns the busy devices. Only the script's functions run, and only on path, so that it unmounts nothing of other tests.
func runShutdownScript(t *testing.T, path string) string {
	script, err := os.ReadFile("../../../deploy/systemd/unmount-devices")
	require.NoError(t, err)
	_, functions, hasStart := strings.Cut(string(script), "|| exit 0\n")
	functions, _, hasEnd := strings.Cut(functions, "\nwhile ")
	require.True(t, hasStart && hasEnd && strings.Contains(functions, "list_devices() {"))
	command := functions + `list_devices() { list_stack "$0"; }; unmount_devices`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", command, path).Output()
	require.NoError(t, err)
	return string(output)
}
