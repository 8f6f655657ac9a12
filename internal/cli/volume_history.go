package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/client"
	"github.com/varve-storage/varve/internal/units"
)

const historyBarWidth = 24

func newVolumeHistoryCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "history NAME",
		Short: "Show write activity and events over time",
		Long: `Show write activity and events over time, for choosing a restore point. STORED is the
size of the written data after compression; for encrypted data it is 100%.

` + timeHelp,
		Example: "  varve volume history orders\n  varve volume history orders --from \"10m ago\" --to \"9m ago\" --step 1s",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	var from, to units.Instant
	var step time.Duration
	addInstantFlag(command, &from, "from", "start of the interval (default: the earliest restorable instant)")
	addInstantFlag(command, &to, "to", "end of the interval (default: the present)")
	addDurationFlag(command, &step, "step", "", "time per row (default: for about 60 rows at most)")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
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
		return app.printResult(history, func(w io.Writer) { printHistory(w, history) })
	})
	return command
}

func printHistory(w io.Writer, history *varvev1.History) {
	fmt.Fprintf(w, "From %s to %s, %s per row; rows without activity are omitted.\n\n",
		formatTime(history.From), formatTime(history.To), units.FormatDuration(history.Step.AsDuration()))
	peakBytes := uint64(1)
	for _, bucket := range history.Buckets {
		peakBytes = max(peakBytes, bucket.WrittenBytes)
	}
	fmt.Fprintln(w, "START\tWRITES\tWRITTEN\tZEROED\tOVERWRITTEN\tSTORED\t")
	for _, bucket := range history.Buckets {
		if bucket.WriteCount == 0 && bucket.ZeroedBytes == 0 {
			continue
		}
		storedShare := float64(bucket.StoredBytes) / float64(max(bucket.WrittenBytes, 1))
		bar := strings.Repeat("█", int(math.Ceil(historyBarWidth*float64(bucket.WrittenBytes)/float64(peakBytes))))
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%.0f%%\t%.0f%%\t%s\n", bucket.StartTime.AsTime().Format(time.RFC3339Nano), bucket.WriteCount,
			units.FormatBytes(bucket.WrittenBytes), units.FormatBytes(bucket.ZeroedBytes), 100*bucket.OverwrittenShare, 100*storedShare, bar)
	}
	fmt.Fprintln(w, "\nTIME\tEVENT\tDETAIL")
	for _, event := range history.Events {
		fmt.Fprintf(w, "%s\t%s\t%s\n", formatTime(event.Time), event.Kind, event.Detail)
	}
}
