package move_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// tryCollectGarbage runs a GC cycle, which a restored catalog refuses while any volume is unconfirmed.
func tryCollectGarbage(t *testing.T, cluster *harness.Cluster) bool {
	return cluster.Execute(t, "cluster", "gc").ExitStatus == 0
}

func TestLossOfCatalogOrCluster(t *testing.T) {
	f := startFixture(t, "--clusters", "a,b")

	t.Run("a restored catalog does not bring a moved volume back", func(t *testing.T) {
		backupPath := filepath.Join(t.TempDir(), "backup")
		_, kept := createFilledVolume(t, f.a, "kept", mebibyte)
		f.a.Run(t, "volume", "detach", "kept")
		createFilledVolume(t, f.a, "hydrated", mebibyte)
		attachment, _ := createFilledVolume(t, f.a, "hydrating", mebibyte)
		createFilledVolume(t, f.a, "released", mebibyte)
		createFilledVolume(t, f.a, "returned", mebibyte)
		releaseHydration := f.holdPoint(t, defect.PointMoveHydrating)
		f.a.Run(t, "volume", "move", "released", "--to", "b")
		f.a.Run(t, "cluster", "backup", "--out", backupPath)
		releaseHydration()
		waitUntilNoMoveIsOpen(t, f.b)
		content := harness.GenerateBytes(mebibyte)
		attachment.WriteBytes(t, 0, content)
		f.a.Run(t, "volume", "move", "hydrated", "returned", "--to", "b", "--wait")
		f.b.AttachVolume(t, "returned").WriteBytes(t, 0, content)
		f.b.Run(t, "volume", "move", "returned", "--to", "a", "--wait")
		f.a.Run(t, "cluster", "gc")
		releaseHydration = f.holdPoint(t, defect.PointMoveHydrating)
		f.a.Run(t, "volume", "move", "hydrating", "--to", "b")

		var sourceNodes []string
		for _, node := range f.a.StopAllNodes(t) {
			if node.Cluster == "a" {
				f.a.Run(t, "cluster", "restore", "--no-peers", backupPath, "--data-dir", node.DataDirectory)
				sourceNodes = append(sourceNodes, node.Name)
			}
		}
		var starts []func() error
		for _, name := range sourceNodes {
			wait, _ := startCommand(t, f.a, "dev", "start", "--dir", f.a.Directory, name)
			starts = append(starts, wait)
		}
		for _, wait := range starts {
			require.NoError(t, wait())
		}
		require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", "hydrated"), "every paired cluster")

		f.a.StartAllNodes(t)
		harness.WaitUntil(t, "the peer has answered", func() bool { return tryCollectGarbage(t, f.a) })
		f.a.AttachVolume(t, "kept").RequireContent(t, 0, kept)
		f.a.AttachVolume(t, "returned").RequireContent(t, 0, content)
		for _, name := range []string{"hydrated", "hydrating"} {
			require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", name), "not found")
		}
		f.a.Run(t, "cluster", "gc")
		releaseHydration()
		waitUntilNoMoveIsOpen(t, f.a, f.b)
		f.b.AttachVolume(t, "hydrating").RequireContent(t, 0, content)
	})

	t.Run("a restore waits for a cluster that was paired after the backup", func(t *testing.T) {
		backupPath := filepath.Join(t.TempDir(), "backup")
		pairArguments := []string{"cluster", "pair", "--peer-config", f.b.ConfigPath, "--peer", "b"}
		f.a.CreateVolume(t, "moved", mebibyte)
		f.a.CreateVolume(t, "local", mebibyte)
		f.a.Run(t, "cluster", "unpair", "b")
		f.a.Run(t, "cluster", "backup", "--out", backupPath)
		f.a.Run(t, pairArguments...)
		f.a.Run(t, "volume", "move", "moved", "--to", "b", "--wait")

		for _, node := range f.a.StopAllNodes(t) {
			if node.Cluster == "a" {
				require.Contains(t, f.a.RequireFailure(t, 2, "cluster", "restore", backupPath, "--data-dir", node.DataDirectory), "--peers")
				f.a.Run(t, "cluster", "restore", backupPath, "--data-dir", node.DataDirectory, "--peers", "destroyed") // The nodes add b.
			}
		}
		f.a.StartAllNodes(t)
		f.a.Run(t, "cluster", "unpair", "destroyed")
		require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", "moved"), "every paired cluster")
		require.Contains(t, f.a.Run(t, "cluster", "status"), `["b"], which were paired after the backup`)

		f.a.Run(t, pairArguments...)
		harness.WaitUntil(t, "the peer has answered", func() bool { return tryCollectGarbage(t, f.a) })
		f.a.AttachVolume(t, "local")
		require.Contains(t, f.a.RequireFailure(t, 1, "volume", "attach", "moved"), "not found")
		waitUntilNoMoveIsOpen(t, f.a, f.b)
	})

	t.Run("a destroyed peer leaves the state at the cut-over", func(t *testing.T) {
		f.holdPoint(t, defect.PointMoveHydrating)
		_, content := createFilledVolume(t, f.a, "sent", mebibyte)
		createFilledVolume(t, f.b, "received", mebibyte)
		f.a.Run(t, "volume", "move", "sent", "--to", "b")
		f.b.Run(t, "volume", "move", "received", "--to", "a")
		require.Contains(t, f.a.RequireFailure(t, 1, "cluster", "unpair", "b", "--destroyed"), "not destroyed")
		f.destroyCluster(t, "b")
		require.Contains(t, f.a.RequireFailure(t, 1, "cluster", "unpair", "b", "--destroyed"), `volume "received" lacks blocks`)
		f.a.Run(t, "volume", "delete", "received")
		f.a.Run(t, "volume", "purge", "received")
		f.a.Run(t, "cluster", "unpair", "b", "--destroyed")

		f.a.Run(t, "cluster", "gc")
		f.a.Run(t, "cluster", "scrub")
		var volumes []harness.Volume
		f.a.RunJSON(t, &volumes, "volume", "list")
		recovered := volumes[len(volumes)-1].Name
		require.True(t, strings.HasPrefix(recovered, "sent-"))
		f.a.AttachVolume(t, recovered).RequireContent(t, 0, content)
	})
}
