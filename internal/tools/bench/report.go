package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/units"
)

const reportedVolumeCount = 10

// WriteReport writes a summary with tab-separated columns.
func (r Result) WriteReport(w io.Writer) {
	const columns = "COUNT\tP50\tP99\tP99.9\tMAX"
	fmt.Fprintln(w, "LATENCY (ms)\t"+columns)
	writePercentiles(w, "commit (4 KiB)", r.Commit.ComputePercentiles())
	writePercentiles(w, "bulk write", r.Bulk.ComputePercentiles())
	writePercentiles(w, "read", r.Read.ComputePercentiles())
	writePercentiles(w, "send delay (included above)", r.SendDelay.ComputePercentiles())

	fmt.Fprintln(w, "\nCOMMITS OF THE BUSIEST VOLUMES\tNODE\tSHAPE\t"+columns)
	busiest := slices.SortedStableFunc(slices.Values(r.Volumes), func(a, b VolumeResult) int { return cmp.Compare(b.Commit.Count, a.Commit.Count) })
	for _, volume := range busiest[:min(len(busiest), reportedVolumeCount)] {
		writePercentiles(w, fmt.Sprintf("%s\t%s\t%s", volume.Name, volume.Node, volume.Shape), volume.Commit)
	}

	fmt.Fprintf(w, "\nRate: %.0f writes/s (%s/s) and %.0f reads/s on %d volumes for %.1f s\n",
		r.WritesPerSecond, units.FormatBytes(uint64(r.WrittenBytesPerSecond)), r.ReadsPerSecond, len(r.Volumes), r.ElapsedSeconds)
	if len(r.NodeCPUCores) > 0 {
		fmt.Fprintf(w, "CPU of %d nodes: %.2f cores, %.0f µs per write, %.0f µs per 4 KiB written\n",
			len(r.NodeCPUCores), r.CPUCores, r.CPUMicrosecondsPerWrite, r.CPUMicrosecondsPerBlock)
	}
	if len(r.NodeUsage) > 0 {
		fmt.Fprintln(w, r.Cost)
	}
	if series := r.Timeline.ListP99(); len(series) > 0 {
		highest := slices.Max(series)
		fmt.Fprintf(w, "Highest commit p99 of one second: %.3f ms, in second %d\n", highest, slices.Index(series, highest))
	}
	fmt.Fprintf(w, "Longest request: %s\nLongest pause of the generator: %s\n", r.LongestRequest, r.LongestPause)
	fmt.Fprintf(w, "Verification: %d wrong blocks, %d failed requests\n", r.MismatchCount, r.ErrorCount)
	for _, warning := range slices.Compact(slices.Sorted(slices.Values(r.Warnings))) {
		fmt.Fprintln(w, "Warning:", warning)
	}
}

func writePercentiles(w io.Writer, label string, p Percentiles) {
	fmt.Fprintf(w, "%s\t%d", label, p.Count)
	for _, microseconds := range []uint64{p.P50, p.P99, p.P999, p.Max} {
		fmt.Fprintf(w, "\t%.3f", float64(microseconds)/1000)
	}
	fmt.Fprintln(w)
}

// FormatValues formats the figures of several runs. NaN is a missing figure, and +Inf a backlog that did not drain.
func FormatValues(values []float64) string {
	texts := make([]string, len(values))
	for index, value := range values {
		switch {
		case math.IsNaN(value):
			texts[index] = "-"
		case math.IsInf(value, 1):
			texts[index] = "undrained"
		case value >= 100:
			texts[index] = fmt.Sprintf("%.0f", value)
		default:
			texts[index] = fmt.Sprintf("%.3g", value)
		}
	}
	return strings.Join(texts, " ")
}
