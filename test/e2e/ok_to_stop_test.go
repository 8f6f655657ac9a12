package e2e

import (
	"net/http"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestOKToStopAndReadinessWaitForMissingCopies(t *testing.T) {
	t.Parallel()
	cluster, addresses := harness.StartCluster(t, "--nodes=6"), testenv.AllocateAddresses(t, 2)
	cluster.CreateAndAttachVolume(t, "db", 1<<20, "--node=a-0").WriteBytes(t, 0, harness.GenerateBytes(1<<20))
	waitUntilOKToStop := func(name string) {
		harness.WaitUntil(t, name+" can be stopped", func() bool { return cluster.Execute(t, "node", "ok-to-stop", name).ExitStatus == 0 })
	}
	waitUntilOKToStop("a-0")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "ok-to-stop", "a-0", "a-1"), "partitions would keep fewer than two copies")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "ok-to-stop", "a-0", "a-1", "a-2"), "its quorum is 3")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "ok-to-stop", "a-0", "a-1", "a-2", "a-3"), "volume db: a segment of its log would lose its quorum")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "ok-to-stop", "a-0", "a-9"), "a-9")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "ok-to-stop", "--zone=rack-9"), "no node is in zone")
	cluster.RequireFailure(t, 2, "node", "ok-to-stop")

	t.Log("a node counts as missing before its liveness timeout")
	cluster.Run(t, "node", "maintenance", "a-5")
	cluster.SignalNodes(t, syscall.SIGSTOP, "a-5")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "ok-to-stop", "a-1"), "a-5")
	cluster.KillNodes(t, "a-5")
	waitUntilOKToStop("a-5")
	require.Contains(t, cluster.RequireFailure(t, 1, "node", "ok-to-stop", "a-1"), "node a-5 holds blocks and does not answer")

	t.Log("a new node serves requests at once, and is ready once the cluster is healthy")
	joined := startNodeProcess(t, cluster, "n0", "n0", addresses[0], "--metrics-address", addresses[1])
	isReady := func(query string) bool {
		response, err := http.Get("http://" + addresses[1] + "/readyz" + query)
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}
	harness.WaitUntil(t, "n0 has started", func() bool { return isReady("?exclude=cluster") })
	cluster.CreateAndAttachVolume(t, "other", 1<<20, "--node=n0").WriteBytes(t, 0, harness.GenerateBytes(1<<20))
	cluster.Run(t, "volume", "detach", "other")
	harness.WaitUntil(t, "n0 has blocks", func() bool {
		packs, _ := filepath.Glob(filepath.Join(cluster.Directory, "n0", "pool", "*.pack"))
		return len(packs) > 0
	})
	require.False(t, isReady(""))
	joined.killAndWait()
	startNodeProcess(t, cluster, "n0", "n0", addresses[0], "--metrics-address", addresses[1])
	harness.WaitUntil(t, "n0 has restarted", func() bool { return isReady("?exclude=cluster") })
	require.False(t, isReady(""))
	cluster.Run(t, "node", "remove", "a-5", "--destroyed")
	harness.WaitUntil(t, "n0 is ready", func() bool { return isReady("") })
	waitUntilOKToStop("a-1")
	cluster.KillNodes(t, "a-1")
	require.True(t, isReady(""), "a node stays ready in an unhealthy cluster")
}
