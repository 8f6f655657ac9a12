// Package cli implements the varve command.
//
// Invariants:
//   - With --json, standard output receives at most one JSON value. Progress,
//     logs and errors go to standard error.
//   - A printed command names the cluster that it is about, and so does a command that changes one.
//   - The exit status is 0 for success, 1 for failure and 2 for a usage error.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/sys/logoutput"
)

// Exit statuses of the varve command.
const (
	ExitSuccess = 0
	ExitFailure = 1
	ExitUsage   = 2
)

// application holds the global flags and output streams of one invocation.
type application struct {
	stdout, stderr io.Writer
	configPath     string
	clusterName    string
	jsonOutput     bool
	// selectedName is the cluster that the output is about, once that is known.
	selectedName atomic.Value
	// logOutput is set by newLogger.
	logOutput *logoutput.Writer
}

// Run executes one command line, without the program name, and returns its exit status.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	app := &application{stdout: stdout}
	app.stderr = app.newHintWriter(stderr)
	root := newRootCommand(app)
	root.SetArgs(append([]string{}, arguments...)) // cobra reads os.Args if given nil.
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd()
	started := false
	wrapCommands(root, &started)

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return ExitSuccess
	}
	fmt.Fprintln(app.stderr, "varve:", describeError(err))
	if !started || errors.As(err, new(usageError)) {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
		return ExitUsage
	}
	return ExitFailure
}

func newRootCommand(app *application) *cobra.Command {
	root := &cobra.Command{
		Use:           "varve",
		Short:         "Distributed block storage that can be restored to any instant",
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,

		PersistentPreRunE: checkParsedFlags,
	}
	flags := root.PersistentFlags()
	flags.StringVar(&app.configPath, "config", os.Getenv("VARVE_CONFIG"), "client configuration `FILE` (or VARVE_CONFIG)")
	flags.StringVar(&app.clusterName, "cluster", os.Getenv("VARVE_CLUSTER"),
		"`NAME` of a cluster in the configuration (or VARVE_CLUSTER; the first if unset)")
	flags.BoolVar(&app.jsonOutput, "json", false, "print one JSON value on standard output")
	root.AddCommand(
		newVolumeCommand(app),
		newSnapshotCommand(app),
		newScheduleCommand(app),
		newStandbyCommand(app),
		newBlockCommand(app),
		newClusterCommand(app),
		newNodeCommand(app),
		newCredentialCommand(app),
		newCSICommand(app),
		newDeviceCommand(app),
		newDevCommand(app),
		newBenchCommand(app),
		newVerifyCommand(app),
		newUICommand(app),
		newDemoCommand(app),
		newVersionCommand(app),
	)
	return root
}

// wrapCommands makes every command set *started once cobra has accepted its
// arguments and flags, and makes a group without a known subcommand an error.
func wrapCommands(command *cobra.Command, started *bool) {
	for _, child := range command.Commands() {
		wrapCommands(child, started)
	}
	wrapScalarFlags(command)
	run := command.RunE
	if run == nil {
		command.Args, command.SuggestionsMinimumDistance, run = cobra.ArbitraryArgs, 2, rejectSubcommand
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		*started = true
		return run(command, arguments)
	}
}

func rejectSubcommand(group *cobra.Command, arguments []string) error {
	if len(arguments) == 0 {
		group.PrintErrln(group.UsageString())
		return newUsageError("a command is required")
	}
	if suggestions := group.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return newUsageError("unknown command %q; the closest is %q", arguments[0], suggestions[0])
	}
	return newUsageError("unknown command %q", arguments[0])
}

// usageError is an error in the command line itself.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// describeError returns the text of err without gRPC's "rpc error: code = ..." prefix.
func describeError(err error) string {
	var rpcError interface {
		error
		GRPCStatus() *status.Status
	}
	if errors.As(err, &rpcError) {
		return strings.Replace(err.Error(), rpcError.Error(), rpcError.GRPCStatus().Message(), 1)
	}
	return err.Error()
}
