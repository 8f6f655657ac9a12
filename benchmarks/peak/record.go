package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/tools/bench"
)

const recordSuffix = ".run.json"

// runKey is equal in the records of all machines of a run.
type runKey struct {
	Scenario string  `json:"scenario"`
	Binary   string  `json:"binary"`
	Round    int     `json:"round"`
	Load     float64 `json:"load"`
}

func (k runKey) String() string {
	if scenarios[k.Scenario].expiresHistory {
		return fmt.Sprintf("%s-%.2fx-%s-round%d", k.Scenario, k.Load, k.Binary, k.Round)
	}
	return fmt.Sprintf("%s-%s-round%d", k.Scenario, k.Binary, k.Round)
}

// interval counts from the start of the measurement.
type interval struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// record is the outcome of a run on one machine or, after mergeMachines, on all.
type record struct {
	runKey
	Sequence           int           `json:"sequence"`
	MachineIndex       int           `json:"machine_index"`
	MachineCount       int           `json:"machine_count"`
	NodeCount          int           `json:"node_count"`
	P99Limit           time.Duration `json:"p99_limit_ns"`
	Error              string        `json:"error,omitempty"`
	Disturbance        *interval     `json:"disturbance,omitempty"`
	BulkBytesPerSecond float64       `json:"bulk_bytes_per_second,omitempty"`
	// Processors has the highest values among the machines.
	Processors processorUsage `json:"processors"`
	// Stages replaces Result in scenarioLimits.
	Stages map[string]stageResult `json:"stages,omitempty"`
	// Result is nil for a machine without volumes, and for a load that did not complete.
	Result *bench.Result `json:"result,omitempty"`
}

// computeCommits covers the seconds of the disturbance, or the whole run if it has none.
func (r record) computeCommits() bench.Percentiles {
	if r.Disturbance == nil {
		return r.Result.Commit.ComputePercentiles()
	}
	return r.Result.Timeline.MergeInterval(r.Disturbance.Start, r.Disturbance.End).ComputePercentiles()
}

func (r record) isValid() bool { return r.Error == "" && (r.Result != nil || r.Stages != nil) }

func (r record) isHeld() bool {
	return r.isValid() && r.Result != nil && len(r.Result.ListCapacityViolations(r.P99Limit)) == 0
}

func (r record) summarizeRun() string {
	if !r.isValid() {
		return fmt.Sprintf("%s: %s", r.runKey, cmp.Or(r.Error, "this machine has no volumes, or their load was not served"))
	}
	if r.Result == nil {
		return fmt.Sprintf("%s: %d stages", r.runKey, len(r.Stages))
	}
	commits := r.computeCommits()
	parts := []string{fmt.Sprintf("%s: %d commits, p50 %d µs, p99 %d µs, longest %d µs", r.runKey, commits.Count, commits.P50, commits.P99, commits.Max)}
	if len(r.Result.NodeUsage) > 0 {
		parts = append(parts, r.Result.Cost.String())
	}
	if r.Scenario == scenarioCapacity {
		parts = slices.Concat(parts, r.Result.ListCapacityViolations(r.P99Limit), r.Result.Warnings)
	}
	return strings.Join(parts, "; ")
}

func (r record) saveFile(directory string) error {
	content, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return saveOutput(directory, fmt.Sprintf("%s-machine%d%s", r.runKey, r.MachineIndex, recordSuffix), content)
}

// loadRecords returns the records in directories and their subdirectories, in the order of their runs.
func loadRecords(directories []string) (records []record, err error) {
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, recordSuffix) {
				return err
			}
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			var loaded record
			if err := json.Unmarshal(content, &loaded); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			records = append(records, loaded)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(records) == 0 {
		return nil, fmt.Errorf("no file in %q ends with %s", directories, recordSuffix)
	}
	slices.SortStableFunc(records, func(a, b record) int { return cmp.Compare(a.Sequence, b.Sequence) })
	return records, nil
}

// mergeMachines combines the records of one run.
func mergeMachines(parts []record, requiresAllMachines bool) record {
	merged := parts[0]
	var results []bench.Result
	for _, part := range parts {
		merged.Error = cmp.Or(merged.Error, part.Error)
		merged.Disturbance = cmp.Or(merged.Disturbance, part.Disturbance)
		merged.BulkBytesPerSecond = max(merged.BulkBytesPerSecond, part.BulkBytesPerSecond)
		merged.Processors = processorUsage{max(merged.Processors.Busy, part.Processors.Busy), max(merged.Processors.Steal, part.Processors.Steal)}
		if part.Result != nil {
			results = append(results, *part.Result)
		}
	}
	merged.Result = nil
	if requiresAllMachines && len(parts) != merged.MachineCount {
		merged.Error = fmt.Sprintf("found %d records for %d machines", len(parts), merged.MachineCount)
	}
	// Every machine of a capacity trial has volumes, so one without a result was overloaded.
	if merged.Error != "" || len(results) == 0 || merged.Scenario == scenarioCapacity && len(results) < len(parts) {
		return merged
	}
	result, err := bench.MergeResults(results)
	if err != nil {
		merged.Error = err.Error()
	}
	merged.Result = &result
	return merged
}

// findRecord returns a valid run. Among capacity trials, that is the highest load that was held.
func findRecord(records []record, scenario, binary string, round int) (found record, exists bool) {
	for _, r := range records {
		isMatch := r.Scenario == scenario && r.Binary == binary && r.Round == round && r.isValid()
		if isMatch && r.Load >= found.Load && (scenario != scenarioCapacity || r.isHeld()) {
			found, exists = r, true
		}
	}
	return found, exists
}
