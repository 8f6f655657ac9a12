package bench

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
)

func TestScheduleIsOrderedAndInsideVolumes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		config := newTestConfig(rapid.IntRange(1, 9).Draw(t, "volumes"))
		config.VolumeSize = minVolumeSize + block.Size*rapid.Uint64Max(1<<24).Draw(t, "extra blocks")
		config.Shapes = rapid.Permutation(allShapes).Draw(t, "shapes")
		config.Seed = rapid.Uint64().Draw(t, "seed")
		require.NoError(t, config.Validate())
		operations := slices.Collect(generateSchedule(config))
		require.True(t, slices.Equal(operations, slices.Collect(generateSchedule(config))))
		require.True(t, slices.IsSortedFunc(operations, func(a, b operation) int { return int(a.scheduledAt - b.scheduledAt) }))
		require.False(t, slices.ContainsFunc(operations, func(o operation) bool { return o.first+block.Index(o.length) > config.getBlockCount() }))
	})
}

func TestScheduleHasConfiguredRatesAndSkew(t *testing.T) {
	config := newTestConfig(8)
	config.Warmup, config.Duration, config.BurstFactor = 0, 100*time.Second, 10
	var normalWrites, burstWrites, reads float64
	var volumeWrites [8]float64
	randomVolumeWrites := make([]float64, config.getBlockCount())
	for next := range generateSchedule(config) {
		switch {
		case next.class == classRead:
			reads++
			continue
		case next.scheduledAt%time.Second < 900*time.Millisecond:
			normalWrites++
		default:
			burstWrites++
		}
		if volumeWrites[next.volumeIndex]++; next.volumeIndex == 3 {
			randomVolumeWrites[next.first]++
		}
	}
	require.InEpsilon(t, 90*config.WriteRate, normalWrites, 0.02)
	require.InEpsilon(t, 100*config.WriteRate, burstWrites, 0.02)
	require.InEpsilon(t, config.ReadRatio, reads/(normalWrites+burstWrites), 0.02)
	require.InEpsilon(t, 5, volumeWrites[0]/volumeWrites[4], 0.05)
	require.InEpsilon(t, 300, volumeWrites[0]/volumeWrites[2], 0.2)
	require.InEpsilon(t, 0.137, slices.Max(randomVolumeWrites)/volumeWrites[3], 0.05) // 1 / H(1024, 1.01)
}

func TestValidateRejectsOutOfRangeFields(t *testing.T) {
	for name, mutate := range map[string]func(*Config){
		"no volumes":     func(c *Config) { c.VolumeCount = 0 },
		"small volume":   func(c *Config) { c.VolumeSize = block.Size },
		"large volume":   func(c *Config) { c.VolumeSize = 2 * maxTotalSize },
		"no shapes":      func(c *Config) { c.Shapes = nil },
		"unknown shape":  func(c *Config) { c.Shapes = []Shape{"other"} },
		"NaN rate":       func(c *Config) { c.WriteRate = math.NaN() },
		"infinite ratio": func(c *Config) { c.ReadRatio = math.Inf(1) },
		"zero period":    func(c *Config) { c.BurstPeriod = 0 },
		"zero duration":  func(c *Config) { c.Duration = 0 },
	} {
		config := newTestConfig(1)
		mutate(&config)
		require.Error(t, config.Validate(), name)
	}
}

func TestContentIsUniqueAndIncompressible(t *testing.T) {
	hashes := map[block.Hash]bool{}
	buffer := make([]byte, block.Size)
	for _, content := range []Content{NewContent(), NewContent()} {
		for index := range block.Index(10) {
			for version := Version(1); version <= 10; version++ {
				content.FillBlock(buffer, index, version)
				require.Equal(t, version, content.IdentifyBlock(buffer, index))
				stored := block.New(buffer)
				require.GreaterOrEqual(t, len(stored.Encoded), block.Size)
				hashes[stored.Hash] = true
			}
		}
	}
	require.Len(t, hashes, 200)
}

func TestPercentilesNeverUnderstate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		samples := rapid.SliceOfN(rapid.Uint64Max(1e9), 1, 3000).Draw(t, "microseconds")
		var halves [2]Histogram
		for index, sample := range samples {
			halves[index%2].RecordLatency(time.Duration(sample) * time.Microsecond)
		}
		halves[0].AddHistogram(halves[1])
		slices.Sort(samples)
		p := halves[0].ComputePercentiles()
		for perMille, actual := range map[int]uint64{500: p.P50, 990: p.P99, 999: p.P999, 1000: p.Max} {
			exact := samples[(len(samples)*perMille+999)/1000-1]
			require.GreaterOrEqual(t, actual, exact)
			require.LessOrEqual(t, actual, exact+exact/128)
		}
	})
}

// BenchmarkSleepDelay reports how late a sleep of 100 µs ends.
func BenchmarkSleepDelay(b *testing.B) {
	timer, err := NewPacer(b.Context())
	require.NoError(b, err)
	defer func() { require.NoError(b, timer.Close()) }()
	for name, SleepUntil := range map[string]func(time.Time) error{
		"timerfd":    timer.SleepUntil,
		"time.Sleep": func(deadline time.Time) error { time.Sleep(time.Until(deadline)); return nil },
	} {
		b.Run(name, func(b *testing.B) {
			var delays Histogram
			for b.Loop() {
				deadline := time.Now().Add(100 * time.Microsecond)
				require.NoError(b, SleepUntil(deadline))
				delays.RecordLatency(time.Since(deadline))
			}
			b.ReportMetric(float64(delays.ComputePercentiles().P50), "p50-µs")
			b.ReportMetric(float64(delays.ComputePercentiles().P99), "p99-µs")
		})
	}
}
