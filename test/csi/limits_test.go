package csi

import (
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

const limitedClaimManifest = `
apiVersion: storage.k8s.io/v1
kind: VolumeAttributesClass
metadata: {name: slow}
driverName: csi.varve.io
parameters: {maxWritesPerSecond: "500"}
---
apiVersion: storage.k8s.io/v1
kind: VolumeAttributesClass
metadata: {name: unlimited}
driverName: csi.varve.io
parameters: {maxWritesPerSecond: "0", maxWriteBytesPerSecond: "0"}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {namespace: shop, name: data}
spec: {storageClassName: limited, volumeAttributesClassName: %s, accessModes: [ReadWriteOnce], resources: {requests: {storage: 320Mi}}}
`

type writeLimits struct {
	WritesPerSecond uint64 `json:"max_writes_per_second"`
	BytesPerSecond  uint64 `json:"max_write_bytes_per_second"`
}

func getWriteLimits(t *testing.T, cluster *harness.Cluster, volume testVolume) (limits writeLimits) {
	cluster.RunJSON(t, &limits, "volume", "show", volume.id)
	return limits
}

func TestWriteLimitsFollowTheParameters(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	driver, request := startDriver(t, cluster, "a-0"), newCreateRequest("data", rawBlock)
	request.Parameters = map[string]string{"maxWritesPerSecond": "9000", "maxWriteBytesPerSecond": "100 mib"}
	request.MutableParameters = map[string]string{"maxWritesPerSecond": "500"}
	volume := driver.provisionVolume(t, request)
	require.Equal(t, writeLimits{500, 100 << 20}, getWriteLimits(t, cluster, volume))

	modifyVolume := func(parameters map[string]string) error {
		_, err := driver.ControllerModifyVolume(t.Context(), &spec.ControllerModifyVolumeRequest{VolumeId: volume.id, MutableParameters: parameters})
		return err
	}
	cluster.AttachVolume(t, volume.id)
	require.NoError(t, modifyVolume(map[string]string{"maxWritesPerSecond": "0"}))
	for _, invalid := range []map[string]string{{"maxWritesPerSecond": "7", "maxWriteBytesPerSecond": "fast"}, {"maxWritesPerSecond": "-1"}, {"retention": "1h"}} {
		requireCode(t, codes.InvalidArgument, modifyVolume(invalid))
	}
	require.Equal(t, writeLimits{0, 100 << 20}, getWriteLimits(t, cluster, volume))
}

func TestAttributesClassChangesTheWriteLimits(t *testing.T) {
	requireSidecars(t)
	cluster := startCluster(t)
	f := startSidecarFixture(t, controlplane.Start(t), cluster, "a-0")
	_, err := f.TryHelm("upgrade", "--reuse-values", "--set=storageClasses.limited.maxWritesPerSecond=2000000,storageClasses.limited.maxWriteBytesPerSecond=100MiB")
	require.NoError(t, err)
	f.ApplyManifest(limitedClaimManifest, "slow")
	volume := f.waitForVolume("data")
	require.Equal(t, writeLimits{500, 100 << 20}, getWriteLimits(t, cluster, volume))
	f.ApplyManifest(limitedClaimManifest, "unlimited")
	cluster.KillNodes(t, "a-1", "a-2")
	f.waitForField("pvc/data", ".status.currentVolumeAttributesClassName", "unlimited")
	require.Zero(t, getWriteLimits(t, cluster, volume))
}
