package kubernetes

import (
	_ "embed"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/guest"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

// waitFlag allows for software emulation on a busy machine.
const waitFlag = "--timeout=15m"

const podFormat = `
apiVersion: v1
kind: Pod
metadata: {name: %[1]s}
spec:
  nodeSelector: {kubernetes.io/hostname: %[2]s}
  hostNetwork: true
  automountServiceAccountToken: false
  terminationGracePeriodSeconds: 1
  securityContext: {runAsUser: 1000, fsGroup: 1000}
  containers: [{name: shell, image: "localhost/shell:test", volumeMounts: [{name: data, mountPath: /data}]}]
  volumes: [{name: data, persistentVolumeClaim: {claimName: %[1]s}}]
`

var guestDirectory = flag.String("guest-directory", "", "directory with the programs and images that run.sh prepares")

//go:embed kubelet.sh
var kubeletScript string

// testCluster is a Kubernetes cluster with the chart installed. The nodes of the chart, one in
// each guest, join five voters that run beside the control plane.
type testCluster struct {
	*controlplane.ControlPlane
	t      *testing.T
	varve  harness.CLI
	guests map[string]*guest.Guest
}

func startControlPlane(t *testing.T) *testCluster {
	if *guestDirectory == "" {
		t.Skip("run test/kubernetes/run.sh")
	}
	c := &testCluster{ControlPlane: controlplane.Start(t), t: t, guests: map[string]*guest.Guest{}}
	c.StartControllers()
	c.InstallSnapshotCRDs()
	harness.StartDaemon(t, "snapshot-controller", "--kubeconfig", c.KubeconfigPath)
	return c
}

func (c *testCluster) startGuests(nodeNames ...string) {
	kubeconfig := c.RunKubectl("config", "view", "--flatten")
	require.NoError(c.t, os.WriteFile(filepath.Join(*guestDirectory, "kubeconfig"), []byte(kubeconfig), 0o600))
	network := guest.CreateNetwork(c.t)
	for _, name := range nodeNames {
		networkInterface := network.AddInterface(c.t)
		c.guests[name] = guest.Start(c.t, guest.Config{
			Script:          fmt.Sprintf("node_name=%s node_address=%s\n%s", name, networkInterface.Address, kubeletScript),
			SharedDirectory: *guestDirectory, MemoryMiB: 5120, Interface: networkInterface,
		})
	}
	for _, name := range nodeNames {
		c.RunKubectl("wait", "node/"+name, "--for=create", waitFlag)
		c.RunKubectl("label", "node/"+name, "topology.kubernetes.io/zone=rack-"+name)
		c.RunKubectl("wait", "node/"+name, "--for=condition=Ready", waitFlag)
	}
}

func (c *testCluster) installVarve() {
	files := initCluster(c.t)
	c.varve.Environment = []string{"VARVE_CONFIG=" + files.administrator}
	for _, address := range voterAddresses {
		harness.StartDaemon(c.t, harness.GetBinary(c.t), "node", "run", "--join", files.join,
			"--advertise", address, "--data-dir", c.t.TempDir(), "--runtime-dir", c.t.TempDir())
	}
	flags := files.getChartFlags("--set=controller.replicas=1,controller.hostNetwork=true,node.minReadySeconds=0", "--wait", waitFlag)
	for _, image := range []string{"provisioner", "resizer", "snapshotter", "registrar"} {
		flags = append(flags, fmt.Sprintf("--set=images.%[1]s=localhost/%[1]s:test", image))
	}
	c.InstallChart(flags...)
}

// startPod runs a pod, named after claim, that mounts the claim at /data.
func (c *testCluster) startPod(claim, nodeName string) {
	c.ApplyManifest(podFormat, claim, nodeName)
	c.RunKubectl("wait", "pod/"+claim, "--for=condition=Ready", waitFlag)
}

func (c *testCluster) deletePod(name string) { c.RunKubectl("delete", "pod/"+name, waitFlag) }

func (c *testCluster) runInPod(name, script string) string {
	return c.RunKubectl("exec", name, "--", "sh", "-ec", script)
}

func (c *testCluster) writeText(pod, text string) {
	c.runInPod(pod, "echo "+text+" >/data/file; sync /data/file")
}

func (c *testCluster) requireText(pod, expected string) {
	c.t.Helper()
	require.Equal(c.t, expected, c.runInPod(pod, "cat /data/file"))
}

func (c *testCluster) logStateIfFailed() {
	if !c.t.Failed() {
		return
	}
	for _, arguments := range [][]string{
		{"get", "pods,persistentvolumeclaims,events", "--all-namespaces"},
		{"logs", "--namespace", controlplane.Namespace, "--selector=app.kubernetes.io/name=varve", "--all-containers", "--prefix", "--ignore-errors"},
	} {
		output, err := c.TryKubectl(append(arguments, "--request-timeout=30s")...)
		c.t.Logf("kubectl %s (error: %v):\n%s", arguments[0], err, output)
	}
}
