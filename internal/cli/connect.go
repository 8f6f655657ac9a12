package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/client"
	"github.com/varve-storage/varve/internal/config"
)

// Defaults of the --timeout flag.
const (
	defaultTimeout = "1m"
	noTimeout      = "0"
)

// clientAction is the body of a command that calls a cluster. ctx ends at the timeout.
type clientAction func(ctx context.Context, cluster *client.Client, arguments []string) error

// setClientAction gives command a --timeout flag and makes it run action against the selected cluster.
func (app *application) setClientAction(command *cobra.Command, timeoutDefault string, action clientAction) {
	var timeout time.Duration
	addDurationFlag(command, &timeout, "timeout", timeoutDefault, "fail after this long; 0 waits without limit")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return app.runClientAction(command.Context(), timeout, arguments, action)
	}
}

func (app *application) runClientAction(ctx context.Context, timeout time.Duration, arguments []string, action clientAction) error {
	selected, err := app.loadCluster()
	if err != nil {
		return err
	}
	cluster, err := client.New(selected)
	if err != nil {
		return err
	}
	if identity, err := selected.Credential.GetIdentity(); err == nil && identity.ExpiresSoon(time.Now()) {
		fmt.Fprintf(app.stderr, "Warning: the credential in %s expires at %s; an administrator renews it with `varve credential rotate`\n",
			app.configPath, identity.NotAfter.Format(time.RFC3339))
	}
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return errors.Join(action(ctx, cluster, arguments), cluster.Close())
}

// loadCluster returns the cluster that --config and --cluster select.
func (app *application) loadCluster() (config.Cluster, error) {
	if app.configPath == "" {
		return config.Cluster{}, newUsageError("no client configuration: pass --config FILE or set VARVE_CONFIG")
	}
	configuration, err := config.LoadClient(app.configPath)
	if err != nil {
		return config.Cluster{}, err
	}
	return configuration.SelectCluster(app.clusterName)
}
