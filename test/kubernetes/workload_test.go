package kubernetes

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

// claimFormat takes the name, the annotations and the dataSource.
const claimFormat = `
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: %s, annotations: {%s}}
spec:
  storageClassName: varve
  accessModes: [ReadWriteOnce]
  resources: {requests: {storage: 1Gi}}
  dataSource: %s
`

const snapshotManifest = `
apiVersion: snapshot.storage.k8s.io/v1
kind: VolumeSnapshot
metadata: {name: nightly}
spec: {volumeSnapshotClassName: varve, source: {persistentVolumeClaimName: orders}}
`

func TestWorkloads(t *testing.T) {
	start := time.Now()
	logStep := func(description string) { t.Logf("%4.0f s: %s", time.Since(start).Seconds(), description) }
	c := startControlPlane(t)
	defer c.logStateIfFailed()
	logStep("boot two guests with a kubelet each")
	c.startGuests("first", "second")
	logStep("install the chart")
	c.installVarve()
	require.Contains(t, c.varve.Run(t, "cluster", "status", "--json"), "rack-second")

	logStep("a pod writes to a claim")
	c.ApplyManifest(claimFormat, "orders", "", "null")
	c.startPod("orders", "first")
	c.writeText("orders", "earlier")
	earlierTime := harness.FormatTime(time.Now())
	c.writeText("orders", "later")

	logStep("the pod is rescheduled and reads its data")
	c.deletePod("orders")
	c.startPod("orders", "second")
	c.requireText("orders", "later")
	var volumes []harness.Volume
	c.varve.RunJSON(t, &volumes, "volume", "list", "--selector=namespace=default,claim=orders")
	require.Len(t, volumes, 1)
	require.Equal(t, "second", volumes[0].AttachedNode)

	logStep("a claim of an earlier instant")
	c.ApplyManifest(claimFormat, "past", `varve.io/source-time: "`+earlierTime+`"`, "{kind: PersistentVolumeClaim, name: orders}")
	c.startPod("past", "second")
	c.requireText("past", "earlier")

	logStep("a claim from a snapshot")
	c.ApplyManifest(snapshotManifest)
	c.RunKubectl("wait", "volumesnapshot/nightly", "--for=jsonpath={.status.readyToUse}=true", waitFlag)
	c.writeText("orders", "latest")
	c.ApplyManifest(claimFormat, "restored", "", "{apiGroup: snapshot.storage.k8s.io, kind: VolumeSnapshot, name: nightly}")
	c.startPod("restored", "first")
	c.requireText("restored", "later")
	c.RunKubectl("delete", "pod/past", "pod/restored", "pvc/past", "pvc/restored", "volumesnapshot/nightly", waitFlag)
	harness.WaitUntil(t, "the volumes of the deleted claims are deleted", func() bool {
		c.varve.RunJSON(t, &volumes, "volume", "list")
		return len(volumes) == 1
	})

	logStep("the claim grows while it is mounted")
	c.RunKubectl("patch", "pvc/orders", "--patch", `{"spec": {"resources": {"requests": {"storage": "2Gi"}}}}`)
	c.RunKubectl("wait", "pvc/orders", "--for=jsonpath={.status.capacity.storage}=2Gi", waitFlag)
	c.requireSizeAbove("orders", 1800<<20)

	logStep("the mount survives the replacement of the node and driver pods")
	c.RunKubectl("delete", "pods", "--namespace", controlplane.Namespace, "--field-selector=spec.nodeName=second",
		"--selector=app.kubernetes.io/component in (node, csi-node)", waitFlag)
	c.writeText("orders", "encrypted")

	logStep("the claim is rolled back")
	c.deletePod("orders")
	c.RunKubectl("annotate", "pvc/orders", "varve.io/rollback-to="+earlierTime)
	c.RunKubectl("wait", "pvc/orders", `--for=jsonpath={.metadata.annotations.varve\.io/rolled-back-to}=`+earlierTime, waitFlag)
	c.startPod("orders", "second")
	c.requireText("orders", "earlier")
	c.requireSizeAbove("orders", 1800<<20)

	logStep("the pod's machine loses power")
	c.writeText("orders", "committed")
	c.guests["second"].CutPower()
	c.RunKubectl("delete", "pod/orders", "--force")
	c.startPod("orders", "first")
	c.requireText("orders", "committed")
	logStep("the replacement pod has read the last commit")
}

func (c *testCluster) requireSizeAbove(pod string, minBytes int) {
	c.t.Helper()
	sizeBytes, err := strconv.Atoi(strings.Fields(c.runInPod(pod, "df --block-size=1 --output=size /data"))[1])
	require.NoError(c.t, err)
	require.Greater(c.t, sizeBytes, minBytes)
}
