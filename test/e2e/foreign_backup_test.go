package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestRestoreRefusesTheBackupOfAnotherCluster(t *testing.T) {
	t.Parallel()
	other, backupPath := harness.StartCluster(t), filepath.Join(t.TempDir(), "backup")
	other.Run(t, "cluster", "backup", "--out", backupPath)
	other.StopAllNodes(t)
	cluster := harness.StartCluster(t)
	cluster.StopAllNodes(t)
	directory := cluster.GetNode(t, "a-0").DataDirectory
	require.Contains(t, cluster.RequireFailure(t, 1, "cluster", "restore", backupPath, "--data-dir", directory, "--no-peers"), "holds data of catalog")
	require.DirExists(t, filepath.Join(directory, "catalog", "replica"))
}
