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
