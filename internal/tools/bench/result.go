package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	resultFormatVersion = 1
	// maxStartSkew is the largest difference between the starts of merged runs, as a share of their duration.
	maxStartSkew = 0.1
)

// Failures counts failed requests and blocks with wrong content, in all phases of a run.
type Failures struct {
	ErrorCount    uint64 `json:"error_count"`
	MismatchCount uint64 `json:"mismatch_count"`
	FirstError    string `json:"first_error,omitempty"`
	FirstMismatch string `json:"first_mismatch,omitempty"`
}

// VolumeResult is the part of a Result that belongs to one volume.
type VolumeResult struct {
	Name   string      `json:"name"`
	Node   string      `json:"node"`
	Shape  Shape       `json:"shape"`
	Commit Percentiles `json:"commit"`
	Bulk   Percentiles `json:"bulk_write"`
	Read   Percentiles `json:"read"`
	Failures
}

// Result is the outcome of one run, or of several simultaneous ones.
type Result struct {
	FormatVersion int    `json:"format_version"`
	StartTime     string `json:"start_time"`
	// DurationSeconds is the length of the measured schedule. ElapsedSeconds extends it to the last reply.
	DurationSeconds float64 `json:"duration_seconds"`
	ElapsedSeconds  float64 `json:"elapsed_seconds"`
	WarmupSeconds   float64 `json:"warmup_seconds"`
	WrittenBlocks   uint64  `json:"written_blocks"`
	// AllWrites includes the warm-up, as NodeUsage does.
	AllWrites WriteTotals `json:"writes_with_warmup"`
	Failures
	Warnings []string `json:"warnings,omitempty"`

	// These fields are derived from the others.
	WritesPerSecond         float64 `json:"writes_per_second"`
	WrittenBytesPerSecond   float64 `json:"written_bytes_per_second"`
	ReadsPerSecond          float64 `json:"reads_per_second"`
	CPUCores                float64 `json:"cpu_cores"`
	CPUMicrosecondsPerWrite float64 `json:"cpu_us_per_write"`
	CPUMicrosecondsPerBlock float64 `json:"cpu_us_per_block"`
	Cost                    Cost    `json:"cost_until_drained,omitzero"`

	NodeCPUCores map[string]float64 `json:"node_cpu_cores,omitempty"`
	Commit       Histogram          `json:"commit"`
	Bulk         Histogram          `json:"bulk_write"`
	Read         Histogram          `json:"read"`
	// LowRateCommit has the commits of the volumes that sent less than half of the mean number of writes.
	LowRateCommit Histogram            `json:"commit_of_low_rate_volumes"`
	Timeline      Timeline             `json:"commit_by_second"`
	NodeUsage     map[string]NodeUsage `json:"node_usage,omitempty"`
	// SendDelay is the load generator's own lag behind the schedule. The latencies include it.
	SendDelay Histogram      `json:"send_delay"`
	Volumes   []VolumeResult `json:"volumes"`

	LongestRequest LongestDelay `json:"longest_request"`
	// LongestPause is the longest time that the generator did not run. Unlike SendDelay, it excludes waits for a full socket.
	LongestPause LongestDelay `json:"longest_generator_pause"`
}

func (f *Failures) addFailures(other Failures) {
	f.ErrorCount += other.ErrorCount
	f.MismatchCount += other.MismatchCount
	f.FirstError = cmp.Or(f.FirstError, other.FirstError)
	f.FirstMismatch = cmp.Or(f.FirstMismatch, other.FirstMismatch)
}

// Err returns nil only if every request succeeded and every block was correct.
func (f Failures) Err() error {
	var failures []error
	if f.MismatchCount > 0 {
		failures = append(failures, fmt.Errorf("%d blocks had wrong content; the first: %s", f.MismatchCount, f.FirstMismatch))
	}
	if f.ErrorCount > 0 {
		failures = append(failures, fmt.Errorf("%d requests failed; the first: %s", f.ErrorCount, f.FirstError))
	}
	return errors.Join(failures...)
}

func (r *Result) addDrivers(config Config, drivers []*driver) {
	r.DurationSeconds, r.ElapsedSeconds = config.Duration.Seconds(), config.Duration.Seconds()
	for index, d := range drivers {
		commit, bulk, read := d.latencies[classCommit], d.latencies[classBulk], d.latencies[classRead]
		r.addTotals(Result{
			ElapsedSeconds: (d.lastCompletion - config.Warmup).Seconds(), WrittenBlocks: d.writtenBlocks, AllWrites: d.allWrites, Failures: d.failures,
			Commit: commit, Bulk: bulk, Read: read, LongestRequest: d.longestRequest,
			Volumes: []VolumeResult{{
				Name: d.target.Name, Node: d.target.Node, Shape: config.getShape(index), Failures: d.failures,
				Commit: commit.ComputePercentiles(), Bulk: bulk.ComputePercentiles(), Read: read.ComputePercentiles(),
			}},
		})
	}
	for _, d := range drivers {
		if 2*d.allWrites.RequestCount*uint64(len(drivers)) < r.AllWrites.RequestCount {
			r.LowRateCommit.AddHistogram(d.latencies[classCommit])
		}
	}
	r.deriveRates()
}

func (r *Result) addTotals(part Result) {
	r.ElapsedSeconds = max(r.ElapsedSeconds, part.ElapsedSeconds)
	r.WrittenBlocks += part.WrittenBlocks
	r.addFailures(part.Failures)
	r.Warnings = append(r.Warnings, part.Warnings...)
	r.Commit.AddHistogram(part.Commit)
	r.LowRateCommit.AddHistogram(part.LowRateCommit)
	r.AllWrites.addTotals(part.AllWrites)
	r.Bulk.AddHistogram(part.Bulk)
	r.Read.AddHistogram(part.Read)
	r.SendDelay.AddHistogram(part.SendDelay)
	r.LongestRequest.mergeDelay(part.LongestRequest)
	r.LongestPause.mergeDelay(part.LongestPause)
	r.Volumes = append(r.Volumes, part.Volumes...)
}

func (r *Result) deriveRates() {
	r.WritesPerSecond = float64(r.Commit.Count+r.Bulk.Count) / r.ElapsedSeconds
	r.WrittenBytesPerSecond = float64(r.WrittenBlocks) * block.Size / r.ElapsedSeconds
	r.ReadsPerSecond = float64(r.Read.Count) / r.ElapsedSeconds
	r.Cost = computeCost(r.NodeUsage, r.AllWrites)
	for _, cores := range r.NodeCPUCores {
		r.CPUCores += cores
	}
	if r.WritesPerSecond > 0 && r.WrittenBlocks > 0 {
		r.CPUMicrosecondsPerWrite = 1e6 * r.CPUCores / r.WritesPerSecond
		r.CPUMicrosecondsPerBlock = 1e6 * r.CPUCores * block.Size / r.WrittenBytesPerSecond
	}
}

// ParseResult decodes the JSON form of a Result.
func ParseResult(data []byte) (Result, error) {
	var result Result
	if err := json.Unmarshal(data, &result); err != nil {
		return Result{}, err
	}
	if result.FormatVersion != resultFormatVersion {
		return Result{}, fmt.Errorf("format_version is %d, but this release reads only version %d", result.FormatVersion, resultFormatVersion)
	}
	if result.DurationSeconds <= 0 || result.ElapsedSeconds < result.DurationSeconds {
		return Result{}, fmt.Errorf("duration_seconds %g is not positive or exceeds elapsed_seconds %g", result.DurationSeconds, result.ElapsedSeconds)
	}
	if result.WarmupSeconds < 0 || result.WarmupSeconds+result.DurationSeconds > maxRunDuration.Seconds() {
		return Result{}, fmt.Errorf("warmup_seconds %g is negative, or exceeds %s together with duration_seconds %g", result.WarmupSeconds, maxRunDuration, result.DurationSeconds)
	}
	return result, nil
}

// MergeResults combines one or more runs. Rates add up only for simultaneous runs on distinct
// volumes, so it refuses others. A node that several runs measured counts once, with its highest value.
func MergeResults(results []Result) (Result, error) {
	first := slices.MinFunc(results, func(a, b Result) int { return a.getStartTime().Compare(b.getStartTime()) })
	merged := Result{
		FormatVersion: resultFormatVersion, StartTime: first.StartTime, DurationSeconds: first.DurationSeconds, WarmupSeconds: first.WarmupSeconds,
		NodeCPUCores: map[string]float64{}, NodeUsage: map[string]NodeUsage{},
	}
	seenVolumes := map[[2]string]bool{}
	for _, part := range results {
		if err := checkSimultaneous(first, part); err != nil {
			return Result{}, err
		}
		for _, volume := range part.Volumes {
			key := [2]string{volume.Node, volume.Name}
			if seenVolumes[key] {
				return Result{}, fmt.Errorf("volume %s is in two results; give each result once", volume.Name)
			}
			seenVolumes[key] = true
		}
		for node, cores := range part.NodeCPUCores {
			merged.NodeCPUCores[node] = max(merged.NodeCPUCores[node], cores)
		}
		for node, usage := range part.NodeUsage {
			if usage.Counters[MetricCPUSeconds] >= merged.NodeUsage[node].Counters[MetricCPUSeconds] {
				merged.NodeUsage[node] = usage
			}
		}
		merged.Timeline.addTimeline(part.Timeline, part.getStartTime().Sub(first.getStartTime()))
		merged.addTotals(part)
	}
	merged.deriveRates()
	return merged, nil
}

// getStartTime returns the zero time for a malformed StartTime, which checkSimultaneous reports.
func (r Result) getStartTime() time.Time {
	startTime, _ := time.Parse(time.RFC3339Nano, r.StartTime)
	return startTime
}

func checkSimultaneous(first, second Result) error {
	firstStart, firstErr := time.Parse(time.RFC3339Nano, first.StartTime)
	secondStart, secondErr := time.Parse(time.RFC3339Nano, second.StartTime)
	if err := cmp.Or(firstErr, secondErr); err != nil {
		return fmt.Errorf("start_time: %w", err)
	}
	if first.DurationSeconds != second.DurationSeconds || secondStart.Sub(firstStart).Abs().Seconds() > maxStartSkew*first.DurationSeconds {
		return fmt.Errorf("the runs of %gs from %s and of %gs from %s are not simultaneous; give all runs the same --start-at, --warmup and --duration",
			first.DurationSeconds, first.StartTime, second.DurationSeconds, second.StartTime)
	}
	return nil
}
