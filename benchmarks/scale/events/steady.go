package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/tools/bench"
)

const (
	steadyInterval  = 10 * time.Second
	steadyRowFormat = "%7v %9v %8v %8v %9v %13v %10v %8v %7v %8v\n"
)

func newSteadyCommand(o *options) *cobra.Command {
	var capacity, gcInterval string
	command := &cobra.Command{
		Use: "steady [flags] BINARY -- BENCH-FLAGS...", Short: "Print space and compaction every 10 s under `varve bench` with automatic collections",
		Example: "  events steady ./varve -- --shapes database --size 64MiB --retention 20s --rate 2000 --duration 5m", Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runOnCluster(command, o, []string{"--capacity", capacity, "--gc-interval", gcInterval}, func(ctx context.Context, c *cluster, output io.Writer) error {
				return measureSteadyState(ctx, c, arguments[1:], output)
			})
		},
	}
	command.Flags().StringVar(&capacity, "capacity", "5GiB", "capacity of each node")
	command.Flags().StringVar(&gcInterval, "gc-interval", "20s", "least time between automatic collections")
	return command
}

// measureSteadyState ends with a row for the second half of the run, in which the history has its final length.
func measureSteadyState(ctx context.Context, c *cluster, benchFlags []string, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var result bench.Result
	benchError := make(chan error, 1)
	go func() {
		benchError <- c.runCommand(ctx, &result, slices.Concat([]string{"bench", "--keep"}, benchFlags)...)
	}()
	fmt.Fprintf(output, steadyRowFormat, "seconds", "copies/s", "deleted", "pool MB", "garbage MB", "relocated/new", "packs MB/s", "cores", "errors", "peak MiB")
	var samples []sample
	ticker := time.NewTicker(steadyInterval)
	defer ticker.Stop()
	for {
		next, err := c.takeSample(ctx)
		if err != nil {
			return err
		}
		if samples = append(samples, next); len(samples) > 1 {
			c.writeSteadyRow(output, (len(samples)-1)*int(steadyInterval.Seconds()), samples[len(samples)-2:])
		}
		select {
		case <-ticker.C:
		case err := <-benchError:
			if len(samples) > 2 {
				c.writeSteadyRow(output, "2nd half", samples[len(samples)/2:])
			}
			result.WriteReport(output)
			return err
		}
	}
}

func (c *cluster) writeSteadyRow(output io.Writer, label any, samples []sample) {
	before, after, seconds := samples[0], samples[len(samples)-1], float64(len(samples)-1)*steadyInterval.Seconds()
	getIncrease := func(name string) float64 { return after.sumIncrease(before, name) }
	fmt.Fprintf(output, steadyRowFormat, label, int(getIncrease(metricStoredCopies)/seconds), int(getIncrease("varve_gc_deleted_blocks_total")),
		int(after.sumMetric(bench.MetricPoolBytes)/megabyte), int(after.sumMetric(metricGarbageBytes)/megabyte),
		fmt.Sprintf("%.2f", getIncrease(metricRelocatedCopies)/max(getIncrease(metricStoredCopies), 1)), fmt.Sprintf("%.1f", getIncrease(metricPackWrites)/megabyte/seconds),
		fmt.Sprintf("%.2f", getIncrease(bench.MetricCPUSeconds)/seconds), int(getIncrease("varve_nbd_request_errors_total")), int(after.findPeakMemoryMiB()))
	c.writeSelectedMetrics(output, before, after)
}
