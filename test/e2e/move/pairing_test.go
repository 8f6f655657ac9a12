package move_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestCredentialOfAPairingDestroysNoHistory(t *testing.T) {
	runInParallel(t)
	east, west := harness.StartCluster(t, "--clusters", "east"), harness.StartCluster(t, "--clusters", "west")
	east.Run(t, "cluster", "pair", "--peer-config", west.ConfigPath)
	paired := east.SelectCluster("west")
	attachment, original := createFilledVolume(t, paired, "orders", mebibyte)
	paired.Run(t, "snapshot", "create", "orders", "nightly")
	latest := harness.GenerateBytes(mebibyte)
	attachment.WriteBytes(t, 0, latest)
	for _, arguments := range [][]string{
		{"snapshot", "delete", "orders", "nightly"}, {"volume", "purge", "orders"}, {"volume", "set-retention", "orders", "--retention", "5s"}, {"cluster", "unpair", "east"},
	} {
		require.Regexp(t, "may not|administrator", paired.RequireFailure(t, 1, arguments...))
	}

	t.Log("a volume that is moved out and purged there remains recoverable")
	paired.Run(t, "volume", "move", "orders", "--to", "east", "--warm", "0s", "--wait")
	harness.WaitUntil(t, "the move ends", func() bool { return len(listMoves(t, west))+len(listMoves(t, east)) == 0 })
	east.Run(t, "snapshot", "delete", "orders", "nightly")
	east.Run(t, "volume", "delete", "orders")
	east.Run(t, "volume", "purge", "orders")
	paired.Run(t, "cluster", "gc")
	var moves []struct{ ID string }
	west.RunJSON(t, &moves, "volume", "moves", "--all")
	name := "orders-" + moves[0].ID
	west.Run(t, "volume", "undelete", name)
	west.AttachVolume(t, name).RequireContent(t, 0, latest)
	west.AttachVolume(t, name, "--at", "nightly").RequireContent(t, 0, original)

	west.Run(t, "cluster", "unpair", "east")
	harness.WaitUntil(t, "the credential is refused", func() bool { return paired.Execute(t, "volume", "list").ExitStatus != 0 })
	require.Contains(t, paired.RequireFailure(t, 1, "volume", "delete", name), "that has ended")
}
