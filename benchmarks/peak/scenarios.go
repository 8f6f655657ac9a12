package main

import (
	"context"
	"syscall"
	"time"

	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	scenarioCapacity = "capacity"
	scenarioOverload = "overload"
	scenarioMove     = "move"
	// scenarioLimits has closed loops on one volume instead of a scheduled load.
	scenarioLimits = "limits"

	smallVolumeWriteRate = 200
	// A burst is the last second of its period.
	burstFactor, burstPeriodSeconds = 10, 10
)

// scenario is a load, and what happens beside it.
type scenario struct {
	// load is a multiple of the whole cluster's mean load. 0 selects one small volume on the first node.
	load float64
	// faultNodeCount is the number of nodes, from the last, that have no volumes.
	faultNodeCount int
	// storesData writes --data-mib first. expiresHistory collects garbage as fast as it is written.
	storesData, expiresHistory bool
	adjustConfig               func(*bench.Config)
	// disturb is called before the warm-up. The disturbance lasts from run.beginDisturbance until it returns.
	disturb func(*run, context.Context) error
}

var scenarios = map[string]scenario{
	"1x":     {load: 1},
	"2.5x":   {load: 2.5},
	"5x":     {load: 5},
	"10x":    {load: 10},
	"bursts": {load: 1, adjustConfig: func(c *bench.Config) { c.BurstFactor = burstFactor }},
	"step": {load: 1, disturb: (*run).waitForStep, adjustConfig: func(c *bench.Config) {
		c.Phases = []bench.Phase{{Factor: 1, Duration: computeDisturbanceDelay(c.Duration)}, {Factor: 10, Duration: c.Duration * 4 / 3}}
		c.Duration = bench.SumDurations(c.Phases)
	}},
	"capped":         {load: 2.5, disturb: (*run).capDisks},
	"before-fault":   {load: 10, faultNodeCount: 2},
	"kill":           {load: 10, faultNodeCount: 2, disturb: newSignalSender(syscall.SIGKILL)},
	"pause":          {load: 10, faultNodeCount: 2, disturb: newSignalSender(syscall.SIGSTOP)},
	scenarioLimits:   {},
	"small":          {},
	"bulk":           {disturb: (*run).runBulkWriters},
	"1x-stored":      {load: 1, faultNodeCount: 1, storesData: true},
	scenarioMove:     {load: 1, faultNodeCount: 1, storesData: true, disturb: (*run).moveData},
	"gc":             {load: 1, faultNodeCount: 1, storesData: true, disturb: (*run).collectGarbage},
	"scrub":          {load: 1, faultNodeCount: 1, storesData: true, disturb: (*run).scrubData},
	"repair":         {load: 1, faultNodeCount: 1, storesData: true, disturb: (*run).repairNode},
	scenarioCapacity: {expiresHistory: true, adjustConfig: func(c *bench.Config) { c.Warmup, c.Duration = c.Duration, 3*c.Duration }},
	scenarioOverload: {expiresHistory: true},
}

func computeDisturbanceDelay(duration time.Duration) time.Duration {
	return (duration / 4).Truncate(time.Second)
}

// countWritingNodes returns the number of nodes, from the first, that have volumes.
func (s scenario) countWritingNodes(o *options) int {
	if s.load == 0 {
		return 1
	}
	return o.getNodeCount() - s.faultNodeCount
}

// buildConfig returns the load of one machine that has volumes. All binaries of a round get the same schedule.
func (s scenario) buildConfig(o *options, round int) bench.Config {
	nodeShare := float64(o.getNodeCount())
	if o.isSeparate() {
		nodeShare /= float64(s.countWritingNodes(o))
	}
	config := bench.Config{
		VolumeCount: int(bench.VolumesPerNode * nodeShare), VolumeSize: 16 << 20, Shapes: bench.DefaultShapes,
		WriteRate: s.load * bench.WriteRatePerNode * nodeShare, ReadRatio: 0.25,
		BurstFactor: 1, BurstPeriod: burstPeriodSeconds * time.Second, BurstLength: time.Second,
		Warmup: o.warmup, Duration: o.duration, DrainTimeout: o.drainTimeout,
		Prefill: o.prefill && !o.isSeparate(), Seed: uint64(round*o.getNodeCount() + o.machineIndex),
	}
	if s.load == 0 {
		config.VolumeCount, config.Shapes, config.WriteRate, config.ReadRatio = 1, []bench.Shape{bench.ShapeRandom}, smallVolumeWriteRate, 0
	}
	if s.adjustConfig != nil {
		s.adjustConfig(&config)
	}
	return config
}
