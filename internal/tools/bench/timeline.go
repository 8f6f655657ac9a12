package bench

import (
	"sync"
	"time"
)

// Timeline has the latencies of the commits that were scheduled in each second of a measurement.
type Timeline []Histogram

// extendTo returns the histogram of a second, after appending the missing ones.
func (t *Timeline) extendTo(second int) *Histogram {
	*t = append(*t, make(Timeline, max(second+1-len(*t), 0))...)
	return &(*t)[second]
}

// addTimeline adds a timeline that started delay later.
func (t *Timeline) addTimeline(other Timeline, delay time.Duration) {
	for second, commits := range other {
		t.extendTo(second + int(delay.Round(time.Second).Seconds())).AddHistogram(commits)
	}
}

// MergeInterval returns the commits of all seconds that overlap the interval from start to end.
func (t Timeline) MergeInterval(start, end time.Duration) (merged Histogram) {
	for second, commits := range t {
		if offset := time.Duration(second) * time.Second; offset+time.Second > start && offset < end {
			merged.AddHistogram(commits)
		}
	}
	return merged
}

// ListP99 returns the p99 of each second in milliseconds, or 0 for a second without commits.
func (t Timeline) ListP99() []float64 {
	series := make([]float64, len(t))
	for second, commits := range t {
		series[second] = float64(commits.ComputePercentiles().P99) / 1000
	}
	return series
}

// timelineRecorder builds one Timeline for all volumes of a run.
type timelineRecorder struct {
	warmup  time.Duration
	mutex   sync.Mutex
	seconds Timeline
}

func (r *timelineRecorder) recordCommit(scheduledAt, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.seconds.extendTo(int((scheduledAt - r.warmup) / time.Second)).RecordLatency(latency)
}
