package kubernetes

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/kubernetes/controlplane"
)

// waitForBudget advances the pods until the disruption controller has applied minAvailable and counts readyCount guards.
func (f *daemonFixture) waitForBudget(minAvailable, readyCount int) {
	expected := fmt.Sprint(minAvailable, readyCount)
	harness.WaitUntil(f.t, "the required and the ready guards are "+expected, func() bool {
		f.advancePods()
		return expected == f.runKubectl("get", "poddisruptionbudgets", "--output=jsonpath={..status.desiredHealthy} {..status.currentHealthy}")
	})
}

// drainMachine evicts the pods of machine as a node pool does.
func (f *daemonFixture) drainMachine(machine string, flags ...string) error {
	_, err := f.TryKubectl(append([]string{"drain", machine, "--ignore-daemonsets"}, flags...)...)
	return err
}

func (f *daemonFixture) requireDrainRefused(machine string) {
	require.ErrorContains(f.t, f.drainMachine(machine, "--dry-run=server", "--timeout=3s"), "would violate the pod's disruption budget")
}

func TestDrainsAndUpdatesWaitUntilTheNextStopIsSafe(t *testing.T) {
	f, cluster := startDaemonFixture(t, 6), harness.StartCluster(t, "--nodes=6")
	expected := harness.GenerateBytes(4 << 20)
	cluster.CreateAndAttachVolume(t, "orders", len(expected)).WriteBytes(t, 0, expected)
	cluster.Run(t, "volume", "detach", "orders")
	f.startController(cluster)
	f.startController(cluster)
	f.waitForBudget(5, 6)

	t.Log("the controller can create no other pod")
	_, err := f.TryKubectl("run", "other", "--image=unused", "--namespace", controlplane.Namespace, "--as=system:serviceaccount:varve:varve-csi-controller")
	require.ErrorContains(t, err, "ValidatingAdmissionPolicy")

	t.Log("one machine can be drained, and a second one cannot")
	f.cordonedMachine = "a-5"
	drained := make(chan error)
	go func() { drained <- f.drainMachine("a-5", "--timeout=2m") }()
	f.waitForBudget(5, 5)
	harness.WaitUntil(t, "the drain has ended", func() bool {
		select {
		case err = <-drained:
			return true
		default:
			return f.advancePods() == nil
		}
	})
	require.NoError(t, err)
	f.requireDrainRefused("a-4")

	t.Log("after that machine has ended, drains and an update wait for the repair")
	cluster.Run(t, "node", "maintenance", "a-5") // Holds the repair back.
	cluster.KillNodes(t, "a-5")
	f.failMachine("a-5")
	var stopped []string
	f.stopNode = func(machine string) {
		status := cluster.GetStatus(t)
		require.True(t, status.Healthy, "node %s was stopped after %v with the problems %q", machine, stopped, status.Problems)
		cluster.KillNodes(t, machine)
		stopped = append(stopped, machine)
	}
	f.startNode = func(machine string) { cluster.StartNode(t, machine) }
	_, err = f.TryHelm("upgrade", daemonChartFlags, "--set=images.varve=new")
	require.NoError(t, err)
	f.waitForBudget(math.MaxInt32, 5)
	f.requireDrainRefused("a-4")
	require.Equal(t, map[string]int{"old": 5}, f.advancePods())
	require.Empty(t, stopped)

	cluster.Run(t, "node", "remove", "a-5", "--destroyed")
	f.waitForReadyPods(map[string]int{"new": 5})
	require.Equal(t, strings.Fields("a-0 a-1 a-2 a-3 a-4"), stopped)
	f.waitForBudget(4, 5)
	require.NoError(t, f.drainMachine("a-4", "--dry-run=server", "--timeout=2m"))
	cluster.AttachVolume(t, "orders").RequireContent(t, 0, expected)
}
