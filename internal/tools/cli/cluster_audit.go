package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newClusterAuditCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "audit",
		Short:   "Show who changed what, and which requests were denied",
		Example: "  varve cluster audit\n  varve cluster audit --before \"2h ago\" --limit 1000 --json",
		Args:    cobra.NoArgs,
	}
	var before units.Instant
	limit := command.Flags().Uint32("limit", 50, "`COUNT` of newest records to show, at most 1000")
	addInstantFlag(command, &before, "before", "show only older records")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		if before.Kind == units.InstantSnapshot {
			return newUsageError(`--before %q is not a time such as 2026-01-01T12:00:00Z or "2h ago"`, before.Snapshot)
		}
		instant, err := app.resolveAndReportInstant(ctx, cluster, before)
		if err != nil {
			return err
		}
		response, err := cluster.ListAuditRecords(ctx, &varvev1.ListAuditRecordsRequest{Limit: *limit, Before: instant.GetTime()})
		if err != nil {
			return err
		}
		return app.printResult(response, func(w io.Writer) {
			fmt.Fprintln(w, "TIME\tCALLER\tROLE\tMETHOD\tOUTCOME\tREQUEST")
			for _, record := range response.Records {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n",
					formatTime(record.Time), record.Caller, record.Role, record.Method, record.Outcome, record.Request)
			}
			printList(w, "Records are missing from these unreachable nodes", response.UnreachableNodes)
		})
	})
	return command
}
