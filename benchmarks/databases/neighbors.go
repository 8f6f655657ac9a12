package main

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/tools/bench"
)

// bulkJob writes about --data-mib to the device of a neighbor. Each repetition writes other bytes.
type bulkJob struct {
	// prepare precedes each execute, and verify follows each timed one.
	prepare, execute, verify func(context.Context) error
}

// newNeighborScenario times a job on a second device of the same node, first alone and then beside the database's commits.
func newNeighborScenario(name string, startJob func(ctx context.Context, neighbor *run) (bulkJob, error)) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) (err error) {
		source, hasNeighbors := r.storage.(neighborSource)
		if !hasNeighbors {
			return nil
		}
		neighbor := &run{options: r.options, database: databases["postgres"], filesystem: r.filesystem}
		defer func() { err = errors.Join(err, neighbor.releaseResources(context.WithoutCancel(ctx))) }()
		if err := neighbor.createDirectory(); err != nil {
			return err
		}
		if neighbor.storage, err = source.openNeighbor(ctx, name, 6*r.dataMiB+spareMiB); err != nil {
			return err
		}
		job, err := startJob(ctx, neighbor)
		if err != nil {
			return err
		}
		return r.compareJobDurations(ctx, name, job)
	}
}

func (r *run) compareJobDurations(ctx context.Context, name string, job bulkJob) error {
	var aloneDuration, besideDuration time.Duration
	timeJob := func(duration *time.Duration) func(context.Context) error {
		return func(ctx context.Context) error {
			start := time.Now()
			defer func() { *duration = time.Since(start) }()
			return job.execute(ctx)
		}
	}
	// The first execution is not timed: PostgreSQL then also sets hint bits and creates WAL files, which doubles its duration.
	if err := runSteps(ctx, job.prepare, job.execute, job.prepare, timeJob(&aloneDuration), job.verify, job.prepare); err != nil {
		return err
	}
	reference, err := r.commitDuring(ctx, func(ctx context.Context) error { return retry.Sleep(ctx, r.duration) })
	if err != nil {
		return err
	}
	beside, err := r.commitDuring(ctx, timeJob(&besideDuration))
	if err != nil {
		return err
	}
	if err := job.verify(ctx); err != nil {
		return err
	}
	r.recordFigure(name+": alone s", aloneDuration.Seconds())
	r.recordFigure(name+": beside commits s", besideDuration.Seconds())
	r.recordLatency(name+": p99 without it", reference.ComputePercentiles().P99)
	r.recordLatency(name+": p99 beside it", beside.ComputePercentiles().P99)
	return nil
}

// commitDuring commits at --neighbor-rate until operation returns.
func (r *run) commitDuring(ctx context.Context, operation func(context.Context) error) (bench.Histogram, error) {
	group, ctx := errgroup.WithContext(ctx)
	operationCtx, endOperation := context.WithCancel(ctx)
	group.Go(func() error {
		defer endOperation()
		return operation(ctx)
	})
	var latencies bench.Histogram
	group.Go(func() (err error) {
		latencies, err = r.runArrivals(ctx, r.neighborRate, func(time.Time) bool { return operationCtx.Err() == nil })
		return err
	})
	err := group.Wait()
	return latencies, err
}
