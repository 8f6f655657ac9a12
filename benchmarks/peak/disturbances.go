package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/devcluster"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const bulkVolumeSize = 64 << 20

// beginDisturbance waits until a quarter of --duration is measured, and records the time.
func (r *run) beginDisturbance(ctx context.Context) error {
	err := retry.Sleep(ctx, time.Until(r.measurementStart.Add(computeDisturbanceDelay(r.duration))))
	r.record.Disturbance = &interval{Start: time.Since(r.measurementStart)}
	return err
}

func (r *run) waitForStep(ctx context.Context) error {
	return errors.Join(r.beginDisturbance(ctx), retry.Sleep(ctx, time.Until(r.getMeasurementEnd())))
}

// newSignalSender returns a disturbance whose nodes stay down for the rest of the run.
func newSignalSender(signal syscall.Signal) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) error {
		if err := r.beginDisturbance(ctx); err != nil {
			return err
		}
		for _, node := range r.otherNodes {
			if err := syscall.Kill(node.PID, signal); err != nil {
				return fmt.Errorf("signal node %s: %w", node.Name, err)
			}
		}
		return retry.Sleep(ctx, time.Until(r.getMeasurementEnd()))
	}
}

func (r *run) capDisks(ctx context.Context) (err error) {
	if err := r.beginDisturbance(ctx); err != nil {
		return err
	}
	for _, node := range r.writingNodes {
		if r.diskCapMiB == 0 {
			break
		}
		removeCap, capErr := capDisk(node.PID, node.DataDirectory, r.diskCapMiB<<20)
		if capErr != nil {
			return fmt.Errorf("cap the disk of node %s, which needs a block device and a writable cgroup: %w", node.Name, capErr)
		}
		defer func() { err = errors.Join(err, removeCap()) }()
	}
	return retry.Sleep(ctx, r.duration*25/60)
}

func (r *run) runBulkWriters(ctx context.Context) error {
	if len(r.writingNodes) == 0 {
		return nil
	}
	targets, err := r.createVolumes(ctx, r.bulkWriterCount, bulkVolumeSize, time.Hour)
	if err != nil {
		return err
	}
	if err := retry.Sleep(ctx, time.Until(r.measurementStart)); err != nil {
		return err
	}
	r.record.Disturbance = &interval{Start: time.Since(r.measurementStart)}
	writtenBytes, err := bench.RunBulkWriters(ctx, targets, bulkVolumeSize, r.getMeasurementEnd())
	r.record.BulkBytesPerSecond = float64(writtenBytes) / (r.config.Duration - r.record.Disturbance.Start).Seconds()
	return err
}

func (r *run) moveData(ctx context.Context) error {
	request := &varvev1.PrepareMoveRequest{Peer: destinationCluster, WarmTime: durationpb.New(r.duration / 3)}
	for _, volume := range r.dataVolumes {
		request.Names = append(request.Names, volume.Name)
	}
	if err := r.beginDisturbance(ctx); err != nil {
		return err
	}
	moves, err := r.cluster.MoveVolumes(ctx, request, nil)
	if err == nil {
		_, err = r.cluster.WaitForMoves(ctx, moves, client.IsHydrated, nil)
	}
	return err
}

// collectGarbage deletes half of the stored data, so that the collection must relocate the other half.
func (r *run) collectGarbage(ctx context.Context) error {
	if err := bench.DeleteVolumes(ctx, r.cluster, r.dataVolumes[:len(r.dataVolumes)/2]); err != nil || r.machineIndex > 0 {
		return err
	}
	if err := errors.Join(retry.Sleep(ctx, volume.MinRetention+time.Second), r.beginDisturbance(ctx)); err != nil {
		return err
	}
	response, err := r.cluster.CollectGarbage(ctx, &varvev1.CollectGarbageRequest{})
	if err == nil && response.FreedBytes < r.dataMiB<<20 {
		return fmt.Errorf("the collection did not free the deleted volumes: %v", response)
	}
	return err
}

func (r *run) scrubData(ctx context.Context) error {
	if r.machineIndex > 0 {
		return nil
	}
	if err := r.beginDisturbance(ctx); err != nil {
		return err
	}
	response, err := r.cluster.Scrub(ctx, &varvev1.ScrubRequest{})
	if err == nil && (response.CheckedBlockCount == 0 || len(response.Problems) > 0) {
		return fmt.Errorf("the scrub checked no block or found problems: %v", response)
	}
	return err
}

// repairNode restarts the last node with an empty disk. The deletion and the node's start precede
// the disturbance, because they would not use the disks of other machines.
func (r *run) repairNode(ctx context.Context) error {
	if len(r.otherNodes) == 0 {
		return nil
	}
	node := r.otherNodes[0]
	if err := retry.Sleep(ctx, time.Until(r.measurementStart.Add(computeDisturbanceDelay(r.duration)))); err != nil {
		return err
	}
	if err := r.environment.KillNode(ctx, node.Name); err != nil {
		return err
	}
	if err := os.RemoveAll(node.DataDirectory); err != nil {
		return err
	}
	if err := r.environment.StartNode(ctx, node.Name, devcluster.Launcher{Executable: r.binaryPath}); err != nil {
		return err
	}
	if err := r.beginDisturbance(ctx); err != nil {
		return err
	}
	return r.waitUntilHealthy(ctx)
}
