package move_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOperatorFollowsRunbookAndOldClusterNamesDestination(t *testing.T) {
	f, path := startFixture(t, "--clusters", "a,b"), filepath.Join(t.TempDir(), "alice.yaml")
	_, content := createFilledVolume(t, f.a, "orders", mebibyte)
	for range 2 {
		f.a.Run(t, "credential", "issue", "alice", "--role", "operator", "--out", path)
		f.b.Run(t, "credential", "issue", "alice", "--role", "operator", "--out", path)
	}
	f.b.RequireFailure(t, 1, "credential", "issue", "alice", "--role", "administrator", "--out", path)
	addOperatorFlags := func(cluster string, arguments ...string) []string {
		return append(arguments, "--config", path, "--cluster", cluster)
	}

	f.a.Run(t, addOperatorFlags("a", "volume", "move", "orders", "--to", "b", "--warm", "0s")...)
	f.a.Run(t, addOperatorFlags("b", "volume", "attach", "orders")...)
	waitUntilNoMoveIsOpen(t, f.a, f.b)
	require.Contains(t, f.a.Run(t, addOperatorFlags("a", "volume", "moves", "--all")...), "completed")
	for _, command := range [][]string{
		{"volume", "show", "orders"}, {"volume", "attach", "orders"}, {"volume", "history", "orders"},
		{"volume", "restore", "orders", "--to", "1s ago"}, {"snapshot", "create", "orders", "now"},
	} {
		require.Contains(t, f.a.RequireFailure(t, 1, addOperatorFlags("a", command...)...), `moved to cluster "b"`, command)
	}
	require.NotContains(t, f.a.RequireFailure(t, 1, "volume", "show", "absent"), "moved")

	f.a.Run(t, addOperatorFlags("b", "volume", "move", "orders", "--to", "a", "--warm", "0s")...)
	require.Contains(t, f.b.RequireFailure(t, 1, "volume", "show", "orders"), `moved to cluster "a"`)
	f.a.AttachVolume(t, "orders").RequireContent(t, 0, content)
}
