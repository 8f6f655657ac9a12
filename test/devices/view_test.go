package devices

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// getOverlayPath follows docs/formats/device.md.
func getOverlayPath(t *testing.T, device string) string {
	attribute := "loop/backing_file"
	if strings.HasPrefix(device, "/dev/nbd") {
		attribute = "backend"
	}
	return filepath.Join("/run/varve-devices", readDeviceAttribute(t, device, attribute)+".overlay")
}

func TestViewOfAMountedFileSystemHasAllSyncedFiles(t *testing.T) {
	cluster := startCluster(t)
	// The second options are those that release 0.1.0 documented.
	t.Run("ext4", func(t *testing.T) { testViewOfMountedFileSystem(t, cluster, "ext4", "ro", "ro,noload") })
	t.Run("xfs", func(t *testing.T) {
		testViewOfMountedFileSystem(t, cluster, "xfs", "ro,nouuid", "ro,norecovery,nouuid")
	})
}

func testViewOfMountedFileSystem(t *testing.T, cluster *harness.Cluster, name, options, optionsWithoutReplay string) {
	cluster.CreateVolume(t, name, volumeSize)
	live := formatAndMount(t, attachDevice(t, cluster, name, "a-0"), name)
	files := map[string][]byte{}
	for index := range 50 {
		fileName := fmt.Sprintf("file-%d", index%40)
		files[fileName] = harness.GenerateBytes(1000 * index)
		writeSyncedFile(t, filepath.Join(live.directory, fileName), files[fileName])
	}
	instant := harness.FormatTime(time.Now())
	writeSyncedFile(t, filepath.Join(live.directory, "file-0"), []byte("later"))
	writeSyncedFile(t, filepath.Join(live.directory, "later"), []byte("later"))
	requireFiles := func(device, options string) {
		view := mountDevice(t, device, options)
		entries, err := filepath.Glob(filepath.Join(view.directory, "[fl][ia]*"))
		require.NoError(t, err)
		require.Len(t, entries, len(files), options)
		for fileName, content := range files {
			requireFileContent(t, filepath.Join(view.directory, fileName), content)
		}
		view.unmount(t)
	}
	exact := cluster.AttachVolume(t, name, "--at", instant, "--node", "a-2").ReadBytes(t, 0, 64*block.Size)

	attachment := cluster.AttachVolume(t, name, "--at", instant, "--node", "a-1", "--device")
	requireFiles(attachment.Device, optionsWithoutReplay)
	live.unmount(t)
	unmountTime := harness.FormatTime(time.Now())
	cluster.KillNodes(t, "a-1")
	cluster.StartNode(t, "a-1")
	requireFiles(attachment.Device, options)
	requireFiles(attachDevice(t, cluster, name, "a-0", "--at", instant), options)

	require.Error(t, exec.CommandContext(t.Context(), "dd", "if=/dev/zero", "of="+attachment.Device, "bs=4096", "count=1", "oflag=direct").Run())
	attachment.RequireContent(t, 0, exact)
	var difference struct {
		ChangedBytes uint64 `json:"changed_bytes"`
	}
	cluster.RunJSON(t, &difference, "volume", "diff", name, "--from", unmountTime)
	require.Zero(t, difference.ChangedBytes)
	require.NoFileExists(t, getOverlayPath(t, attachDevice(t, cluster, name, "a-1", "--at", unmountTime)), "a clean file system is unchanged")

	overlayPath := getOverlayPath(t, attachment.Device)
	require.FileExists(t, overlayPath)
	cluster.Run(t, "volume", "delete", name, "--force")
	waitUntilRemoved(t, attachment.Device)
	waitUntilRemoved(t, overlayPath)
}
