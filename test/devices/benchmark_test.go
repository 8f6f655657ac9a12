package devices

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/testenv"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// The benchmarks run for fixed times, and alternate between their targets. Pass -benchtime 1x.
const (
	benchmarkRoundCount = 3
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
	for _, clients := range slices.Repeat([]string{"1", "16"}, benchmarkRoundCount) {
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

// BenchmarkDevicePath compares the block device of an attachment with its NBD socket.
func BenchmarkDevicePath(b *testing.B) {
	testenv.RequireBlockDevices(b)
	attachment := harness.StartCluster(b).CreateAndAttachVolume(b, "data", benchmarkVolumeSize, "--device")
	socket := []string{"--ioengine=nbd", "--uri=" + attachment.URI}
	device := []string{"--ioengine=libaio", "--direct=1", "--filename=" + attachment.Device}
	runFio(b, socket, "--rw=write --bs=1M --iodepth=8")
	workloads := []struct{ name, options string }{
		{"read-4KiB-depth1", "--rw=randread --bs=4k --iodepth=1"},
		{"read-4KiB-depth32", "--rw=randread --bs=4k --iodepth=32"},
		{"read-1MiB-depth8", "--rw=read --bs=1M --iodepth=8"},
		{"read-1MiB-buffered", "--rw=read --bs=1M --iodepth=1 --direct=0"},
		{"write-4KiB-depth1", "--rw=randwrite --bs=4k --iodepth=1"},
		{"write-4KiB-depth128", "--rw=randwrite --bs=4k --iodepth=128"},
		{"write-1MiB-depth8", "--rw=write --bs=1M --iodepth=8 --io_size=128M"},
	}
	for _, workload := range workloads {
		for range benchmarkRoundCount {
			b.Run(workload.name+"/socket", func(b *testing.B) { runFio(b, socket, workload.options+" --runtime=2") })
			b.Run(workload.name+"/device", func(b *testing.B) { runFio(b, device, workload.options+" --runtime=2") })
		}
	}
}

func runFio(b *testing.B, target []string, options string) {
	common := strings.Fields("--name=job --size=512M --refill_buffers --randrepeat=0 --unified_rw_reporting=mixed --lat_percentiles=1 --output-format=json")
	reportPath := filepath.Join(b.TempDir(), "report.json")
	harness.RunProgram(b, "fio", slices.Concat(common, target, strings.Fields(options), []string{"--output", reportPath})...)
	output, err := os.ReadFile(reportPath)
	require.NoError(b, err)
	var report struct {
		Jobs []struct {
			Mixed struct {
				IOPS    float64
				Latency struct{ Percentile map[string]float64 } `json:"lat_ns"`
			}
		}
	}
	require.NoError(b, json.Unmarshal(output, &report))
	result := report.Jobs[0].Mixed
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(result.IOPS, "requests/s")
	b.ReportMetric(result.Latency.Percentile["50.000000"]/1000, "p50-µs")
	b.ReportMetric(result.Latency.Percentile["99.000000"]/1000, "p99-µs")
}
