// Command floor measures the least time that a commit needs on this machine, beside varve binaries and
// other NBD exports, in short alternating turns. One client sends 4 KiB writes with FUA.
// For steady rates above depth 1, pass --turn 10s.
//
// The prototype is the least that Go needs for a commit: an NBD request, two TLS peers and a local log,
// one synced write each, and the reply. It has no history, index or destage.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/benchmarks/internal/program"
)

const maxQueueDepth = 512

type options struct {
	dataDirectory       string
	queueDepths         []int
	roundCount          int
	turnDuration, pause time.Duration
	measuresFloors      bool
}

func main() {
	runRoleIfChild()
	program.RunCommand(newCommand())
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "floor [flags] [NAME=BINARY|NAME=NBD_URI]...", SilenceUsage: true,
		Short: "Measure 4 KiB commits of the disk, a prototype and other targets. The content of an NBD export is destroyed",
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := o.validate(); err != nil {
				return err
			}
			return o.compareTargets(command.Context(), arguments, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.dataDirectory, "dir", os.TempDir(), "directory on the disk under test")
	flags.IntSliceVar(&o.queueDepths, "depths", []int{1}, "numbers of requests in flight")
	flags.IntVar(&o.roundCount, "rounds", 20, "turns of each target at each depth, after one that is not counted")
	flags.DurationVar(&o.turnDuration, "turn", 200*time.Millisecond, "length of a turn")
	flags.DurationVar(&o.pause, "pause", 0, "time between a reply and the next request at depth 1")
	flags.BoolVar(&o.measuresFloors, "floors", true, "also measure the disk and the prototype")
	return command
}

func (o *options) validate() error {
	for _, depth := range o.queueDepths {
		if depth < 1 || depth > maxQueueDepth {
			return fmt.Errorf("--depths has %d; expected 1 to %d", depth, maxQueueDepth)
		}
	}
	if o.roundCount < 1 || o.turnDuration <= 0 {
		return errors.New("--rounds and --turn must be positive")
	}
	return nil
}

func (o *options) compareTargets(ctx context.Context, arguments []string, output io.Writer) (err error) {
	targets, err := o.startTargets(ctx, arguments)
	defer func() {
		for _, started := range targets {
			err = errors.Join(err, started.close())
		}
	}()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TARGET\tDEPTH\tP50 µs\tP99 µs\tWRITES/S\tCPU µs\tSWITCHES")
	for _, depth := range o.queueDepths {
		results, err := o.runRounds(ctx, targets, depth)
		if err != nil {
			return err
		}
		for index, measured := range results {
			percentiles := measured.latencies.ComputePercentiles()
			if count := float64(percentiles.Count); count > 0 {
				fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.0f\t%.0f\t%.1f\n", targets[index].name, depth, percentiles.P50, percentiles.P99,
					count/measured.duration.Seconds(), float64(measured.usage.cpuTime.Microseconds())/count, float64(measured.usage.switchCount)/count)
			}
		}
	}
	return table.Flush()
}

// runRounds returns one result per target.
func (o *options) runRounds(ctx context.Context, targets []*target, depth int) ([]result, error) {
	results := make([]result, len(targets))
	for round := range o.roundCount + 1 {
		if round == 1 {
			clear(results)
		}
		for _, index := range rand.Perm(len(targets)) {
			if err := targets[index].measureTurn(ctx, load{depth, o.turnDuration, o.pause}, &results[index]); err != nil {
				return nil, fmt.Errorf("%s at depth %d: %w", targets[index].name, depth, err)
			}
		}
	}
	return results, nil
}
