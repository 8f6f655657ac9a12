package move_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

// lockStatus is part of the output of `varve cluster status`.
type lockStatus struct {
	Locked     bool      `json:"locked"`
	UnlockTime time.Time `json:"unlock_time"`
	Warnings   []string  `json:"warnings"`
}

func getLockStatus(t *testing.T, cluster *harness.Cluster) (status lockStatus) {
	cluster.RunJSON(t, &status, "cluster", "status")
	return status
}

func requireLockRefusal(t *testing.T, cluster *harness.Cluster, commands ...string) {
	for _, command := range commands {
		require.Contains(t, cluster.RequireFailure(t, 1, strings.Fields(command)...), "the cluster is locked", command)
	}
}

func TestAdministratorDestroysNoLockedHistory(t *testing.T) {
	runInParallel(t)
	east, west := harness.StartCluster(t, "--clusters", "east"), harness.StartCluster(t, "--clusters", "west", "--nodes", "8")
	attachment, original := createFilledVolume(t, west, "orders", mebibyte)
	before := harness.FormatTime(time.Now())
	west.Run(t, "snapshot", "create", "orders", "nightly")
	latest := harness.GenerateBytes(mebibyte)
	attachment.WriteBytes(t, 0, latest)
	after := harness.FormatTime(time.Now())
	west.RequireFailure(t, 2, "cluster", "lock")
	require.Contains(t, west.Execute(t, "cluster", "lock", "--unlock-delay", "1h").Stderr, "join.yaml")
	backupPath := filepath.Join(t.TempDir(), "catalog.backup")
	require.Contains(t, west.Run(t, "cluster", "backup", "--out", backupPath, "--keep", "5s"), "The cluster is locked")
	west.Run(t, "cluster", "unlock")
	status := getLockStatus(t, west)
	require.True(t, status.Locked)
	require.WithinDuration(t, time.Now().Add(time.Hour), status.UnlockTime, 10*time.Minute)
	require.Contains(t, strings.Join(status.Warnings, "\n"), "an unlock is pending")

	west.CreateVolume(t, "held", mebibyte)
	west.Run(t, "volume", "hold", "held")
	requireLockRefusal(t, west, "cluster lock --unlock-delay 1s", "snapshot delete orders nightly", "volume set-retention orders --retention 5s",
		"volume expire orders --from "+before+" --to "+after, "volume salvage orders", "volume hold held --release", "cluster hold --release", "cluster release-backups")
	west.Run(t, "volume", "set-retention", "orders", "--retention", "30d")
	west.Run(t, "volume", "delete", "orders", "--force")
	requireLockRefusal(t, west, "volume purge orders")
	west.Run(t, "volume", "undelete", "orders")
	west.Run(t, "volume", "restore", "orders", "--to", before)

	t.Log("a new pairing and a move away leave a copy")
	west.Run(t, "cluster", "pair", "--peer-config", east.ConfigPath)
	west.Run(t, "volume", "move", "orders", "--to", "east", "--warm", "0s", "--wait")
	harness.WaitUntil(t, "the move ends", func() bool { return len(listMoves(t, west))+len(listMoves(t, east)) == 0 })
	east.Run(t, "cluster", "lock", "--unlock-delay", "3s")
	east.Run(t, "volume", "delete", "orders")
	requireLockRefusal(t, east, "volume purge orders")
	east.Run(t, "cluster", "unlock")
	harness.WaitUntil(t, "the lock ends", func() bool { return !getLockStatus(t, east).Locked })
	east.Run(t, "snapshot", "delete", "orders", "nightly")
	east.Run(t, "volume", "purge", "orders")
	var moves []struct{ ID string }
	west.RunJSON(t, &moves, "volume", "moves", "--all")
	name := "orders-" + moves[0].ID
	requireLockRefusal(t, west, "volume purge "+name, "snapshot delete "+name+" nightly")
	west.Run(t, "cluster", "gc")

	t.Log("one of two dead machines can be replaced, but not one of three")
	west.KillNodes(t, "west-5", "west-6", "west-7")
	harness.WaitUntil(t, "the nodes are down", func() bool { return countNodesInState(t, west, "down") == 3 })
	requireLockRefusal(t, west, "node remove west-7 --destroyed")
	west.StartNode(t, "west-5")
	west.Run(t, "node", "remove", "west-7", "--destroyed")
	west.StartNode(t, "west-6")

	west.Run(t, "volume", "undelete", name)
	west.AttachVolume(t, name, "--at", after).RequireContent(t, 0, latest)
	west.AttachVolume(t, name, "--at", "nightly").RequireContent(t, 0, original)
}

// countNodesInState returns zero while the cluster has no status.
func countNodesInState(t *testing.T, cluster *harness.Cluster, state string) (count int) {
	var status harness.Status
	if output := cluster.Execute(t, "cluster", "status", "--json").Stdout; output != "" {
		require.NoError(t, json.Unmarshal([]byte(output), &status))
	}
	for _, node := range status.Nodes {
		if node.State == state {
			count++
		}
	}
	return count
}

func TestDeclarationsWithoutQuorumGiveUpNoLockedCopies(t *testing.T) {
	runInParallel(t)
	cluster := harness.StartCluster(t, "--clusters", "west", "--nodes", "7")
	_, content := createFilledVolume(t, cluster, "orders", mebibyte)
	cluster.Run(t, "volume", "detach", "orders")
	cluster.Run(t, "cluster", "lock", "--unlock-delay", "1h")
	cluster.StopAllNodes(t)
	for _, name := range []string{"west-0", "west-1", "west-2", "west-3"} {
		cluster.StartNode(t, name)
	}
	cluster.Run(t, "node", "remove", "west-6", "west-5", "west-4", "--destroyed") // The catalog waits for the last, which is a voter.
	harness.WaitUntil(t, "the catalog has started", func() bool { return countNodesInState(t, cluster, "up") == 4 })
	requireLockRefusal(t, cluster, "node remove west-6 --destroyed")
	nodes := cluster.GetStatus(t).Nodes
	require.Len(t, nodes, 7)
	require.False(t, nodes[4].State == "destroyed" && nodes[5].State == "destroyed" && nodes[6].State == "destroyed", "nodes: %v", nodes)

	cluster.StartNode(t, "west-6")
	harness.WaitUntil(t, "the pending declarations apply", func() bool { return countNodesInState(t, cluster, "destroyed") == 2 })
	cluster.AttachVolume(t, "orders").RequireContent(t, 0, content)
}
