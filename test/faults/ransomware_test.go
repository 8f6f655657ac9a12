package faults

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/test/e2e/harness"
)

var runbookCommandPattern = regexp.MustCompile(`(?m)^ +varve (.*)$`)

// followRunbook runs every command of the ransomware runbook in a shell. It supplies the group's
// names and the good instant, and exports NBD sockets only, so that the test needs no block devices.
func (g *volumeGroup) followRunbook(goodInstant string) {
	text, err := os.ReadFile("../../docs/runbooks/ransomware.md")
	require.NoError(g.t, err)
	replacer := strings.NewReplacer("orders", g.names[0], "team=shop", "group=all", " --device", "")
	for _, match := range runbookCommandPattern.FindAllStringSubmatch(string(text), -1) {
		command := exec.CommandContext(harness.NewContext(g.t), "sh", "-uc", `exec "$0" `+replacer.Replace(match[1]), harness.GetBinary(g.t))
		command.Dir, command.Env = g.t.TempDir(), slices.Concat(g.cluster.CLI.Environment, []string{"good=" + goodInstant})
		start := time.Now()
		output, err := command.CombinedOutput()
		require.NoError(g.t, err, "varve %s: %s", match[1], output)
		g.t.Logf("result: %s for varve %s", time.Since(start).Round(time.Millisecond), match[1])
	}
}

type volumeUsage struct {
	LiveBytes    int `json:"live_bytes"`
	HistoryBytes int `json:"history_bytes"`
	WriteRate    int `json:"written_bytes_per_second"`
}

func (g *volumeGroup) listUsage(flags ...string) (volumes []volumeUsage) {
	g.cluster.CLI.RunJSON(g.t, &volumes, append([]string{"volume", "list"}, flags...)...)
	return volumes
}

func TestRansomwareRunbookRecoversFromAFullPool(t *testing.T) {
	t.Parallel()
	const dataBytes = 64 << 10
	group := createVolumeGroup(t, selectSize(smallDiskBytes, 1000<<20), selectSize(20, 1000))
	cluster := group.cluster
	earlier, earlierInstant := group.writeContents(dataBytes)
	good, goodInstant := group.writeContents(dataBytes)
	overwriteUntilRefused(t, group.connections, 4*dataBytes, 1)
	full := group.waitForRefusalStatus()
	cluster.CLI.Run(t, "cluster", "backup", "--out", t.TempDir()+"/catalog.backup")
	ciphertext := group.readContents(dataBytes)[0]
	require.Positive(t, group.listUsage("--sort", "written_bytes_per_second")[0].WriteRate)
	require.Greater(t, group.listUsage("--sort", "history_bytes")[0].HistoryBytes, 4*dataBytes)
	require.Len(t, group.listUsage("--node", cluster.Nodes[0].Name), len(group.names)/len(cluster.Nodes))

	group.followRunbook(goodInstant)
	freed := cluster.WaitUntilHealthy()
	t.Logf("result: pool files shrank from %d MiB to %d MiB", full.PhysicalBytes>>20, freed.PhysicalBytes>>20)
	require.Less(t, freed.UniqueBytes, uint64(len(group.names)*3*dataBytes), "two versions, the evidence and the index remain")
	harness.WaitUntil(t, "each volume has one live and one earlier version", func() bool {
		return slices.Equal(slices.Compact(group.listUsage()), []volumeUsage{{LiveBytes: dataBytes, HistoryBytes: dataBytes}})
	})
	cluster.CLI.Run(t, "volume", "detach", group.names[0])
	group.attachVolumes()
	require.Equal(t, good, group.readContents(dataBytes))
	group.waitUntilWritable(0)
	group.writeContents(dataBytes)
	group.requireRestore(earlierInstant, earlier)
	cluster.CLI.AttachVolume(t, group.names[0], "--at", "evidence").RequireContent(t, 0, ciphertext)
	cluster.RequireCleanScrub()
}
