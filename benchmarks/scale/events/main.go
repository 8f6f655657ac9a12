// Command events ages a local cluster and prints the cost of each event at several sizes.
//
// It fills the nodes with distinct blocks that compress to a few bytes. Each event runs beside commits on
// three nodes, and lasts until the cluster is healthy. A row has the sums over all nodes, and the peak memory of the largest.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/tools/devcluster"
)

type options struct {
	cloneCount            int
	binaryPath, directory string
	nodeCount             int
	nodeArguments         []string
	millionsOfCopies      []float64
	eventNames            []string
	metricNames           []string
	probeRate             float64
	eventTimeout          time.Duration
	keepsDirectory        bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use: "events [flags] BINARY", Short: "Print the cost of each event at several cluster sizes", Args: cobra.ExactArgs(1), SilenceUsage: true,
		PersistentPreRunE: func(_ *cobra.Command, arguments []string) (err error) {
			if len(arguments) > 0 {
				o.binaryPath, err = exec.LookPath(arguments[0])
			}
			return err
		},
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range o.eventNames {
				if !slices.Contains(listEventNames(), name) {
					return fmt.Errorf("--events has %q, which is not one of %s", name, strings.Join(listEventNames(), ","))
				}
			}
			if !slices.IsSorted(o.millionsOfCopies) {
				return fmt.Errorf("--sizes %v is not ascending", o.millionsOfCopies)
			}
			return runOnNewCluster(command, &o, []string{"--gc-interval", "24h"}, measureEvents)
		},
	}
	flags := command.PersistentFlags()
	flags.StringVar(&o.directory, "dir", os.TempDir(), "directory in which the cluster is created")
	flags.IntVar(&o.nodeCount, "nodes", 6, "node processes")
	flags.IntVar(&o.cloneCount, "volumes", 0, "further small volumes, which are detached")
	flags.StringSliceVar(&o.nodeArguments, "node-flags", nil, "further flags of the nodes, such as --repair-rate=1Gbit")
	flags.StringSliceVar(&o.metricNames, "metrics", nil, "counters whose increase over all nodes is printed after each row")
	flags.BoolVar(&o.keepsDirectory, "keep", false, "keep the cluster's directory, with its logs and data")
	flags = command.Flags()
	flags.Float64SliceVar(&o.millionsOfCopies, "sizes", []float64{0.3, 3}, "millions of copies per node; each takes about 140 bytes")
	flags.StringSliceVar(&o.eventNames, "events", listEventNames(), "events to measure at each size, in order")
	flags.Float64Var(&o.probeRate, "probe-rate", 208, "commits per second on each of the first three nodes; 0 leaves the cluster idle")
	flags.DurationVar(&o.eventTimeout, "event-timeout", 20*time.Minute, "longest time of one event")
	command.AddCommand(newSteadyCommand(&o), newHistoryCommand(&o))
	return command
}

// runOnNewCluster starts the nodes, calls measure, and removes the nodes and their data.
func runOnNewCluster(command *cobra.Command, o *options, nodeArguments []string, measure func(context.Context, *cluster, io.Writer) error) (err error) {
	directory, err := os.MkdirTemp(o.directory, "varve-scale-")
	if err != nil {
		return err
	}
	defer func() {
		if o.keepsDirectory {
			fmt.Fprintln(command.ErrOrStderr(), "kept", directory)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	common := []string{"--log-preallocation", "32MiB", "--busy-poll", "0s", "--disk-cache-size", "0"}
	environment, err := devcluster.Prepare(directory, devcluster.Options{NodeCount: o.nodeCount, NodeArguments: slices.Concat(common, nodeArguments, o.nodeArguments)})
	if err != nil {
		return err
	}
	ctx := command.Context()
	c := &cluster{options: o, environment: environment}
	if err = environment.StartAll(ctx, c.getLauncher()); err == nil {
		err = measure(ctx, c, command.OutOrStdout())
	}
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	return errors.Join(err, environment.KillAll(cleanupCtx))
}
