package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const jsonTimePattern = `\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{9}Z`

func TestCommandLine(t *testing.T) {
	runOnSharedCluster(t, map[string]func(*testing.T, *harness.Cluster){
		"JSON fields":        testJSONFields,
		"size spellings":     testSizeSpellings,
		"time spellings":     testTimeSpellings,
		"rejected commands":  testRejectedCommandsChangeNothing,
		"repeated commands":  testCommandsCanBeRepeated,
		"restore of several": testRestoreOfSeveralVolumesCanBeUndone,
		"resize":             testResizeWhileAttached,
	})
}

func testJSONFields(t *testing.T, cluster *harness.Cluster) {
	var created, attached, shown map[string]any
	cluster.RunJSON(t, &created, "volume", "create", "fields", "--size", "1Mi", "--retention", "36h", "--timeout", "90s")
	require.Subset(t, created, map[string]any{"name": "fields", "size_bytes": float64(1 << 20), "attached_node": "", "log_nodes": []any{}, "hydrated": true})
	require.Regexp(t, "^"+jsonTimePattern+"$", created["earliest_time"])

	cluster.RunJSON(t, &attached, "volume", "attach", "fields", "--node", "a-4")
	require.Equal(t, "a-4", attached["node"])
	require.Positive(t, attached["epoch"].(float64))
	attachment := harness.Attachment{URI: attached["nbd_uri"].(string)}
	attachment.RequireContent(t, 0, make([]byte, 1<<20))
	attachment.WriteBytes(t, 0, []byte{1})

	harness.CLI{}.RunJSON(t, &shown, "volume", "show", "fields", "--config", cluster.ConfigPath, "--cluster", "a")
	require.Equal(t, "a-4", shown["attached_node"])
	require.ElementsMatch(t, allNodes, shown["log_nodes"])
	var listed []harness.Volume
	cluster.RunJSON(t, &listed, "volume", "list")
	require.True(t, slices.ContainsFunc(listed, func(volume harness.Volume) bool { return volume.Name == "fields" }))
	require.Contains(t, cluster.Run(t, "volume", "history", "fields"), "attach")

	longestName := strings.Repeat("n", 253)
	cluster.CreateAndAttachVolume(t, longestName, block.Size).WriteBytes(t, 0, []byte{1})
}

func testSizeSpellings(t *testing.T, cluster *harness.Cluster) {
	for index, test := range []struct {
		text     string
		expected uint64
	}{
		{"1", 4096}, {"4096", 4096}, {"10G", 10_000_003_072}, {"10Gi", 10 << 30},
		{"10gib", 10 << 30}, {"2TB", 2e12}, {"1.5 TiB", 3 << 39},
	} {
		var volume harness.Volume
		cluster.RunJSON(t, &volume, "volume", "create", fmt.Sprintf("size-%d", index), "--size", test.text)
		require.Equal(t, test.expected, volume.SizeBytes, test.text)
	}
}

func testTimeSpellings(t *testing.T, cluster *harness.Cluster) {
	attachment := cluster.CreateAndAttachVolume(t, "times", block.Size)
	earlier, later := harness.GenerateBytes(block.Size), harness.GenerateBytes(block.Size)
	attachment.WriteBytes(t, 0, earlier)
	instant := time.Now()
	cluster.Run(t, "snapshot", "create", "times", "earlier")
	attachment.WriteBytes(t, 0, later)

	inTokyo := *cluster
	inTokyo.Environment = append(slices.Clone(cluster.Environment), "TZ=Asia/Tokyo")
	tokyoTime := instant.In(time.FixedZone("JST", 9*60*60))
	for _, text := range []string{
		harness.FormatTime(instant),
		tokyoTime.Format("2006-01-02 15:04:05.999999999-07:00"),
		tokyoTime.Format("2006-01-02T15:04:05.999999999"),
		fmt.Sprintf("@%d.%09d", instant.Unix(), instant.Nanosecond()),
		"earlier",
	} {
		require.Equal(t, formatHash(earlier), mapOffset(t, &inTokyo, "times", 0, "--at", text), text)
	}
	require.Equal(t, formatHash(later), mapOffset(t, cluster, "times", 0))
	time.Sleep(2 * time.Second)
	require.Equal(t, formatHash(later), mapOffset(t, cluster, "times", 0, "--at", "1s ago"))

	output := inTokyo.Run(t, "volume", "restore", "times", "--force", "--to", tokyoTime.Format("2006-01-02 15:04:05.999999999"))
	require.Contains(t, output, instant.UTC().Format("2006-01-02T15:04:05.000000000Z"))
}

func testRejectedCommandsChangeNothing(t *testing.T, cluster *harness.Cluster) {
	attachment := cluster.CreateAndAttachVolume(t, "guarded", harness.WorkloadSize, "--node", "a-0")
	workload := harness.StartWorkload(t, attachment, 1)
	before, validTime := cluster.ShowVolume(t, "guarded"), harness.FormatTime(time.Now())
	for _, test := range []struct {
		exitStatus              int
		command, messagePattern string
	}{
		{2, "volume destroy guarded", "destroy"},
		{2, "volume create rejected", "size"},
		{2, "volume create rejected --size 10X", "10X"},
		{2, "volume create rejected --size 1G --retention soon", "soon"},
		{2, "volume create Rejected --size 1G", "Rejected"},
		{2, "volume create ../rejected --size 1G", "rejected"},
		{2, "volume create --size 1G " + strings.Repeat("n", 254), "253"},
		{2, "volume restore guarded --force --to 2027-13-01T00:00:00Z", "2027-13-01"},
		{2, "block get 1234", "hexadecimal"},
		{1, "block get " + strings.Repeat("ab", 32), "abab"},
		{1, "volume show missing", "missing"},
		{1, "volume show guarded --cluster missing", "missing"},
		{1, "volume create guarded --size 1G", "exists"},
		{1, "volume attach guarded --node a-1", "--force"},
		{1, "volume attach guarded --node a-99 --force", "a-99"},
		{1, "volume resize guarded --size 4096", "4096"},
		{1, "volume restore guarded --to " + validTime, "--force"},
		{1, "volume restore guarded missing --force --to " + validTime, "missing"},
		{1, "volume restore guarded --force --to 2200-01-01T00:00:00Z", jsonTimePattern + ".*" + jsonTimePattern},
		{1, "volume restore guarded --force --to 2001-01-01T00:00:00Z", jsonTimePattern + ".*" + jsonTimePattern},
		{1, "volume restore guarded --force --to no-such-snapshot", "no-such-snapshot"},
		{1, "volume clone guarded rejected --at 2001-01-01T00:00:00Z", jsonTimePattern},
	} {
		require.Regexp(t, test.messagePattern, cluster.RequireFailure(t, test.exitStatus, strings.Fields(test.command)...), test.command)
	}
	after := cluster.ShowVolume(t, "guarded")
	after.LogNodes = before.LogNodes // The writer may replace its segment at any time.
	require.Equal(t, before, after)
	cluster.RequireFailure(t, 1, "volume", "show", "rejected")
	workload.WaitForWrites(t, 100)
	require.NoError(t, workload.Stop(t))
	workload.RequirePrefix(t, attachment, time.Now())
}

func testCommandsCanBeRepeated(t *testing.T, cluster *harness.Cluster) {
	runTwice := func(commands ...string) {
		for _, command := range commands {
			for range 2 {
				cluster.RunJSON(t, new(any), strings.Fields(command)...)
			}
		}
	}
	runTwice("volume create repeated --size 1Mi")
	attachment := cluster.AttachVolume(t, "repeated", "--node", "a-2")
	require.Equal(t, attachment, cluster.AttachVolume(t, "repeated", "--node", "a-2"))
	content := harness.GenerateBytes(1 << 20)
	attachment.WriteBytes(t, 0, content)
	instant := harness.FormatTime(time.Now())
	runTwice(
		"volume resize repeated --size 2Mi",
		"snapshot create repeated saved --at "+instant,
		"volume clone repeated repeated-clone --at "+instant,
		"volume detach repeated",
		"volume restore repeated --to saved",
		"snapshot list repeated",
		"snapshot delete repeated saved",
		"volume delete repeated",
		"volume undelete repeated",
	)
	cluster.AttachVolume(t, "repeated").RequireContent(t, 0, content)
	cluster.AttachVolume(t, "repeated-clone").RequireContent(t, 0, content)
}

func testRestoreOfSeveralVolumesCanBeUndone(t *testing.T, cluster *harness.Cluster) {
	names := []string{"data", "wal"}
	var instants [2]time.Time
	var contents [2][][]byte
	for _, name := range names {
		cluster.CreateVolume(t, name, 1<<20)
	}
	for version := range instants {
		for index, name := range names {
			contents[version] = append(contents[version], harness.GenerateBytes(1<<20))
			cluster.AttachVolume(t, name).WriteBytes(t, 0, contents[version][index])
		}
		instants[version] = time.Now()
	}
	for version, instant := range instants { // The second restore undoes the first.
		var result struct {
			RestoredTo time.Time `json:"restored_to"`
		}
		cluster.RunJSON(t, &result, "volume", "restore", "data", "wal", "--force", "--to", harness.FormatTime(instant))
		require.Equal(t, instant.UnixNano(), result.RestoredTo.UnixNano())
		for index, name := range names {
			require.Empty(t, cluster.ShowVolume(t, name).AttachedNode)
			cluster.AttachVolume(t, name).RequireContent(t, 0, contents[version][index])
		}
	}
}

func testResizeWhileAttached(t *testing.T, cluster *harness.Cluster) {
	attachment := cluster.CreateAndAttachVolume(t, "growing", 1<<20)
	content := harness.GenerateBytes(2 << 20)
	attachment.WriteBytes(t, 0, content[:1<<20])
	var volume harness.Volume
	cluster.RunJSON(t, &volume, "volume", "resize", "growing", "--size", "3Mi")
	require.EqualValues(t, 3<<20, volume.SizeBytes)
	require.EqualValues(t, 3<<20, attachment.Dial(t).GetSize())
	attachment.WriteBytes(t, 1<<20, content[1<<20:])
	attachment.RequireContent(t, 0, append(content, make([]byte, 1<<20)...))
}
