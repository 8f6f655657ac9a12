package csi

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestFeatures(t *testing.T) {
	cluster := startCluster(t)
	first, second := startDriver(t, cluster, "a-0"), startDriver(t, cluster, "a-1")
	for _, filesystem := range []string{"ext4", "xfs", rawBlock} {
		t.Run(filesystem+"/RescheduleAndExpansion", func(t *testing.T) { checkRescheduleAndExpansion(t, first, second, filesystem) })
		t.Run(filesystem+"/SnapshotAndClone", func(t *testing.T) { checkSnapshotAndClone(t, first, filesystem) })
		t.Run(filesystem+"/NewPodAfterForcedRestore", func(t *testing.T) { checkNewPodAfterForcedRestore(t, cluster, first, filesystem) })
		t.Run(filesystem+"/UnevenSizes", func(t *testing.T) { checkUnevenSizes(t, first, filesystem) })
	}
	t.Run("ExpansionOfLargerVolume", func(t *testing.T) { checkExpansionOfLargerVolume(t, first) })
	t.Run("ReadOnly", func(t *testing.T) { checkReadOnly(t, first) })
	t.Run("ReadOnlyInPeerMount", func(t *testing.T) { checkReadOnlyInPeerMount(t, first) })
	t.Run("MountCopiedToOtherNamespace", func(t *testing.T) { checkMountCopiedToOtherNamespace(t, first, second) })
	t.Run("Parameters", func(t *testing.T) { checkParameters(t, cluster, first) })
	t.Run("InvalidRequests", func(t *testing.T) { checkInvalidRequests(t, cluster, first) })
}

func checkRescheduleAndExpansion(t *testing.T, first, second *driverProcess, filesystem string) {
	volume := first.provisionVolume(t, newCreateRequest(t.Name(), filesystem))
	mount := first.mountVolume(t, volume)
	data := mount.writeRandomData()
	usage := mount.getByteUsage()
	if filesystem != rawBlock {
		require.GreaterOrEqual(t, usage.Used, int64(len(data)))
	}

	grownSize := selectGrownSize(t, filesystem)
	require.NoError(t, mount.expandOnController(grownSize))
	require.NoError(t, mount.expandOnNode(grownSize))
	require.GreaterOrEqual(t, mount.getByteUsage().Total-usage.Total, (grownSize-volumeSize)*9/10)

	_, err := first.DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: volume.id})
	requireCode(t, codes.FailedPrecondition, err)
	mount.unmountVolume()
	second.requireVolumeData(t, volume, data)
}

func checkExpansionOfLargerVolume(t *testing.T, driver *driverProcess) {
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(t.Name(), rawBlock)))
	capacity := &spec.CapacityRange{RequiredBytes: volumeSize / 2, LimitBytes: volumeSize / 2}
	response, err := driver.ControllerExpandVolume(t.Context(), &spec.ControllerExpandVolumeRequest{VolumeId: mount.id, CapacityRange: capacity})
	require.NoError(t, err)
	require.EqualValues(t, volumeSize, response.CapacityBytes)
	_, err = driver.NodeExpandVolume(t.Context(), &spec.NodeExpandVolumeRequest{VolumeId: mount.id, VolumePath: mount.targetPath, CapacityRange: capacity})
	require.NoError(t, err)
	mount.unmountVolume()
}

func checkSnapshotAndClone(t *testing.T, driver *driverProcess, filesystem string) {
	source := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(t.Name(), filesystem)))
	snapshotData := source.writeRandomData()
	snapshot, err := driver.CreateSnapshot(t.Context(), &spec.CreateSnapshotRequest{Name: t.Name(), SourceVolumeId: source.id})
	require.NoError(t, err)
	presentData := source.writeRandomData()

	request := newCreateRequest(t.Name()+" clone", filesystem)
	request.VolumeContentSource, request.CapacityRange.RequiredBytes = newVolumeSource(source.id), selectGrownSize(t, filesystem)
	clone := driver.mountVolume(t, driver.provisionVolume(t, request))
	clone.requireData(presentData)
	require.Greater(t, clone.getByteUsage().Total, request.CapacityRange.RequiredBytes*3/4)
	require.Equal(t, clone.id, driver.provisionVolume(t, request).id, "a repeated request returns the clone that is in use")
	clone.writeRandomData()
	clone.unmountVolume()
	source.unmountVolume()
	driver.requireVolumeData(t, source.testVolume, presentData)

	_, err = driver.DeleteVolume(t.Context(), &spec.DeleteVolumeRequest{VolumeId: source.id})
	require.NoError(t, err)
	request = newCreateRequest(t.Name()+" restored", filesystem)
	request.VolumeContentSource = newSnapshotSource(snapshot.Snapshot.SnapshotId)
	driver.requireVolumeData(t, driver.provisionVolume(t, request), snapshotData)
}

func checkNewPodAfterForcedRestore(t *testing.T, cluster *harness.Cluster, driver *driverProcess, filesystem string) {
	oldPod := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest(t.Name(), filesystem)))
	earlierData, earlierTime := oldPod.writeRandomData(), harness.FormatTime(time.Now())
	laterData := oldPod.writeRandomData()
	cluster.Run(t, "volume", "restore", oldPod.id, "--to", earlierTime, "--force")

	newPod := *oldPod
	newPod.targetPath += " 2"
	require.NoError(t, newPod.publishVolume(false))
	require.Error(t, oldPod.writeAndSync(laterData, 0))
	require.NoError(t, oldPod.unpublishVolume())
	newPod.requireData(earlierData)
	newPod.unmountVolume()
}

// mkfs leaves the end of a device unused if that is too short for a block group.
func checkUnevenSizes(t *testing.T, driver *driverProcess, filesystem string) {
	for _, sizeBytes := range []int64{1, 1e9, 1<<30 + 40_000} {
		request := newCreateRequest(fmt.Sprint(t.Name(), sizeBytes), filesystem)
		request.CapacityRange.RequiredBytes = sizeBytes
		mount := driver.mountVolume(t, driver.provisionVolume(t, request))
		require.Greater(t, mount.getByteUsage().Total, sizeBytes*3/4)
		mount.unmountVolume()
	}
}

func checkReadOnly(t *testing.T, driver *driverProcess) {
	mount := driver.mountVolume(t, driver.provisionVolume(t, newCreateRequest("read-only", "ext4")))
	data := mount.writeRandomData()
	requireCode(t, codes.AlreadyExists, mount.publishVolume(true))
	require.NoError(t, mount.unpublishVolume())
	require.NoError(t, mount.publishVolume(true))
	mount.requireData(data)
	require.ErrorIs(t, mount.writeAndSync(data, 0), syscall.EROFS)
	mount.unmountVolume()

	mount.capability = newCapability(rawBlock)
	require.NoError(t, mount.stageVolume())
	requireCode(t, codes.FailedPrecondition, mount.publishVolume(true))
	mount.unmountVolume()
}

// The driver runs in a container, so the orchestrator uses a propagated copy of each mount.
func checkReadOnlyInPeerMount(t *testing.T, driver *driverProcess) {
	mount := driver.newMount(t, driver.provisionVolume(t, newCreateRequest("peer", "ext4")))
	driverDirectory, peerDirectory := t.TempDir(), t.TempDir()
	for _, directory := range []string{driverDirectory, peerDirectory} {
		require.NoError(t, syscall.Mount(driverDirectory, directory, "", syscall.MS_BIND, ""))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		require.NoError(t, syscall.Mount("", directory, "", syscall.MS_SHARED, ""))
	}
	mount.targetPath = filepath.Join(driverDirectory, "volume")
	require.NoError(t, mount.stageVolume())
	require.NoError(t, mount.publishVolume(true))
	require.ErrorIs(t, os.WriteFile(filepath.Join(peerDirectory, "volume", "data"), nil, 0o600), syscall.EROFS)
	mount.unmountVolume()
}

// A container that mounts the kubelet's directory without propagation copies every mount below it.
func checkMountCopiedToOtherNamespace(t *testing.T, first, second *driverProcess) {
	mount := first.mountVolume(t, first.provisionVolume(t, newCreateRequest("copied", "ext4")))
	container := exec.CommandContext(t.Context(), "sleep", "infinity")
	container.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	require.NoError(t, container.Start())
	t.Cleanup(func() { require.Error(t, container.Wait()) })

	unsyncedData := harness.GenerateBytes(1 << 20)
	require.NoError(t, os.WriteFile(mount.getDataPath(), unsyncedData, 0o600))
	mount.unmountVolume()
	second.requireVolumeData(t, mount.testVolume, unsyncedData)
}

func checkParameters(t *testing.T, cluster *harness.Cluster, driver *driverProcess) {
	request := newCreateRequest("parameters", "XFS")
	request.Parameters = map[string]string{"retention": "30d", "csi.storage.k8s.io/pvc/namespace": "shop", "csi.storage.k8s.io/pvc/name": "orders"}
	volume := driver.provisionVolume(t, request)
	mount := driver.mountVolume(t, volume)
	require.Regexp(t, `(?s)sectsz=4096 .*bsize=4096 .*sectsz=4096 `, harness.RunProgram(t, "xfs_spaceman", "-c", "info", mount.targetPath))
	mount.unmountVolume()

	var found []harness.Volume
	cluster.RunJSON(t, &found, "volume", "list", "--selector", "namespace=shop,claim=orders")
	require.Len(t, found, 1)
	require.Equal(t, volume.id, found[0].Name)
	require.Regexp(t, `Retention:\s+30d`, cluster.Run(t, "volume", "show", volume.id))
	require.Equal(t, 512, found[0].SectorSize)

	request = newCreateRequest("sectors", rawBlock)
	request.Parameters = map[string]string{"sectorSize": "4096"}
	require.Equal(t, 4096, cluster.ShowVolume(t, driver.provisionVolume(t, request).id).SectorSize)
}

func checkInvalidRequests(t *testing.T, cluster *harness.Cluster, driver *driverProcess) {
	cluster.CreateVolume(t, "manual", volumeSize)
	type request = spec.CreateVolumeRequest
	for name, test := range map[string]struct {
		expected codes.Code
		modify   func(*request)
	}{
		"misspelled parameter": {codes.InvalidArgument, func(r *request) { r.Parameters = map[string]string{"retain": "30d"} }},
		"malformed retention":  {codes.InvalidArgument, func(r *request) { r.Parameters = map[string]string{"retention": "long"} }},
		"odd sector size":      {codes.InvalidArgument, func(r *request) { r.Parameters = map[string]string{"sectorSize": "520"} }},
		"zero retention":       {codes.InvalidArgument, func(r *request) { r.Parameters = map[string]string{"retention": "0"} }},
		"unknown file system":  {codes.InvalidArgument, func(r *request) { r.VolumeCapabilities[0] = newCapability("ntfs") }},
		"several writers": {codes.InvalidArgument, func(r *request) {
			r.VolumeCapabilities[0].AccessMode.Mode = spec.VolumeCapability_AccessMode_MULTI_NODE_MULTI_WRITER
		}},
		"negative size":            {codes.InvalidArgument, func(r *request) { r.CapacityRange.RequiredBytes = -1 }},
		"limit below the size":     {codes.OutOfRange, func(r *request) { r.CapacityRange.LimitBytes = volumeSize - 1 }},
		"name of a foreign volume": {codes.AlreadyExists, func(r *request) { r.Name = "manual" }},
	} {
		t.Run(name, func(t *testing.T) {
			invalid := newCreateRequest("invalid", "ext4")
			test.modify(invalid)
			_, err := driver.CreateVolume(t.Context(), invalid)
			requireCode(t, test.expected, err)
		})
	}
	cluster.RequireFailure(t, 1, "volume", "show", "invalid")
}
