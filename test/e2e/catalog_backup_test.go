package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// restoreLostCatalog erases the catalog of a stopped cluster, restores it and starts the cluster.
func restoreLostCatalog(t *testing.T, cluster *harness.Cluster, backupPath string) {
	t.Helper()
	for _, node := range cluster.ListNodes(t) {
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "catalog")))
		cluster.Run(t, "cluster", "restore", "--no-peers", backupPath, "--data-dir", node.DataDirectory)
	}
	cluster.StartAllNodes(t)
}

func TestCatalogBackupSurvivesGarbageCollection(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	cluster, backupPath, content := harness.StartCluster(t), filepath.Join(t.TempDir(), "backup"), harness.GenerateBytes(size)
	cluster.CreateAndAttachVolume(t, "saved", size).WriteBytes(t, 0, content)
	cluster.Run(t, "volume", "detach", "saved")
	attachment := cluster.AttachVolume(t, "saved")
	cluster.RequireFailure(t, 1, "cluster", "backup", "--out", filepath.Join(backupPath, "missing", "file"))
	cluster.Run(t, "cluster", "backup", "--out", backupPath)

	attachment.WriteBytes(t, 0, harness.GenerateBytes(size))
	cluster.Run(t, "volume", "detach", "saved")
	cluster.CreateVolume(t, "later", size)
	cluster.Run(t, "cluster", "gc")
	dataDirectory := cluster.ListNodes(t)[0].DataDirectory
	require.Contains(t, cluster.RequireFailure(t, 1, "cluster", "restore", "--no-peers", backupPath, "--data-dir", dataDirectory), "in use")
	cluster.StopAllNodes(t)
	require.Contains(t, cluster.RequireFailure(t, 1, "cluster", "restore", "--no-peers", cluster.ConfigPath, "--data-dir", dataDirectory), "not a valid catalog backup")

	restoreLostCatalog(t, cluster, backupPath)
	cluster.RequireFailure(t, 1, "volume", "show", "later")
	require.JSONEq(t, `{"released_backup_count": 1}`, cluster.Run(t, "cluster", "release-backups", "--json"))
	cluster.Run(t, "cluster", "gc")
	cluster.Run(t, "cluster", "scrub")
	attachment = cluster.AttachVolume(t, "saved")
	attachment.RequireContent(t, 0, content)

	// These writes reuse the sequence numbers of the lost ones.
	content = harness.GenerateBytes(size)
	attachment.WriteBytes(t, 0, content)
	cluster.KillNodes(t, "a-0", "a-1", "a-2", "a-3", "a-4")
	cluster.StartAllNodes(t)
	cluster.AttachVolume(t, "saved", "--force").RequireContent(t, 0, content)
}

func TestSalvagedCatalogKeepsUnpublishedWrites(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	cluster, backupPath, content := harness.StartCluster(t), filepath.Join(t.TempDir(), "backup"), harness.GenerateBytes(size)
	attachment, firstContent := cluster.CreateAndAttachVolume(t, "saved", size, "--node", "a-1"), harness.GenerateBytes(size)
	attachment.WriteBytes(t, 0, firstContent)
	betweenWrites := harness.FormatTime(time.Now())
	attachment.WriteBytes(t, 0, content)
	afterLastWrite := harness.FormatTime(time.Now())
	cluster.KillNodes(t, "a-1", "a-2", "a-3", "a-4")
	cluster.StopAllNodes(t)
	cluster.Run(t, "cluster", "salvage", "--data-dir", cluster.GetNode(t, "a-0").DataDirectory, "--out", backupPath)
	restoreLostCatalog(t, cluster, backupPath)
	cluster.AttachVolume(t, "saved", "--at", betweenWrites).RequireContent(t, 0, firstContent)
	cluster.AttachVolume(t, "saved", "--force").RequireContent(t, 0, content)
	// The replica may lack the commit of a later log segment.
	require.Contains(t, cluster.RequireFailure(t, 1, "volume", "attach", "saved", "--at", afterLastWrite), "writes were lost")
}

// No replica shows whether it lacks commits, so a client's cache may be newer than the restored content.
func TestClientCannotResumeOnASalvagedCatalog(t *testing.T) {
	t.Parallel()
	const size = 64 << 10
	cluster, backupPath, content := harness.StartCluster(t), filepath.Join(t.TempDir(), "backup"), harness.GenerateBytes(size)
	previous := cluster.CreateAndAttachVolume(t, "saved", size, "--node", "a-1")
	previous.WriteBytes(t, 0, content)
	cluster.KillNodes(t, "a-1", "a-2", "a-3", "a-4")
	cluster.StopAllNodes(t)
	cluster.Run(t, "cluster", "salvage", "--data-dir", cluster.GetNode(t, "a-0").DataDirectory, "--out", backupPath)
	restoreLostCatalog(t, cluster, backupPath)

	require.Equal(t, "a-1", cluster.ShowVolume(t, "saved").AttachedNode)
	cluster.AttachVolume(t, "saved", "--node", "a-1").RequireContent(t, 0, content)
	_, err := nbd.Dial(harness.NewContext(t), previous.URI)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestRestoredCatalogRefusesInstantsThatLackWrites(t *testing.T) {
	t.Parallel()
	const size = 64 << 10
	cluster, backupPath, content := harness.StartCluster(t), filepath.Join(t.TempDir(), "backup"), harness.GenerateBytes(size)
	cluster.CreateVolume(t, "idle", size, "--label", "group=g")
	cluster.CreateVolume(t, "data", size, "--label", "group=g")
	attachment := cluster.AttachVolume(t, "data")
	attachment.WriteBytes(t, 0, content)
	beforeBackup := harness.FormatTime(time.Now())
	cluster.Run(t, "cluster", "backup", "--out", backupPath)
	attachment.WriteBytes(t, 0, harness.GenerateBytes(size))
	afterLostWrite := harness.FormatTime(time.Now())
	cluster.StopAllNodes(t)
	restoreLostCatalog(t, cluster, backupPath)
	afterRestore := harness.FormatTime(time.Now())

	for _, arguments := range [][]string{
		{"volume", "restore", "data", "--to"}, {"volume", "restore", "--selector", "group=g", "--to"}, {"volume", "clone", "data", "copy", "--at"},
		{"snapshot", "create", "data", "lost", "--at"}, {"volume", "attach", "data", "--at"}, {"volume", "map", "data", "--offset", "0", "--at"},
		{"volume", "diff", "data", "--from"}, {"volume", "diff", "data", "--from", beforeBackup, "--to"},
	} {
		require.Contains(t, cluster.RequireFailure(t, 1, append(arguments, afterLostWrite)...), "writes were lost", "%q", arguments)
	}
	for _, instant := range []string{beforeBackup, afterRestore} {
		cluster.AttachVolume(t, "data").WriteBytes(t, 0, harness.GenerateBytes(size))
		cluster.Run(t, "volume", "restore", "--selector", "group=g", "--to", instant, "--force")
		cluster.AttachVolume(t, "data").RequireContent(t, 0, content)
	}
}
