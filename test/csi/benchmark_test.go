package csi

import (
	"fmt"
	"slices"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
)

const benchmarkVolumeSize = 100 << 30

// callTimer collects durations by the name of the call.
type callTimer struct {
	b         *testing.B
	durations map[string][]time.Duration
}

func (c callTimer) measureCall(name string, call func() error) {
	start := time.Now()
	require.NoError(c.b, call(), name)
	c.durations[name] = append(c.durations[name], time.Since(start))
}

func getError[Response any](_ Response, err error) error { return err }

// BenchmarkCalls reports the median duration of each call in the life of a 100 GiB volume.
func BenchmarkCalls(b *testing.B) {
	driver := startDriver(b, startCluster(b), "a-0")
	for _, filesystem := range []string{"ext4", "xfs", rawBlock} {
		b.Run(filesystem, func(b *testing.B) {
			timer := callTimer{b: b, durations: map[string][]time.Duration{}}
			grownSize := benchmarkVolumeSize * (selectGrownSize(b, filesystem) / volumeSize)
			for b.Loop() {
				request := newCreateRequest(fmt.Sprint(time.Now().UnixNano()), filesystem)
				request.CapacityRange.RequiredBytes = benchmarkVolumeSize
				timer.measureCall("CreateVolume", func() error { return getError(driver.CreateVolume(b.Context(), request)) })
				mount := driver.newMount(b, driver.provisionVolume(b, request))
				timer.measureNodeCalls(mount, grownSize)
				timer.measureControllerCalls(driver, mount.id)
			}
			for name, durations := range timer.durations {
				slices.Sort(durations)
				b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "ms/"+name)
			}
		})
	}
}

func (c callTimer) measureNodeCalls(mount *podMount, grownSize int64) {
	c.measureCall("NodeStageVolume-first", mount.stageVolume)
	require.NoError(c.b, mount.unstageVolume())
	c.measureCall("NodeStageVolume", mount.stageVolume)
	c.measureCall("NodePublishVolume", func() error { return mount.publishVolume(false) })
	mount.writeRandomData()
	c.measureCall("NodeGetVolumeStats", func() error {
		return getError(mount.driver.NodeGetVolumeStats(c.b.Context(), &spec.NodeGetVolumeStatsRequest{VolumeId: mount.id, VolumePath: mount.targetPath}))
	})
	if grownSize > benchmarkVolumeSize {
		c.measureCall("ControllerExpandVolume", func() error { return mount.expandOnController(grownSize) })
		c.measureCall("NodeExpandVolume", func() error { return mount.expandOnNode(grownSize) })
	}
	c.measureCall("NodeUnpublishVolume", mount.unpublishVolume)
	c.measureCall("NodeUnstageVolume", mount.unstageVolume)
}

func (c callTimer) measureControllerCalls(driver *driverProcess, volumeID string) {
	ctx := c.b.Context()
	var snapshot *spec.CreateSnapshotResponse
	c.measureCall("CreateSnapshot", func() (err error) {
		snapshot, err = driver.CreateSnapshot(ctx, &spec.CreateSnapshotRequest{Name: volumeID, SourceVolumeId: volumeID})
		return err
	})
	snapshotID := snapshot.Snapshot.SnapshotId
	for kind, source := range map[string]*spec.VolumeContentSource{"clone": newVolumeSource(volumeID), "snapshot": newSnapshotSource(snapshotID)} {
		request := newCreateRequest(volumeID+kind, rawBlock)
		request.VolumeContentSource = source
		c.measureCall("CreateVolume-"+kind, func() error { return getError(driver.CreateVolume(ctx, request)) })
	}
	c.measureCall("ListVolumes", func() error { return getError(driver.ListVolumes(ctx, &spec.ListVolumesRequest{})) })
	c.measureCall("ListSnapshots", func() error { return getError(driver.ListSnapshots(ctx, &spec.ListSnapshotsRequest{})) })
	c.measureCall("DeleteSnapshot", func() error {
		return getError(driver.DeleteSnapshot(ctx, &spec.DeleteSnapshotRequest{SnapshotId: snapshotID}))
	})
	c.measureCall("DeleteVolume", func() error { return getError(driver.DeleteVolume(ctx, &spec.DeleteVolumeRequest{VolumeId: volumeID})) })
}
