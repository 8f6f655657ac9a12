package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	firstCapacityLoad = 8
	// The last parts of a time slot on separate machines.
	verificationTime, teardownTime = 10 * time.Second, 5 * time.Second
)

// series orders the runs: by round, then by scenario, then by binary.
type series struct {
	*options
	progress io.Writer
	nextSlot time.Time
	records  []record
}

func (s *series) runRounds(ctx context.Context) error {
	for round := 1; round <= s.roundCount; round++ {
		for _, name := range s.listScenarioNames() {
			for binaryIndex := range s.binaries {
				if err := s.runScenario(ctx, name, binaryIndex, round); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (s *series) runScenario(ctx context.Context, name string, binaryIndex, round int) (err error) {
	selected := s.binaries[binaryIndex]
	runLoad := func(load float64) (isHeld bool, err error) {
		outcome := s.executeRun(ctx, runKey{Scenario: name, Binary: selected.name, Round: round, Load: load}, selected.path)
		s.records = append(s.records, outcome)
		fmt.Fprintln(s.progress, outcome.summarizeRun())
		return outcome.isHeld(), errors.Join(ctx.Err(), outcome.saveFile(s.outputDirectory))
	}
	loads := []float64{scenarios[name].load}
	switch {
	case name == scenarioCapacity && len(s.capacityLoads) == 0:
		_, err = bench.SearchCapacity(firstCapacityLoad, runLoad)
		return err
	case name == scenarioCapacity:
		loads = s.capacityLoads
	case name == scenarioOverload && len(s.capacities) > 0:
		loads[0] = 2 * s.capacities[binaryIndex]
	case name == scenarioOverload:
		capacity, exists := findRecord(s.records, scenarioCapacity, selected.name, round)
		if !exists {
			fmt.Fprintf(s.progress, "%s held no load in round %d, so it has no overload run\n", selected.name, round)
			return nil
		}
		loads[0] = 2 * capacity.Load
	}
	for _, load := range loads {
		if _, err := runLoad(load); err != nil {
			return err
		}
	}
	return nil
}

func (s *series) executeRun(ctx context.Context, key runKey, binaryPath string) record {
	r := &run{options: s.options, scenario: scenarios[key.Scenario], binaryPath: binaryPath}
	r.load = key.Load
	r.config = r.buildConfig(s.options, key.Round)
	r.record = record{runKey: key, Sequence: len(s.records), MachineIndex: s.machineIndex, MachineCount: max(len(s.addresses), 1), NodeCount: s.getNodeCount(), P99Limit: s.p99Limit}
	var err error
	if s.isSeparate() {
		err = s.waitForSlot(ctx, r)
	}
	if err == nil {
		err = r.runOnNewCluster(ctx)
	}
	// A capacity trial may exceed the capacity by any amount.
	isExpected := key.Scenario == scenarioCapacity && errors.Is(err, bench.ErrOverloaded)
	if err != nil && !isExpected {
		r.record.Error = err.Error()
	}
	return r.record
}

// waitForSlot gives r the next time slot, and waits for its start.
func (s *series) waitForSlot(ctx context.Context, r *run) error {
	slotStart, setupTime, loadTime := s.nextSlot, s.setupTime, r.config.Warmup+r.config.Duration
	if r.storesData {
		setupTime *= 3
	}
	if r.record.Scenario == scenarioOverload {
		loadTime *= 3
	}
	r.config.StartAt = slotStart.Add(setupTime)
	r.slotEnd = r.config.StartAt.Add(loadTime + s.drainTimeout + verificationTime)
	s.nextSlot = r.slotEnd.Add(teardownTime)
	fmt.Fprintf(s.progress, "%s: measures from Unix time %d, ends at %d\n", r.record.runKey, r.config.StartAt.Add(r.config.Warmup).Unix(), s.nextSlot.Unix())
	return retry.Sleep(ctx, time.Until(slotStart))
}
