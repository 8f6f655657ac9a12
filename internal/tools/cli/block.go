package cli

import (
	"context"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/service/client"
)

func newBlockCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "block", Short: "Read blocks by hash"}
	command.AddCommand(newBlockGetCommand(app))
	return command
}

func newBlockGetCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "get HASH",
		Short:   "Write the content of a block to standard output",
		Long:    "Write the content of a block to standard output. With --json, the content is in Base64.",
		Example: `  varve block get "$(varve volume map orders --offset 0)" | sha256sum`,
		Args: cobra.MatchAll(cobra.ExactArgs(1), func(_ *cobra.Command, arguments []string) error {
			_, err := block.ParseHash(arguments[0])
			return err
		}),
	}
	node := command.Flags().String("node", "", "`NODE` that does the lookup (default: any)")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		response, err := cluster.GetBlock(ctx, &varvev1.GetBlockRequest{Hash: arguments[0], Node: *node})
		if err != nil {
			return err
		}
		if app.jsonOutput {
			return app.printResult(response, nil)
		}
		_, err = app.stdout.Write(response.Content)
		return err
	})
	return command
}
