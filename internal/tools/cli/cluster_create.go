package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/varve-storage/varve/internal/service/client"
)

// creationTimeout leaves the time to pull an image and start the five voters.
const creationTimeout = "5m"

func newClusterCreateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "create",
		Short: "Let the voters of a new cluster create its catalog",
		Long: `Let the five voters of a cluster that has never run create its empty catalog, and wait for it.
They do that by themselves only within 15 minutes of "cluster init". If the catalog runs, nothing changes.

Never run this for reinstalled voters of an existing cluster: they would form a second, empty one.`,
		Example: "  varve cluster create",
		Args:    cobra.NoArgs,
	}
	app.setClientAction(command, creationTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		if _, err := cluster.CreateCatalog(ctx, &emptypb.Empty{}); err != nil {
			return err
		}
		return app.printResult(map[string]string{"cluster": cluster.GetClusterName()}, func(w io.Writer) {
			fmt.Fprintf(w, "The catalog of cluster %s runs.\n", cluster.GetClusterName())
		})
	})
	return command
}
