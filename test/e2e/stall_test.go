package e2e

import (
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestStatusNamesStalledVolumes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	var names []string
	for _, node := range cluster.ListNodes(t) {
		names = append(names, node.Name)
	}
	data, attachments := harness.GenerateBytes(4096), map[string]harness.Attachment{}
	for _, name := range []string{"written", "read", "idle"} {
		attachments[name] = cluster.CreateAndAttachVolume(t, name, 1<<20, "--node", names[0])
	}
	attachments["read"].WriteBytes(t, 0, data)
	waitForProblem := func(expected string) (problems string) {
		require.Eventually(t, func() bool {
			status := cluster.GetStatus(t)
			problems = strings.Join(status.Problems, "\n")
			return !status.Healthy && strings.Contains(problems, expected)
		}, time.Minute, 200*time.Millisecond, expected)
		return problems
	}

	cluster.SignalNodes(t, syscall.SIGSTOP, names[1:]...)
	var requests sync.WaitGroup
	requests.Go(func() { attachments["written"].WriteBytes(t, 0, data) })
	waitForProblem("volume written is stalled: writes have waited")
	requests.Go(func() { attachments["read"].RequireContent(t, 0, data) })
	require.NotContains(t, waitForProblem("volume read is stalled: a read has waited"), "volume idle is stalled")

	cluster.SignalNodes(t, syscall.SIGCONT, names[1:]...)
	requests.Wait()
	cluster.WaitUntilHealthy(t)
}
