package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// volumeConcurrency limits the volumes that are set up, prefilled or verified at one time.
	volumeConcurrency = 16
	// replyTimeout limits the wait for replies after the end of the schedule.
	replyTimeout = 5 * time.Minute
)

// ErrOverloaded reports that a run ended because the exports fell too far behind the schedule.
var ErrOverloaded = errors.New("the load is not served")

// Target is an export whose content a run overwrites.
type Target struct {
	Name string
	// Node serves the export. It is only reported.
	Node string
	URI  string
	// Zeroed says that unwritten blocks must read as zeros. Otherwise their content is arbitrary.
	Zeroed bool
}

// Run executes a workload on config.VolumeCount targets. sample may be nil. Failed requests
// and wrong data are reported in the result, not as an error.
func Run(ctx context.Context, config Config, targets []Target, sample Sampler, progress io.Writer) (Result, error) {
	if err := config.Validate(); err != nil {
		return Result{}, err
	}
	if len(targets) != config.VolumeCount {
		return Result{}, fmt.Errorf("volume count is %d, but there are %d targets", config.VolumeCount, len(targets))
	}
	if config.DrainTimeout > 0 && sample == nil {
		return Result{}, errors.New("a drain timeout requires the metrics of the nodes")
	}
	ctx, cancel := context.WithCancelCause(ctx) // Its end closes all connections.
	defer cancel(nil)

	drivers := make([]*driver, len(targets))
	if config.Prefill {
		fmt.Fprintf(progress, "Prefilling %d volumes of %s\n", len(targets), units.FormatBytes(config.VolumeSize))
	}
	err := runConcurrently(ctx, len(targets), func(index int) (err error) {
		if drivers[index], err = connectDriver(ctx, config, targets[index]); err == nil && config.Prefill {
			drivers[index].sweepVolume(ctx, classBulk, sweepDepth)
		}
		return err
	})
	if err != nil {
		return Result{}, err
	}

	if config.Prefill && config.DrainTimeout > 0 {
		if _, err := monitorUsage(ctx, sample, time.Now(), config.DrainTimeout, func() bool { return true }); err != nil {
			return Result{}, err
		}
	}

	fmt.Fprintf(progress, "Sending %.0f writes/s: %s of warm-up, then %s measured\n", config.WriteRate, config.Warmup, config.Duration)
	result, err := runSchedule(ctx, config, drivers, sample, cancel)
	if err != nil {
		return Result{}, cmp.Or(context.Cause(ctx), err)
	}

	fmt.Fprintln(progress, "Verifying every block")
	err = runConcurrently(ctx, len(drivers), func(index int) error {
		drivers[index].sweepVolume(ctx, classRead, sweepDepth)
		return nil
	})
	if err != nil {
		return Result{}, err
	}
	result.addDrivers(config, drivers)
	return result, nil
}

// runConcurrently calls action for the indexes below count, until one call fails or ctx ends.
func runConcurrently(ctx context.Context, count int, action func(index int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(volumeConcurrency)
	for index := 0; index < count && groupCtx.Err() == nil; index++ {
		group.Go(func() error { return action(index) })
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}

// connectDriver opens a connection that lasts until ctx ends.
func connectDriver(ctx context.Context, config Config, target Target) (*driver, error) {
	client, err := nbd.Dial(ctx, target.URI)
	if err != nil {
		return nil, fmt.Errorf("volume %s: %w; run the benchmark on the export's machine, as the user that owns the socket", target.Name, err)
	}
	context.AfterFunc(ctx, func() { _ = client.Close() })
	if client.IsReadOnly() || client.GetSize() < config.VolumeSize {
		return nil, fmt.Errorf("volume %s is read-only or smaller than %d bytes", target.Name, config.VolumeSize)
	}
	return &driver{
		target:  target,
		client:  client,
		content: NewContent(),
		slots:   make(chan struct{}, maxQueueDepth),
		blocks:  make([]blockState, config.getBlockCount()),
	}, nil
}

// runSchedule submits all operations, waits for the replies and samples the nodes meanwhile.
// disconnect fails the requests in flight.
func runSchedule(ctx context.Context, config Config, drivers []*driver, sample Sampler, disconnect context.CancelCauseFunc) (Result, error) {
	startTime := time.Now()
	if !config.StartAt.IsZero() {
		delay := config.StartAt.Sub(startTime)
		if delay < 0 {
			return Result{}, fmt.Errorf("the setup ended %s after the start time; choose a later start time", -delay.Round(time.Millisecond))
		}
		startTime = startTime.Add(delay) // This keeps the monotonic clock reading.
	}
	timeline := &timelineRecorder{warmup: config.Warmup}
	for _, d := range drivers {
		d.startTime, d.timeline, d.allWrites = startTime, timeline, WriteTotals{}
	}
	measurementStart := startTime.Add(config.Warmup)
	if config.OnSchedule != nil {
		config.OnSchedule(measurementStart)
	}
	result := Result{FormatVersion: resultFormatVersion, StartTime: clock.FromTime(measurementStart).String(), WarmupSeconds: config.Warmup.Seconds()}
	group, ctx := errgroup.WithContext(ctx)
	if sample != nil {
		group.Go(func() error {
			result.NodeCPUCores, result.Warnings = measureCPU(ctx, sample, measurementStart, config.Duration)
			return nil
		})
	}
	group.Go(func() error {
		result.LongestPause = measureLongestPause(ctx, measurementStart, config.Duration)
		return nil
	})
	var hasLoadEnded atomic.Bool
	if config.DrainTimeout > 0 {
		group.Go(func() (err error) {
			result.NodeUsage, err = monitorUsage(ctx, sample, startTime, config.DrainTimeout, hasLoadEnded.Load)
			return err
		})
	}
	group.Go(func() error {
		if err := paceOperations(ctx, config, drivers, startTime, &result.SendDelay); err != nil {
			return err
		}
		waitForReplies(drivers, disconnect)
		result.Timeline = timeline.seconds
		hasLoadEnded.Store(true)
		return nil
	})
	err := group.Wait()
	return result, err
}

func waitForReplies(drivers []*driver, disconnect context.CancelCauseFunc) {
	timer := time.AfterFunc(replyTimeout, func() {
		disconnect(fmt.Errorf("%w: requests are unanswered %s after the end of the schedule; check `varve cluster status`", ErrOverloaded, replyTimeout))
	})
	defer timer.Stop()
	for _, d := range drivers {
		d.pending.Wait()
	}
}

// measureLongestPause returns the longest pause of this process that overlaps the measurement.
func measureLongestPause(ctx context.Context, measurementStart time.Time, duration time.Duration) (longest LongestDelay) {
	ctx, cancel := context.WithDeadline(ctx, measurementStart.Add(duration))
	defer cancel()
	for start, pause := range scheduling.SamplePauses(ctx) {
		if start.Add(pause).After(measurementStart) {
			longest.recordDelay(start, pause)
		}
	}
	return longest
}

func paceOperations(ctx context.Context, config Config, drivers []*driver, startTime time.Time, sendDelay *Histogram) (err error) {
	timer, err := NewPacer(ctx)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, timer.Close()) }()
	for next := range generateSchedule(config) {
		deadline := startTime.Add(next.scheduledAt)
		sleepErr := timer.SleepUntil(deadline)
		if err := cmp.Or(context.Cause(ctx), sleepErr); err != nil {
			return err
		}
		if next.measured {
			sendDelay.RecordLatency(time.Since(deadline))
		}
		if err := drivers[next.volumeIndex].submitOperation(next); err != nil {
			return err
		}
	}
	return nil
}
