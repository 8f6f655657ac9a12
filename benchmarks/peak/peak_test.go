package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/test/e2e/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }

// runCommand returns the output with single spaces between its words.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	command := newCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(t.Context())
	return strings.Join(strings.Fields(output.String()), " "), err
}

func TestRunReportsPlotsAndCleansUp(t *testing.T) {
	dataDirectory, outputDirectory := t.TempDir(), t.TempDir()
	flags := strings.Fields("--rows 1x --rounds 1 --duration 2s --warmup 0 --drain-timeout 0 --prefill=false --min-free-gib 0")
	output, err := runCommand(t, append(flags, "--dir", dataDirectory, "--output", outputDirectory, "new="+harness.GetBinary(t))...)
	require.NoError(t, err)
	require.Regexp(t, `1x commit p99 ms new \d`, output)
	require.FileExists(t, filepath.Join(outputDirectory, "1x.svg"))
	require.NoError(t, os.Remove(dataDirectory), "the directory must be empty")
	reloaded, err := runCommand(t, "report", outputDirectory)
	require.NoError(t, err)
	require.Equal(t, output, reloaded)
}

func TestScorecardMeasuresEveryStageOfTheLimits(t *testing.T) {
	flags := strings.Fields("--scorecard --rows limits --duration 2s --data-mib 4 --min-free-gib 0")
	output, err := runCommand(t, append(flags, "--dir", t.TempDir(), "new="+harness.GetBinary(t))...)
	require.NoError(t, err)
	for _, stage := range limitStages {
		require.Regexp(t, "limits "+stage.name+`: (p50 µs|per s|MiB/s) [\d.]*[1-9]`, output)
	}
}

func TestReportMergesMachinesAndCountsFailedRounds(t *testing.T) {
	directory := t.TempDir()
	saveRecord := func(scenario string, round, machineIndex int, disturbance *interval, millisecondsBySecond ...int) {
		result := bench.Result{StartTime: "2030-01-01T00:00:00Z", DurationSeconds: 2, ElapsedSeconds: 2, Timeline: make(bench.Timeline, 2)}
		for second, milliseconds := range millisecondsBySecond {
			result.Timeline[second].RecordLatency(time.Duration(milliseconds) * time.Millisecond)
			result.Commit.AddHistogram(result.Timeline[second])
		}
		part := record{runKey: runKey{scenario, "new", round, 10}, MachineIndex: machineIndex, MachineCount: 2, Disturbance: disturbance, Result: &result}
		require.NoError(t, part.saveFile(directory))
	}
	for round := 1; round <= 2; round++ {
		saveRecord("before-fault", round, 0, nil, 1, 2)
		saveRecord("before-fault", round, 1, nil, 4, 3)
		saveRecord("kill", round, 0, nil, 900, 5)
	}
	saveRecord("kill", 1, 1, &interval{time.Second, 2 * time.Second}, 1, 1)
	output, err := runCommand(t, "report", directory)
	require.ErrorContains(t, err, "kill-new-round2: found 1 records for 2 machines")
	require.Contains(t, output, "kill commit p99 ms new 5 - before-fault: 4 4 1.25 - <= 1.5: met in 1 of 2")
	require.Contains(t, output, "<= 100: met in 1 of 2")
}

func TestMachinesShareTheLoadOfTheCluster(t *testing.T) {
	o := &options{addresses: make([]string, 10), duration: time.Minute}
	for name, s := range scenarios {
		config := s.buildConfig(o, 1)
		require.NoError(t, config.Validate(), name)
		require.InEpsilon(t, max(s.load*10*bench.WriteRatePerNode, smallVolumeWriteRate), config.WriteRate*float64(s.countWritingNodes(o)), 1e-9, name)
	}
}

func TestBurstDiskBytesOmitTheOtherSeconds(t *testing.T) {
	usage := bench.NodeUsage{DiskBytes: make([]float64, 12)}
	usage.DiskBytes[9], usage.DiskBytes[10], usage.DiskBytes[11] = 100*block.Size, 130*block.Size, 500*block.Size
	result := bench.Result{DurationSeconds: 10, AllWrites: bench.WriteTotals{BlockCount: 9 + burstFactor}, NodeUsage: map[string]bench.NodeUsage{"a-0": usage}}
	require.InEpsilon(t, 3, computeBurstDiskBytes(record{Result: &result}), 1e-9)
}
