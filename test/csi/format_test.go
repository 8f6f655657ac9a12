package csi

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// useRawDevice calls use with the volume mounted as a raw block device.
func (d *driverProcess) useRawDevice(t testing.TB, volume testVolume, use func(device *podMount)) {
	t.Helper()
	device := d.mountVolume(t, testVolume{id: volume.id, capability: newCapability(rawBlock)})
	use(device)
	device.unmountVolume()
}

func requireStageFailure(t testing.TB, cluster *harness.Cluster, driver *driverProcess, volume testVolume) {
	t.Helper()
	require.ErrorContains(t, driver.newMount(t, volume).stageVolume(), "never formatted")
	require.Empty(t, cluster.ShowVolume(t, volume.id).AttachedNode)
}

// corruptPackCopies changes every occurrence of pattern in the pack files of a stopped cluster.
func corruptPackCopies(t testing.TB, nodes []harness.Node, pattern []byte) (copyCount int) {
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "pool", "*.pack"))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			copyCount += bytes.Count(content, pattern)
			require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, pattern, make([]byte, len(pattern))), 0o600))
		}
	}
	return copyCount
}

func TestUsedVolumeIsNeverFormatted(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver := startDriver(t, cluster, "a-0")
	volume := driver.provisionVolume(t, newCreateRequest("used", "ext4"))
	mount := driver.mountVolume(t, volume)
	data := mount.writeRandomData()
	mount.unmountVolume()

	t.Log("the volume has another file system type")
	requireStageFailure(t, cluster, driver, testVolume{id: volume.id, capability: newCapability("xfs")})

	t.Log("the superblock reads as zeros")
	var firstBlock []byte
	driver.useRawDevice(t, volume, func(device *podMount) {
		var err error
		firstBlock, err = device.readData(4096)
		require.NoError(t, err)
		require.NoError(t, device.writeAndSync(make([]byte, 4096), 0))
	})
	requireStageFailure(t, cluster, driver, volume)

	t.Log("reads of the superblock fail")
	// ext4 does not use the second half of the block. Random bytes stay literal under compression.
	marked := append(bytes.Clone(firstBlock[:2048]), harness.GenerateBytes(2048)...)
	driver.useRawDevice(t, volume, func(device *podMount) { require.NoError(t, device.writeAndSync(marked, 0)) })
	require.GreaterOrEqual(t, corruptPackCopies(t, cluster.StopAllNodes(t), marked[3000:3016]), 3)
	cluster.StartAllNodes(t)
	driver.useRawDevice(t, volume, func(device *podMount) {
		_, err := device.readData(4096)
		require.ErrorIs(t, err, syscall.EIO)
	})
	requireStageFailure(t, cluster, driver, volume)

	driver.useRawDevice(t, volume, func(device *podMount) { require.NoError(t, device.writeAndSync(firstBlock, 0)) })
	driver.requireVolumeData(t, volume, data)
}

// restartWithScript makes the driver run a shell script in place of program.
func (d *driverProcess) restartWithScript(t testing.TB, program, script string) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, program), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	d.stopProcess(syscall.SIGKILL)
	d.startProcess(t, "PATH="+directory+":"+os.Getenv("PATH"))
}

// interruptFormat stages volume with an mkfs that leaves a superblock without valid metadata and kills the driver.
func (d *driverProcess) interruptFormat(t testing.TB, volume testVolume) {
	t.Helper()
	program := "mkfs." + volume.capability.GetMount().FsType
	d.restartWithScript(t, program, testenv.RequireProgram(t, program)+` "$@" && dd if=/dev/urandom of="$1" bs=4k seek=1 count=64 conv=fsync && kill -KILL $PPID`)
	requireCode(t, codes.Unavailable, d.newMount(t, volume).stageVolume())
	d.stopProcess(syscall.SIGKILL)
	d.startProcess(t)
}

func TestInterruptedFormat(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, second := startDriver(t, cluster, "a-0"), startDriver(t, cluster, "a-1", "--takeover-delay", "1s")

	t.Log("the same node formats again")
	for _, filesystem := range []string{"ext4", "xfs"} {
		volume := first.provisionVolume(t, newCreateRequest(filesystem, filesystem))
		first.interruptFormat(t, volume)
		mount := first.mountVolume(t, volume)
		data := mount.writeRandomData()
		mount.unmountVolume()
		second.requireVolumeData(t, volume, data)
	}

	t.Log("a user's access ends the permission to format")
	for name, attachFlags := range map[string][]string{"same-attachment": {"--node", "a-0"}, "new-attachment": {"--node", "a-2", "--force"}} {
		volume, data := first.provisionVolume(t, newCreateRequest(name, "ext4")), harness.GenerateBytes(4096)
		first.interruptFormat(t, volume)
		cluster.AttachVolume(t, volume.id, attachFlags...).WriteBytes(t, 100<<20, data)
		cluster.Run(t, "volume", "detach", volume.id)
		requireStageFailure(t, cluster, first, volume)
		cluster.AttachVolume(t, volume.id).RequireContent(t, 100<<20, data)
	}

	t.Log("another node formats again after a takeover")
	volume := first.provisionVolume(t, newCreateRequest("takeover", "ext4"))
	first.interruptFormat(t, volume)
	cluster.KillNodes(t, "a-0")
	mount := second.newMount(t, volume)
	retryWhileAttached(t, mount.stageVolume)
	require.NoError(t, mount.publishVolume(false))
	mount.writeRandomData()
	mount.unmountVolume()
}
