package cli

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/varve-storage/varve/internal/export/device/holder"
	"github.com/varve-storage/varve/internal/export/device/kernel"
	"github.com/varve-storage/varve/internal/service/node"
)

func newDeviceCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "device", Short: "Keep or remove the block devices of a node on this machine"}
	command.AddCommand(newDeviceHoldCommand(), newDeviceRemoveCommand(app), &cobra.Command{
		Use:    "control REQUEST",
		Short:  "Configure one block device for the parent node process",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return kernel.RunControl(command.Context(), arguments[0], app.stdout)
		},
	})
	return command
}

func newDeviceRemoveCommand(app *application) *cobra.Command {
	var dataDirectory, holderSocket string
	command := &cobra.Command{
		Use:   "remove --data-dir DIR",
		Short: "Remove all block devices of a stopped node",
		Long: `Remove all block devices of a stopped node. Their I/O otherwise waits for the node to
start again. It now fails, so that the file systems can be unmounted.`,
		Example: "  varve device remove --data-dir /var/lib/varve",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return node.RemoveDevicesOfDirectory(dataDirectory, holderSocket, app.newLogger(slog.LevelWarn))
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", "", "data `DIR` of the node")
	command.Flags().StringVar(&holderSocket, "device-holder", "", "`SOCKET` that the node was given, if any")
	requireFlags(command, "data-dir")
	return command
}

func newDeviceHoldCommand() *cobra.Command {
	var socketPath string
	var exitWhenEmpty bool
	command := &cobra.Command{
		Use:   "hold --socket PATH",
		Short: "Keep a node's loop devices connected while the node restarts",
		Long: `Keep a node's loop devices connected while the node restarts. A kernel with the nbd
module needs no holder, and elsewhere a node starts its own. Run this command in a separate
container if a restart of the node ends all processes in the node's container.`,
		Example: "  varve device hold --socket /run/varve-devices/holder.sock\n  varve node run --device-holder /run/varve-devices/holder.sock ...",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return holder.Run(command.Context(), socketPath, exitWhenEmpty)
		},
	}
	command.Flags().StringVar(&socketPath, "socket", "", "`PATH` of the Unix socket that the node's --device-holder names")
	command.Flags().BoolVar(&exitWhenEmpty, "exit-when-empty", false, "exit when the node stops and has no devices")
	requireFlags(command, "socket")
	return command
}
