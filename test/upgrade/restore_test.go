package upgrade

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestRestoreOfTheFirstReleaseFindsAnOmittedPeerAndKeepsAReturnedVolume(t *testing.T) {
	const size = 64 << 10
	f, backupPath, content := startFirstRelease(t, "--clusters", "a,b"), filepath.Join(t.TempDir(), "backup"), harness.GenerateBytes(size)
	pairArguments := []string{"cluster", "pair", "--peer-config", f.previous.ConfigPath, "--peer", "b"}
	f.previous.CreateVolume(t, "departed", size)
	f.previous.CreateAndAttachVolume(t, "returned", size).WriteBytes(t, 0, content)
	f.previous.Run(t, "volume", "detach", "returned")
	f.previous.Run(t, "cluster", "unpair", "b")
	f.previous.Run(t, "cluster", "backup", "--out", backupPath)
	f.previous.Run(t, pairArguments...)
	f.previous.Run(t, "volume", "move", "departed", "returned", "--to", "b", "--wait")
	whileAway := harness.FormatTime(time.Now())
	f.previous.SelectCluster("b").Run(t, "volume", "move", "returned", "--to", "a", "--wait")

	names := []string{"a-0", "a-1", "a-2", "a-3", "a-4"}
	f.previous.KillNodes(t, names...)
	for _, name := range names {
		f.current.Run(t, "cluster", "restore", backupPath, "--data-dir", f.current.GetNode(t, name).DataDirectory, "--no-peers")
	}
	f.current.StartAllNodes(t)
	require.Contains(t, f.current.RequireFailure(t, 1, "volume", "attach", "departed"), "every paired cluster")
	f.current.Run(t, pairArguments...)

	// The peer cannot say where "returned" went, so that volume is renamed.
	var volumes []harness.Volume
	harness.WaitUntil(t, "the peer has answered", func() bool {
		f.current.RunJSON(t, &volumes, "volume", "list")
		return len(volumes) == 1 && volumes[0].Name != "returned"
	})
	require.Regexp(t, "^returned-", volumes[0].Name)
	f.current.AttachVolume(t, volumes[0].Name).RequireContent(t, 0, content)
	require.Contains(t, f.current.RequireFailure(t, 1, "volume", "attach", volumes[0].Name, "--at", whileAway), "writes were lost")
}
