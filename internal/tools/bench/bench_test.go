package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func newTestConfig(volumeCount int) Config {
	return Config{
		VolumeCount: volumeCount, VolumeSize: minVolumeSize, Shapes: allShapes, WriteRate: 2000, ReadRatio: 0.5,
		BurstFactor: 1, BurstPeriod: time.Second, BurstLength: time.Second / 10,
		Warmup: 50 * time.Millisecond, Duration: 300 * time.Millisecond, Seed: 1,
	}
}

// faultyBackend passes writes and the results of reads through hooks.
type faultyBackend struct {
	*nbdtest.Memory
	// filterWrite returns false to skip a write and complete it with err.
	filterWrite func(offset block.Offset, data []byte) (apply bool, err error)
	alterRead   func(buffer []byte)
}

func (b faultyBackend) StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	if b.filterWrite != nil {
		if apply, err := b.filterWrite(offset, data); !apply {
			done(err)
			return
		}
	}
	b.Memory.StartWrite(client, offset, data, done)
}

func (b faultyBackend) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	b.Memory.StartRead(ctx, offset, buffer, func(err error) {
		if b.alterRead != nil {
			b.alterRead(buffer)
		}
		done(err)
	})
}

func startTargets(t testing.TB, backends ...faultyBackend) (targets []Target) {
	for _, backend := range backends {
		backend.Memory = nbdtest.NewMemory(minVolumeSize)
		socketPath := nbdtest.StartServer(t, nbd.NewServer(backend, nbd.Options{}))
		targets = append(targets, Target{Name: socketPath, URI: nbd.FormatURI(socketPath, ""), Zeroed: true})
	}
	return targets
}

func runWorkload(t testing.TB, config Config, backends ...faultyBackend) Result {
	result, err := Run(t.Context(), config, startTargets(t, backends...), nil, io.Discard)
	require.NoError(t, err)
	return result
}

func TestRunCompletesEveryScheduledRequest(t *testing.T) {
	for _, prefill := range []bool{false, true} {
		config := newTestConfig(4)
		config.Prefill = prefill
		var expected [classCount]uint64
		for next := range generateSchedule(config) {
			if next.scheduledAt >= config.Warmup {
				expected[next.class]++
			}
		}
		result := runWorkload(t, config, make([]faultyBackend, 4)...)
		require.NoError(t, result.Err())
		require.NotContains(t, expected, uint64(0))
		require.Equal(t, expected, [...]uint64{result.Commit.Count, result.Bulk.Count, result.Read.Count})
		require.Len(t, result.Volumes, 4)
	}
}

func TestRunDetectsFaults(t *testing.T) {
	dropCommits := func(_ block.Offset, data []byte) (bool, error) { return len(data) > block.Size, nil }
	for name, test := range map[string]struct {
		backend  faultyBackend
		prefill  bool
		expected string
	}{
		"lost first write": {faultyBackend{filterWrite: dropCommits}, false, "read version 0, expected"},
		"lost overwrite":   {faultyBackend{filterWrite: dropCommits}, true, "read version 1, expected"},
		"flipped bit":      {faultyBackend{alterRead: func(buffer []byte) { buffer[len(buffer)-1] ^= 1 }}, true, "matches no write"},
		"data in a hole":   {faultyBackend{alterRead: func(buffer []byte) { buffer[0] |= 1 }}, false, "matches no write"},
		"misplaced block":  {faultyBackend{alterRead: func(buffer []byte) { copy(buffer, buffer[block.Size:]) }}, true, "matches no write"},
		"I/O error":        {faultyBackend{filterWrite: func(block.Offset, []byte) (bool, error) { return false, errors.New("fenced") }}, false, "fenced"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newTestConfig(1)
			config.Prefill = test.prefill
			require.ErrorContains(t, runWorkload(t, config, test.backend).Err(), test.expected)
		})
	}
}

// The first volume accepts nothing until the second has received its whole schedule. A generator
// that waited for the stalled volume would never finish, and one that measured from the actual
// send time would report the stall only for the first maxQueueDepth requests.
func TestStallCountsAsLatencyAndDelaysNoOtherVolume(t *testing.T) {
	config := newTestConfig(2)
	config.Shapes, config.ReadRatio, config.Warmup, config.Duration = []Shape{ShapeRandom}, 0, 0, time.Second
	var remainingWrites sync.WaitGroup
	for next := range generateSchedule(config) {
		remainingWrites.Add(int(next.volumeIndex))
	}
	result := runWorkload(t, config,
		faultyBackend{filterWrite: func(block.Offset, []byte) (bool, error) { remainingWrites.Wait(); return true, nil }},
		faultyBackend{filterWrite: func(block.Offset, []byte) (bool, error) { remainingWrites.Done(); return true, nil }})
	require.NoError(t, result.Err())
	require.InDelta(t, result.Commit.MaxMicroseconds, result.LongestRequest.Microseconds, 1)
	require.GreaterOrEqual(t, result.LongestRequest.StartTime, result.StartTime)
	require.Positive(t, result.LongestPause.Microseconds)
	require.Greater(t, result.Volumes[0].Commit.Count, uint64(8*maxQueueDepth))
	require.Greater(t, result.Volumes[0].Commit.P50, uint64(400_000))
}

func TestRunEndsWithItsContext(t *testing.T) {
	config := newTestConfig(1)
	config.StartAt = time.Now().Add(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := Run(ctx, config, startTargets(t, faultyBackend{}), nil, io.Discard)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestCPUMeasurementOmitsUnavailableNodes(t *testing.T) {
	samples := []map[string]Metrics{
		{"up": {MetricCPUSeconds: 1}, "restarted": {MetricCPUSeconds: 5}, "late": nil},
		{"up": {MetricCPUSeconds: 2}, "restarted": {MetricCPUSeconds: 1}, "late": {MetricCPUSeconds: 3}},
	}
	var sampleCount atomic.Int32
	startTime := time.Now()
	cores, warnings := measureCPU(t.Context(), func(context.Context) (map[string]Metrics, error) {
		return samples[sampleCount.Add(1)-1], nil
	}, startTime, 20*time.Millisecond)
	require.Len(t, cores, 1)
	require.GreaterOrEqual(t, cores["up"], 1/time.Since(startTime).Seconds())
	require.Len(t, warnings, 2)
}

func TestMetricsSamplerReadsProcessCPU(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total 1.5\n")
	}))
	defer server.Close()
	samples, err := NewMetricsSampler(map[string]string{"a-0": server.URL})(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1.5, samples["a-0"][MetricCPUSeconds])
}

func encodeResult(t testing.TB, volume, startTime string, latency time.Duration) []byte {
	result := Result{
		FormatVersion: resultFormatVersion, StartTime: startTime, DurationSeconds: 10, ElapsedSeconds: 10, WrittenBlocks: 200,
		NodeCPUCores: map[string]float64{"shared": 0.5, volume: 0.25}, Volumes: []VolumeResult{{Name: volume}},
	}
	for range 100 {
		result.Commit.RecordLatency(latency)
	}
	encoded, err := json.Marshal(result)
	require.NoError(t, err)
	return encoded
}

func TestMergeResults(t *testing.T) {
	parse := func(volume, startTime string, latency time.Duration) Result {
		result, err := ParseResult(encodeResult(t, volume, startTime, latency))
		require.NoError(t, err)
		return result
	}
	first := parse("first", "2030-01-01T00:00:00Z", 100*time.Microsecond)
	merged, err := MergeResults([]Result{first, parse("second", "2030-01-01T00:00:00.5Z", 9*time.Millisecond)})
	require.NoError(t, err)
	require.Equal(t, Percentiles{Count: 200, P50: 100, P99: 9000, P999: 9000, Max: 9000}, merged.Commit.ComputePercentiles())
	require.Equal(t, []float64{20, 1, 50000, 25000},
		[]float64{merged.WritesPerSecond, merged.CPUCores, merged.CPUMicrosecondsPerWrite, merged.CPUMicrosecondsPerBlock})

	_, err = MergeResults([]Result{first, first})
	require.ErrorContains(t, err, "in two results")
	_, err = MergeResults([]Result{first, parse("second", "2030-01-01T00:00:05Z", time.Millisecond)})
	require.ErrorContains(t, err, "not simultaneous")
	_, err = ParseResult([]byte(`{"format_version": 2}`))
	require.ErrorContains(t, err, "format_version is 2")
}

func FuzzParseResult(f *testing.F) {
	f.Add(encodeResult(f, "volume", "2030-01-01T00:00:00Z", time.Millisecond))
	f.Fuzz(func(t *testing.T, data []byte) {
		result, err := ParseResult(data)
		if err != nil {
			return
		}
		if merged, err := MergeResults([]Result{result}); err == nil {
			merged.WriteReport(io.Discard)
			require.Equal(t, result.Failures, merged.Failures)
		}
	})
}
