package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/anomaly"
)

const historyBarWidth = 24

func newVolumeHistoryCommand(app *application) *cobra.Command {
	var selector string
	var selectsAll bool
	command := &cobra.Command{
		Use:   "history NAME",
		Short: "Show write activity and events over time",
		Long: `Show write activity and events over time, for choosing a restore point. Findings mark where
writes turn incompressible or jump in volume, each with the command that restores the
instant before. STORED is the size of the written data after compression. --from, --to and
--step change only the chart: findings always cover the whole retained history.

With --selector or --all, list the findings of all those volumes, earliest first.

` + timeHelp,
		Example: "  varve volume history orders\n  varve volume history orders --from \"10m ago\" --to \"9m ago\" --step 1s\n  varve volume history --selector env=prod",
		Args: acceptNames(func(command *cobra.Command, arguments []string) error {
			if selector == "" && !selectsAll {
				return cobra.ExactArgs(1)(command, arguments)
			}
			if len(arguments) > 0 {
				return errors.New("give only one of a volume name, --selector and --all")
			}
			return nil
		}),
	}
	var from, to units.Instant
	var step time.Duration
	addInstantFlag(command, &from, "from", "start of the interval (default: the earliest restorable instant)")
	addInstantFlag(command, &to, "to", "end of the interval (default: the present)")
	addDurationFlag(command, &step, "step", "", "time per row (default: for about 60 rows at most)")
	command.Flags().StringVarP(&selector, "selector", "l", "", selectorUsage)
	command.Flags().BoolVar(&selectsAll, "all", false, "list the findings of every volume")
	for _, chartFlag := range []string{"from", "to", "step"} {
		command.MarkFlagsMutuallyExclusive("selector", "all", chartFlag)
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
		if len(arguments) == 0 {
			return app.printGroupFindings(ctx, cluster, selector)
		}
		request := &varvev1.GetHistoryRequest{Name: arguments[0], Step: durationpb.New(step)}
		if request.From, err = resolveTime(ctx, cluster, request.Name, from); err != nil {
			return err
		}
		if request.To, err = resolveTime(ctx, cluster, request.Name, to); err != nil {
			return err
		}
		history, err := cluster.GetHistory(ctx, request)
		if err != nil {
			return err
		}
		report, err := anomaly.AnalyzeVolume(ctx, cluster, request.Name)
		if err != nil {
			return err
		}
		result := convertMessage(history).(map[string]any)
		result["findings"], result["omitted_finding_count"] = report.Findings, report.OmittedCount
		return app.printResult(result, func(w io.Writer) {
			printHistory(w, history, report.Findings)
			printFindings(w, report)
		})
	})
	return command
}

func printHistory(w io.Writer, history *varvev1.History, findings []anomaly.Finding) {
	step := history.Step.AsDuration()
	fmt.Fprintf(w, "From %s to %s, %s per row.\nRows without activity are omitted. █ is incompressible data, ░ compressible data.\n\n",
		formatTime(history.From), formatTime(history.To), units.FormatDuration(step))
	peakBytes := uint64(1)
	for _, bucket := range history.Buckets {
		peakBytes = max(peakBytes, bucket.WrittenBytes)
	}
	fmt.Fprintln(w, "START\tWRITE RATE\tWRITTEN\tZEROED\tOVERWRITTEN\tSTORED\t")
	for _, bucket := range history.Buckets {
		if bucket.WriteCount == 0 && bucket.ZeroedBytes == 0 {
			continue
		}
		start := bucket.StartTime.AsTime()
		width := min(step, history.To.AsTime().Sub(start))
		storedShare := float64(bucket.StoredBytes) / float64(max(bucket.WrittenBytes, 1))
		fmt.Fprintf(w, "%s\t%s/s\t%s\t%s\t%.0f%%\t%.0f%%\t%s", formatTime(bucket.StartTime),
			units.FormatBytes(uint64(float64(bucket.WrittenBytes)/width.Seconds())), units.FormatBytes(bucket.WrittenBytes),
			units.FormatBytes(bucket.ZeroedBytes), 100*bucket.OverwrittenShare, 100*storedShare, formatHistoryBar(bucket, peakBytes))
		for index, finding := range findings {
			if offset := finding.StartTime.Sub(start); offset >= 0 && offset < width {
				fmt.Fprintf(w, " ◀ finding %d", index+1)
			}
		}
		fmt.Fprintln(w)
	}
	if len(history.Events) > 0 {
		fmt.Fprintln(w, "\nTIME\tEVENT\tDETAIL")
	}
	for _, event := range history.Events {
		fmt.Fprintf(w, "%s\t%s\t%s\n", formatTime(event.Time), event.Kind, event.Detail)
	}
	if history.OmittedEventCount > 0 {
		fmt.Fprintf(w, "%d earlier events are omitted; narrow the interval with --from and --to.\n", history.OmittedEventCount)
	}
}

func formatHistoryBar(bucket *varvev1.HistoryBucket, peakBytes uint64) string {
	length := math.Ceil(historyBarWidth * float64(bucket.WrittenBytes) / float64(peakBytes))
	solidLength := math.Round(length * float64(bucket.IncompressibleBytes) / float64(max(bucket.WrittenBytes, 1)))
	return strings.Repeat("█", int(solidLength)) + strings.Repeat("░", int(length-solidLength))
}

func printFindings(w io.Writer, report anomaly.Report) {
	if len(report.Findings) == 0 {
		fmt.Fprintln(w, "\nNo findings.")
		return
	}
	for index, finding := range report.Findings {
		fmt.Fprintf(w, "\nFinding %d: %s, from %s to %s\n  %s\n", index+1, finding.Kind, finding.StartTime, finding.EndTime, finding.Description)
		if finding.IsRestored {
			fmt.Fprintf(w, "  Already restored at %s.\n", finding.RevertedTime)
			continue
		}
		fmt.Fprintf(w, "  To restore the instant before:\n    %s\n", finding.RestoreCommand)
		if finding.FallbackCommand != "" {
			fmt.Fprintf(w, "  If files are missing or empty there, go back past the kernel's writeback delay:\n    %s\n", finding.FallbackCommand)
		}
	}
	printFindingNotes(w, report)
}

func printFindingNotes(w io.Writer, report anomaly.Report) {
	fmt.Fprintln(w, "\nFindings are estimates. To check an instant first, use `varve volume clone SOURCE NAME --at TIME`.")
	if report.OmittedCount > 0 {
		fmt.Fprintf(w, "\n%d less severe findings are omitted.\n", report.OmittedCount)
	}
}
