package bench

import (
	"encoding/json"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

// significantBits bounds the relative error of a percentile by 2^(1-significantBits), which is 0.8%.
const significantBits = 8

// Histogram is a latency distribution that merges without loss. It is sparse, because a run
// keeps three per volume and most volumes see few requests. The zero value is empty.
type Histogram struct {
	Count           uint64 `json:"count"`
	MaxMicroseconds uint64 `json:"max_us"`
	// Buckets maps the inclusive upper bound of a bucket, in microseconds, to its sample count.
	Buckets map[uint64]uint64 `json:"buckets_us,omitempty"`
}

// Percentiles summarizes a Histogram in microseconds. Values are rounded up.
type Percentiles struct {
	Count uint64 `json:"count"`
	P50   uint64 `json:"p50_us"`
	P99   uint64 `json:"p99_us"`
	P999  uint64 `json:"p999_us"`
	Max   uint64 `json:"max_us"`
}

// RecordLatency adds one sample.
func (h *Histogram) RecordLatency(latency time.Duration) {
	microseconds := uint64((max(latency, 0) + time.Microsecond - 1) / time.Microsecond)
	droppedBits := max(bits.Len64(microseconds)-significantBits, 0)
	h.addSamples(microseconds|(1<<droppedBits-1), 1)
	h.MaxMicroseconds = max(h.MaxMicroseconds, microseconds)
}

// AddHistogram adds all samples of other.
func (h *Histogram) AddHistogram(other Histogram) {
	for bound, count := range other.Buckets {
		h.addSamples(bound, count)
	}
	h.MaxMicroseconds = max(h.MaxMicroseconds, other.MaxMicroseconds)
}

func (h *Histogram) addSamples(bound, count uint64) {
	if h.Buckets == nil {
		h.Buckets = make(map[uint64]uint64)
	}
	h.Buckets[bound] += count
	h.Count += count
}

// ComputePercentiles uses the nearest-rank method.
func (h Histogram) ComputePercentiles() Percentiles {
	bounds := slices.Sorted(maps.Keys(h.Buckets))
	findQuantile := func(quantile float64) uint64 {
		rank, seen := uint64(math.Ceil(quantile*float64(h.Count))), uint64(0)
		for _, bound := range bounds {
			if seen += h.Buckets[bound]; seen >= rank {
				return min(bound, h.MaxMicroseconds)
			}
		}
		return h.MaxMicroseconds
	}
	return Percentiles{Count: h.Count, P50: findQuantile(0.5), P99: findQuantile(0.99), P999: findQuantile(0.999), Max: h.MaxMicroseconds}
}

// MarshalJSON adds the percentiles to the fields.
func (h Histogram) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		Percentiles
		Buckets map[uint64]uint64 `json:"buckets_us,omitempty"`
	}{h.ComputePercentiles(), h.Buckets})
}
