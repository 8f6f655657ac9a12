package upgrade

import (
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// restoreAfterMoves restores cluster a to before it was paired, sent "departed" away, and got "returned" back with other content.
// It upgrades both clusters, and returns the two contents of "returned" and an instant at which it was away.
func (f fixture) restoreAfterMoves(t *testing.T) (backedUp, returned []byte, whileAway string) {
	const size = 64 << 10
	backupPath, peer := filepath.Join(t.TempDir(), "backup"), f.previous.SelectCluster("b")
	backedUp, returned = harness.GenerateBytes(size), harness.GenerateBytes(size)
	f.previous.CreateVolume(t, "departed", size)
	f.previous.CreateVolume(t, "local", size)
	f.previous.CreateAndAttachVolume(t, "returned", size).WriteBytes(t, 0, backedUp)
	f.previous.Run(t, "volume", "detach", "returned")
	f.previous.Run(t, "cluster", "unpair", "b")
	f.previous.Run(t, "cluster", "backup", "--out", backupPath)
	f.previous.Run(t, "cluster", "pair", "--peer-config", f.previous.ConfigPath, "--peer", "b")
	f.previous.Run(t, "volume", "move", "departed", "returned", "--to", "b", "--wait")
	peer.AttachVolume(t, "returned").WriteBytes(t, 0, returned)
	whileAway = harness.FormatTime(time.Now())
	peer.Run(t, "volume", "move", "returned", "--to", "a", "--wait")

	for _, node := range f.previous.StopAllNodes(t) {
		if node.Cluster == "a" {
			f.current.Run(t, "cluster", "restore", backupPath, "--data-dir", node.DataDirectory, "--no-peers")
		}
	}
	f.current.StartAllNodes(t)
	for _, name := range []string{"departed", "local", "returned"} {
		require.Contains(t, f.current.RequireFailure(t, 1, "volume", "attach", name), "varve cluster claim")
	}
	f.current.Run(t, "cluster", "pair", "--peer-config", f.previous.ConfigPath, "--peer", "b")
	return backedUp, returned, whileAway
}

func (f fixture) waitUntilRenamed(t *testing.T, name string) {
	harness.WaitUntil(t, "volume "+name+" is renamed", func() bool { return f.current.Execute(t, "volume", "show", name).ExitStatus != 0 })
}

func TestRestoreOfThePreviousReleaseRecoversAnArrivalAndConfirmsNoVolume(t *testing.T) {
	f := startPreviousRelease(t, "--clusters", "a,b")
	_, returned, _ := f.restoreAfterMoves(t)
	f.waitUntilRenamed(t, "departed")
	f.waitUntilRenamed(t, "returned")
	f.current.RequireFailure(t, 1, "volume", "attach", "local")
	f.current.Run(t, "cluster", "claim", "--all")
	f.current.AttachVolume(t, "local")
	f.current.AttachVolume(t, "returned").RequireContent(t, 0, returned)
	f.current.RequireFailure(t, 1, "volume", "attach", "departed")
	f.current.Run(t, "cluster", "gc")
}

// Release 0.1.0 keeps no description of a completed move, so the arrival is lost.
func TestRestoreOfTheFirstReleaseReportsAnArrivalAndKeepsTheOlderCopy(t *testing.T) {
	f := startFirstRelease(t, "--clusters", "a,b")
	backedUp, _, whileAway := f.restoreAfterMoves(t)
	f.waitUntilRenamed(t, "departed")
	// A selection of owners that overlaps the pairing renames the volume before the replay with that peer reports the arrival.
	report := regexp.MustCompile(`could not recover 1 volumes .* including \["returned"\]`)
	f.waitForStatus(t, func(status clusterStatus) bool {
		return status.isSettled() && slices.ContainsFunc(status.Warnings, report.MatchString)
	})
	f.current.Run(t, "cluster", "claim", "--all")
	f.current.RequireFailure(t, 1, "volume", "attach", "departed")
	f.current.AttachVolume(t, "returned").RequireContent(t, 0, backedUp)
	require.Contains(t, f.current.RequireFailure(t, 1, "volume", "attach", "returned", "--at", whileAway), "writes were lost")
}

// No peer remains that could report the arrival, and no node of release 0.1.0 has recorded it.
func TestUpgradeRecordsAnArrivalOfTheFirstReleaseForAnOlderBackup(t *testing.T) {
	const size = 64 << 10
	f := startFirstRelease(t, "--clusters", "a,b")
	backupPath, peer, content := filepath.Join(t.TempDir(), "backup"), f.previous.SelectCluster("b"), harness.GenerateBytes(size)
	f.previous.CreateVolume(t, "local", size)
	f.previous.Run(t, "cluster", "backup", "--out", backupPath)
	peer.CreateAndAttachVolume(t, "arrived", size).WriteBytes(t, 0, content)
	peer.Run(t, "snapshot", "create", "arrived", "kept")
	peer.Run(t, "volume", "move", "arrived", "--to", "a", "--wait")
	f.previous.StopAllNodes(t)
	f.current.StartAllNodes(t)
	harness.WaitUntil(t, "a node has the outcome of the move", func() bool {
		outcomes, _ := filepath.Glob(filepath.Join(f.current.GetNode(t, "a-0").DataDirectory, "*", "handovers", "*-4-0.handover"))
		return len(outcomes) > 0
	})
	// Without a pin for the backup, this would collect the volume's blocks.
	f.current.Run(t, "volume", "delete", "arrived")
	f.current.Run(t, "snapshot", "delete", "arrived", "kept")
	f.current.Run(t, "volume", "purge", "arrived")
	f.current.Run(t, "cluster", "gc")

	nodes := slices.DeleteFunc(f.current.StopAllNodes(t), func(node harness.Node) bool { return node.Cluster != "a" })
	for _, node := range nodes {
		f.current.Run(t, "cluster", "restore", backupPath, "--data-dir", node.DataDirectory, "--no-peers")
		f.current.StartNode(t, node.Name)
	}
	f.waitForStatus(t, func(status clusterStatus) bool { return len(status.Nodes) > 0 })
	f.current.Run(t, "cluster", "unpair", "b")
	harness.WaitUntil(t, "the arrival is claimed", func() bool { return f.current.Execute(t, "cluster", "claim", "arrived").ExitStatus == 0 })
	f.current.Run(t, "cluster", "claim", "--all")
	f.current.AttachVolume(t, "arrived").RequireContent(t, 0, content)
	require.Contains(t, f.current.Run(t, "snapshot", "list", "arrived"), "kept")
}
