package csi

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestVolumeWithoutUnstageIsReleased(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	first, second := startDriver(t, cluster, "a-0"), startDriver(t, cluster, "a-1")
	mounts, contents := map[string]*podMount{}, map[string][]byte{}
	for name, filesystem := range map[string]string{
		"moved": "ext4", "moved-raw": rawBlock, "rebooted": "ext4", "returned": "xfs", "used": "ext4", "used-raw": rawBlock,
	} {
		mounts[name] = first.mountVolume(t, first.provisionVolume(t, newCreateRequest(name, filesystem)))
		contents[name] = mounts[name].writeRandomData()
	}
	for _, name := range []string{"moved", "moved-raw", "returned", "rebooted"} {
		require.NoError(t, mounts[name].unpublishVolume())
	}
	first.stopProcess(syscall.SIGKILL)
	for _, staged := range listMounts(t, mounts["rebooted"].stagingPath) {
		require.NoError(t, syscall.Unmount(staged.Mountpoint, 0))
	}
	first.startProcess(t)

	for _, name := range []string{"moved", "moved-raw", "rebooted"} {
		mount := second.newMount(t, mounts[name].testVolume)
		retryWhileAttached(t, mount.stageVolume)
		require.NoError(t, mount.publishVolume(false))
		retryWhileBusy(t, mounts[name].unstageVolume)
		require.NoError(t, os.Remove(mounts[name].stagingPath), "the kubelet expects an empty directory")
		mounts[name] = mount
	}
	harness.WaitUntil(t, "the volume is released", func() bool { return cluster.ShowVolume(t, "returned").AttachedNode == "" })
	retryWhileBusy(t, func() error { return mounts["returned"].publishVolume(false) })
	for name, mount := range mounts {
		mount.requireData(contents[name])
		mount.writeRandomData()
		mount.unmountVolume()
		requireCode(t, codes.FailedPrecondition, mount.publishVolume(false))
	}
}

// shutDownFilesystem fails the file system of mount, as a refused write to its journal does.
func shutDownFilesystem(t *testing.T, mount *podMount) {
	const shutdownRequest, noLogFlush = 0x8004587d, 2 // FS_IOC_SHUTDOWN and FS_SHUTDOWN_FLAGS_NOLOGFLUSH
	directory, err := os.Open(mount.targetPath)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetPointerInt(int(directory.Fd()), shutdownRequest, noLogFlush))
	require.NoError(t, directory.Close())
}

func TestNewPodGetsNoFailedFilesystem(t *testing.T) {
	t.Parallel()
	driver := startDriver(t, startCluster(t), "a-0")
	for _, filesystem := range []string{"ext4", "xfs"} {
		first := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(filesystem, filesystem)))
		content, second := first.writeRandomData(), *first
		second.targetPath += " 2"
		shutDownFilesystem(t, first)
		require.NoError(t, first.publishVolume(false), "a repeated call leaves the running pod its mount")
		err := second.publishVolume(false)
		requireCode(t, codes.FailedPrecondition, err)
		require.ErrorContains(t, err, "has failed")

		require.NoError(t, first.unpublishVolume())
		retryWhileBusy(t, func() error { return second.publishVolume(false) })
		second.requireData(content)
		content = second.writeRandomData()

		shutDownFilesystem(t, &second)
		require.NoError(t, second.unpublishVolume())
		retryWhileBusy(t, first.stageVolume)
		require.NoError(t, first.publishVolume(false))
		first.requireData(content)
		first.writeRandomData()
		first.unmountVolume()
	}
}

func TestStageChecksAnExt4WithAnErrorBeforeItGrows(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver, programDirectory := startDriver(t, cluster, "a-0"), t.TempDir()
	// This replaces the kernel's condition for growth, which needs CAP_SYS_RESOURCE.
	script := "#!/bin/sh\ndumpe2fs -h $1 | grep 'state: *clean$' && touch $0.succeeded\n"
	scriptPath := filepath.Join(programDirectory, "resize2fs")
	harness.RunProgram(t, "sh", "-c", `printf %s "$0" >"$1" && chmod +x "$1"`, script, scriptPath)
	driver.stopProcess(syscall.SIGKILL)
	driver.startProcess(t, "PATH="+programDirectory+":"+os.Getenv("PATH"))
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest("orders", "ext4")))
	content := mount.writeRandomData()
	mount.unmountVolume()
	var attachment struct{ Device string }
	cluster.RunJSON(t, &attachment, "volume", "attach", "orders", "--node", "a-0", "--device")
	harness.RunProgram(t, "debugfs", "-w", "-R", "set_super_value state 3", attachment.Device)
	cluster.Run(t, "volume", "detach", "orders")
	cluster.Run(t, "volume", "resize", "orders", "--size", "4Gi")

	require.NoError(t, mount.stageVolume())
	require.FileExists(t, scriptPath+".succeeded")
	require.NoError(t, mount.publishVolume(false))
	mount.requireData(content)
	mount.unmountVolume()
}

// A full pool would refuse such a write, which aborts the journal under the running pod.
func TestPublishBesideARunningPodWritesNothing(t *testing.T) {
	t.Parallel()
	driver := startDriver(t, startCluster(t), "a-0")
	volume := driver.provisionVolume(t, newCreateRequest("idle", "ext4"))
	volume.capability.GetMount().MountFlags = []string{"noinit_itable"}
	first := driver.mountVolume(t, volume)
	second := *first
	second.targetPath += " 2"
	readWrittenSectorCount := func() string {
		directory, err := os.Open(first.targetPath)
		require.NoError(t, err)
		var info unix.Stat_t
		require.NoError(t, errors.Join(unix.Syncfs(int(directory.Fd())), unix.Fstat(int(directory.Fd()), &info), directory.Close()))
		statistics, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(info.Dev), unix.Minor(info.Dev)))
		require.NoError(t, err)
		return strings.Fields(string(statistics))[6]
	}

	expected := readWrittenSectorCount()
	require.NoError(t, second.publishVolume(true))
	require.Equal(t, expected, readWrittenSectorCount())
	require.NoError(t, second.unpublishVolume())
	first.unmountVolume()
}

func TestPublishReplacesDeviceThatDiedWithNodeAndHolder(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver := startDriver(t, cluster, "a-0")
	contents := map[*podMount][]byte{}
	for _, filesystem := range []string{"ext4", "xfs", rawBlock} {
		mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(filesystem, filesystem)))
		contents[mount] = mount.writeRandomData()
	}
	killNodeAndChildren(t, cluster, "a-0")
	cluster.StartNode(t, "a-0")
	cluster.WaitUntilHealthy(t)
	for oldPod, data := range contents {
		newPod := *oldPod
		if oldPod.id != "xfs" {
			newPod.targetPath += " 2"
		}
		require.NoError(t, newPod.publishVolume(false))
		newPod.requireData(data)
		newPod.writeRandomData()
		require.NoError(t, oldPod.unpublishVolume())
		retryWhileBusy(t, newPod.unpublishVolume)
		retryWhileBusy(t, newPod.unstageVolume)
	}
}

// killNodeAndChildren also kills the device holder that the node has started.
func killNodeAndChildren(t *testing.T, cluster *harness.Cluster, name string) {
	nodePID := cluster.GetNode(t, name).PID
	cluster.SignalNodes(t, syscall.SIGSTOP, name)
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	childCount := 0
	for _, process := range processes {
		if statistics, err := process.Stat(); err == nil && statistics.PPID == nodePID {
			require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
			childCount++
		}
	}
	cluster.KillNodes(t, name)
	if childCount == 0 {
		t.Log("the node has no holder, so it uses kernel NBD")
	}
}

func TestFormatOutlivesItsCall(t *testing.T) {
	t.Parallel()
	driver, directory := startDriver(t, startCluster(t), "a-0"), t.TempDir()
	logPath, gatePath := filepath.Join(directory, "log"), filepath.Join(directory, "gate")
	driver.restartWithScript(t, "mkfs.ext4", fmt.Sprintf(`echo started >>%s; until [ -e %s ]; do sleep 0.05; done; exec %s "$@"`,
		logPath, gatePath, testenv.RequireProgram(t, "mkfs.ext4")))
	request := newCreateRequest("large", "ext4")
	request.CapacityRange.RequiredBytes = 20 << 40
	mount := driver.newMount(t, driver.provisionVolume(t, request))

	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() {
		_, err := driver.NodeStageVolume(ctx, &spec.NodeStageVolumeRequest{VolumeId: mount.id, StagingTargetPath: mount.stagingPath, VolumeCapability: mount.capability})
		result <- err
	}()
	harness.WaitUntil(t, "mkfs has started", func() bool { return syscall.Access(logPath, syscall.F_OK) == nil })
	cancel()
	requireCode(t, codes.Canceled, <-result)
	requireCode(t, codes.Aborted, mount.stageVolume())
	require.NoError(t, os.WriteFile(gatePath, nil, 0o600))

	retryWhileBusy(t, mount.stageVolume)
	require.NoError(t, mount.publishVolume(false))
	mount.writeRandomData()
	require.Greater(t, mount.getByteUsage().Total, int64(19<<40))
	mount.unmountVolume()
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.Equal(t, "started\n", string(log))
}

func TestCredentialExpiresAndIsRenewedWithoutRestart(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver := startDriver(t, cluster, "a-0")
	waitForCode := func(expected codes.Code) {
		harness.WaitUntil(t, "a call returns "+expected.String(), func() bool {
			_, err := driver.ListVolumes(harness.NewContext(t), &spec.ListVolumesRequest{})
			return status.Code(err) == expected
		})
	}
	cluster.Run(t, "credential", "rotate", "--client", driver.configPath, "--validity=1d")
	harness.WaitUntil(t, "the status warns", func() bool {
		return strings.Contains(cluster.Run(t, "cluster", "status"), `"driver" of a CSI driver expires`)
	})
	cluster.Run(t, "credential", "rotate", "--client", driver.configPath, "--validity=1s")
	waitForCode(codes.Unauthenticated)
	cluster.Run(t, "credential", "issue", "driver", "--role=csi", "--out", driver.configPath)
	waitForCode(codes.OK)
}
