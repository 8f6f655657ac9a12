package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

// Defaults of the --timeout flag.
const (
	defaultTimeout = "1m"
	noTimeout      = "0"
)

func addTimeoutFlag(command *cobra.Command, timeout *time.Duration, defaultText string) {
	addDurationFlag(command, timeout, "timeout", defaultText, "fail after this long; 0 waits without limit")
}

// applyTimeout is context.WithTimeout, except that a timeout of 0 sets no deadline.
func applyTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}

const retryNoticeInterval = 5 * time.Second

// clientAction is the body of a command that calls a cluster. ctx ends at the timeout.
type clientAction func(ctx context.Context, cluster *client.Client, arguments []string) error

// setClientAction gives command a --timeout flag and makes it run action against the selected cluster.
func (app *application) setClientAction(command *cobra.Command, timeoutDefault string, action clientAction) {
	var timeout time.Duration
	addTimeoutFlag(command, &timeout, timeoutDefault)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return app.runClientAction(command.Context(), timeout, arguments, action)
	}
}

func (app *application) runClientAction(ctx context.Context, timeout time.Duration, arguments []string, action clientAction) error {
	selected, err := app.loadCluster()
	if err != nil {
		return err
	}
	cluster, err := app.connectToCluster(app.configPath, selected)
	if err != nil {
		return err
	}
	start, notice := time.Now(), rate.Sometimes{Interval: retryNoticeInterval}
	cluster.OnRetry = func(cause error) {
		if time.Since(start) > retryNoticeInterval {
			notice.Do(func() { fmt.Fprintf(app.stderr, "Waiting for cluster %s: %s\n", selected.Name, describeError(cause)) })
		}
	}
	cluster.OnChange = sync.OnceFunc(func() { fmt.Fprintln(app.stderr, "Cluster:", selected.Name) })
	if identity, err := selected.Credential.GetIdentity(); err == nil && identity.ExpiresSoon(time.Now()) {
		fmt.Fprintf(app.stderr, "Warning: the credential in %s expires at %s; an administrator renews it with `varve credential rotate`\n",
			app.configPath, identity.NotAfter.Format(time.RFC3339))
	}
	ctx, cancel := applyTimeout(ctx, timeout)
	defer cancel()
	return errors.Join(explainMovedVolume(ctx, cluster, action(ctx, cluster, arguments)), cluster.Close())
}

// connectToCluster returns a client of a cluster in the configuration at configPath. The caller must close it.
func (app *application) connectToCluster(configPath string, selected config.Cluster) (*client.Client, error) {
	cluster, err := client.New(selected)
	if err != nil {
		return nil, err
	}
	cluster.UseCache(client.CacheOptions{
		Path: selected.GetCachePath(configPath), ShowsForeignStatus: true,
		OnWarning: func(message string) {
			fmt.Fprintf(app.stderr, "Warning: cluster %s in %s: %s\n", selected.Name, configPath, message)
		},
	})
	return cluster, nil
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
	selected, err := configuration.SelectCluster(app.clusterName)
	app.selectedName.Store(selected.Name)
	return selected, err
}
