package main

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	fillRequestSize = 1 << 20
	queueDepth      = 16
	// settleTime lets the destage of the fill end before anything is measured.
	settleTime   = 3 * time.Second
	baselineTime = 3 * time.Second
	neighborTime = 12 * time.Second
	// neighborSetupTime lets the neighbors write their volumes before each measurement.
	neighborSetupTime = 10 * time.Second
)

type sourceResult struct {
	CommandAt, LastWriteAt           time.Time
	ReadsPerSecond                   float64
	NeighborsBefore, NeighborsDuring *neighborLatency
}

type neighborLatency struct {
	Commit bench.Percentiles `json:"commit"`
	Read   bench.Percentiles `json:"read"`
}

func runSource(ctx context.Context, o options) (result sourceResult, err error) {
	cluster, err := connectToCluster(o, "a")
	if err != nil {
		return result, err
	}
	request := &varvev1.PrepareMoveRequest{Peer: "b", WarmTime: durationpb.New(o.warmTime), SkipSpaceCheck: true}
	var w *workload
	for index := o.volumeCount - 1; index >= 0; index-- {
		if w, err = createFilledVolume(ctx, o, cluster, index); err != nil {
			return result, err
		}
		request.Names = append(request.Names, w.volumeName)
	}
	slog.Info("the volumes are filled")
	if o.hasStandby {
		if err := createStandbys(ctx, cluster, request.Names); err != nil {
			return result, err
		}
	}
	var load errgroup.Group
	if o.workload == "database" {
		if err := runConcurrently(o.hotBytes/pageBytes, queueDepth, func(rank uint64) error { return w.readHotPage(ctx, rank) }); err != nil {
			return result, err
		}
		load.Go(func() error { return ignoreFence(w.runReaders(ctx)) })
	}
	slog.Info("the workload has started")
	var lastWriteAt time.Time
	load.Go(func() (err error) {
		lastWriteAt, err = w.runLogWriter(ctx, func(time.Duration) {})
		return ignoreFence(err)
	})

	measureNeighbors, err := createNeighbors(ctx, o, cluster)
	if err = cmp.Or(err, retry.Sleep(ctx, settleTime)); err != nil {
		return result, err
	}
	initialCount := w.readCount.Load()
	time.Sleep(baselineTime)
	result.ReadsPerSecond = float64(w.readCount.Load()-initialCount) / baselineTime.Seconds()
	if result.NeighborsBefore, err = measureNeighbors(time.Now().Add(neighborSetupTime)); err != nil {
		return result, err
	}
	var during *neighborLatency
	if result.CommandAt = time.Now(); o.neighborRate > 0 {
		result.CommandAt = result.CommandAt.Add(neighborSetupTime)
	}
	commandAt := result.CommandAt
	load.Go(func() (err error) {
		during, err = measureNeighbors(commandAt)
		return err
	})
	time.Sleep(time.Until(commandAt))
	if _, err := cluster.MoveVolumes(ctx, request, nil); err != nil {
		return result, err
	}
	err = load.Wait()
	result.LastWriteAt, result.NeighborsDuring = lastWriteAt, during
	return result, err
}

func ignoreFence(err error) error {
	if errors.Is(err, nbd.ErrDisconnected) || errors.As(err, new(nbd.ErrorCode)) {
		return nil
	}
	return err
}

func createFilledVolume(ctx context.Context, o options, cluster *client.Client, volumeIndex int) (w *workload, err error) {
	if name := o.getVolumeName(volumeIndex); o.isSynthetic && o.fillPartCount == 1 {
		err = fillSyntheticVolume(ctx, o, name)
	} else if !o.isSynthetic {
		_, err = cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: name, SizeBytes: o.sizeBytes})
	}
	if err == nil {
		w, err = attachWorkload(ctx, o, cluster, volumeIndex)
	}
	if err != nil || o.isSynthetic {
		return w, err
	}
	return w, runConcurrently((o.sizeBytes-1)/fillRequestSize+1, queueDepth, func(index uint64) error {
		offset := index * fillRequestSize
		return w.export.Write(ctx, block.Offset(offset), w.generateContent(block.Offset(offset), int(min(fillRequestSize, o.sizeBytes-offset))))
	})
}

// createNeighbors returns a function that runs an open-loop load on other volumes from startAt on.
func createNeighbors(ctx context.Context, o options, cluster *client.Client) (func(startAt time.Time) (*neighborLatency, error), error) {
	if o.neighborRate == 0 {
		return func(time.Time) (*neighborLatency, error) { return nil, nil }, nil
	}
	config := bench.Config{
		VolumeCount: 10, VolumeSize: 16 << 20, Shapes: []bench.Shape{bench.ShapeDatabase}, WriteRate: o.neighborRate, ReadRatio: 1,
		BurstFactor: 1, BurstPeriod: neighborTime, BurstLength: time.Second, Duration: neighborTime, Prefill: true, Seed: 1,
	}
	nodes, err := bench.ListLocalNodes(ctx, cluster)
	if err != nil {
		return nil, err
	}
	targets, err := bench.CreateVolumes(ctx, cluster, config, nodes, time.Hour)
	return func(startAt time.Time) (*neighborLatency, error) {
		config.StartAt = startAt
		result, err := bench.Run(ctx, config, targets, nil, io.Discard)
		return &neighborLatency{Commit: result.Commit.ComputePercentiles(), Read: result.Read.ComputePercentiles()}, cmp.Or(err, result.Err())
	}, err
}
