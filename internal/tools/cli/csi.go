package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"k8s.io/klog/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/tools/csi"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

type csiOptions struct {
	csi.Config
	endpoint, kubeconfigPath string
	logLevel                 slog.Level
}

func newCSICommand(app *application) *cobra.Command {
	var options csiOptions
	command := &cobra.Command{
		Use:   "csi --endpoint unix:///PATH [--node NODE]",
		Short: "Run the Container Storage Interface driver",
		Long: `Run the Container Storage Interface driver in the foreground. It is not on the I/O path,
so it can be restarted at any time. It reloads its credential when the --config file changes.
The node service needs root, and lists its staged volumes in the directory PATH.staged.

In a pod, or with --kubeconfig, the driver also acts on the annotations of claims.`,
		Example: "  varve csi --config csi.yaml --endpoint unix:///run/varve-csi.sock --node n1",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return app.runCSIDriver(command.Context(), options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.endpoint, "endpoint", os.Getenv("CSI_ENDPOINT"), "`URL` of the Unix socket to serve (or CSI_ENDPOINT)")
	flags.StringVar((*string)(&options.Node), "node", "", "`NAME` of the Varve node on this machine; enables the node service")
	flags.BoolVar(&options.ServesController, "controller", true, "run the controller service")
	flags.StringVar(&options.kubeconfigPath, "kubeconfig", "", "kubeconfig `FILE`, for a driver that serves Kubernetes from outside a pod")
	flags.StringVar(&options.DaemonPods.Namespace, "daemon-namespace", "", "`NAMESPACE` of --daemon-selector")
	flags.StringVar(&options.DaemonPods.LabelSelector, "daemon-selector", "", "`LABELS` of Varve's pods to delete from dead machines, where they block a rolling update")
	flags.StringVar(&options.GuardedDaemonSet, "guard-daemonset", "", "`NAME` of the nodes' DaemonSet in --daemon-namespace, whose updates and drains wait until a stop is safe")
	command.MarkFlagsRequiredTogether("daemon-namespace", "daemon-selector")
	addParsedFlag(command, parsedFlag[csi.Filesystem]{target: &options.DefaultFilesystem, parse: csi.ParseFilesystem, typeName: "TYPE"},
		"default-fs-type", "ext4", "file system of a volume that requests none: ext4 or xfs")
	addDurationFlag(command, &options.TakeoverDelay, "takeover-delay", "5s", "how long a node must be down before its volumes are taken over")
	addDurationFlag(command, &options.RestartTimeout, "restart-timeout", "5m", "the takeover delay while the kubelet of that machine is alive")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "`LEVEL` of the log: debug (every call with its duration), info, warn or error")
	return command
}

func (o csiOptions) getSocketPath() string { return strings.TrimPrefix(o.endpoint, "unix://") }

func (o csiOptions) checkFlags() error {
	switch {
	case !filepath.IsAbs(o.getSocketPath()):
		return fmt.Errorf("--endpoint is %q, expected unix:///PATH", o.endpoint)
	case o.TakeoverDelay <= 0:
		return errors.New("--takeover-delay must be positive")
	case o.GuardedDaemonSet != "" && o.DaemonPods.Namespace == "":
		return errors.New("--guard-daemonset requires --daemon-namespace")
	case o.Node != "":
		return id.ValidateName(string(o.Node))
	case !o.ServesController:
		return errors.New("--controller=false requires --node")
	}
	return nil
}

func (app *application) runCSIDriver(ctx context.Context, options csiOptions) (err error) {
	if err := options.checkFlags(); err != nil {
		return usageError{err}
	}
	cluster, err := app.loadCluster()
	if err != nil {
		return err
	}
	options.ClusterName, options.Logger = cluster.Name, app.newLogger(options.logLevel)
	options.StateDirectory, options.Credential = options.getSocketPath()+".staged", cluster.Credential
	options.LoadCredential = func() (pki.Credential, error) {
		cluster, err := app.loadCluster()
		return cluster.Credential, err
	}
	klog.SetSlogLogger(options.Logger)
	if options.kubeconfigPath != "" || os.Getenv("KUBERNETES_SERVICE_HOST") != "" {
		if options.Kubernetes, err = kubernetes.NewClient(options.kubeconfigPath); err != nil {
			return fmt.Errorf("configure the Kubernetes client: %w", err)
		}
	}
	if options.Cluster, err = client.New(cluster); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, options.Cluster.Close()) }()
	options.Cluster.UseCache(client.CacheOptions{
		Path:      filepath.Join(filepath.Dir(options.getSocketPath()), cluster.GetCacheName()),
		OnWarning: func(message string) { options.Logger.Warn(message, "config", app.configPath) },
	})
	listener, err := replaceSocket(options.getSocketPath())
	if err != nil {
		return err
	}
	options.Logger.Info("CSI driver is serving", "endpoint", options.endpoint, "node", options.Node,
		"controller", options.ServesController, "kubernetes", options.Kubernetes != nil)
	return csi.Serve(ctx, listener, options.Config)
}

// replaceSocket listens privately at path, where a predecessor may have left its socket.
func replaceSocket(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // By then the path may belong to a successor.
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}
