package device

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestShutdownScriptFindsADeviceThatIsOpenUnderAnotherPath(t *testing.T) {
	s := newTestSet(t)
	file := attachAndOpen(t, s, testKey, newTestBackend())
	if !strings.Contains(file.Name(), "loop") {
		t.Skip("the guest with kernel NBD has no source tree")
	}
	script, err := os.ReadFile("../../deploy/systemd/unmount-devices")
	require.NoError(t, err)
	var attributes unix.Stat_t
	require.NoError(t, unix.Stat(file.Name(), &attributes))
	otherPath := filepath.Join("/dev", "varve-test-"+s.ownerID) // Other file systems may have the option nodev.
	require.NoError(t, unix.Mknod(otherPath, attributes.Mode, int(attributes.Rdev)))
	other, err := os.Open(otherPath)
	require.NoError(t, os.Remove(otherPath))
	require.NoError(t, err)
	defer func() { _ = other.Close() }()
	require.NoError(t, file.Close())

	// Only the script's functions run, and only on this device, so that it unmounts nothing of other tests.
	_, functions, hasStart := strings.Cut(string(script), "|| exit 0\n")
	functions, _, hasEnd := strings.Cut(functions, "\nwhile ")
	require.True(t, hasStart && hasEnd && strings.Contains(functions, "list_devices() {"))
	command := functions + `list_devices() { lsblk --noheadings --raw --output PATH,MAJ:MIN "$0"; }; unmount_devices`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", command, file.Name()).Output()
	require.NoError(t, err)
	require.Equal(t, file.Name()+"\n", string(output))
}
