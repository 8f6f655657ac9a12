package main

import (
	"bufio"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	arrivalPollInterval = 10 * time.Millisecond
	probeInterval       = 10 * time.Millisecond
	sampleInterval      = time.Second
	// hydratedObserveTime shows the throughput of the destination without a move.
	hydratedObserveTime = 6 * time.Second
)

// sample is a counter at one time.
type sample struct {
	Time  time.Time
	Count float64
}

type destinationResult struct {
	FirstWriteAt, HydratedAt, ScannedAt       time.Time
	Reads, LinkBytes                          []sample
	SlowHotReadCount                          uint64
	Misses, HydratingCommits, HydratedCommits bench.Percentiles
}

func runDestination(ctx context.Context, o options) (result destinationResult, err error) {
	cluster, err := connectToCluster(o, "b")
	if err != nil {
		return result, err
	}
	group, ctx := errgroup.WithContext(ctx)
	loadContext, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	group.Go(func() error {
		for isLast := false; !isLast; {
			isLast = retry.Sleep(loadContext, sampleInterval) != nil
			byteCount, err := readLinkBytes(o.metricsURLs)
			if result.LinkBytes = append(result.LinkBytes, sample{time.Now(), byteCount}); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		defer stopLoad()
		w, err := attachOnArrival(ctx, o, cluster)
		if result.FirstWriteAt = time.Now(); err != nil {
			return err
		}
		if o.workload == "scan" {
			err := w.runScanners(ctx)
			result.ScannedAt = time.Now()
			return err
		}
		group.Go(func() error { return w.runReaders(loadContext) })
		group.Go(func() error {
			var hydrating, hydrated bench.Histogram
			_, err := w.runLogWriter(loadContext, func(latency time.Duration) {
				if w.isHydrated.Load() {
					hydrated.RecordLatency(latency)
				} else {
					hydrating.RecordLatency(latency)
				}
			})
			result.HydratingCommits, result.HydratedCommits = hydrating.ComputePercentiles(), hydrated.ComputePercentiles()
			return err
		})
		group.Go(func() (err error) {
			result.Misses, err = w.probeColdBlocks(loadContext)
			return err
		})
		return result.observeHydration(ctx, w, cluster)
	})
	err = group.Wait()
	return result, err
}

// attachOnArrival returns after the first durable write.
func attachOnArrival(ctx context.Context, o options, cluster *client.Client) (*workload, error) {
	for {
		w, err := attachWorkload(ctx, o, cluster, 0)
		if err == nil {
			return w, w.writeLogBlock(ctx, 0)
		}
		if status.Code(err) != codes.NotFound {
			return nil, err
		}
		time.Sleep(arrivalPollInterval)
	}
}

func (r *destinationResult) observeHydration(ctx context.Context, w *workload, cluster *client.Client) error {
	for time.Since(r.FirstWriteAt) < w.observeTime && (r.HydratedAt.IsZero() || time.Since(r.HydratedAt) < hydratedObserveTime) {
		r.Reads = append(r.Reads, sample{time.Now(), float64(w.readCount.Load())})
		moves, err := cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{})
		if err := errors.Join(err, retry.Sleep(ctx, sampleInterval)); err != nil {
			return err
		}
		if r.HydratedAt.IsZero() && !slices.ContainsFunc(moves, func(move *varvev1.Move) bool { return !client.IsHydrated(move) }) {
			r.HydratedAt = r.Reads[len(r.Reads)-1].Time
			w.isHydrated.Store(true)
		}
	}
	r.SlowHotReadCount = w.slowHotReadCount.Load()
	return nil
}

// probeColdBlocks reads cold blocks open-loop. A read that takes half a round trip or more counts as a miss.
func (w *workload) probeColdBlocks(ctx context.Context) (bench.Percentiles, error) {
	var mutex sync.Mutex
	var misses bench.Histogram
	var probes errgroup.Group
	for retry.Sleep(ctx, probeInterval) == nil {
		probes.Go(func() error {
			half := block.Offset(w.sizeBytes / 2).Index()
			latency, err := w.readRange(ctx, (half + rand.N(half)).Offset(), block.Size)
			if latency >= w.roundTrip/2 {
				mutex.Lock()
				defer mutex.Unlock()
				misses.RecordLatency(latency)
			}
			return err
		})
	}
	err := probes.Wait()
	return misses.ComputePercentiles(), err
}

// readLinkBytes reads all bytes from the metrics of an emulated link, or the payload from those of nodes.
func readLinkBytes(urls string) (sum float64, err error) {
	for url := range strings.SplitSeq(urls, ",") {
		response, err := http.Get(url)
		if err != nil {
			return 0, err
		}
		for lines := bufio.NewScanner(response.Body); lines.Scan() && err == nil; {
			if line := lines.Text(); strings.HasPrefix(line, `varve_wan_bytes_total{to="b"}`) || strings.HasPrefix(line, "varve_migration_pulled_bytes_total") {
				var value float64
				value, err = strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64)
				sum += value
			}
		}
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return 0, err
		}
	}
	return sum, nil
}
