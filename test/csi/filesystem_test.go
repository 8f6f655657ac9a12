package csi

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestFrozenFilesystemMovesToAnotherNode(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, second := startDriver(t, cluster, "a-0"), startDriver(t, cluster, "a-1")
	for _, filesystem := range []string{"ext4", "xfs"} {
		mount := first.mountVolume(t, first.provisionVolume(t, newCreateRequest(filesystem, filesystem)))
		data, other := mount.writeRandomData(), *mount
		other.targetPath += " 2"
		require.NoError(t, other.publishVolume(false))
		harness.RunProgram(t, "fsfreeze", "--freeze", mount.targetPath)
		require.NoError(t, other.unpublishVolume())
		harness.RunProgram(t, "fsfreeze", "--unfreeze", mount.targetPath) // It fails if the end of the other pod has thawed it.

		harness.RunProgram(t, "fsfreeze", "--freeze", mount.targetPath)
		require.NoError(t, mount.unpublishVolume())
		stagedPath := filepath.Join(mount.stagingPath, "volume")
		require.Error(t, exec.Command("fsfreeze", "--unfreeze", stagedPath).Run(), "the next pod would find it frozen")
		require.NoError(t, mount.publishVolume(false))
		require.NoError(t, syscall.Unmount(mount.targetPath, syscall.MNT_DETACH))
		harness.RunProgram(t, "fsfreeze", "--freeze", stagedPath)
		mount.unmountVolume()
		second.requireVolumeData(t, mount.testVolume, data)
	}
}

const (
	trimmedFileCount = 200
	trimmedFileSize  = 512 << 10
)

// writeFiles returns the content of each file.
func (m *podMount) writeFiles() (contents [][]byte) {
	for index := range trimmedFileCount {
		contents = append(contents, harness.GenerateBytes(trimmedFileSize))
		require.NoError(m.t, os.WriteFile(filepath.Join(m.targetPath, fmt.Sprint(index)), contents[index], 0o600))
	}
	harness.RunProgram(m.t, "sync", "--file-system", m.targetPath)
	return contents
}

func (m *podMount) deleteEvenFiles() {
	for index := 0; index < trimmedFileCount; index += 2 {
		require.NoError(m.t, os.Remove(filepath.Join(m.targetPath, fmt.Sprint(index))))
	}
	harness.RunProgram(m.t, "sync", "--file-system", m.targetPath)
}

// waitUntilTrimmed waits until the volume has no first block of an even file, and then checks the odd files.
func (m *podMount) waitUntilTrimmed(cluster *harness.Cluster, contents [][]byte) {
	const blockSize = 4096
	attachment := cluster.AttachVolume(m.t, m.id, "--node", "a-0")
	isDeleted := map[string]bool{}
	for index := 0; index < trimmedFileCount; index += 2 {
		isDeleted[string(contents[index][:blockSize])] = true
	}
	client, buffer := attachment.Dial(m.t), make([]byte, 1<<20)
	harness.WaitUntil(m.t, "the deleted files are discarded", func() bool {
		time.Sleep(time.Second)
		for offset := 0; offset < volumeSize; offset += len(buffer) {
			require.NoError(m.t, client.Read(m.t.Context(), block.Offset(offset), buffer))
			for content := range slices.Chunk(buffer, blockSize) {
				if isDeleted[string(content)] {
					return false
				}
			}
		}
		return true
	})
	m.unmountVolume()
	require.NoError(m.t, errors.Join(m.stageVolume(), m.publishVolume(false)))
	for index := 1; index < trimmedFileCount; index += 2 {
		content, err := os.ReadFile(filepath.Join(m.targetPath, fmt.Sprint(index)))
		require.NoError(m.t, err)
		require.True(m.t, bytes.Equal(contents[index], content), "file %d differs", index)
	}
	m.unmountVolume()
}

func TestDriverTrimsXFSInsteadOfTheLog(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver := startDriver(t, cluster, "a-0")
	mount := driver.newMount(t, driver.provisionVolume(t, newCreateRequest("queue", "xfs"))).withCapability("xfs", "discard")
	require.NoError(t, errors.Join(mount.stageVolume(), mount.publishVolume(false)))
	require.NotContains(t, listMounts(t, mount.targetPath)[0].VFSOptions, "discard")
	contents := mount.writeFiles()
	driver.stopProcess(syscall.SIGKILL)
	driver.startProcess(t)
	mount.deleteEvenFiles()
	mount.waitUntilTrimmed(cluster, contents)
	log, err := os.ReadFile(driver.logFile.Name())
	require.NoError(t, err)
	require.NotContains(t, string(log), "cannot trim")
}

func TestDriverTrimsWhatAnEarlierMountHasLeft(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver := startDriver(t, cluster, "a-0")
	// Without the option, ext4 leaves as much as if it had dropped all its queued discards.
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest("files", "ext4")))
	contents := mount.writeFiles()
	mount.deleteEvenFiles()
	mount.unmountVolume()
	mount = mount.withCapability("ext4", "discard")
	require.NoError(t, errors.Join(mount.stageVolume(), mount.publishVolume(false)))
	mount.waitUntilTrimmed(cluster, contents)
}
