package main

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
	"github.com/varve-storage/varve/internal/tools/devcluster"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// disturbanceTimeout limits background work that continues after the load and the drain timeout.
const disturbanceTimeout = 5 * time.Minute

// run is this machine's share of one scenario on one cluster.
type run struct {
	*options
	scenario
	binaryPath string
	config     bench.Config
	slotEnd    time.Time // zero on one machine
	record     record

	environment              *devcluster.Environment
	cluster                  *client.Client
	writingNodes, otherNodes []devcluster.NodeStatus // of this machine
	dataVolumes              []bench.Target
	measurementStart         time.Time
}

func (r *run) measureScenario(ctx context.Context) error {
	if r.record.Scenario == scenarioLimits && len(r.writingNodes) > 0 {
		return r.measureLimits(ctx)
	}
	if r.storesData && len(r.writingNodes) > 0 {
		if err := r.storeData(ctx); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	r.config.OnSchedule = func(measurementStart time.Time) {
		r.measurementStart = measurementStart
		group.Go(func() error { return r.measureProcessorUsage(ctx) })
		if r.savesProfiles && len(r.writingNodes) > 0 {
			group.Go(func() error { return r.saveProfile(ctx, r.writingNodes[0]) })
		}
		if r.disturb != nil {
			group.Go(func() error { return r.runDisturbance(ctx) })
		}
	}
	if len(r.writingNodes) == 0 {
		r.config.OnSchedule(r.config.StartAt.Add(r.config.Warmup))
	} else {
		group.Go(func() error { return r.generateLoad(ctx) })
	}
	return group.Wait()
}

func (r *run) runDisturbance(ctx context.Context) error {
	ctx, cancel := context.WithDeadlineCause(ctx, r.getMeasurementEnd().Add(r.drainTimeout+disturbanceTimeout), errors.New("the background work did not complete"))
	defer cancel()
	err := r.disturb(r, ctx)
	if r.record.Disturbance != nil {
		r.record.Disturbance.End = time.Since(r.measurementStart)
	}
	return err
}

func (r *run) generateLoad(ctx context.Context) error {
	retention := time.Hour
	if r.expiresHistory {
		retention = max((r.duration / 2).Truncate(time.Second), volume.MinRetention)
	}
	targets, err := r.createVolumes(ctx, r.config.VolumeCount, r.config.VolumeSize, retention)
	if err != nil {
		return err
	}
	runLoad := func() (bench.Result, error) {
		return bench.Run(ctx, r.config, targets, newSampler(r.listNodes()), io.Discard)
	}
	var result bench.Result
	if r.expiresHistory && r.machineIndex == 0 {
		result, err = bench.RunWithCollections(ctx, r.cluster, retention, runLoad)
	} else {
		result, err = runLoad()
	}
	if err != nil {
		return err
	}
	r.record.Result = &result
	return result.Err()
}

// storeData fills two volumes per node at the same time, so that their blocks share pack files.
func (r *run) storeData(ctx context.Context) (err error) {
	size := r.dataMiB << 20 / 2
	if r.dataVolumes, err = r.createVolumes(ctx, 2*len(r.writingNodes), size, volume.MinRetention); err != nil {
		return err
	}
	_, err = bench.RunBulkWriters(ctx, r.dataVolumes, size, time.Time{})
	return err
}

func (r *run) createVolumes(ctx context.Context, count int, size uint64, retention time.Duration) ([]bench.Target, error) {
	var nodes []string
	for _, node := range r.writingNodes {
		nodes = append(nodes, string(node.Name))
	}
	return bench.CreateVolumes(ctx, r.cluster, bench.Config{VolumeCount: count, VolumeSize: size}, nodes, retention)
}

func (r *run) listNodes() []devcluster.NodeStatus { return slices.Concat(r.writingNodes, r.otherNodes) }

func (r *run) getMeasurementEnd() time.Time { return r.measurementStart.Add(r.config.Duration) }
