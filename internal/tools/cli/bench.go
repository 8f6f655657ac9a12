package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
)

const benchCleanupTimeout = 5 * time.Minute

type benchOptions struct {
	config      bench.Config
	shapes      []string
	startAt     units.Instant
	nodes       []string
	uris        []string
	metricsURLs []string
	plotPath    string
	retention   time.Duration
	timeout     time.Duration
	keepVolumes bool
}

func newBenchCommand(app *application) *cobra.Command {
	var options benchOptions
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure latency, rate and CPU under a verified, open-loop load",
		Long: "Creates volumes on the nodes of this machine, sends a skewed load of new, incompressible data at\n" +
			"scheduled times, verifies every block and deletes the volumes. It exits with status 1 if a request\n" +
			"fails or a block is wrong.",
		Example: "  varve bench --volumes 50 --rate 10400 --duration 1m\n" +
			"  varve bench --burst-factor 10 --start-at 2030-01-01T12:00:00Z --json > $(hostname).json",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.parseWorkload(command); err != nil {
				return usageError{err}
			}
			if len(options.uris) > 0 {
				return app.runBenchOnExports(command.Context(), options)
			}
			return app.runClientAction(command.Context(), options.timeout, nil, func(ctx context.Context, cluster *client.Client, _ []string) error {
				return app.runBenchOnCluster(ctx, cluster, options)
			})
		},
	}
	options.addWorkloadFlags(command)
	options.addRunFlags(command)
	command.AddCommand(newBenchMergeCommand(app), newBenchCapacityCommand(app))
	return command
}

// addWorkloadFlags defines the flags that a single run and a capacity search share.
func (o *benchOptions) addWorkloadFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&o.config.VolumeCount, "volumes", 0, "`COUNT` of volumes (default 10 per local node)")
	addSizeFlag(command, &o.config.VolumeSize, "size", "16MiB", "size of each volume")
	for _, shape := range bench.DefaultShapes {
		o.shapes = append(o.shapes, string(shape))
	}
	flags.StringSliceVar(&o.shapes, "shapes", o.shapes,
		"`SHAPES` assigned to the volumes in rotation: database, queue, idle or random")
	flags.Float64Var(&o.config.WriteRate, "rate", 0, "write `REQUESTS` per second over all volumes (default 208 per local node)")
	flags.Float64Var(&o.config.ReadRatio, "read-ratio", 0.25, "`READS` per write")
	flags.Float64Var(&o.config.BurstFactor, "burst-factor", 1, "`FACTOR` on the rates during a burst; 1 disables bursts")
	addDurationFlag(command, &o.config.BurstPeriod, "burst-period", "10s", "time between the starts of bursts")
	addDurationFlag(command, &o.config.BurstLength, "burst-length", "1s", "length of a burst")
	flags.BoolVar(&o.config.Prefill, "prefill", true, "write every block before the warm-up")
	flags.Uint64Var(&o.config.Seed, "seed", 0, "`SEED` of the schedule; the data is always new (default random)")
	flags.StringSliceVar(&o.nodes, "node", nil, "`NODES` to attach the volumes to (default all on this machine)")
	addTimeoutFlag(command, &o.timeout, noTimeout)
	flags.StringSliceVar(&o.metricsURLs, "metrics-url", nil, "sample each --node at these `URLS`, instead of asking every node")
}

func (o *benchOptions) addRunFlags(command *cobra.Command) {
	flags := command.Flags()
	addDurationFlag(command, &o.config.Warmup, "warmup", "2s", "length of the load before the measurement")
	addDurationFlag(command, &o.config.Duration, "duration", "20s", "length of the measurement")
	addParsedFlag(command, parsedFlag[[]bench.Phase]{target: &o.config.Phases, parse: bench.ParsePhases, typeName: "PHASES"}, "phases", "",
		"factors on the rates and their lengths, such as 1x:20s,10x:80s, instead of --duration")
	addDurationFlag(command, &o.config.DrainTimeout, "drain-timeout", "0", "wait this long for the backlog to drain, and count CPU and disk bytes until then; needs --metrics-url")
	addPlotFlag(command, &o.plotPath)
	addInstantFlag(command, &o.startAt, "start-at", "start the warm-up at this time, to align runs on several machines")
	addDurationFlag(command, &o.retention, "retention", "1h", "retention of the volumes")
	flags.BoolVar(&o.keepVolumes, "keep", false, "leave the volumes attached after the run")
	flags.StringArrayVar(&o.uris, "overwrite-export", nil, "use the NBD export at `URI` instead of a cluster, destroying its content (repeatable)")
	command.MarkFlagsMutuallyExclusive("phases", "duration")
	for _, name := range []string{"volumes", "node", "metrics-url", "retention", "keep", "drain-timeout"} {
		command.MarkFlagsMutuallyExclusive("overwrite-export", name)
	}
}

func (o *benchOptions) parseWorkload(command *cobra.Command) error {
	for _, shape := range o.shapes {
		o.config.Shapes = append(o.config.Shapes, bench.Shape(strings.ToLower(strings.TrimSpace(shape))))
	}
	isSet := command.Flags().Changed
	if !isSet("seed") {
		o.config.Seed = rand.Uint64()
	}
	if len(o.config.Phases) > 0 {
		o.config.Duration = bench.SumDurations(o.config.Phases)
	}
	o.config.StartAt = o.startAt.Time
	switch {
	case (isSet("volumes") && o.config.VolumeCount == 0) || (isSet("rate") && o.config.WriteRate == 0):
		return errors.New("--volumes and --rate must be at least 1")
	case isSet("start-at") && (o.startAt.Kind != units.InstantAbsolute || time.Until(o.startAt.Time) < 0):
		return errors.New("--start-at must be a time in the future")
	case len(o.metricsURLs) > 0 && len(o.metricsURLs) != len(o.nodes):
		return errors.New("each --metrics-url requires exactly one --node, in the same order")
	case o.config.DrainTimeout > 0 && len(o.metricsURLs) == 0:
		return errors.New("measuring the backlog requires --node and --metrics-url")
	}
	return o.buildConfig(1).Validate()
}

func (o *benchOptions) buildConfig(nodeCount int) bench.Config {
	config := o.config
	config.VolumeCount = cmp.Or(config.VolumeCount, len(o.uris), bench.VolumesPerNode*nodeCount)
	config.WriteRate = cmp.Or(config.WriteRate, float64(bench.WriteRatePerNode*nodeCount))
	return config
}

func (app *application) runBenchOnExports(ctx context.Context, options benchOptions) error {
	ctx, cancel := applyTimeout(ctx, options.timeout)
	defer cancel()
	var targets []bench.Target
	for _, uri := range options.uris {
		targets = append(targets, bench.Target{Name: uri, URI: uri})
	}
	result, err := bench.Run(ctx, options.buildConfig(1), targets, nil, app.stderr)
	if err != nil {
		return err
	}
	return app.printBenchResult(result, options.plotPath)
}

func (o *benchOptions) newSampler(cluster *client.Client) bench.Sampler {
	if len(o.metricsURLs) == 0 {
		return bench.NewStatusSampler(cluster)
	}
	urlsByNode := map[string]string{}
	for index, node := range o.nodes {
		urlsByNode[node] = o.metricsURLs[index]
	}
	return bench.NewMetricsSampler(urlsByNode)
}

func (app *application) runBenchOnCluster(ctx context.Context, cluster *client.Client, options benchOptions) error {
	return app.runWithBenchVolumes(ctx, cluster, options, func(config bench.Config, targets []bench.Target) error {
		result, err := bench.Run(ctx, config, targets, options.newSampler(cluster), app.stderr)
		if err != nil {
			return err
		}
		return app.printBenchResult(result, options.plotPath)
	})
}

// runWithBenchVolumes creates the volumes, calls action and deletes them.
func (app *application) runWithBenchVolumes(ctx context.Context, cluster *client.Client, options benchOptions, action func(bench.Config, []bench.Target) error) (err error) {
	nodes := options.nodes
	if len(nodes) == 0 {
		listCtx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if nodes, err = bench.ListLocalNodes(listCtx, cluster); err != nil {
			return err
		}
	}
	config := options.buildConfig(len(nodes))
	if err := config.Validate(); err != nil {
		return usageError{err}
	}

	fmt.Fprintf(app.stderr, "Creating %d volumes on %d nodes (seed %d)\n", config.VolumeCount, len(nodes), config.Seed)
	targets, err := bench.CreateVolumes(ctx, cluster, config, nodes, options.retention)
	if err == nil {
		err = action(config, targets)
	}
	if options.keepVolumes {
		return err
	}
	cleanupCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), benchCleanupTimeout)
	defer cancel()
	return errors.Join(err, bench.DeleteVolumes(cleanupCtx, cluster, targets))
}

// printBenchResult prints result, plots it unless plotPath is empty, and returns its failures.
func (app *application) printBenchResult(result bench.Result, plotPath string) error {
	err := errors.Join(app.printResult(result, result.WriteReport), result.Err())
	if plotPath == "" {
		return err
	}
	return errors.Join(err, bench.SavePlot(plotPath, []bench.Series{{Label: result.StartTime, Timelines: []bench.Timeline{result.Timeline}}}))
}

func addPlotFlag(command *cobra.Command, path *string) {
	command.Flags().StringVar(path, "plot", "", "write the commit p99 of each second to this SVG `FILE`")
}

func newBenchMergeCommand(app *application) *cobra.Command {
	var plotPath string
	command := &cobra.Command{
		Use:     "merge FILE...",
		Short:   "Combine the JSON results of simultaneous runs",
		Example: "  varve bench merge results/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			results := make([]bench.Result, len(paths))
			for index, path := range paths {
				content, err := os.ReadFile(path)
				if err != nil {
					return err
				}
				if results[index], err = bench.ParseResult(content); err != nil {
					return fmt.Errorf("%s: %w; give the output of `varve bench --json`", path, err)
				}
			}
			merged, err := bench.MergeResults(results)
			if err != nil {
				return err
			}
			return app.printBenchResult(merged, plotPath)
		},
	}
	addPlotFlag(command, &plotPath)
	return command
}
