package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// Against the runbook, all holders of a log are rolled back at once.
func TestRollbackOfAllLogHoldersReportsALossThatTheNextUpgradeEnds(t *testing.T) {
	const sizeBytes = 16 << 10
	f := startPreviousRelease(t, "--nodes", "5")
	upgraded := []string{"a-0", "a-1", "a-2", "a-3"} // The fifth node keeps the cluster version down.
	f.installRelease(t, f.current, upgraded...)
	f.current.KillNodes(t, "a-4")
	content := harness.GenerateBytes(sizeBytes)
	f.current.CreateAndAttachVolume(t, "data", sizeBytes, "--node", "a-0").WriteBytes(t, 0, content)
	f.current.KillNodes(t, upgraded...)

	f.previous.StartAllNodes(t)
	if result := f.previous.Execute(t, "volume", "attach", "data", "--force"); result.ExitStatus == 0 { // The write was published before the kill.
		f.previous.AttachVolume(t, "data", "--force").RequireContent(t, 0, content)
	} else {
		require.Contains(t, result.Stderr, "log records are lost")
	}

	f.previous.StopAllNodes(t)
	f.current.StartAllNodes(t)
	f.current.AttachVolume(t, "data", "--force").RequireContent(t, 0, content)
}
