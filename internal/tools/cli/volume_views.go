package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/service/client"
)

func newVolumeViewsCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "views [NAME]",
		Short:   "List the open read-only views of one volume or of all",
		Long:    "List the open read-only views of one volume or of all. Each keeps its instant\nbeyond the retention, until `varve volume detach NAME --views`.",
		Example: "  varve volume views\n  varve volume views orders",
		Args:    acceptNames(cobra.MaximumNArgs(1)),
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, optionalName []string) error {
		views, err := cluster.ListAllViews(ctx, strings.Join(optionalName, ""))
		if err != nil {
			return err
		}
		return app.printResult(convertMessages(views), func(w io.Writer) {
			fmt.Fprintln(w, "VOLUME\tINSTANT\tNODE\tDEVICE")
			for _, view := range views {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", view.Volume, formatTime(view.ViewTime), view.Node, formatBoolean(view.HasDevice))
			}
		})
	})
	return command
}
