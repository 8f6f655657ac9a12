package verify

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

// maxExampleCount bounds the counterexamples of one promise in a report.
const maxExampleCount = 5

// ErrViolated reports that a record contradicts a promise.
var ErrViolated = errors.New("a promise was violated")

// Report is the result of CheckRecords.
type Report struct {
	ClockUncertaintySeconds float64                    `json:"clock_uncertainty_seconds"`
	Promises                map[Promise]*PromiseResult `json:"promises"`
	Requests                map[Kind]RequestCounts     `json:"requests"`
	Timings
}

// PromiseResult says how often a promise was put to the test, and how often it failed.
type PromiseResult struct {
	CheckCount      int      `json:"check_count"`
	ViolationCount  int      `json:"violation_count"`
	Counterexamples []string `json:"counterexamples,omitempty"`
}

// RequestCounts counts the responses to one kind of request.
type RequestCounts struct {
	SuccessCount int `json:"success_count"`
	// FailureCounts is indexed by Response.Code.
	FailureCounts map[string]int `json:"failure_counts,omitempty"`
}

func newReport(records []Record, volumes map[string]*volumeHistory, clockUncertainty time.Duration) *Report {
	report := &Report{
		ClockUncertaintySeconds: clockUncertainty.Seconds(), Timings: measureTimings(volumes),
		Promises: map[Promise]*PromiseResult{}, Requests: map[Kind]RequestCounts{},
	}
	for _, promise := range allPromises {
		report.Promises[promise] = &PromiseResult{}
	}
	for _, record := range records {
		for _, operation := range record.Operations {
			report.countResponse(operation)
		}
	}
	return report
}

func (r *Report) countResponse(operation *Operation) {
	counts := r.Requests[operation.Kind]
	if counts.FailureCounts == nil {
		counts.FailureCounts = map[string]int{}
	}
	if operation.isSuccessful() {
		counts.SuccessCount++
	} else if operation.Code != "" {
		counts.FailureCounts[operation.Code]++
	}
	r.Requests[operation.Kind] = counts
}

func (r *Report) countCheck(promise Promise) { r.Promises[promise].CheckCount++ }

func (r *Report) addViolation(promise Promise, operation *Operation, problem string) {
	result := r.Promises[promise]
	if result.ViolationCount++; result.ViolationCount <= maxExampleCount {
		result.Counterexamples = append(result.Counterexamples, fmt.Sprintf("volume %s: %s %s", operation.Volume, operation, problem))
	}
}

// Err returns ErrViolated if a promise was violated, and another error if the records prove nothing.
func (r *Report) Err() error {
	for _, promise := range allPromises {
		if result := r.Promises[promise]; result.ViolationCount > 0 {
			return fmt.Errorf("%w: %s: %s", ErrViolated, promise, result.Counterexamples[0])
		}
	}
	if r.Promises[PromiseIntegrity].CheckCount == 0 {
		return errors.New("the records contain no successful read, so nothing was checked")
	}
	return nil
}

// WriteText prints the report as tables with tab-separated columns.
func (r *Report) WriteText(w io.Writer) {
	fmt.Fprintln(w, "REQUEST\tSUCCEEDED\tFAILED")
	for _, kind := range slices.Sorted(maps.Keys(r.Requests)) {
		counts := r.Requests[kind]
		fmt.Fprintf(w, "%s\t%d\t", kind, counts.SuccessCount)
		for _, code := range slices.Sorted(maps.Keys(counts.FailureCounts)) {
			fmt.Fprintf(w, "%s=%d ", code, counts.FailureCounts[code])
		}
		fmt.Fprintln(w)
	}
	r.writeTimings(w)
	fmt.Fprintln(w, "\nPROMISE\tCHECKS\tVIOLATIONS")
	for _, promise := range allPromises {
		fmt.Fprintf(w, "%s\t%d\t%d\n", promise, r.Promises[promise].CheckCount, r.Promises[promise].ViolationCount)
	}
	fmt.Fprintf(w, "\nAssumed clock uncertainty: %g s\n", r.ClockUncertaintySeconds)
	for _, promise := range allPromises {
		for _, counterexample := range r.Promises[promise].Counterexamples {
			fmt.Fprintf(w, "\nViolation of %s: %s\n", promise, counterexample)
		}
	}
}
