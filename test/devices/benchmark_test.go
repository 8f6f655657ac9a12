package devices

import (
	"cmp"
	"slices"
	"strconv"
	"testing"

	"github.com/varve-storage/varve/internal/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// The benchmark runs for a fixed time, so it needs -benchtime 1x. benchmarks/features.sh repeats it.
const (
	benchmarkVolumeSize = 4 << 30
	pgbenchSeconds      = 6
)

// BenchmarkPostgres compares ext4 on a volume with the file system of TMPDIR, which also holds the nodes' data.
func BenchmarkPostgres(b *testing.B) {
	const scale = 16
	testenv.RequireBlockDevices(b)
	cluster := harness.StartCluster(b)
	cluster.CreateVolume(b, "data", benchmarkVolumeSize)
	f := formatAndMount(b, attachDevice(b, cluster, "data", "a-0"), "ext4")
	local := newPostgres(b).createDatabase(createPublicDirectory(b, ""), scale)
	onVolume := newPostgres(b).createDatabase(f.directory, scale)
	for _, clients := range []string{"1", "16"} {
		b.Run("local/clients="+clients, func(b *testing.B) { measureTransactions(b, local, clients) })
		b.Run("volume/clients="+clients, func(b *testing.B) { measureTransactions(b, onVolume, clients) })
	}
}

func measureTransactions(b *testing.B, database *postgres, clients string) {
	database.runProgram("pgbench", "--no-vacuum", "--log", "--protocol", "prepared", "--client", clients, "--jobs", "4", "--time", strconv.Itoa(pgbenchSeconds))
	commits := database.takeCommits()
	slices.SortFunc(commits, func(first, second commit) int { return cmp.Compare(first.latency, second.latency) })
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(commits))/pgbenchSeconds, "transactions/s")
	b.ReportMetric(float64(commits[len(commits)/2].latency.Microseconds()), "p50-µs")
	b.ReportMetric(float64(commits[len(commits)*99/100].latency.Microseconds()), "p99-µs")
}
