package faults

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/tools/verify"
	"github.com/varve-storage/varve/test/e2e/harness"
	"github.com/varve-storage/varve/test/faults/testbed"
)

func TestVerifyCommandTouchesOnlyItsOwnVolumes(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	bystander := fillVolume(t, cluster, "verify-of-a-user", 1<<20)
	before := cluster.CLI.ShowVolume(t, bystander.name)

	var report verify.Report
	cluster.CLI.RunJSON(t, &report, "verify", "--clock-uncertainty", "0", "--node", "a-0,a-1", "--duration", "3s", "--action-interval", "100ms")
	require.Positive(t, report.Promises[verify.PromiseDurability].CheckCount)

	var remaining []harness.Volume
	cluster.CLI.RunJSON(t, &remaining, "volume", "list")
	require.Equal(t, []harness.Volume{before}, remaining)
	require.Contains(t, cluster.CLI.RequireFailure(t, 2, "verify", "--actions", "format"), `action "format" is not one of`)
}

func TestRecordOfFailedMachineIsResumedOnAnother(t *testing.T) {
	t.Parallel()
	cluster := testbed.StartCluster(t, testbed.Options{})
	firstPath, secondPath := filepath.Join(t.TempDir(), "first.jsonl"), filepath.Join(t.TempDir(), "second.jsonl")
	recorder := cluster.CLI.NewCommand(harness.NewContext(t), t, "verify", "record", "--node", "a-0", "--duration", "3m", "--out", firstPath)
	require.NoError(t, recorder.Start())
	harness.WaitUntil(t, "the record has some traffic", func() bool {
		info, err := os.Stat(firstPath)
		return err == nil && info.Size() > 300<<10
	})
	cluster.KillNodes(cluster.Nodes[0])
	require.NoError(t, recorder.Process.Kill())
	require.Error(t, recorder.Wait())

	cluster.CLI.Run(t, "verify", "record", "--node", "a-1", "--duration", "1s", "--resume", firstPath, "--out", secondPath)
	for _, kind := range []string{"volume", "snapshot"} {
		var remaining []any
		cluster.CLI.RunJSON(t, &remaining, kind, "list")
		require.Empty(t, remaining)
	}
	var merged, first verify.Report
	cluster.CLI.RunJSON(t, &first, "verify", "check", "--clock-uncertainty", "0", firstPath)
	cluster.CLI.RunJSON(t, &merged, "verify", "check", "--clock-uncertainty", "1ms", secondPath, firstPath)
	require.Greater(t, merged.Promises[verify.PromiseDurability].CheckCount, first.Promises[verify.PromiseDurability].CheckCount)
	require.Contains(t, cluster.CLI.RequireFailure(t, 1, "verify", "check", "--clock-uncertainty", "0", secondPath), "give all records")
	require.Contains(t, cluster.CLI.RequireFailure(t, 1, "verify", "record", "--node", "a-1", "--out", firstPath), "exists")
}
