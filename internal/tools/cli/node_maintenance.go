package cli

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
)

func newNodeMaintenanceCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "maintenance NODE... --duration DURATION",
		Short: "Postpone the replacement of nodes during planned downtime",
		Long: `Keep the blocks of these nodes from being copied elsewhere while they are down. A node is
replaced as usual if another holder of its blocks is down too. --duration 0s ends the maintenance.`,
		Example: "  varve node maintenance n3 --duration 1h\n  varve node maintenance n3 --duration 0s",
		Args:    acceptNames(cobra.MinimumNArgs(1)),
	}
	var duration time.Duration
	addDurationFlag(command, &duration, "duration", "1h", "length of the maintenance from now, at most 24h")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, names []string) error {
		response, err := cluster.SetMaintenance(ctx, &varvev1.SetMaintenanceRequest{Nodes: names, Duration: durationpb.New(duration)})
		if err != nil {
			return err
		}
		return app.printResult(response, func(w io.Writer) {
			fmt.Fprintf(w, "The maintenance of %s ends at %s.\n", strings.Join(names, ", "), response.EndTime.AsTime().Format(time.RFC3339))
		})
	})
	return command
}
