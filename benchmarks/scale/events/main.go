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
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/benchmarks/internal/program"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

type options struct {
	cloneCount, commandCount int
	commandsPerClient        int
	binaryPath, directory    string
	keptDirectory            string
	nodeCount, zoneCount     int
	isIncompressible         bool
	evictsIndexes            bool
	nodeArguments            []string
	millionsOfCopies         []float64
	eventNames               []string
	metricNames              []string
	probeRate                float64
	eventTimeout             time.Duration
	keepsDirectory           bool
}

func main() { program.RunCommand(newCommand()) }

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
			return runOnCluster(command, &o, []string{"--gc-interval", "24h"}, measureEvents)
		},
	}
	flags := command.PersistentFlags()
	flags.StringVar(&o.directory, "dir", os.TempDir(), "directory in which the cluster is created")
	flags.IntVar(&o.nodeCount, "nodes", 6, "node processes")
	flags.IntVar(&o.cloneCount, "volumes", 0, "further small volumes, which are detached")
	flags.IntVar(&o.commandCount, "commands", 4000, "simultaneous attach commands of the event commands, spread over --volumes")
	flags.IntVar(&o.commandsPerClient, "commands-per-client", 1, "commands of that event that share a client, as in the CSI driver")
	flags.StringSliceVar(&o.nodeArguments, "node-flags", nil, "further flags of the nodes, such as --repair-rate=1Gbit")
	flags.StringSliceVar(&o.metricNames, "metrics", nil, "counters whose increase over all nodes is printed after each row")
	flags.BoolVar(&o.keepsDirectory, "keep", false, "keep the cluster's directory, with its logs and data")
	flags.IntVar(&o.zoneCount, "zones", 1, "zones, each of consecutive nodes")
	flags = command.Flags()
	flags.StringVar(&o.keptDirectory, "resume", "", "continue with the first --nodes nodes of this directory from --keep, and keep it")
	flags.BoolVar(&o.evictsIndexes, "uncached", false, "evict the hash indexes from the page cache ten times a second")
	flags.BoolVar(&o.isIncompressible, "incompressible", false, "fill with random blocks, of which each copy takes 4 KiB")
	flags.Float64SliceVar(&o.millionsOfCopies, "sizes", []float64{0.3, 3}, "millions of copies per node; each takes about 200 bytes")
	flags.StringSliceVar(&o.eventNames, "events", listEventNames()[:slices.Index(listEventNames(), firstOptionalEvent)], "events to measure at each size, in order, from "+strings.Join(listEventNames(), ","))
	flags.Float64Var(&o.probeRate, "probe-rate", 208, "commits per second on each of the first three nodes; 0 leaves the cluster idle")
	flags.DurationVar(&o.eventTimeout, "event-timeout", 20*time.Minute, "longest time of one event")
	command.AddCommand(newSteadyCommand(&o), newHistoryCommand(&o), newAttachCommand(&o))
	return command
}

// runOnCluster starts the nodes, calls measure, and removes the nodes and their data.
func runOnCluster(command *cobra.Command, o *options, nodeArguments []string, measure func(context.Context, *cluster, io.Writer) error) (err error) {
	directory, layout := o.keptDirectory, devcluster.Options{}
	if directory == "" {
		if directory, err = os.MkdirTemp(o.directory, "varve-scale-"); err != nil {
			return err
		}
		layout.NodeCount = o.nodeCount
	}
	defer func() {
		if o.keepsDirectory || o.keptDirectory != "" {
			fmt.Fprintln(command.ErrOrStderr(), "kept", directory)
		} else {
			err = errors.Join(err, os.RemoveAll(directory))
		}
	}()
	layout.NodeArguments = slices.Concat([]string{"--log-preallocation", "32MiB", "--busy-poll", "0s", "--disk-cache-size", "0"}, nodeArguments, o.nodeArguments)
	environment, err := devcluster.Prepare(directory, layout)
	if err != nil {
		return err
	}
	ctx := command.Context()
	c := &cluster{options: o, environment: environment}
	if err = c.startLastNodes(ctx, c.nodeCount); err == nil {
		_, err = c.waitUntilHealthy(ctx)
	}
	if err == nil {
		err = measure(ctx, c, command.OutOrStdout())
	}
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
	defer cancel()
	return errors.Join(err, environment.KillAll(cleanupCtx))
}
