package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newVolumeAttachCommand(app *application) *cobra.Command {
	var selector string
	command := &cobra.Command{
		Use:   "attach NAME",
		Short: "Make a node the only writer and export the volume over NBD",
		Long: `Make a node the only writer and export the volume over NBD, on a Unix socket of
that node. With --at, export a read-only view of the past beside the writer. With --selector
instead of NAME, all selected volumes get a view of that instant, and the JSON output is an array.

` + timeHelp,
		Example: `  varve volume attach orders
  varve volume attach orders --node a-3 --force
  varve volume attach orders --at "1h ago"`,
		Args: acceptNamesOrGroup(1, &selector),
	}
	request := &varvev1.AttachVolumeRequest{}
	var at units.Instant
	command.Flags().StringVar(&request.Node, "node", "", "`NODE` that exports the volume (default: one on this machine, if there is one)")
	command.Flags().BoolVar(&request.Force, "force", false, "take over from a live, paused, unreachable or dead writer")
	command.Flags().BoolVar(&request.Device, "device", false, "also create a Linux block device")
	addInstantFlag(command, &at, "at", "export this instant read-only")
	command.Flags().StringVarP(&selector, "selector", "l", "", selectorUsage)
	command.MarkFlagsMutuallyExclusive("at", "force")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
		if request.ClientHost, err = os.Hostname(); err != nil {
			return err
		}
		if request.At, err = app.resolveAndReportInstant(ctx, cluster, at); err != nil {
			return err
		}
		if selector != "" {
			return app.attachSelectedViews(ctx, cluster, selector, request)
		}
		request.Name = arguments[0]
		attachment, err := cluster.AttachVolume(ctx, request)
		if err != nil {
			return err
		}
		return app.printResult(attachment, func(w io.Writer) {
			fmt.Fprintf(w, "NBD URI:\t%s\nNode:\t%s\n", attachment.NbdUri, attachment.Node)
			if attachment.ViewTime != nil {
				fmt.Fprintf(w, "Read-only view of:\t%s\n", formatTime(attachment.ViewTime))
			} else {
				fmt.Fprintf(w, "Epoch:\t%d\n", attachment.Epoch)
			}
			if attachment.Device != nil {
				fmt.Fprintf(w, "Device:\t%s\n", attachment.GetDevice())
			}
		})
	})
	return command
}

func newVolumeDetachCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "detach NAME",
		Short:   "End the attachment of a volume",
		Example: "  varve volume detach orders\n  varve volume detach orders --views",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	request := &varvev1.DetachVolumeRequest{}
	command.Flags().StringVar(&request.Node, "node", "", "do nothing unless the attachment is on `NODE`")
	command.Flags().BoolVar(&request.Views, "views", false, "end the read-only views of attach --at, and keep the writer")
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		request.Name = arguments[0]
		return cluster.DetachVolume(ctx, request)
	})
	return command
}
