package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/prometheus/procfs"

	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	metricCopies          = "varve_blockstore_blocks"
	metricStoredCopies    = "varve_blockstore_stored_blocks_total"
	metricRelocatedCopies = "varve_blockstore_relocated_blocks_total"
	metricPackWrites      = "varve_blockstore_written_bytes_total"
	metricCheckedCopies   = "varve_repair_checked_copies_total"
	metricGarbageBytes    = "varve_blockstore_garbage_bytes"
	// The kernel counts these. The first two include sockets, and omit asynchronous disk I/O. The disk counters are zero on tmpfs.
	metricReadBytes, metricWrittenBytes         = "rchar", "wchar"
	metricDiskReadBytes, metricDiskWrittenBytes = "read_bytes", "write_bytes"
	metricPeakMemoryBytes                       = "VmHWM"

	megabyte = 1e6
)

// sample has the metrics of each running node, by process ID. A restarted node therefore counts from zero.
type sample map[string]bench.Metrics

func (c *cluster) takeSample(ctx context.Context) (sample, error) {
	status, err := c.environment.GetStatus()
	if err != nil {
		return nil, err
	}
	urls, processIDs := map[string]string{}, map[string]int{}
	for _, node := range status.Nodes {
		if key := fmt.Sprint(node.PID); node.Running {
			urls[key], processIDs[key] = node.MetricsURL, node.PID
		}
	}
	if len(urls) == 0 {
		return sample{}, nil
	}
	samples, err := bench.NewMetricsSampler(urls)(ctx)
	for key, metrics := range samples {
		if metrics == nil {
			return nil, fmt.Errorf("node process %s does not answer at %s", key, urls[key])
		}
		err = errors.Join(err, addKernelCounters(metrics, processIDs[key]))
	}
	return samples, err
}

func addKernelCounters(metrics bench.Metrics, processID int) error {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return err
	}
	counters, ioError := process.IO()
	status, statusError := process.NewStatus()
	metrics[metricReadBytes], metrics[metricWrittenBytes] = float64(counters.RChar), float64(counters.WChar)
	metrics[metricDiskReadBytes], metrics[metricDiskWrittenBytes] = float64(counters.ReadBytes), float64(counters.WriteBytes)
	metrics[metricPeakMemoryBytes] = float64(status.VmHWM)
	return errors.Join(ioError, statusError)
}

func (s sample) sumMetric(name string) float64 { return s.sumIncrease(nil, name) }

func (s sample) sumIncrease(earlier sample, name string) (total float64) {
	for key, metrics := range s {
		total += metrics[name] - earlier[key][name]
	}
	return total
}

func (s sample) findPeakMemoryMiB() (peak float64) {
	for _, metrics := range s {
		peak = max(peak, metrics[metricPeakMemoryBytes]/(1<<20))
	}
	return peak
}

// writeSelectedMetrics prints the counters of --metrics.
func (c *cluster) writeSelectedMetrics(output io.Writer, before, after sample) {
	for _, name := range c.metricNames {
		fmt.Fprintf(output, "    %s %.6g\n", name, after.sumIncrease(before, name))
	}
}
