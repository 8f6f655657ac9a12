package cli

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
)

func (r testRunner) requireArray(line string) (objects []jsonObject) {
	r.t.Helper()
	require.NoError(r.t, json.Unmarshal([]byte(r.requireSuccess(line+" --json")), &objects))
	return objects
}

func TestSelectorClonesAndViewsOneInstant(t *testing.T) {
	runner := startTestCluster(t)
	exports := map[string]*nbd.Client{}
	writeAll := func(text string) {
		for name, export := range exports {
			require.NoError(t, export.Write(t.Context(), 0, append([]byte(name+text), make([]byte, block.Size-len(name+text))...)))
		}
	}
	for _, name := range []string{"data", "wal"} {
		runner.requireSuccess("volume create " + name + " --size 1Mi --label app=orders")
		exports[name] = runner.attachVolume(name)
	}
	writeAll(" before")
	runner.requireSuccess("snapshot create data noon")
	writeAll(" after")
	runner.requireSuccess("volume create newer --size 1Mi --label app=orders")

	runner.requireSuccess("volume clone data data-check --at noon --label app=orders") // An interrupted command has created this one.
	for range 2 {
		require.Len(t, runner.requireArray("volume clone --selector app=orders --suffix=-check --at noon --label app=orders"), 2)
	}
	for _, name := range []string{"data", "wal"} {
		require.Equal(t, name+" before", readText(t, runner.attachVolume(name+"-check"), 0))
	}
	views := runner.requireArray("volume attach --selector app=orders --at noon")
	require.Len(t, views, 2)
	for _, view := range views {
		export, err := nbd.Dial(t.Context(), view["nbd_uri"].(string))
		require.NoError(t, err)
		require.Equal(t, view["volume"].(string)+" before", readText(t, export, 0))
		require.NoError(t, export.Close())
	}

	runner.requireFailure(ExitUsage, "volume clone --selector app=orders --suffix=-x", "needs --at")
	runner.requireFailure(ExitUsage, "volume clone --selector app=orders --at noon --suffix="+strings.Repeat("x", 250), "253")
	runner.requireFailure(ExitFailure, "volume attach --selector app=other --at noon", "matches no volume")
}

func TestScheduleCommands(t *testing.T) {
	runner := startTestCluster(t)
	require.Empty(t, runner.requireArray("schedule list"))
	schedule := runner.requireObject("schedule set nightly --every 1D --offset 2h --keep-for 90d --selector tier=gold")
	require.Contains(t, schedule["next_time"], "T02:00:00")
	for flags, message := range map[string]string{
		"--every 1h --offset 1h --keep-count 3": "below the interval", "--every 1h --keep-count 0": "either a count or an age",
		"--every 1h --keep-for 365d": "more than 2000", "--every 1h --keep-count 3 --selector =": "selector",
	} {
		exitStatus, _, stderr := runner.executeCommand("schedule set nightly " + flags)
		require.NotEqual(t, ExitSuccess, exitStatus)
		require.Contains(t, stderr, message)
	}
	require.Equal(t, []jsonObject{schedule}, runner.requireArray("schedule list"))
	for range 2 {
		runner.requireSuccess("schedule delete nightly")
	}
	require.Empty(t, runner.requireArray("schedule list"))
}
