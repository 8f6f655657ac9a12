package main

import (
	"context"
	"errors"
	"fmt"
	"io"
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
	// A cycle starts when one block in garbageDivisor is garbage.
	garbageDivisor = 25
	// The events from firstOptionalEvent on need further flags or leave fewer nodes, so they run only on request.
	firstOptionalEvent = "commands"
	fillEvent          = "fill"
	rowFormat          = "%-18v %8v %8v %8v %8v %8v %9v %10v %8v %9v %8v %7v %7v %6v\n"
)

// agedCluster is a cluster with volumes of distinct blocks.
type agedCluster struct {
	*cluster
	probes probeSet
	// volumeBlockCounts has the size of each volume "fill-INDEX", whose tag is INDEX + 1.
	volumeBlockCounts []uint64
	// scrubResult belongs to the scrub of the last startScrubCount.
	scrubResult chan error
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
	{name: "missed-sweep", prepare: (*agedCluster).missSweep, run: startNodes(1)},
	{name: "fourth-crash", prepare: stopNodes(3, syscall.SIGKILL), run: (*agedCluster).crashDuringRecovery},
	{name: "all-crash", prepare: (*agedCluster).crashAllNodes, run: (*agedCluster).startAllNodes},
	{name: "status", run: runClusterCommand("status")},
	{name: "scrub", run: runClusterCommand("scrub")},
	{name: "scrub-count", prepare: (*agedCluster).startScrubCount, run: func(a *agedCluster, _ context.Context) error { return <-a.scrubResult }},
	{name: "empty-disk", prepare: (*agedCluster).emptyDisk, run: startNodes(1)},
	{name: firstOptionalEvent, run: (*agedCluster).runSimultaneousCommands},
	{name: "lost-node", prepare: (*agedCluster).emptyDisk, run: func(a *agedCluster, ctx context.Context) error { return a.removeLastNodes(ctx, 1) }},
	{name: "all-crash-one-lost", prepare: (*agedCluster).crashAllNodes, run: (*agedCluster).startAllButDestroyedNode},
	{name: "lost-zone", run: (*agedCluster).loseZone},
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

// startScrubCount starts a scrub, and returns when it has verified the packs and begins to count copies.
func (a *agedCluster) startScrubCount(ctx context.Context) error {
	before, err := a.takeSample(ctx)
	result := make(chan error, 1)
	a.scrubResult = result
	go func() { result <- runClusterCommand("scrub")(a, ctx) }()
	for current := before; err == nil && len(result) == 0 && current.sumIncrease(before, metricCheckedCopies) == 0; {
		if err = retry.Sleep(ctx, pollInterval); err == nil {
			current, err = a.takeSample(ctx)
		}
	}
	return err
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
	if err := errors.Join(a.createClones(ctx), a.findFilledVolumes(ctx)); err != nil {
		return err
	}
	fmt.Fprintf(output, rowFormat, "event", "M copies", "seconds", "CPU s", "read MB", "wrote MB", "disk read", "disk wrote", "packs MB", "relocated", "peak MiB", "p50 ms", "p99 ms", "errors")
	for _, millions := range c.millionsOfCopies {
		selected := []event{{name: fillEvent, isIdle: true, run: func(a *agedCluster, ctx context.Context) error { return a.fillVolumes(ctx, millions) }}}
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
	if a.evictsIndexes && e.name != fillEvent {
		go a.evictIndexes(ctx)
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
		int64(after.sumIncrease(before, metricRelocatedCopies)), int(after.findPeakMemoryMiB()),
		fmt.Sprintf("%.2f", float64(latencies.P50)/1e3), fmt.Sprintf("%.2f", float64(latencies.P99)/1e3), errorCount)
	a.writeSelectedMetrics(output, before, after)
	return nil
}

// findFilledVolumes reads the sizes of the volumes that an earlier run has left.
func (a *agedCluster) findFilledVolumes(ctx context.Context) error {
	for a.keptDirectory != "" {
		var volume struct {
			SizeBytes uint64 `json:"size_bytes"`
		}
		if a.runCommand(ctx, &volume, "volume", "show", fmt.Sprint("fill-", len(a.volumeBlockCounts))) != nil {
			break
		}
		a.volumeBlockCounts = append(a.volumeBlockCounts, volume.SizeBytes/block.Size)
	}
	return ctx.Err()
}

func (a *agedCluster) countFilledBlocks() (total uint64) {
	for _, count := range a.volumeBlockCounts {
		total += count
	}
	return total
}

// fillVolumes adds volumes until they give each node millionsOfCopies.
func (a *agedCluster) fillVolumes(ctx context.Context, millionsOfCopies float64) error {
	missingCount := int64(millionsOfCopies*1e6*float64(a.nodeCount)/copiesPerBlock) - int64(a.countFilledBlocks())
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
func (a *agedCluster) writeVolume(ctx context.Context, name string, nodeIndex int, tag, blockCount uint64, flags ...string) error {
	uri, err := a.createVolume(ctx, name, blockCount*block.Size, nodeIndex, flags...)
	if err != nil {
		return err
	}
	return a.useExport(ctx, name, uri, func(export *nbd.Client) error { return a.writeBlocks(ctx, export, tag, blockCount) })
}

func (a *agedCluster) checkVolumes(ctx context.Context) error {
	for index, blockCount := range a.volumeBlockCounts {
		name := fmt.Sprint("fill-", index)
		uri, err := a.attachVolume(ctx, name, 0)
		if err == nil {
			err = a.useExport(ctx, name, uri, func(export *nbd.Client) error {
				_, err := a.checkBlocks(ctx, export, uint64(index+1), blockCount, checkedReadCount)
				return err
			})
		}
		if err != nil {
			return fmt.Errorf("check volume %s: %w", name, err)
		}
	}
	return nil
}
