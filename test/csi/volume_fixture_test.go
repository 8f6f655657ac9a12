package csi

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/test/e2e/harness"
)

const (
	volumeSize = 320 << 20
	// rawBlock stands where a file system type is expected.
	rawBlock = "block"
)

func newCapability(filesystem string) *spec.VolumeCapability {
	capability := &spec.VolumeCapability{
		AccessMode: &spec.VolumeCapability_AccessMode{Mode: spec.VolumeCapability_AccessMode_SINGLE_NODE_MULTI_WRITER},
		AccessType: &spec.VolumeCapability_Mount{Mount: &spec.VolumeCapability_MountVolume{FsType: filesystem}},
	}
	if filesystem == rawBlock {
		capability.AccessType = &spec.VolumeCapability_Block{Block: &spec.VolumeCapability_BlockVolume{}}
	}
	return capability
}

func newCreateRequest(name, filesystem string) *spec.CreateVolumeRequest {
	return &spec.CreateVolumeRequest{
		Name: name, CapacityRange: &spec.CapacityRange{RequiredBytes: volumeSize},
		VolumeCapabilities: []*spec.VolumeCapability{newCapability(filesystem)},
	}
}

type testVolume struct {
	id         string
	capability *spec.VolumeCapability
}

func (d *driverProcess) provisionVolume(t testing.TB, request *spec.CreateVolumeRequest) testVolume {
	t.Helper()
	response, err := d.CreateVolume(harness.NewContext(t), request)
	require.NoError(t, err)
	return testVolume{id: response.Volume.VolumeId, capability: request.VolumeCapabilities[0]}
}

// podMount makes the calls that a kubelet makes for one volume of one pod.
type podMount struct {
	testVolume
	t                       testing.TB
	driver                  *driverProcess
	stagingPath, targetPath string
}

func (d *driverProcess) newMount(t testing.TB, volume testVolume) *podMount {
	directory := newMountDirectory(t)
	m := &podMount{testVolume: volume, t: t, driver: d, stagingPath: filepath.Join(directory, "staging"), targetPath: filepath.Join(directory, "pod volume")}
	require.NoError(t, os.Mkdir(m.stagingPath, 0o700))
	return m
}

func (d *driverProcess) mountVolume(t testing.TB, volume testVolume) *podMount {
	t.Helper()
	m := d.newMount(t, volume)
	require.NoError(t, m.stageVolume())
	require.NoError(t, m.publishVolume(false))
	return m
}

func (m *podMount) stageVolume() error {
	_, err := m.driver.NodeStageVolume(harness.NewContext(m.t), &spec.NodeStageVolumeRequest{
		VolumeId: m.id, StagingTargetPath: m.stagingPath, VolumeCapability: m.capability,
	})
	return err
}

func (m *podMount) publishVolume(isReadOnly bool) error {
	_, err := m.driver.NodePublishVolume(harness.NewContext(m.t), &spec.NodePublishVolumeRequest{
		VolumeId: m.id, StagingTargetPath: m.stagingPath, TargetPath: m.targetPath, VolumeCapability: m.capability, Readonly: isReadOnly,
	})
	return err
}

// requireNoDriverDescriptor fails if the driver, which has no request in progress, keeps the mount busy itself.
func (m *podMount) requireNoDriverDescriptor() {
	process, err := procfs.NewProc(m.driver.command.Process.Pid)
	require.NoError(m.t, err)
	targets, err := process.FileDescriptorTargets()
	require.NoError(m.t, err)
	for _, target := range targets {
		require.False(m.t, strings.HasPrefix(target, m.targetPath), "the driver has a descriptor of %s", target)
	}
}

// unpublishVolume first waits for the end of the pod, as a kubelet does. A child of a
// parallel test holds copies of this process's descriptors between fork and exec.
func (m *podMount) unpublishVolume() error {
	// MNT_EXPIRE only marks an unused mount, and the next access clears the mark.
	harness.WaitUntil(m.t, m.targetPath+" has no open file", func() bool {
		m.requireNoDriverDescriptor()
		isBusy := errors.Is(unix.Unmount(m.targetPath, unix.MNT_EXPIRE), unix.EBUSY)
		m.requireNoDriverDescriptor()
		return !isBusy
	})
	_, err := m.driver.NodeUnpublishVolume(harness.NewContext(m.t), &spec.NodeUnpublishVolumeRequest{VolumeId: m.id, TargetPath: m.targetPath})
	return err
}

func (m *podMount) unstageVolume() error {
	_, err := m.driver.NodeUnstageVolume(harness.NewContext(m.t), &spec.NodeUnstageVolumeRequest{VolumeId: m.id, StagingTargetPath: m.stagingPath})
	return err
}

func (m *podMount) unmountVolume() {
	m.t.Helper()
	require.NoError(m.t, m.unpublishVolume())
	require.NoError(m.t, m.unstageVolume())
	require.Empty(m.t, listMounts(m.t, filepath.Dir(m.stagingPath)))
}

func (m *podMount) expandOnController(sizeBytes int64) error {
	_, err := m.driver.ControllerExpandVolume(harness.NewContext(m.t), &spec.ControllerExpandVolumeRequest{
		VolumeId: m.id, CapacityRange: &spec.CapacityRange{RequiredBytes: sizeBytes},
	})
	return err
}

func (m *podMount) expandOnNode(sizeBytes int64) error {
	_, err := m.driver.NodeExpandVolume(harness.NewContext(m.t), &spec.NodeExpandVolumeRequest{
		VolumeId: m.id, VolumePath: m.targetPath, StagingTargetPath: m.stagingPath, CapacityRange: &spec.CapacityRange{RequiredBytes: sizeBytes},
	})
	return err
}

func (m *podMount) getByteUsage() *spec.VolumeUsage {
	m.t.Helper()
	response, err := m.driver.NodeGetVolumeStats(harness.NewContext(m.t), &spec.NodeGetVolumeStatsRequest{VolumeId: m.id, VolumePath: m.targetPath})
	require.NoError(m.t, err)
	require.Equal(m.t, spec.VolumeUsage_BYTES, response.Usage[0].Unit)
	return response.Usage[0]
}

// getDataPath returns the raw device, or a file in the file system.
func (m *podMount) getDataPath() string {
	if m.capability.GetBlock() != nil {
		return m.targetPath
	}
	return filepath.Join(m.targetPath, "data")
}

func (m *podMount) writeAndSync(data []byte, offset int) error {
	file, err := os.OpenFile(m.getDataPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(offset))
	return errors.Join(err, file.Sync(), file.Close())
}

func (m *podMount) writeRandomData() []byte {
	m.t.Helper()
	data := harness.GenerateBytes(1 << 20)
	require.NoError(m.t, m.writeAndSync(data, 0))
	return data
}

func (m *podMount) readData(length int) ([]byte, error) {
	file, err := os.Open(m.getDataPath())
	if err != nil {
		return nil, err
	}
	data := make([]byte, length)
	_, err = io.ReadFull(file, data)
	return data, errors.Join(err, file.Close())
}

func (m *podMount) requireData(expected []byte) {
	m.t.Helper()
	actual, err := m.readData(len(expected))
	require.NoError(m.t, err)
	require.True(m.t, bytes.Equal(expected, actual), "the content of volume %s differs", m.id)
}

func (d *driverProcess) requireVolumeData(t testing.TB, volume testVolume, expected []byte) {
	t.Helper()
	mount := d.mountVolume(t, volume)
	mount.requireData(expected)
	mount.unmountVolume()
}

func newVolumeSource(volumeID string) *spec.VolumeContentSource {
	return &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Volume{Volume: &spec.VolumeContentSource_VolumeSource{VolumeId: volumeID}}}
}

func newSnapshotSource(snapshotID string) *spec.VolumeContentSource {
	return &spec.VolumeContentSource{Type: &spec.VolumeContentSource_Snapshot{Snapshot: &spec.VolumeContentSource_SnapshotSource{SnapshotId: snapshotID}}}
}
