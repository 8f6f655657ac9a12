package node

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

func TestSubvolumesOfOneFileSystemShareItsCapacity(t *testing.T) {
	t.Parallel()
	testenv.RequireBlockDevices(t)
	if fileSystems, _ := os.ReadFile("/proc/filesystems"); !strings.Contains(string(fileSystems), "btrfs") {
		t.Skip("the kernel has no btrfs")
	}
	runProgram := func(name string, arguments ...string) {
		output, err := exec.Command(testenv.RequireProgram(t, name), arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	mountDirectory := func(arguments ...string) string {
		directory := t.TempDir()
		runProgram("mount", append(arguments, directory)...)
		t.Cleanup(func() { runProgram("umount", "--lazy", directory) })
		return directory
	}
	const sizeBytes = 240 << 20
	var directories []string
	for range 2 {
		image := filepath.Join(t.TempDir(), "image")
		runProgram("truncate", "--size", "240M", image)
		runProgram("mkfs.btrfs", image)
		root := mountDirectory("--options", "loop", image)
		runProgram("btrfs", "subvolume", "create", root+"/nested")
		runProgram("btrfs", "subvolume", "create", root+"/mounted")
		directories = append(directories, root, root+"/nested", mountDirectory("--bind", root+"/mounted"))
	}
	require.EqualValues(t, sizeBytes, measurePlacementCapacity(vfs.Default, directories[:3], 0))
	require.EqualValues(t, 2*sizeBytes, measurePlacementCapacity(vfs.Default, directories, 0))
}
