package main

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/tools/bench"
)

func (r *run) commitTransaction(ctx context.Context) error {
	r.startedCount.Add(1)
	err := r.store.commitTransaction(ctx, func() int { return selectSkewedRow(r.getRowCount()) })
	if err == nil {
		r.acknowledgedCount.Add(1)
	}
	return err
}

// runClients commits one transaction for each time that takeStartTime returns, and measures its latency from that time.
func (r *run) runClients(ctx context.Context, takeStartTime func() (time.Time, bool)) (latencies bench.Histogram, err error) {
	var mutex sync.Mutex
	clients, ctx := errgroup.WithContext(ctx)
	for range r.database.clientCount {
		clients.Go(func() error {
			for startTime, hasNext := takeStartTime(); hasNext && ctx.Err() == nil; startTime, hasNext = takeStartTime() {
				if err := r.commitTransaction(ctx); err != nil {
					return err
				}
				latency := time.Since(startTime)
				mutex.Lock()
				latencies.RecordLatency(latency)
				mutex.Unlock()
			}
			return ctx.Err()
		})
	}
	err = clients.Wait()
	return latencies, err
}

// runClosedLoop returns the commits per second of clients that never pause.
func (r *run) runClosedLoop(ctx context.Context, duration time.Duration) (rate float64, latencies bench.Histogram, err error) {
	start := time.Now()
	latencies, err = r.runClients(ctx, func() (time.Time, bool) { return time.Now(), time.Since(start) < duration })
	return float64(latencies.Count) / time.Since(start).Seconds(), latencies, err
}

// runOpenLoop commits at the fixed rate for the duration of a measurement.
func (r *run) runOpenLoop(ctx context.Context) (bench.Histogram, error) {
	end := time.Now().Add(r.duration)
	return r.runArrivals(ctx, r.database.fixedRate*r.rateFactor, func(arrival time.Time) bool { return arrival.Before(end) })
}

// runArrivals completes all Poisson arrivals, however late, until isIncluded rejects one.
func (r *run) runArrivals(ctx context.Context, commitRate float64, isIncluded func(arrival time.Time) bool) (bench.Histogram, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pacer, err := bench.NewPacer(ctx)
	if err != nil {
		return bench.Histogram{}, err
	}
	arrivals, meanInterval := make(chan time.Time), float64(time.Second)/commitRate
	var scheduler errgroup.Group
	scheduler.Go(func() error {
		defer close(arrivals)
		for next := time.Now(); isIncluded(next); next = next.Add(time.Duration(rand.ExpFloat64() * meanInterval)) {
			if err := pacer.SleepUntil(next); err != nil {
				return err
			}
			select {
			case arrivals <- next:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	latencies, err := r.runClients(ctx, func() (time.Time, bool) {
		arrival, isOpen := <-arrivals
		return arrival, isOpen
	})
	cancel()
	return latencies, errors.Join(cmp.Or(err, scheduler.Wait()), pacer.Close())
}
