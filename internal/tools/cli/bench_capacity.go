package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/bench"
)

type capacityTrial struct {
	WritesPerSecond float64           `json:"writes_per_second"`
	Commit          bench.Percentiles `json:"commit"`
	Violations      []string          `json:"violations,omitempty"`
	Warnings        []string          `json:"warnings,omitempty"`
}

type capacityReport struct {
	WritesPerSecond float64         `json:"capacity_writes_per_second"`
	Trials          []capacityTrial `json:"trials"`
}

func newBenchCapacityCommand(app *application) *cobra.Command {
	var options benchOptions
	var p99Limit time.Duration
	command := &cobra.Command{
		Use:   "capacity --node NODES --metrics-url URLS",
		Short: "Search for the highest write rate that the nodes of this machine sustain",
		Long: "Runs trials from --rate on, until the capacity is known within 10%. A rate is held if the commit p99 stays\n" +
			"within --p99-limit and neither the backlog nor the pool grows. History expires after --retention, and\n" +
			"the command starts a garbage collection of the whole cluster at the same interval.",
		Example: "  varve bench capacity --node n1 --metrics-url http://127.0.0.1:9740/metrics --rate 2000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.parseWorkload(command); err != nil {
				return usageError{err}
			}
			if min(options.retention, options.config.DrainTimeout, p99Limit) <= 0 {
				return newUsageError("--retention, --drain-timeout and --p99-limit must be positive")
			}
			return app.runClientAction(command.Context(), options.timeout, nil, func(ctx context.Context, cluster *client.Client, _ []string) error {
				return app.searchCapacity(ctx, cluster, options, p99Limit)
			})
		},
	}
	options.addWorkloadFlags(command)
	addDurationFlag(command, &options.config.Warmup, "warmup", "1m", "length of the load before each measurement; at least twice the retention")
	addDurationFlag(command, &options.config.Duration, "duration", "3m", "time for which a rate must be held")
	addDurationFlag(command, &options.config.DrainTimeout, "drain-timeout", "2m", "time in which the backlog must drain after a trial")
	addDurationFlag(command, &options.retention, "retention", "30s", "retention of the volumes, and interval between garbage collections")
	addDurationFlag(command, &p99Limit, "p99-limit", "10ms", "highest commit p99 of a rate that is held")
	return command
}

func (app *application) searchCapacity(ctx context.Context, cluster *client.Client, options benchOptions, p99Limit time.Duration) (err error) {
	var report capacityReport
	report.WritesPerSecond, err = bench.SearchCapacity(options.buildConfig(len(options.nodes)).WriteRate, func(rate float64) (bool, error) {
		options.config.WriteRate = max(rate, 1)
		trial := capacityTrial{WritesPerSecond: options.config.WriteRate}
		err := app.runWithBenchVolumes(ctx, cluster, options, func(config bench.Config, targets []bench.Target) error {
			result, err := bench.RunWithCollections(ctx, cluster, options.retention, func() (bench.Result, error) {
				return bench.Run(ctx, config, targets, options.newSampler(cluster), app.stderr)
			})
			if errors.Is(err, bench.ErrOverloaded) {
				trial.Violations = []string{err.Error()}
				return nil
			}
			trial.Commit, trial.Violations, trial.Warnings = result.Commit.ComputePercentiles(), result.ListCapacityViolations(p99Limit), result.Warnings
			return cmp.Or(err, result.Err())
		})
		report.Trials = append(report.Trials, trial)
		return len(trial.Violations) == 0, err
	})
	if err != nil {
		return err
	}
	return app.printResult(report, report.writeTable)
}

func (r capacityReport) writeTable(w io.Writer) {
	fmt.Fprintln(w, "WRITES/S\tCOMMIT P99 (ms)\tOUTCOME")
	for _, trial := range r.Trials {
		outcome := append([]string{cmp.Or(strings.Join(trial.Violations, "; "), "held")}, trial.Warnings...)
		fmt.Fprintf(w, "%.0f\t%.3f\t%s\n", trial.WritesPerSecond, float64(trial.Commit.P99)/1000, strings.Join(outcome, "; "))
	}
	fmt.Fprintf(w, "\nCapacity: %.0f writes/s\n", r.WritesPerSecond)
}
