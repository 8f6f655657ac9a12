package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const blocksPerMiB = 1 << 20 / block.Size

// The stages of scenarioLimits.
const (
	stageBulk       = "1 MiB writes"
	stageCommit     = "write at depth 1"
	stageDeepWrites = "writes at depth 128"
	stageScan       = "cold scan"
	stageRead       = "cold read at depth 1"
	stageDeepReads  = "cold reads at depth 32"
	stageCacheHit   = "cache hit"
)

// limitStages run in this order on one volume. The reads precede the small writes, so that they find a flat image.
var limitStages = []struct {
	name string
	load bench.ClosedLoad
}{
	{stageBulk, bench.ClosedLoad{IsSequential: true, RequestBlocks: blocksPerMiB, QueueDepth: 8}},
	{stageScan, bench.ClosedLoad{IsRead: true, IsSequential: true, RequestBlocks: blocksPerMiB, QueueDepth: 8}},
	{stageRead, bench.ClosedLoad{IsRead: true, RequestBlocks: 1, QueueDepth: 1}},
	{stageDeepReads, bench.ClosedLoad{IsRead: true, RequestBlocks: 1, QueueDepth: 32}},
	{stageCacheHit, bench.ClosedLoad{IsRead: true, RequestBlocks: 1, QueueDepth: 1, RepeatedBlocks: blocksPerMiB}},
	{stageCommit, bench.ClosedLoad{RequestBlocks: 1, QueueDepth: 1}},
	{stageDeepWrites, bench.ClosedLoad{RequestBlocks: 1, QueueDepth: 128}},
}

// stageResult has the CPU time of all nodes, which for writes includes their destage.
type stageResult struct {
	bench.ClosedResult
	CPUSeconds float64 `json:"cpu_seconds"`
}

// measureLimits runs each stage for at most a quarter of --duration. The first fills the volume in any case.
func (r *run) measureLimits(ctx context.Context) error {
	size := 2 * r.dataMiB << 20
	targets, err := r.createVolumes(ctx, 1, size, time.Hour)
	if err != nil {
		return err
	}
	loop, err := bench.ConnectClosedLoop(ctx, targets[0], size)
	if err != nil {
		return err
	}
	r.record.Stages = map[string]stageResult{}
	for index, stage := range limitStages {
		if index > 0 {
			stage.load.Duration = r.duration / 4
		}
		if r.record.Stages[stage.name], err = r.measureStage(ctx, loop, targets[0].Name, stage.load); err != nil {
			return fmt.Errorf("%s: %w", stage.name, err)
		}
	}
	return loop.VerifyVolume(ctx)
}

func (r *run) measureStage(ctx context.Context, loop bench.ClosedLoop, volumeName string, load bench.ClosedLoad) (result stageResult, err error) {
	if load.IsRead {
		if err := r.evictPacks(); err != nil {
			return result, err
		}
	}
	initialSeconds, err := r.readCPUSeconds(ctx)
	if err != nil {
		return result, err
	}
	if result.ClosedResult, err = loop.RunLoad(ctx, load); err == nil && !load.IsRead {
		// A snapshot waits for the destage of all earlier writes.
		_, err = r.cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: volumeName, Name: fmt.Sprint("stage-", len(r.record.Stages))})
	}
	finalSeconds, sampleErr := r.readCPUSeconds(ctx)
	result.CPUSeconds = finalSeconds - initialSeconds
	return result, errors.Join(err, sampleErr)
}

func (r *run) readCPUSeconds(ctx context.Context) (seconds float64, err error) {
	samples, err := newSampler(r.listNodes())(ctx)
	for _, metrics := range samples {
		seconds += metrics[bench.MetricCPUSeconds]
	}
	return seconds, err
}

// evictPacks drops the pool's blocks from the page cache. The indexes stay cached.
func (r *run) evictPacks() (err error) {
	for _, node := range r.listNodes() {
		err = errors.Join(err, filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && filepath.Ext(path) == ".pack" {
				err = evictFile(path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	return err
}

func evictFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
}

// newStageFigure compares a value of a stage with the first binary.
func newStageFigure(stage, unit string, selectValue func(stageResult) float64) figure {
	return figure{scenario: scenarioLimits, reference: firstBinary, measure: measure{stage + ": " + unit, func(r record) float64 {
		if result, exists := r.Stages[stage]; exists {
			return selectValue(result)
		}
		return math.NaN()
	}}}
}

func (s stageResult) getP50() float64 { return float64(s.Latency.P50) }

func (s stageResult) getP99() float64 { return float64(s.Latency.P99) }

func (s stageResult) computeRate() float64 { return float64(s.Latency.Count) / s.Seconds }

func (s stageResult) computeCPUMicroseconds() float64 {
	return 1e6 * s.CPUSeconds / float64(s.Latency.Count)
}
