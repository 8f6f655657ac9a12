package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	maxVolumeBlockCount = 1 << 20
	copiesPerBlock      = 3
	probeCount          = 3
	// At 1.3 billion copies, a restart of 10 s misses 13 writes in each of the 65,536 summary buckets. missedBlockCount gives 2.
	missedBlockCount = 1 << 17
	baselineDuration = 10 * time.Second
	// secondCrashDelay separates three crashes from the one that follows them.
	secondCrashDelay = 5 * time.Second
	minRetention     = 5 * time.Second
	checkedReadCount = 1000
	rowFormat        = "%-14v %8v %8v %8v %8v %8v %9v %9v %8v %9v %8v %7v %6v\n"
)

// agedCluster is a cluster with volumes of distinct blocks.
type agedCluster struct {
	*cluster
	probes probeSet
	// volumeBlockCounts has the size of each volume "fill-INDEX", whose tag is INDEX + 1.
	volumeBlockCounts []uint64
}

// event is measured from the start of run until the cluster is healthy.
type event struct {
	name         string
	prepare, run func(*agedCluster, context.Context) error
	// isIdle stops the probes.
	isIdle bool
}

var events = []event{
	{name: "baseline", run: func(_ *agedCluster, ctx context.Context) error { return retry.Sleep(ctx, baselineDuration) }},
	{name: "gc", prepare: (*agedCluster).createGarbage, run: runClusterCommand("gc")},
	{name: "gc-idle", prepare: (*agedCluster).createGarbage, run: runClusterCommand("gc"), isIdle: true},
	{name: "purge", prepare: (*agedCluster).purgeSmallVolume, run: runClusterCommand("gc")},
	{name: "restart", prepare: stopNodes(1, syscall.SIGTERM), run: startNodes(1)},
	{name: "crash", prepare: stopNodes(1, syscall.SIGKILL), run: startNodes(1)},
	{name: "missed-writes", prepare: (*agedCluster).missWrites, run: startNodes(1)},
	{name: "three-crashes", prepare: stopNodes(3, syscall.SIGKILL), run: startNodes(3)},
	{name: "fourth-crash", prepare: stopNodes(3, syscall.SIGKILL), run: (*agedCluster).crashDuringRecovery},
	{
		name: "all-crash",
		prepare: func(a *agedCluster, ctx context.Context) error {
			return a.stopLastNodes(ctx, a.nodeCount, syscall.SIGKILL)
		},
		run: func(a *agedCluster, ctx context.Context) error { return a.startLastNodes(ctx, a.nodeCount) },
	},
	{name: "status", run: runClusterCommand("status")},
	{name: "scrub", run: runClusterCommand("scrub")},
	{name: "empty-disk", prepare: (*agedCluster).emptyDisk, run: startNodes(1)},
}

func listEventNames() (names []string) {
	for _, e := range events {
		names = append(names, e.name)
	}
	return names
}

func runClusterCommand(name string) func(*agedCluster, context.Context) error {
	return func(a *agedCluster, ctx context.Context) error {
		return a.runCommand(ctx, nil, "cluster", name, "--timeout", "0")
	}
}

func stopNodes(count int, signal syscall.Signal) func(*agedCluster, context.Context) error {
	return func(a *agedCluster, ctx context.Context) error { return a.stopLastNodes(ctx, count, signal) }
}

func startNodes(count int) func(*agedCluster, context.Context) error {
	return func(a *agedCluster, ctx context.Context) error { return a.startLastNodes(ctx, count) }
}

func measureEvents(ctx context.Context, c *cluster, output io.Writer) error {
	a := &agedCluster{cluster: c, probes: probeSet{rate: c.probeRate}}
	for index := 0; index < probeCount && c.probeRate > 0; index++ {
		uri, err := c.createVolume(ctx, fmt.Sprint("probe-", index), probeBlockCount*block.Size, index)
		if err != nil {
			return err
		}
		a.probes.uris = append(a.probes.uris, uri)
	}
	if err := a.createClones(ctx); err != nil {
		return err
	}
	fmt.Fprintf(output, rowFormat, "event", "M copies", "seconds", "CPU s", "read MB", "wrote MB", "disk read", "disk wrote", "packs MB", "relocated", "peak MiB", "p99 ms", "errors")
	for _, millions := range c.millionsOfCopies {
		selected := []event{{name: "fill", isIdle: true, run: func(a *agedCluster, ctx context.Context) error { return a.fillVolumes(ctx, millions) }}}
		for _, name := range c.eventNames {
			selected = append(selected, events[slices.Index(listEventNames(), name)])
		}
		for _, e := range selected {
			if err := a.measureEvent(ctx, e, output); err != nil {
				return fmt.Errorf("event %s: %w", e.name, err)
			}
		}
		if err := a.checkVolumes(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (a *agedCluster) measureEvent(ctx context.Context, e event, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, a.eventTimeout)
	defer cancel()
	if !e.isIdle {
		defer a.probes.startProbes(ctx)()
	}
	if e.prepare != nil { // After the delay, a crash has unpublished writes.
		if err := errors.Join(retry.Sleep(ctx, time.Second), e.prepare(a, ctx)); err != nil {
			return err
		}
	}
	before, err := a.takeSample(ctx)
	if err != nil {
		return err
	}
	a.probes.resetResults()
	startTime := time.Now()
	if err := e.run(a, ctx); err != nil {
		return err
	}
	latencies, errorCount := a.probes.getResults()
	runEndTime := time.Now()
	endTime, err := a.waitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	if endTime.Sub(runEndTime) > pollInterval {
		latencies, errorCount = a.probes.getResults()
	}
	after, err := a.takeSample(ctx)
	if err != nil {
		return err
	}
	formatIncrease := func(name string, unit float64) string {
		return fmt.Sprintf("%.1f", after.sumIncrease(before, name)/unit)
	}
	fmt.Fprintf(output, rowFormat, e.name, fmt.Sprintf("%.2f", after.sumMetric(metricCopies)/float64(len(after))/1e6),
		fmt.Sprintf("%.1f", endTime.Sub(startTime).Seconds()), formatIncrease(bench.MetricCPUSeconds, 1),
		formatIncrease(metricReadBytes, megabyte), formatIncrease(metricWrittenBytes, megabyte),
		formatIncrease(metricDiskReadBytes, megabyte), formatIncrease(metricDiskWrittenBytes, megabyte), formatIncrease(metricPackWrites, megabyte),
		int64(after.sumIncrease(before, metricRelocatedCopies)), int(after.findPeakMemoryMiB()), fmt.Sprintf("%.1f", float64(latencies.P99)/1e3), errorCount)
	a.writeSelectedMetrics(output, before, after)
	return nil
}

// fillVolumes adds volumes until they give each node millionsOfCopies.
func (a *agedCluster) fillVolumes(ctx context.Context, millionsOfCopies float64) error {
	missingCount := int64(millionsOfCopies * 1e6 * float64(a.nodeCount) / copiesPerBlock)
	for _, count := range a.volumeBlockCounts {
		missingCount -= int64(count)
	}
	var fills errgroup.Group
	fills.SetLimit(a.nodeCount)
	volumeLimit := min(maxVolumeBlockCount, max(missingCount/int64(a.nodeCount), 1))
	for missingCount > 0 {
		index, count := len(a.volumeBlockCounts), uint64(min(missingCount, volumeLimit)+blocksPerWrite-1)/blocksPerWrite*blocksPerWrite
		a.volumeBlockCounts, missingCount = append(a.volumeBlockCounts, count), missingCount-int64(count)
		fills.Go(func() error {
			return a.writeVolume(ctx, fmt.Sprint("fill-", index), index%a.nodeCount, uint64(index+1), count)
		})
	}
	return fills.Wait()
}

// writeVolume leaves a new volume detached.
func (a *agedCluster) writeVolume(ctx context.Context, name string, nodeIndex int, tag, blockCount uint64) error {
	uri, err := a.createVolume(ctx, name, blockCount*block.Size, nodeIndex)
	if err != nil {
		return err
	}
	return a.useExport(ctx, name, uri, func(export *nbd.Client) error { return writeBlocks(ctx, export, tag, blockCount) })
}

func (a *agedCluster) checkVolumes(ctx context.Context) error {
	for index, blockCount := range a.volumeBlockCounts {
		name := fmt.Sprint("fill-", index)
		uri, err := a.attachVolume(ctx, name, 0)
		if err == nil {
			err = a.useExport(ctx, name, uri, func(export *nbd.Client) error {
				_, err := checkBlocks(ctx, export, uint64(index+1), blockCount, checkedReadCount)
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("check volume %s: %w", name, err)
		}
	}
	return nil
}

// createGarbage overwrites a small volume that keeps no history. Each fill has also left the replaced index pages in every pack.
func (a *agedCluster) createGarbage(ctx context.Context) error {
	name := fmt.Sprintf("overwritten-%x", rand.Uint32())
	uri, err := a.createVolume(ctx, name, blocksPerWrite*block.Size, 0, "--retention", minRetention.String())
	if err != nil {
		return err
	}
	return a.useExport(ctx, name, uri, func(export *nbd.Client) error {
		return errors.Join(writeBlocks(ctx, export, rand.Uint64(), blocksPerWrite), writeBlocks(ctx, export, rand.Uint64(), blocksPerWrite), retry.Sleep(ctx, minRetention))
	})
}

func (a *agedCluster) purgeSmallVolume(ctx context.Context) error {
	name := fmt.Sprintf("purged-%x", rand.Uint32())
	if err := a.writeVolume(ctx, name, 0, rand.Uint64(), blocksPerWrite); err != nil {
		return err
	}
	return errors.Join(a.runCommand(ctx, nil, "volume", "delete", name), a.runCommand(ctx, nil, "volume", "purge", name))
}

func (a *agedCluster) missWrites(ctx context.Context) error {
	if err := a.stopLastNodes(ctx, 1, syscall.SIGTERM); err != nil {
		return err
	}
	return a.writeVolume(ctx, fmt.Sprintf("missed-%x", rand.Uint32()), 0, rand.Uint64(), missedBlockCount)
}

func (a *agedCluster) crashDuringRecovery(ctx context.Context) error {
	if err := errors.Join(a.startLastNodes(ctx, 3), retry.Sleep(ctx, secondCrashDelay), a.stopLastNodes(ctx, 1, syscall.SIGKILL)); err != nil {
		return err
	}
	return a.startLastNodes(ctx, 1)
}

func (a *agedCluster) emptyDisk(ctx context.Context) error {
	nodes, err := a.listLastNodes(1)
	if err := errors.Join(err, a.stopLastNodes(ctx, 1, syscall.SIGKILL)); err != nil {
		return err
	}
	return os.RemoveAll(nodes[0].DataDirectory)
}
