package scheduling

import (
	"context"
	"iter"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/poller"
)

// StallThreshold is the least duration that a StallReporter reports.
const StallThreshold = 100 * time.Millisecond

const (
	// A StallReporter logs stallLogBurst stalls, and then one per stallLogInterval.
	stallLogBurst    = 10
	stallLogInterval = 10 * time.Second
	// pauseSampleInterval is also the most by which a sample underestimates a pause.
	pauseSampleInterval = 20 * time.Millisecond
	// pauseSamplingDuration is how long ReportPauses continues to sample after a request.
	pauseSamplingDuration = 200 * time.Millisecond
)

// StallReporter counts and logs one kind of stall. It is safe for concurrent use.
type StallReporter struct {
	logger   *slog.Logger
	message  string
	counter  prometheus.Counter
	logLimit *rate.Limiter
}

// NewStallReporter returns a reporter that logs message as a warning.
func NewStallReporter(logger *slog.Logger, message string, counter prometheus.Counter) *StallReporter {
	return &StallReporter{logger, message, counter, rate.NewLimiter(rate.Every(stallLogInterval), stallLogBurst)}
}

// ObserveDuration ignores a duration below StallThreshold. It never blocks, even if the logger writes to a stalled disk.
func (r *StallReporter) ObserveDuration(start time.Time, duration time.Duration) {
	if duration < StallThreshold {
		return
	}
	r.counter.Inc()
	if r.logLimit.Allow() {
		go r.logger.Warn(r.message, "start", start.UTC(), "duration", duration.Round(time.Millisecond).String())
	}
}

// SamplePauses sleeps repeatedly until ctx ends, and yields when each wake-up was due and how late it was.
func SamplePauses(ctx context.Context) iter.Seq2[time.Time, time.Duration] {
	return func(yield func(time.Time, time.Duration) bool) {
		for previous := time.Now(); ctx.Err() == nil; {
			due := previous.Add(pauseSampleInterval)
			_ = retry.Sleep(ctx, time.Until(due)) // A pause that ends together with ctx also counts.
			if previous = time.Now(); !yield(due, max(previous.Sub(due), 0)) {
				return
			}
		}
	}
}

// ReportPauses observes the pauses of this process that begin while it serves requests, until ctx ends.
func (r *StallReporter) ReportPauses(ctx context.Context) error {
	for notify.Wait(ctx, requestNoted) == nil {
		ended := make(chan struct{})
		r.scheduleSample(ctx, time.Now(), ended)
		<-ended
	}
	return context.Cause(ctx)
}

// scheduleSample is SamplePauses on the poller's thread, which is awake anyway. It closes ended after the last sample.
func (r *StallReporter) scheduleSample(ctx context.Context, lastRequestTime time.Time, ended chan<- struct{}) {
	due := time.Now().Add(pauseSampleInterval)
	poller.AfterFunc(pauseSampleInterval, func() {
		r.ObserveDuration(due, time.Since(due))
		select {
		case <-requestNoted:
			lastRequestTime = time.Now()
		default:
		}
		if ctx.Err() != nil || time.Since(lastRequestTime) >= pauseSamplingDuration {
			close(ended)
			return
		}
		r.scheduleSample(ctx, lastRequestTime, ended)
	})
}
