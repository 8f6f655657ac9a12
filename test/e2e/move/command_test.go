package move_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestPairingAndRefusals(t *testing.T) {
	runInParallel(t)
	east := harness.StartCluster(t, "--clusters", "east")
	west := harness.StartCluster(t, "--clusters", "west", "--", "--capacity", "48MiB")
	small, content := createFilledVolume(t, east, "small", 4*mebibyte)
	require.Contains(t, east.RequireFailure(t, 1, "volume", "move", "small", "--to", "west"), "varve cluster pair")
	east.RequireFailure(t, 2, "volume", "move", "small")
	require.Contains(t, east.RequireFailure(t, 1, "cluster", "pair", "--peer-config", east.ConfigPath), "different names")
	east.Run(t, "cluster", "pair", "--peer-config", west.ConfigPath, "--wan-rate", "1Mbit")

	t.Run("no authority key or peer key is disclosed", func(t *testing.T) {
		configuration, err := config.LoadClient(east.ConfigPath)
		require.NoError(t, err)
		require.Equal(t, "west", configuration.Clusters[1].Name)
		require.Nil(t, configuration.Clusters[1].Authority)
		require.Contains(t, east.SelectCluster("west").Run(t, "cluster", "peers"), "east")
		audit := east.Run(t, "--json", "cluster", "audit")
		require.Contains(t, audit, "SetPeer")
		require.NotContains(t, audit, "PRIVATE KEY")
		keyLine := strings.Split(configuration.Clusters[0].Authority.Key, "\n")[2]
		backupPath := filepath.Join(t.TempDir(), "backup")
		west.Run(t, "cluster", "backup", "--out", backupPath)
		backup, err := os.ReadFile(backupPath)
		require.NoError(t, err)
		require.NotContains(t, string(backup), keyLine)
	})

	t.Run("a refusal changes nothing", func(t *testing.T) {
		createFilledVolume(t, east, "large", 96*mebibyte)
		east.CreateVolume(t, "taken", mebibyte)
		west.CreateVolume(t, "taken", mebibyte)
		east.CreateVolume(t, "deleted", mebibyte)
		east.Run(t, "volume", "delete", "deleted")
		for name, expected := range map[string]string{"large": "add nodes or disks", "taken": `has a volume "taken"`, "absent": "not found", "deleted": "undelete"} {
			require.Contains(t, east.RequireFailure(t, 1, "volume", "move", "small", name, "--to", "west"), expected)
		}
		require.Contains(t, east.RequireFailure(t, 1, "volume", "move", "small", "--to", "east"), "--cluster")
		require.Empty(t, listMoves(t, east, "--all"))
		require.Empty(t, listMoves(t, west, "--all"))
		small.RequireContent(t, 0, content)
	})

	t.Run("an interrupted warm-up fences nobody", func(t *testing.T) {
		small.RequireContent(t, 0, content)
		interruptWarmUp := func() {
			_, interrupt := startCommand(t, east, "volume", "move", "small", "--to", "west", "--warm", "1h")
			harness.WaitUntil(t, "the warm-up runs", func() bool { return len(listMoves(t, west)) == 1 })
			interrupt()
			small.WriteBytes(t, 0, content)
		}
		interruptWarmUp()
		require.Contains(t, east.RequireFailure(t, 1, "cluster", "unpair", "west"), "warming")
		east.Run(t, "volume", "move", "small", "--abort")
		east.Run(t, "volume", "move", "small", "--abort")
		waitUntilNoMoveIsOpen(t, east, west)

		interruptWarmUp()
		east.Run(t, "cluster", "pair", "--peer-config", west.ConfigPath, "--wan-rate", "1Gbit")
		east.Run(t, "cluster", "hold")
		east.Run(t, "volume", "label", "small", "team=shop")
		for _, selection := range []string{"small", "small", "--selector=team=shop"} {
			require.Contains(t, east.Run(t, "volume", "move", selection, "--to", "west", "--wait"), "on hold")
		}
		require.Len(t, listMoves(t, east, "--all"), 2)
		west.AttachVolume(t, "small").RequireContent(t, 0, content)
	})

	east.Run(t, "cluster", "unpair", "west")
	require.Contains(t, west.RequireFailure(t, 1, "volume", "move", "small", "--to", "east"), "not paired")
}

func TestAbortWithASelectorReportsTheVolumesThatHaveMoved(t *testing.T) {
	runInParallel(t)
	source := harness.StartCluster(t, "--clusters", "a,b")
	for name, team := range map[string]string{"earlier": "shop", "kept": "shop", "moved": "shop", "unrelated": "bank"} {
		source.Run(t, "volume", "create", name, "--size", "1Mi", "--label", "team="+team)
	}
	abortArguments := []string{"volume", "move", "--selector", "team=shop", "--abort"}
	source.Run(t, "volume", "move", "earlier", "--to", "b", "--wait")
	source.Run(t, abortArguments...)

	// This is the state after an interruption between two cut-overs.
	configuration, err := config.LoadClient(source.ConfigPath)
	require.NoError(t, err)
	sourceClient, err := client.New(configuration.Clusters[0])
	require.NoError(t, err)
	defer func() { _ = sourceClient.Close() }()
	_, err = sourceClient.PrepareMove(harness.NewContext(t), &varvev1.PrepareMoveRequest{Names: []string{"kept", "moved"}, Peer: "b"})
	require.NoError(t, err)
	source.Run(t, "volume", "move", "moved", "unrelated", "--to", "b", "--wait")
	for range 2 {
		message := source.RequireFailure(t, 1, abortArguments...)
		require.Contains(t, message, `already owns volume "moved"`)
		require.Equal(t, 1, strings.Count(message, "already owns"))
	}
	waitUntilNoMoveIsOpen(t, source)
	source.AttachVolume(t, "kept")
}
