package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	creationConcurrency = 16
	catchUpTimeout      = 10 * time.Minute
	metricPulledBytes   = "varve_migration_pulled_bytes_total"
)

func (r *run) measureRow(ctx context.Context) (string, error) {
	targets, err := bench.CreateVolumes(ctx, r.source, r.load, r.source.nodeNames, 24*time.Hour)
	if err == nil && r.row != rowUnprotected {
		err = r.createStandbys(ctx, targets)
	}
	if err != nil {
		return "", err
	}
	if r.row == rowCatchUp {
		return r.measureCatchUp(ctx, targets)
	}
	return r.measureSteadyState(ctx, targets)
}

func (r *run) createStandbys(ctx context.Context, targets []bench.Target) error {
	var group errgroup.Group
	group.SetLimit(creationConcurrency)
	for _, target := range targets {
		group.Go(func() error {
			_, err := r.source.CreateStandby(ctx, &varvev1.CreateStandbyRequest{Name: target.Name, StandbyCluster: standbyName})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return r.waitUntilCopied(ctx, time.Now(), func() error { return nil })
}

// sampleStandbys calls visit at random intervals, which grow with the cost of a listing, until it returns false.
func (r *run) sampleStandbys(ctx context.Context, visit func([]*varvev1.Standby) bool) error {
	for meanInterval := max(100*time.Millisecond, time.Duration(r.load.VolumeCount)*time.Millisecond/4); ; {
		listed, err := r.standby.ListStandbys(ctx, &varvev1.ListStandbysRequest{})
		if err != nil || !visit(listed.Standbys) {
			return err
		}
		if err := retry.Sleep(ctx, rand.N(2*meanInterval)); err != nil {
			return err
		}
	}
}

// waitUntilCopied calls onSample until all standbys have every write through instant.
func (r *run) waitUntilCopied(ctx context.Context, instant time.Time, onSample func() error) (sampleErr error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	err := r.sampleStandbys(ctx, func(standbys []*varvev1.Standby) bool {
		sampleErr = onSample()
		return sampleErr == nil && slices.ContainsFunc(standbys, func(s *varvev1.Standby) bool { return s.RecoveryTime.AsTime().Before(instant) })
	})
	return errors.Join(err, sampleErr)
}

func (r *run) generateLoad(ctx context.Context, targets []bench.Target) (bench.Result, error) {
	result, err := bench.Run(ctx, r.load, targets, r.source.sampleMetrics, io.Discard)
	if err != nil {
		return result, err
	}
	return result, result.Err()
}

func (r *run) measureSteadyState(ctx context.Context, targets []bench.Target) (string, error) {
	var lags bench.Histogram
	var costs [2]string
	group, ctx := errgroup.WithContext(ctx)
	r.load.OnSchedule = func(start time.Time) {
		for index, measured := range []*cluster{&r.source, &r.standby} {
			group.Go(func() (err error) {
				costs[index], err = r.measureCosts(ctx, measured, start)
				return err
			})
		}
		group.Go(func() error {
			return r.sampleStandbys(ctx, func(standbys []*varvev1.Standby) bool {
				for _, standby := range standbys {
					if time.Now().After(start) {
						lags.RecordLatency(time.Duration(standby.LagSeconds * float64(time.Second)))
					}
				}
				return time.Since(start) < r.load.Duration
			})
		})
	}
	result, err := r.generateLoad(ctx, targets)
	err = errors.Join(err, group.Wait())
	commit, lag := result.Commit.ComputePercentiles(), lags.ComputePercentiles()
	figures := fmt.Sprintf("commit p50 %d p99 %d us; source %s", commit.P50, commit.P99, costs[0])
	if r.row == rowProtected {
		figures += fmt.Sprintf("; standby %s; lag p50 %.2f p99 %.2f max %.2f s", costs[1], float64(lag.P50)/1e6, float64(lag.P99)/1e6, float64(lag.Max)/1e6)
	}
	return figures, err
}

// measureCosts returns the rates of a whole cluster during the load.
func (r *run) measureCosts(ctx context.Context, measured *cluster, start time.Time) (_ string, err error) {
	var samples [2]bench.Metrics
	for index, instant := range []time.Time{start, start.Add(r.load.Duration)} {
		if err = retry.Sleep(ctx, time.Until(instant)); err == nil {
			samples[index], err = measured.sumMetrics(ctx)
		}
		if err != nil {
			return "", err
		}
	}
	getRate := func(name string) float64 { return (samples[1][name] - samples[0][name]) / r.load.Duration.Seconds() }
	return fmt.Sprintf("%.2f cores, per s %.0f puts %.0f syncs %.0f catalog calls", getRate(bench.MetricCPUSeconds),
		getRate("varve_pool_put_messages_total"), getRate("varve_blockstore_commit_seconds_count"), getRate("varve_catalog_call_seconds_count")), nil
}

// measureCatchUp cuts the link during the whole load. The share of the link counts block payloads, from the first that arrives.
func (r *run) measureCatchUp(ctx context.Context, targets []bench.Target) (string, error) {
	if err := syscall.Kill(r.linkProcess.PID, syscall.SIGSTOP); err != nil {
		return "", err
	}
	result, err := r.generateLoad(ctx, targets)
	initial, sampleErr := r.standby.sumMetrics(ctx)
	if err := errors.Join(err, sampleErr, syscall.Kill(r.linkProcess.PID, syscall.SIGCONT)); err != nil {
		return "", err
	}
	healTime := time.Now()
	transferStart, pulledBytes := healTime, 0.0
	err = r.waitUntilCopied(ctx, healTime, func() error {
		metrics, err := r.standby.sumMetrics(ctx)
		if pulledBytes = metrics[metricPulledBytes] - initial[metricPulledBytes]; pulledBytes == 0 {
			transferStart = time.Now()
		}
		return err
	})
	return fmt.Sprintf("first block after %.1f s, complete after %.1f s, at %.0f%% of the link; pulled %.0f MiB, %.3fx the written blocks",
		transferStart.Sub(healTime).Seconds(), time.Since(healTime).Seconds(), 800*pulledBytes/time.Since(transferStart).Seconds()/float64(r.link.BitsPerSecond),
		pulledBytes/(1<<20), pulledBytes/float64(result.AllWrites.BlockCount*block.Size)), err
}
