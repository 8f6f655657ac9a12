package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
)

func newNodeOKToStopCommand(app *application) *cobra.Command {
	var zone string
	command := &cobra.Command{
		Use:   "ok-to-stop NODE... [--zone ZONE]",
		Short: "Check whether nodes can be stopped together now",
		Long: `Exit with status 0 if stopping these nodes together keeps all data available and risks none,
and otherwise with 1 and the reasons. The cluster must be healthy except for the absence of these nodes.
The answer reserves nothing: name all nodes that are about to stop in one command.`,
		Example: "  until varve node ok-to-stop n3; do sleep 1; done\n  varve node ok-to-stop --zone rack-2",
		Args: acceptNames(func(_ *cobra.Command, names []string) error {
			if len(names) == 0 && zone == "" {
				return newUsageError("give node names or --zone")
			}
			return nil
		}),
	}
	command.Flags().StringVar(&zone, "zone", "", "also check all nodes of `ZONE`")
	app.setClientAction(command, "15s", func(ctx context.Context, cluster *client.Client, names []string) error {
		response, err := cluster.CheckStop(ctx, &varvev1.CheckStopRequest{Nodes: names, Zone: zone})
		if err != nil {
			return err
		}
		err = app.printResult(response, func(w io.Writer) {
			if !response.OkToStop {
				return
			}
			fmt.Fprintf(w, "It is safe to stop %s in cluster %s.\n", strings.Join(response.Nodes, ", "), cluster.GetClusterName())
			if response.AttachedVolumeCount > 0 {
				fmt.Fprintf(w, "Volumes attached there: %d. Their I/O waits until their node returns.\n", response.AttachedVolumeCount)
			}
		})
		if err != nil || response.OkToStop {
			return err
		}
		return fmt.Errorf("the stop is not safe in cluster %s; ask again once this has changed:\n  %s", cluster.GetClusterName(), strings.Join(response.Reasons, "\n  "))
	})
	return command
}
