package main

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/retry"
)

var (
	scenarios = map[string]func(*run, context.Context) error{
		"latency": (*run).measureLatency, "rate": (*run).measureRate, "cold": (*run).measureColdStart,
		"scan": (*run).measureScan, "crash": (*run).measureCrashRecovery, "failure": (*run).measureNodeFailure,
		"queue": newNeighborScenario("queue", startQueue), "import": newNeighborScenario("import", startImport),
		"restore": newNeighborScenario("restore", startRestore), "index": newNeighborScenario("index", startIndexing),
	}
	defaultScenarioNames = []string{"latency", "rate", "cold", "scan", "crash", "failure"}
)

// getShortDuration is the length of the warm-up, of the load before a crash and of that after a cold start.
func (r *run) getShortDuration() time.Duration { return r.duration / 6 }

func (r *run) recordLatency(name string, microseconds uint64) {
	r.recordFigure(name+" ms", float64(microseconds)/1e3)
}

func (r *run) measureLatency(ctx context.Context) error {
	latencies, err := r.runOpenLoop(ctx)
	if err == nil {
		r.recordLatency("fixed rate: p50", latencies.ComputePercentiles().P50)
		r.recordLatency("fixed rate: p99", latencies.ComputePercentiles().P99)
	}
	return err
}

func (r *run) measureRate(ctx context.Context) error {
	before, beforeErr := readDeviceCounters(r.storage.getDevicePath())
	rate, latencies, err := r.runClosedLoop(ctx, r.duration)
	after, afterErr := readDeviceCounters(r.storage.getDevicePath())
	if err := errors.Join(beforeErr, err, afterErr); err != nil {
		return err
	}
	r.recordFigure("full rate: commits/s", rate)
	r.recordLatency("full rate: p99", latencies.ComputePercentiles().P99)
	r.recordFigure("full rate: reads/commit", float64(after.ReadIOs-before.ReadIOs)/float64(latencies.Count))
	r.recordFigure("full rate: writes/commit", float64(after.WriteIOs-before.WriteIOs)/float64(latencies.Count))
	r.recordFigure("full rate: written KiB/commit", float64(after.WriteSectors-before.WriteSectors)/2/float64(latencies.Count))
	return nil
}

// measureNodeFailure applies only to a volume.
func (r *run) measureNodeFailure(ctx context.Context) error {
	v, isVolume := r.storage.(*volume)
	if !isVolume {
		return nil
	}
	var fault errgroup.Group
	fault.Go(func() error {
		if err := retry.Sleep(ctx, r.getShortDuration()); err != nil {
			return err
		}
		return v.killTwoLogMembers(ctx)
	})
	latencies, err := r.runOpenLoop(ctx)
	if err := errors.Join(err, fault.Wait()); err != nil {
		return err
	}
	r.recordLatency("two nodes killed: p99", latencies.ComputePercentiles().P99)
	r.recordLatency("two nodes killed: longest", latencies.MaxMicroseconds)
	return v.startNodes(ctx)
}

// restartElsewhere mounts the file system with empty caches, on another node if it is a volume's, and starts the server.
func (r *run) restartElsewhere(ctx context.Context) error {
	if v, isVolume := r.storage.(*volume); isVolume {
		if err := v.attachToNextNode(ctx); err != nil {
			return err
		}
	}
	return runSteps(ctx, r.mountFilesystem, r.startDatabase)
}

func (r *run) stopAndUnmount(ctx context.Context) error {
	if err := r.stopDatabase(ctx, r.database.stopSignal); err != nil {
		return err
	}
	return r.unmountFilesystem(ctx)
}

// timeSteps records the total duration of steps.
func (r *run) timeSteps(ctx context.Context, figure string, steps ...func(context.Context) error) error {
	start := time.Now()
	err := runSteps(ctx, steps...)
	if err == nil {
		r.recordFigure(figure+" s", time.Since(start).Seconds())
	}
	return err
}

// measureColdStart times an attach on another node up to the first commit, and measures the rate after it.
func (r *run) measureColdStart(ctx context.Context) error {
	if err := r.stopAndUnmount(ctx); err != nil {
		return err
	}
	if err := r.timeSteps(ctx, "cold start: first commit", r.restartElsewhere, r.commitTransaction); err != nil {
		return err
	}
	rate, latencies, err := r.runClosedLoop(ctx, r.getShortDuration())
	if err == nil {
		r.recordFigure("cold start: commits/s", rate)
		r.recordLatency("cold start: p99", latencies.ComputePercentiles().P99)
	}
	return err
}

// measureScan times a table scan after a cold start.
func (r *run) measureScan(ctx context.Context) error {
	if r.database.isInMemory {
		return nil
	}
	if err := runSteps(ctx, r.stopAndUnmount, r.restartElsewhere); err != nil {
		return err
	}
	return r.timeSteps(ctx, "cold table scan:", r.verifyCommits)
}

// measureCrashRecovery ends the server under load, its page cache, and the node that writes its volume.
func (r *run) measureCrashRecovery(ctx context.Context) error {
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	var loadErr error
	loadEnded := make(chan struct{})
	go func() {
		defer close(loadEnded)
		_, _, loadErr = r.runClosedLoop(loadCtx, r.duration+pollTimeout)
	}()
	select {
	case <-loadEnded:
		return loadErr
	case <-time.After(r.getShortDuration()):
	}
	err := errors.Join(r.server.stop(ctx, r.database.crashSignal), dropUnsyncedData(r.directory.getMountPath()))
	stopLoad()
	<-loadEnded // The clients fail with their server.
	if err := errors.Join(err, r.stopAndUnmount(ctx)); err != nil {
		return err
	}
	v, isVolume := r.storage.(*volume)
	if isVolume {
		err = v.killWriter(ctx)
	}
	if err == nil {
		err = r.timeSteps(ctx, "crash recovery: first commit", r.restartElsewhere, r.commitTransaction)
	}
	if err == nil && isVolume {
		err = v.startNodes(ctx)
	}
	return err
}
