package csi

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func (f claimFixture) deleteClaim(namespace, name string) {
	f.RunKubectl("patch", "pvc", name, "--namespace", namespace, "--patch", `{"metadata": {"finalizers": null}}`)
	f.RunKubectl("delete", "pvc", name, "--namespace", namespace)
}

func TestReboundVolumeHidesEarlierHistory(t *testing.T) {
	f, cluster := startClaimFixture(t), startCluster(t)
	f.applyClaim("shop", "orders", "")
	f.applyClaim("other", "orders", "") // It is older than the first tenant's data.
	// This is the volume as release 0.1.0 provisions it.
	volume := testVolume{id: "pvc-" + f.getClaimField("shop", "orders", ".metadata.uid"), capability: newCapability(rawBlock)}
	cluster.CreateVolume(t, volume.id, volumeSize, "--label=namespace=shop,claim=orders,csi.varve.io/cluster=a,csi.varve.io/request="+volume.id)
	f.bindClaim("shop", "orders", volume.id)
	node := startDriver(t, cluster, "a-0")

	var earlierInstants []string
	writeAndErase := func(snapshot string) (data []byte, instants []string) {
		node.useRawDevice(t, volume, func(device *podMount) {
			data = device.writeRandomData()
			instants = []string{harness.FormatTime(time.Now()), snapshot}
			cluster.Run(t, "snapshot", "create", volume.id, snapshot)
			require.NoError(t, device.writeAndSync(make([]byte, len(data)), 0))
		})
		return data, instants
	}
	data, instants := writeAndErase("first")
	controller := f.startController(cluster, "a-1")
	tryClone := func(namespace, instant string) error {
		request := f.applyClaim(namespace, "past", fmt.Sprintf("varve.io/source-time: %q", instant))
		request.VolumeContentSource = newVolumeSource(volume.id)
		_, err := controller.CreateVolume(harness.NewContext(t), request)
		return err
	}
	requireOwnHistory := func(namespace string) {
		for _, instant := range instants {
			require.NoError(t, tryClone(namespace, instant))
			require.Equal(t, "Succeeded", f.rollBackClaim(namespace, "orders", instant))
			node.requireVolumeData(t, volume, data)
			require.Equal(t, "Succeeded", f.rollBackClaim(namespace, "orders", f.getAnnotation(namespace, "orders", "undo-time")))
		}
		earlierInstants = append(earlierInstants, instants...)
	}
	requireHiddenHistory := func(namespace string) {
		uid := f.getClaimField(namespace, "orders", ".metadata.uid")
		harness.WaitUntil(t, "the volume has the labels of its new claim", func() bool {
			return strings.Contains(cluster.Run(t, "volume", "list", "--selector=namespace="+namespace), uid)
		})
		for _, instant := range earlierInstants {
			requireCode(t, codes.OutOfRange, tryClone(namespace, instant))
			require.Contains(t, f.rollBackClaim(namespace, "orders", instant), "when it was bound")
		}
		node.requireVolumeData(t, volume, make([]byte, len(data)))
	}
	requireOwnHistory("shop")

	f.bindClaim("other", "orders", volume.id)
	requireHiddenHistory("other")
	data, instants = writeAndErase("second")
	requireOwnHistory("other")
	requireCode(t, codes.OutOfRange, tryClone("shop", instants[0]))

	t.Log("a claim with the same namespace and name is bound while no controller runs")
	controller.stopProcess(syscall.SIGKILL)
	f.deleteClaim("other", "orders")
	f.applyClaim("other", "orders", "varve.io/rollback-status: Running")
	f.bindClaim("other", "orders", volume.id)
	controller.startProcess(t)
	harness.WaitUntil(t, "the status of a rollback without a controller ends", func() bool {
		return strings.HasPrefix(f.getAnnotation("other", "orders", "rollback-status"), "Failed")
	})
	requireHiddenHistory("other")

	t.Log("that binding was made under release 0.1.0")
	cluster.Run(t, "volume", "label", volume.id, "csi.varve.io/tenant-", "csi.varve.io/tenant-since-")
	requireCode(t, codes.OutOfRange, tryClone("other", instants[0]))
	require.Contains(t, f.rollBackClaim("other", "orders", instants[0]), "when it was bound")
}
