package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

func newClusterRefreshCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "refresh [FILE...]",
		Short: "Write the current addresses into configurations and join files",
		Long: `Write the addresses of five current nodes into the --config file, the join.yaml beside it,
and each FILE, which is a client configuration or a join file. Credentials stay unchanged.`,
		Example: "  varve cluster refresh\n  varve cluster refresh csi.yaml /etc/varve/join.yaml",
		Args:    cobra.ArbitraryArgs,
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		addresses, _, err := cluster.ListEndpoints(ctx)
		if err != nil {
			return err
		}
		paths, err := app.refreshFiles(arguments, addresses)
		if err != nil {
			return err
		}
		addresses = addresses[:config.VoterCount]
		return app.printResult(map[string][]string{"files": paths, "endpoints": addresses}, func(w io.Writer) {
			fmt.Fprintf(w, "Files:\t%s\nEndpoints:\t%s\n", strings.Join(paths, ", "), strings.Join(addresses, ", "))
		})
	})
	return command
}

// refreshFiles writes addresses into the --config file, its cluster's join file beside it and extraPaths, and returns their paths.
func (app *application) refreshFiles(extraPaths, addresses []string) ([]string, error) {
	selected, err := app.loadCluster()
	if err != nil {
		return nil, err
	}
	paths := append([]string{app.configPath}, extraPaths...)
	joinPath := filepath.Join(filepath.Dir(app.configPath), config.JoinFileName)
	if join, err := config.LoadJoin(joinPath); err == nil && join.Credential.IsSignedBy(selected.Credential.Authority) {
		paths = append(paths, joinPath)
	}
	slices.Sort(paths)
	paths = slices.Compact(paths)
	return paths, selected.RefreshFiles(paths, addresses)
}
