package bench

import (
	"context"
	"encoding/xml"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
)

func TestPhasesMultiplyTheRate(t *testing.T) {
	phases, err := ParsePhases("2x:10s, 10X:10s")
	require.NoError(t, err)
	config := newTestConfig(4)
	config.Warmup, config.Duration, config.Phases = 10*time.Second, 30*time.Second, phases
	counts := make([]float64, 4)
	for next := range generateSchedule(config) {
		counts[next.scheduledAt/(10*time.Second)]++
	}
	require.InEpsilonSlice(t, []float64{30e3, 60e3, 300e3, 30e3}, counts, 0.03)
}

func FuzzParsePhases(f *testing.F) {
	f.Add("1x:20s,10x:80s")
	f.Add("NaNx:1s,0:0")
	f.Fuzz(func(t *testing.T, text string) {
		config := newTestConfig(1)
		config.Phases, _ = ParsePhases(text)
		if config.Validate() == nil {
			factor, _ := config.findPhase(config.Warmup)
			require.True(t, factor >= minPhaseFactor && factor*config.WriteRate <= maxRequestRate)
		}
	})
}

func TestTimelineHasEveryCommitInItsScheduledSecond(t *testing.T) {
	t.Parallel()
	config := newTestConfig(2)
	config.Duration = 1200 * time.Millisecond
	var expected [2]uint64
	for next := range generateSchedule(config) {
		if next.measured && next.class == classCommit {
			expected[(next.scheduledAt-config.Warmup)/time.Second]++
		}
	}
	timeline := runWorkload(t, config, make([]faultyBackend, 2)...).Timeline
	require.Equal(t, expected, [2]uint64{timeline[0].Count, timeline[1].Count})
}

func TestMergeAlignsTimelinesAndPlotEscapesLabels(t *testing.T) {
	var parts []Result
	for index, startTime := range []string{"2030-01-01T00:00:01Z", "2030-01-01T00:00:00Z"} {
		part := Result{StartTime: startTime, DurationSeconds: 10, ElapsedSeconds: 10}
		part.Timeline.extendTo(1).RecordLatency(time.Duration(index+1) * time.Millisecond)
		parts = append(parts, part)
	}
	merged, err := MergeResults(parts)
	require.NoError(t, err)
	require.Equal(t, []float64{0, 2, 1}, merged.Timeline.ListP99())
	require.EqualValues(t, 1000, merged.Timeline.MergeInterval(2*time.Second, time.Minute).MaxMicroseconds)

	path := filepath.Join(t.TempDir(), "plot.svg")
	require.NoError(t, SavePlot(path, []Series{{"<a&b>", []Timeline{merged.Timeline}}}))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var plot struct {
		Texts []string `xml:"text"`
		Lines []string `xml:"polyline"`
	}
	require.NoError(t, xml.Unmarshal(content, &plot))
	require.Contains(t, plot.Texts, "<a&b>")
	require.Len(t, plot.Lines, 1)
}

// newDrainingSampler simulates a node that uses 1 s of CPU and writes one block per sample.
func newDrainingSampler(backlogSampleCount float64) Sampler {
	var count float64
	return func(context.Context) (map[string]Metrics, error) {
		count++
		return map[string]Metrics{"down": nil, "up": {
			MetricCPUSeconds: 100 + count, MetricDiskBytes: count * block.Size, MetricBacklogBytes: max(backlogSampleCount+1-count, 0), MetricPoolBytes: 0,
		}}, nil
	}
}

func TestCostCountsUntilDrained(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		measureCost := func(timeout time.Duration) Cost {
			start := time.Now()
			usages, err := monitorUsage(t.Context(), newDrainingSampler(30), start, timeout, func() bool { return time.Since(start) >= 10*time.Second })
			require.NoError(t, err)
			return computeCost(usages, WriteTotals{RequestCount: 3, BlockCount: 6})
		}
		require.Equal(t, Cost{IsDrained: true, DrainSeconds: 20, CPUMicrosecondsPerWrite: 10e6, DiskBytesPerWrite: 10 * block.Size, DiskBytesPerByte: 5}, measureCost(time.Minute))
		require.False(t, measureCost(5*time.Second).IsDrained)

		sampleOnlyCPU := func(context.Context) (map[string]Metrics, error) {
			return map[string]Metrics{"up": {MetricCPUSeconds: 1}}, nil
		}
		_, err := monitorUsage(t.Context(), sampleOnlyCPU, time.Now(), time.Minute, func() bool { return true })
		require.ErrorContains(t, err, MetricBacklogBytes)
	})
}

func TestCostExcludesThePrefill(t *testing.T) {
	t.Parallel()
	config := newTestConfig(1)
	config.Prefill, config.Warmup, config.DrainTimeout = true, 0, time.Minute
	result, err := Run(t.Context(), config, startTargets(t, faultyBackend{}), newDrainingSampler(0), io.Discard)
	require.NoError(t, err)
	require.True(t, result.Cost.IsDrained)
	require.Equal(t, WriteTotals{result.Commit.Count + result.Bulk.Count, result.WrittenBlocks}, result.AllWrites)
}

func TestCapacityToleratesOscillationButNotGrowth(t *testing.T) {
	listViolations := func(backlogSlope, poolSlope int, latency time.Duration) []string {
		var usage NodeUsage
		for second := range 240 {
			oscillation := 1000 * (min(second, 60) + second%20)
			usage.BacklogBytes = append(usage.BacklogBytes, float64(oscillation+backlogSlope*second))
			usage.PoolBytes = append(usage.PoolBytes, float64(3*oscillation+poolSlope*second))
		}
		result := Result{WarmupSeconds: 60, DurationSeconds: 180, WrittenBytesPerSecond: 1000, Cost: Cost{IsDrained: true}, NodeUsage: map[string]NodeUsage{"a": usage}}
		result.Commit.RecordLatency(latency)
		return result.ListCapacityViolations(10 * time.Millisecond)
	}
	require.Empty(t, listViolations(0, 0, 10*time.Millisecond))
	require.Regexp(t, "p99.*backlog grew.*pool grew", listViolations(100, 1000, 11*time.Millisecond))
}

func TestSearchFindsCapacityWithinResolution(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity := rapid.Float64Range(50, 30000).Draw(t, "capacity")
		found, err := SearchCapacity(1000, func(rate float64) (bool, error) { return rate <= capacity, nil })
		require.NoError(t, err)
		require.True(t, found <= capacity && capacity <= found*capacityResolution, found)
	})
}

func TestBulkWritersVerifyTheirData(t *testing.T) {
	writtenBytes, err := RunBulkWriters(t.Context(), startTargets(t, faultyBackend{}, faultyBackend{}), minVolumeSize, time.Time{})
	require.NoError(t, err)
	require.EqualValues(t, 2*minVolumeSize, writtenBytes)
	corrupting := faultyBackend{alterRead: func(buffer []byte) { buffer[9] ^= 1 }}
	_, err = RunBulkWriters(t.Context(), startTargets(t, corrupting), minVolumeSize, time.Now().Add(50*time.Millisecond))
	require.ErrorContains(t, err, "matches no write")
}
