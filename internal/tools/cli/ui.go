package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/tools/ui"
)

func newUICommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "ui",
		Short: "Serve a read-only web page of the clusters on loopback",
		Long: `Serve a read-only web page with cluster health, volumes, timelines and moves, until
interrupted. It opens with the selected cluster, and links to the other configured ones.
The printed URL contains a secret that is new at every start.`,
		Example: "  varve ui\n  varve ui --cluster west --listen 127.0.0.1:7480",
		Args:    cobra.NoArgs,
	}
	address := command.Flags().String("listen", "127.0.0.1:0", "loopback `HOST:PORT`; port 0 selects a free port")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !config.IsLoopback(*address) {
			return newUsageError("--listen %q is not a loopback address such as 127.0.0.1:7480; for remote access, forward the port with SSH", *address)
		}
		return app.runClientAction(command.Context(), 0, nil, func(ctx context.Context, cluster *client.Client, _ []string) error {
			configuration, err := config.LoadClient(app.configPath)
			if err != nil {
				return err
			}
			clusters := []ui.Cluster{cluster}
			for _, entry := range configuration.Clusters {
				if entry.Name == cluster.GetClusterName() {
					continue
				}
				other, err := app.connectToCluster(app.configPath, entry)
				if err != nil {
					fmt.Fprintf(app.stderr, "Warning: the page omits cluster %s: %v\n", entry.Name, err)
					continue
				}
				defer func() { _ = other.Close() }()
				clusters = append(clusters, other)
			}
			return app.serveUI(ctx, clusters, *address)
		})
	}
	return command
}

func (app *application) serveUI(ctx context.Context, clusters []ui.Cluster, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	handler, path := ui.NewHandler(clusters...)
	url := "http://" + listener.Addr().String() + path
	if err := app.printResult(map[string]string{"url": url}, func(w io.Writer) { fmt.Fprintln(w, url) }); err != nil {
		return errors.Join(err, listener.Close())
	}
	server := &http.Server{Handler: handler, ReadTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
