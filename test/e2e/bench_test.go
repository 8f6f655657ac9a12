package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestBenchVerifiesMeasuresAndCleansUp(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t)
	const workload = "bench --volumes 6 --size 4Mi --rate 300 --warmup 0 --duration 2s --burst-factor 3 --burst-period 2s "
	var result bench.Result
	cluster.RunJSON(t, &result, strings.Fields(workload)...)
	require.NoError(t, result.Err())
	require.Len(t, result.Volumes, 6)
	require.Len(t, result.NodeCPUCores, 5)
	require.Positive(t, result.CPUMicrosecondsPerWrite)
	require.NotContains(t, []uint64{result.Commit.Count, result.Bulk.Count, result.Read.Count}, uint64(0))

	// This is the form for separate machines.
	output := cluster.Run(t, strings.Fields(workload+"--json --node a-1 --metrics-url "+cluster.GetNode(t, "a-1").MetricsURL)...)
	path := filepath.Join(t.TempDir(), "a-1.json")
	require.NoError(t, os.WriteFile(path, []byte(output), 0o600))
	report := harness.CLI{}.Run(t, "bench", "merge", path)
	require.Contains(t, report, "CPU of 1 nodes")
	require.Contains(t, report, "0 wrong blocks, 0 failed requests")

	require.JSONEq(t, "[]", cluster.Run(t, "volume", "list", "--json"))
	require.Contains(t, cluster.RequireFailure(t, 2, "bench", "--shapes", "other"), "database")
}
