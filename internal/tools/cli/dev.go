package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/tools/devcluster"
)

// devFlags are the flags of every dev subcommand.
type devFlags struct {
	directory string
	timeout   time.Duration
}

func (f *devFlags) addFlags(command *cobra.Command, timeoutDefault string) {
	parseDirectory := func(path string) (string, error) {
		if path == "" {
			return "", errors.New("the path is empty")
		}
		return path, nil
	}
	addParsedFlag(command, parsedFlag[string]{target: &f.directory, parse: parseDirectory, typeName: "DIR"},
		"dir", "", "directory for the configuration, data and logs")
	requireFlags(command, "dir")
	addTimeoutFlag(command, &f.timeout, timeoutDefault)
}

// setDevAction makes command run action on the existing directory that --dir names.
func setDevAction(command *cobra.Command, action func(context.Context, *devcluster.Environment, []string) error) {
	var flags devFlags
	flags.addFlags(command, defaultTimeout)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		environment, err := devcluster.Open(flags.directory)
		if err != nil {
			return err
		}
		ctx, cancel := applyTimeout(command.Context(), flags.timeout)
		defer cancel()
		return action(ctx, environment, arguments)
	}
}

// acceptNodeFlags applies validate to the arguments before "--", and accepts all after it.
func acceptNodeFlags(validate cobra.PositionalArgs) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if count := command.ArgsLenAtDash(); count >= 0 {
			arguments = arguments[:count]
		}
		return validate(command, arguments)
	}
}

func newDevCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "dev", Short: "Run clusters on this machine, with one process per node"}
	command.AddCommand(newDevUpCommand(app), newDevStatusCommand(app), newDevStartCommand(app), newDevDownCommand(app), newDevLinkCommand())
	return command
}

func newDevUpCommand(app *application) *cobra.Command {
	var (
		flags    devFlags
		options  devcluster.Options
		launcher devcluster.Launcher
	)
	command := &cobra.Command{
		Use:   "up --dir DIR [-- NODE_FLAG...]",
		Short: "Create or restart local clusters",
		Long: "Starts nodes on free loopback ports and writes DIR/config.yaml. On an existing DIR it starts the same\n" +
			"clusters again. Flags after -- are stored and passed to every `varve node run`.",
		Example: "  varve dev up --dir /tmp/dev --detach\n  varve dev up --dir /tmp/dev --nodes 7 -- --log-level debug",
		Args:    acceptNodeFlags(cobra.NoArgs),
		RunE: func(command *cobra.Command, nodeArguments []string) (err error) {
			options.NodeArguments = nodeArguments
			if command.Flags().Changed("nodes") && options.NodeCount == 0 {
				return newUsageError("--nodes is 0, but a cluster has at least 5 nodes")
			}
			if err := options.Validate(); err != nil {
				return usageError{err}
			}
			if launcher.Executable, err = os.Executable(); err != nil {
				return err
			}
			return app.runDevUp(command.Context(), flags, options, launcher)
		},
	}
	flags.addFlags(command, "5m")
	command.Flags().StringSliceVar(&options.ClusterNames, "clusters", nil, "comma-separated cluster `NAMES` (default a)")
	command.Flags().IntVar(&options.NodeCount, "nodes", 0, "nodes per cluster; a larger `COUNT` than before adds nodes (default 5)")
	command.Flags().IntVar(&options.ClientNodeCount, "client-nodes", 0, "client-only nodes per cluster; a larger `COUNT` than before adds nodes")
	command.Flags().IntVar(&options.PartitionCount, "partitions", 0, "partition `COUNT` of a new cluster (default 32 per node, at least 256)")
	addRateFlag(command, &options.WAN.BitsPerSecond, "wan-rate", "", "bandwidth of the emulated link between each pair of clusters, and the budget of their moves")
	addDurationFlag(command, &options.WAN.RoundTrip, "wan-rtt", "", "round trip of the emulated link between each pair of clusters")
	command.Flags().BoolVar(&launcher.Detach, "detach", false, "return once the clusters serve I/O, and leave them running")
	return command
}

func (app *application) runDevUp(ctx context.Context, flags devFlags, options devcluster.Options, launcher devcluster.Launcher) error {
	environment, err := devcluster.Prepare(flags.directory, options)
	if err != nil {
		return err
	}
	startCtx, cancel := applyTimeout(ctx, flags.timeout)
	defer cancel()
	if err := environment.StartAll(startCtx, launcher); err != nil {
		return err
	}
	if err := waitForFirstHealthCheck(startCtx, environment.GetConfigPath()); err != nil {
		return err
	}
	if err := app.printDevStatus(environment); err != nil {
		return err
	}
	fmt.Fprintf(app.stderr, "Ready. Set VARVE_CONFIG=%s to use it.\n", environment.GetConfigPath())
	if launcher.Detach {
		return nil
	}
	fmt.Fprintln(app.stderr, "Ctrl-C stops the nodes and keeps the data.")
	if err := environment.WaitUntilStopped(ctx); ctx.Err() == nil {
		return err
	}
	return environment.StopAll(context.WithoutCancel(ctx))
}

func newDevStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "status --dir DIR",
		Short:   "List the node processes",
		Example: "  varve dev status --dir /tmp/dev --json",
		Args:    cobra.NoArgs,
	}
	setDevAction(command, func(_ context.Context, environment *devcluster.Environment, _ []string) error {
		return app.printDevStatus(environment)
	})
	return command
}

func newDevStartCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "start --dir DIR NODE [-- NODE_FLAG...]",
		Short: "Start a stopped or killed node, or resume a paused one",
		Long: "Returns once the node's process responds, without waiting for other nodes. Its data directory may be\n" +
			"empty or an older copy. Flags after -- apply to this start only.",
		Example: "  varve dev start --dir /tmp/dev a-2",
		Args:    acceptNodeFlags(acceptNames(cobra.ExactArgs(1))),
	}
	setDevAction(command, func(ctx context.Context, environment *devcluster.Environment, arguments []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		launcher := devcluster.Launcher{Executable: executable, Detach: true, Arguments: arguments[1:]}
		if err := environment.StartNode(ctx, id.Node(arguments[0]), launcher); err != nil {
			return err
		}
		return app.printDevStatus(environment)
	})
	return command
}

func newDevDownCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "down --dir DIR",
		Short:   "Stop every process and keep the data",
		Example: "  varve dev down --dir /tmp/dev",
		Args:    cobra.NoArgs,
	}
	setDevAction(command, func(ctx context.Context, environment *devcluster.Environment, _ []string) error {
		if err := environment.StopAll(ctx); err != nil {
			return err
		}
		return app.printDevStatus(environment)
	})
	return command
}

func (app *application) printDevStatus(environment *devcluster.Environment) error {
	status, err := environment.GetStatus()
	if err != nil {
		return err
	}
	return app.printResult(status, func(w io.Writer) {
		fmt.Fprintln(w, "NODE\tPID\tRUNNING\tVOTER\tADDRESS\tMETRICS\tDATA")
		for _, node := range slices.Concat(status.Nodes, status.Links) {
			fmt.Fprintf(w, "%s\t%d\t%t\t%t\t%s\t%s\t%s\n", node.Name, node.PID, node.Running, node.Voter, node.Address, node.MetricsURL, node.DataDirectory)
		}
	})
}

// newDevLinkCommand is the process that `dev up` starts for each emulated link.
func newDevLinkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "link --dir DIR LINK",
		Short:   "Run an emulated link in the foreground",
		Example: "  varve dev link --dir /tmp/dev a-b-link",
		Args:    cobra.ExactArgs(1),
		Hidden:  true,
	}
	setDevAction(command, func(ctx context.Context, environment *devcluster.Environment, arguments []string) error {
		return environment.ServeLink(ctx, id.Node(arguments[0]))
	})
	return command
}
