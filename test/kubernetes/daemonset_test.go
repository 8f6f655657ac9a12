package kubernetes

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

// machineFormat takes the name and the renewal time of the kubelet's lease.
const machineFormat = `
apiVersion: v1
kind: Node
metadata: {name: %[1]s, labels: {kubernetes.io/os: linux, topology.kubernetes.io/zone: Rack_%[1]s}}
---
apiVersion: coordination.k8s.io/v1
kind: Lease
metadata: {namespace: kube-node-lease, name: %[1]s}
spec: {renewTime: "%[2]d-01-01T00:00:00.000000Z"}
`

const daemonChartFlags = "--set=credentials.node.existingSecret=unused,credentials.csi.existingSecret=unused,node.minReadySeconds=0"

const bindingFormat = `{"apiVersion": "v1", "kind": "Binding", "metadata": {"namespace": %q, "name": %q}, "target": {"name": %q}}`

// daemonFixture has the real DaemonSet controller. The test acts as the scheduler and the kubelets.
type daemonFixture struct {
	*controlplane.ControlPlane
	t           *testing.T
	deadMachine string
	// cordonedMachine receives no guard.
	cordonedMachine string
	// stopNode and startNode, if set, are called for each pod of a node.
	stopNode, startNode func(machine string)
}

func startDaemonFixture(t *testing.T, machineCount int, chartFlags ...string) *daemonFixture {
	f := &daemonFixture{ControlPlane: controlplane.Start(t), t: t}
	f.StartControllerManager("--controllers=daemonset-controller,serviceaccount-controller,taint-eviction-controller,disruption-controller")
	f.InstallChart(append(chartFlags, daemonChartFlags, "--set=images.varve=old")...)
	for index := range machineCount {
		f.ApplyManifest(machineFormat, fmt.Sprint("a-", index), time.Now().Year()+2)
	}
	f.runKubectl("taint", "nodes", "--all", "node.kubernetes.io/not-ready-")
	f.waitForReadyPods(map[string]int{"old": machineCount})
	return f
}

func (f *daemonFixture) startController(cluster *harness.Cluster) {
	socketDirectory, err := os.MkdirTemp("/tmp", "varve-csi-") // TMPDIR can be too long for a socket path.
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, os.RemoveAll(socketDirectory)) })
	harness.StartDaemon(f.t, harness.GetBinary(f.t), slices.Concat(f.getArguments("deployment/varve-csi-controller", "containers[0]", ""), []string{
		"--config", cluster.ConfigPath, "--endpoint", "unix://" + filepath.Join(socketDirectory, "csi.sock"), "--kubeconfig", f.CreateKubeconfig("varve-csi-controller"),
	})...)
}

func (f *daemonFixture) runKubectl(arguments ...string) string {
	return f.RunKubectl(append(arguments, "--namespace", controlplane.Namespace)...)
}

// advancePods performs one step for each pod of a node or guard, and returns the number of ready node pods by image.
func (f *daemonFixture) advancePods() map[string]int {
	var pods corev1.PodList
	require.NoError(f.t, json.Unmarshal([]byte(f.runKubectl("get", "pods", "--selector=app.kubernetes.io/component in (node,node-guard)", "--output=json")), &pods))
	readyCounts := map[string]int{}
	for _, pod := range pods.Items {
		isNode := pod.Spec.Containers[0].Name == "node"
		switch machine := pod.Spec.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms[0].MatchFields[0].Values[0]; {
		case machine == f.deadMachine, !isNode && machine == f.cordonedMachine && pod.Spec.NodeName == "":
		case pod.Spec.NodeName == "":
			f.CreateObject(bindingFormat, pod.Namespace, pod.Name, machine)
		case pod.DeletionTimestamp != nil:
			if isNode && f.stopNode != nil {
				f.stopNode(machine)
			}
			f.runKubectl("delete", "pod", pod.Name, "--force")
		case pod.Status.Phase == corev1.PodPending:
			if isNode && f.startNode != nil {
				f.startNode(machine)
			}
			f.runKubectl("patch", "pod", pod.Name, "--subresource=status", "--patch",
				`{"status": {"phase": "Running", "startTime": "2026-01-01T00:00:00Z", "conditions": [{"type": "Ready", "status": "True"}]}}`)
		case isNode:
			readyCounts[pod.Spec.Containers[0].Image]++
		}
	}
	return readyCounts
}

// failMachine does what the node lifecycle controller does once a kubelet is silent.
func (f *daemonFixture) failMachine(machine string) {
	f.deadMachine = machine
	f.ApplyManifest(machineFormat, machine, 2020)
	f.runKubectl("taint", "node", machine, "node.kubernetes.io/unreachable:NoSchedule", "node.kubernetes.io/unreachable:NoExecute")
	for pod := range strings.FieldsSeq(f.runKubectl("get", "pods", "--field-selector=spec.nodeName="+machine, "--output=name")) {
		_, _ = f.TryKubectl("patch", pod, "--namespace", controlplane.Namespace, "--subresource=status", "--patch", // The controller may have deleted it.
			`{"status": {"conditions": [{"type": "Ready", "status": "False"}]}}`)
	}
}

func (f *daemonFixture) waitForReadyPods(expected map[string]int) {
	harness.WaitUntil(f.t, fmt.Sprint("the ready node pods are ", expected), func() bool { return maps.Equal(expected, f.advancePods()) })
}

// getArguments returns the arguments of a container of the chart on machine.
func (f *daemonFixture) getArguments(object, container, machine string) (arguments []string) {
	encoded := f.runKubectl("get", object, fmt.Sprintf(`--output=jsonpath={.spec.template.spec.%s.args}`, container))
	require.NoError(f.t, json.Unmarshal([]byte(strings.ReplaceAll(encoded, "$(NODE_NAME)", machine)), &arguments))
	return arguments
}

func TestDaemonSetsOnFailingMachines(t *testing.T) {
	const flags = "--set=guard.enabled=false"
	f, cluster := startDaemonFixture(t, 3, flags), harness.StartCluster(t)

	t.Log("the zone comes from the label, and from the saved file without the API server")
	saveZone := append(f.getArguments("daemonset/varve-node", "initContainers[1]", "a-1"), "--out", filepath.Join(t.TempDir(), "zone"), "--kubeconfig")
	cluster.RequireFailure(t, 1, append(saveZone, filepath.Join(t.TempDir(), "absent"))...)
	for _, kubeconfig := range []string{f.CreateKubeconfig("varve-node"), filepath.Join(t.TempDir(), "absent")} {
		require.Contains(t, cluster.Run(t, append(saveZone, kubeconfig)...), "rack-a-1")
	}

	t.Log("a NoExecute taint evicts only the workload")
	listPods := func() []string { return strings.Fields(f.runKubectl("get", "pods", "--output=name")) }
	harness.WaitUntil(t, "every DaemonSet has its pods", func() bool { return len(listPods()) == 9 })
	chartPods := listPods()
	f.runKubectl("run", "workload", "--image=unused", `--overrides={"spec": {"nodeName": "a-1"}}`)
	f.runKubectl("taint", "node", "a-1", "maintenance:NoExecute")
	f.runKubectl("wait", "pod/workload", "--for=jsonpath={.metadata.deletionTimestamp}", "--timeout=2m")
	f.runKubectl("delete", "pod/workload", "--force")
	require.Equal(t, map[string]int{"old": 3}, f.advancePods())
	require.Equal(t, chartPods, listPods())

	t.Log("a rolling update without the guard passes a dead machine")
	cluster.KillNodes(t, "a-0")
	harness.WaitUntil(t, "the node is down", func() bool { return strings.Contains(cluster.Run(t, "cluster", "status"), "a-0 is down") })
	f.failMachine("a-0")
	_, err := f.TryHelm("upgrade", flags, daemonChartFlags, "--set=images.varve=new")
	require.NoError(t, err)
	f.startController(cluster)
	f.waitForReadyPods(map[string]int{"new": 2})
	f.runKubectl("rollout", "status", "daemonset/varve-node", "--timeout=1m")
}

func TestChartRunsClientOnlyNodesOnTheSelectedMachines(t *testing.T) {
	f := startDaemonFixture(t, 2, "--set=clientNodes.nodeSelector.pool=spot,clientNodes.nodeSelector.disks=none", "--set=node.extraDisks={/nvme1}")
	for _, name := range []string{"client", "partly-labeled"} {
		f.ApplyManifest(machineFormat, name, time.Now().Year()+2)
		f.runKubectl("label", "node", name, "pool=spot", "disks="+map[bool]string{true: "none", false: "nvme"}[name == "client"])
		f.runKubectl("taint", "node", name, "node.kubernetes.io/not-ready-")
	}
	expected := map[string][]string{
		"node": {"a-0", "a-1", "partly-labeled"}, "client-node": {"client"},
		"csi-node": {"a-0", "a-1", "client", "partly-labeled"}, "device-holder": {"a-0", "a-1", "client", "partly-labeled"},
	}
	for component, machines := range expected {
		harness.WaitUntil(t, fmt.Sprintf("the pods of %s are on %v", component, machines), func() bool {
			listed := f.runKubectl("get", "pods", "--selector=app.kubernetes.io/component="+component, "--output=jsonpath={..matchFields[0].values[0]}")
			return slices.Equal(machines, slices.Sorted(slices.Values(strings.Fields(listed))))
		})
	}

	// The node accepts the arguments, and so fails only at its join file.
	arguments := f.getArguments("daemonset/varve-client-node", "containers[0]", "client")
	arguments = slices.DeleteFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--zone-file") })
	require.Contains(t, arguments, "--client-only")
	require.Contains(t, harness.CLI{}.RequireFailure(t, 1, append(arguments, "--advertise=127.0.0.1:7400")...), "/etc/varve/node.yaml")
}
