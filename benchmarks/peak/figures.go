package main

import (
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/tools/bench"
)

// firstBinary, as a reference, is the same scenario with the first binary.
const firstBinary = "first binary"

// measure reads one number from a run. It is NaN if the run did not measure it.
type measure struct {
	name string
	read func(record) float64
}

// figure is one line of the report. A row is all figures of one scenario.
type figure struct {
	scenario string
	measure  measure
	// reference is empty, firstBinary, or another scenario with the same binary.
	reference string
	// The goals bound the ratio to the reference or, without a reference, the value. 0 is no goal.
	maximum, separateMaximum, minimum float64
}

var (
	commitP50     = newCommitMeasure("commit p50 ms", func(p bench.Percentiles) uint64 { return p.P50 })
	commitP99     = newCommitMeasure("commit p99 ms", func(p bench.Percentiles) uint64 { return p.P99 })
	longestCommit = newCommitMeasure("longest commit ms", func(p bench.Percentiles) uint64 { return p.Max })
	cpuPerWrite   = newCostMeasure("CPU µs per write", func(c bench.Cost) float64 { return c.CPUMicrosecondsPerWrite })
	drainTime     = newCostMeasure("seconds to drain", func(c bench.Cost) float64 { return float64(c.DrainSeconds) })
	diskBytes     = newCostMeasure("disk bytes per byte", func(c bench.Cost) float64 {
		if c.DiskBytesPerByte == 0 { // tmpfs
			return math.NaN()
		}
		return c.DiskBytesPerByte
	})
	completionTime = measure{"seconds to complete", func(r record) float64 {
		if r.Disturbance == nil { // Another machine has recorded it.
			return math.NaN()
		}
		return (r.Disturbance.End - r.Disturbance.Start).Seconds()
	}}
	bulkRate     = measure{"bulk writers' MiB/s", func(r record) float64 { return r.BulkBytesPerSecond / (1 << 20) }}
	cpuUnderLoad = measure{"CPU µs per write, undrained", func(r record) float64 { return r.Result.CPUMicrosecondsPerWrite }}
	writeRate    = measure{"writes/s", func(r record) float64 { return r.Result.WritesPerSecond }}
	servedShare  = measure{"served share of capacity", func(r record) float64 {
		return r.Result.WritesPerSecond / (r.Load / 2 * bench.WriteRatePerNode * float64(r.NodeCount))
	}}
	lowRateP99 = measure{"low-rate volumes' p99 ms", func(r record) float64 { return float64(r.Result.LowRateCommit.ComputePercentiles().P99) / 1000 }}
)

// conditions are reported for every scenario, because they can explain a p99.
var conditions = []measure{
	{"cores busy, %", func(r record) float64 { return 100 * r.Processors.Busy }},
	{"steal time, %", func(r record) float64 { return 100 * r.Processors.Steal }},
}

var figures = []figure{
	{scenario: "1x", measure: commitP50, reference: firstBinary},
	{scenario: "1x", measure: commitP99, reference: firstBinary},
	{scenario: "1x", measure: cpuUnderLoad, reference: firstBinary},
	{scenario: "1x", measure: cpuPerWrite, reference: firstBinary, maximum: 0.5},
	{scenario: "1x", measure: diskBytes, maximum: 6.5},
	{scenario: "5x", measure: commitP50, reference: firstBinary, maximum: 1.0 / 3},
	{scenario: "5x", measure: commitP99, reference: firstBinary, maximum: 0.25},
	{scenario: "10x", measure: commitP50, reference: firstBinary},
	{scenario: "10x", measure: commitP99, reference: "1x", maximum: 2},
	{scenario: "10x", measure: cpuUnderLoad, reference: firstBinary},
	{scenario: "10x", measure: cpuPerWrite, reference: firstBinary, maximum: 0.5},
	{scenario: "10x", measure: diskBytes, maximum: 5.5},
	{scenario: "10x", measure: drainTime},
	{scenario: "bursts", measure: commitP99, reference: "1x", maximum: 2},
	{scenario: "bursts", measure: measure{"disk bytes per byte in a burst", computeBurstDiskBytes}, maximum: 3.5},
	{scenario: "step", measure: commitP99, reference: "1x", maximum: 3},
	{scenario: "step", measure: drainTime},
	{scenario: "capped", measure: commitP99, reference: "2.5x", maximum: 3},
	{scenario: "capped", measure: drainTime},
	{scenario: "kill", measure: commitP99, reference: "before-fault", maximum: 1.5},
	{scenario: "kill", measure: longestCommit, maximum: 25, separateMaximum: 100},
	{scenario: "pause", measure: commitP99, reference: "before-fault", maximum: 1.5},
	{scenario: "pause", measure: longestCommit, maximum: 25, separateMaximum: 100},
	{scenario: "small", measure: commitP99, reference: firstBinary},
	{scenario: "bulk", measure: commitP99, reference: "small", maximum: 2},
	{scenario: "bulk", measure: bulkRate, minimum: 100},
	newStageFigure(stageCommit, "p50 µs", stageResult.getP50),
	newStageFigure(stageCommit, "p99 µs", stageResult.getP99),
	newStageFigure(stageDeepWrites, "per s", stageResult.computeRate),
	newStageFigure(stageDeepWrites, "CPU µs", stageResult.computeCPUMicroseconds),
	newStageFigure(stageBulk, "MiB/s", stageResult.computeRate),
	newStageFigure(stageBulk, "CPU µs", stageResult.computeCPUMicroseconds),
	newStageFigure(stageRead, "p50 µs", stageResult.getP50),
	newStageFigure(stageRead, "p99 µs", stageResult.getP99),
	newStageFigure(stageDeepReads, "per s", stageResult.computeRate),
	newStageFigure(stageDeepReads, "CPU µs", stageResult.computeCPUMicroseconds),
	newStageFigure(stageScan, "MiB/s", stageResult.computeRate),
	newStageFigure(stageCacheHit, "p50 µs", stageResult.getP50),
	{scenario: scenarioMove, measure: commitP99, reference: "1x-stored", maximum: 1.2},
	{scenario: scenarioMove, measure: completionTime, reference: firstBinary},
	{scenario: "gc", measure: commitP99, reference: "1x-stored", maximum: 1.2},
	{scenario: "gc", measure: completionTime, reference: firstBinary},
	{scenario: "scrub", measure: commitP99, reference: "1x-stored", maximum: 1.2},
	{scenario: "scrub", measure: completionTime, reference: firstBinary},
	{scenario: "repair", measure: commitP99, reference: "1x-stored", maximum: 1.2},
	{scenario: "repair", measure: completionTime, reference: firstBinary},
	{scenario: scenarioCapacity, measure: writeRate, reference: firstBinary, minimum: 2},
	{scenario: scenarioOverload, measure: servedShare, minimum: 0.9},
	{scenario: scenarioOverload, measure: lowRateP99, reference: "1x", maximum: 3},
}

func newCommitMeasure(name string, selectMicroseconds func(bench.Percentiles) uint64) measure {
	return measure{name, func(r record) float64 {
		if commits := r.computeCommits(); commits.Count > 0 {
			return float64(selectMicroseconds(commits)) / 1000
		}
		return math.NaN()
	}}
}

// newCostMeasure returns a measure that is infinite if the backlog did not drain.
func newCostMeasure(name string, selectValue func(bench.Cost) float64) measure {
	return measure{name, func(r record) float64 {
		switch {
		case len(r.Result.NodeUsage) == 0:
			return math.NaN()
		case !r.Result.Cost.IsDrained:
			return math.Inf(1)
		}
		return selectValue(r.Result.Cost)
	}}
}

func computeBurstDiskBytes(r record) float64 {
	secondCount, diskBytes := int(r.Result.WarmupSeconds+r.Result.DurationSeconds), 0.0
	for _, usage := range r.Result.NodeUsage {
		for end := burstPeriodSeconds; end <= min(secondCount, len(usage.DiskBytes)-1); end += burstPeriodSeconds {
			diskBytes += usage.DiskBytes[end] - usage.DiskBytes[end-1]
		}
	}
	if diskBytes == 0 {
		return math.NaN()
	}
	burstCount := secondCount / burstPeriodSeconds
	burstShare := float64(burstFactor*burstCount) / float64(secondCount+(burstFactor-1)*burstCount)
	return diskBytes / (burstShare * float64(r.Result.AllWrites.BlockCount) * block.Size)
}

func appendDistinct[T comparable](list []T, item T) []T {
	if slices.Contains(list, item) {
		return list
	}
	return append(list, item)
}

func listRowNames() (names []string) {
	for _, f := range figures {
		names = appendDistinct(names, f.scenario)
	}
	return names
}

// listScenarioNames returns the scenarios of the selected rows, each after those that it depends on.
func (o *options) listScenarioNames() (names []string) {
	for _, f := range figures {
		if len(o.rows) > 0 && !slices.Contains(o.rows, f.scenario) {
			continue
		}
		if _, isScenario := scenarios[f.reference]; isScenario && o.measuresReferences {
			names = appendDistinct(names, f.reference)
		}
		if f.scenario == scenarioOverload && len(o.capacities) == 0 {
			names = appendDistinct(names, scenarioCapacity)
		}
		names = appendDistinct(names, f.scenario)
	}
	return names
}
