package csi

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// withCapability returns a copy of m that makes its calls with another capability.
func (m *podMount) withCapability(filesystem string, flags ...string) *podMount {
	changed := *m
	if changed.capability = newCapability(filesystem); filesystem != rawBlock {
		changed.capability.GetMount().MountFlags = flags
	}
	return &changed
}

func TestRepliesFollowTheSpecification(t *testing.T) {
	t.Parallel()
	driver := startDriver(t, startCluster(t), "a-0")
	t.Run("SmallVolume", func(t *testing.T) { checkVolumeTooSmallForXFS(t, driver) })
	t.Run("RepeatedCalls", func(t *testing.T) { checkRepeatedCallsWithOtherCapability(t, driver) })
	t.Run("OtherVolume", func(t *testing.T) { checkPathOfOtherVolume(t, driver) })
	t.Run("GrowthThatNeedsAnUnmount", func(t *testing.T) { checkGrowthThatNeedsAnUnmount(t, driver) })
	t.Run("SecondXFSGrowth", func(t *testing.T) { checkUnpublishDuringSecondXFSGrowth(t, driver) })
}

func checkVolumeTooSmallForXFS(t *testing.T, driver *driverProcess) {
	request := newCreateRequest(t.Name(), "ext4")
	request.CapacityRange.RequiredBytes = 16 << 20
	volume := driver.provisionVolume(t, request)
	request.VolumeCapabilities[0] = newCapability("xfs")
	requireCreateFailure(t, driver, codes.AlreadyExists, request)
	response, err := driver.ValidateVolumeCapabilities(t.Context(), &spec.ValidateVolumeCapabilitiesRequest{VolumeId: volume.id, VolumeCapabilities: request.VolumeCapabilities})
	require.NoError(t, err)
	require.Nil(t, response.Confirmed)
	_, err = driver.ControllerExpandVolume(t.Context(), &spec.ControllerExpandVolumeRequest{
		VolumeId: volume.id, CapacityRange: request.CapacityRange, VolumeCapability: newCapability("ntfs"),
	})
	requireCode(t, codes.InvalidArgument, err)
}

func checkRepeatedCallsWithOtherCapability(t *testing.T, driver *driverProcess) {
	mount := driver.newMount(t, driver.provisionVolume(t, newCreateRequest(t.Name(), "ext4"))).withCapability("ext4", "noatime", "nodev")
	require.NoError(t, mount.stageVolume())
	require.NoError(t, mount.publishVolume(false))
	reordered, restricted := mount.withCapability("ext4", "nodev,noatime"), mount.withCapability("ext4", "noatime", "nodev", "noexec")
	require.NoError(t, reordered.stageVolume())
	require.NoError(t, reordered.publishVolume(false))
	for _, changed := range []*podMount{restricted, mount.withCapability("xfs"), mount.withCapability(rawBlock)} {
		requireCode(t, codes.AlreadyExists, changed.stageVolume())
		requireCode(t, codes.AlreadyExists, changed.publishVolume(false))
	}
	restricted.targetPath += " 2"
	require.NoError(t, restricted.publishVolume(false))
	require.Contains(t, listMounts(t, restricted.targetPath)[0].Options, "noexec")
	require.NoError(t, restricted.unpublishVolume())
	mount.unmountVolume()
}

func checkPathOfOtherVolume(t *testing.T, driver *driverProcess) {
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(t.Name(), rawBlock)))
	other := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(t.Name()+" other", rawBlock)))
	for _, volumeID := range []string{"absent", other.id} {
		_, err := driver.NodeGetVolumeStats(t.Context(), &spec.NodeGetVolumeStatsRequest{VolumeId: volumeID, VolumePath: mount.targetPath})
		requireCode(t, codes.NotFound, err)
		_, err = driver.NodeExpandVolume(t.Context(), &spec.NodeExpandVolumeRequest{VolumeId: volumeID, VolumePath: mount.targetPath})
		requireCode(t, codes.NotFound, err)
	}
	requireCode(t, codes.NotFound, driver.newMount(t, testVolume{id: "absent", capability: mount.capability}).publishVolume(false))
	mount.unmountVolume()
	other.unmountVolume()
}

func checkGrowthThatNeedsAnUnmount(t *testing.T, driver *driverProcess) {
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(t.Name(), "ext4")))
	devicePath := listMounts(t, mount.targetPath)[0].Source
	require.NoError(t, os.WriteFile(filepath.Join("/sys/fs/ext4", filepath.Base(devicePath), "trigger_fs_error"), []byte("test"), 0))
	harness.WaitUntil(t, "the superblock has the error", func() bool {
		superblock, err := os.Open(devicePath)
		require.NoError(t, err)
		defer func() { require.NoError(t, superblock.Close()) }()
		const stateOffset, errorFlag = 1024 + 0x3a, 2
		state := make([]byte, 1)
		_, err = superblock.ReadAt(state, stateOffset)
		return err == nil && state[0]&errorFlag != 0
	})
	require.NoError(t, mount.expandOnController(2*volumeSize))
	requireCode(t, codes.FailedPrecondition, mount.expandOnNode(2*volumeSize))
	mount.unmountVolume()
}

func checkUnpublishDuringSecondXFSGrowth(t *testing.T, driver *driverProcess) {
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(t.Name(), "xfs")))
	require.NoError(t, mount.expandOnController(2*volumeSize))
	require.NoError(t, mount.expandOnNode(2*volumeSize))
	require.NoError(t, mount.expandOnController(3*volumeSize))
	result := make(chan error)
	go func() { result <- mount.expandOnNode(3 * volumeSize) }()
	time.Sleep(time.Second) // The test passes in either order, but only this one needs the lock.
	_, err := driver.NodeUnpublishVolume(harness.NewContext(t), &spec.NodeUnpublishVolumeRequest{VolumeId: mount.id, TargetPath: mount.targetPath})
	require.NoError(t, err)
	if err := <-result; err != nil { // The kernel may have written the superblock first.
		requireCode(t, codes.NotFound, err)
	}
	require.NoError(t, mount.unstageVolume())
	mount = driver.mountVolume(t, mount.testVolume)
	require.Greater(t, mount.getByteUsage().Total, int64(2*volumeSize))
	mount.unmountVolume()
}
