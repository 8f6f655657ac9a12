package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newNodeAddDiskCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "add-disk NODE DIR",
		Short: "Add a disk to the block pool of a running node",
		Long: `DIR is the absolute path of an empty directory on that node. The node keeps
the disk after a restart, without an --extra-disk flag.`,
		Example: "  varve node add-disk n3 /nvme2/varve",
		Args:    cobra.ExactArgs(2),
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		request := &varvev1.AddDiskRequest{Node: arguments[0], Directory: arguments[1]}
		if _, err := cluster.AddDisk(ctx, request); err != nil {
			return err
		}
		return app.printResult(request, func(w io.Writer) { fmt.Fprintf(w, "Added disk %s to node %s.\n", request.Directory, request.Node) })
	})
	return command
}

func newNodeRemoveDiskCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-disk NODE DIR",
		Short: "Drain one extra disk of a running node and stop using it",
		Long: `Move the disk's copies to the node's other disks, so that every block keeps three.
After an interruption the disk stays in use, and the same command continues.`,
		Example: "  varve node remove-disk n3 /nvme1/varve\n  varve node remove-disk n3 /nvme1/varve --destroyed",
		Args:    cobra.ExactArgs(2),
	}
	destroyed := command.Flags().Bool("destroyed", false, "give up the copies of a disk that is unreadable")
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		request := &varvev1.RemoveDiskRequest{Node: arguments[0], Directory: arguments[1], Destroyed: *destroyed}
		if _, err := cluster.RemoveDisk(ctx, request); err != nil {
			return err
		}
		return app.printResult(request, func(w io.Writer) { fmt.Fprintf(w, "Removed disk %s from node %s.\n", request.Directory, request.Node) })
	})
	return command
}

// printDisks omits the nodes that have only their data directory.
func printDisks(w io.Writer, nodes []*varvev1.NodeStatus) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *varvev1.NodeStatus) bool { return len(node.Disks) < 2 })
	if len(nodes) > 0 {
		fmt.Fprintln(w, "\nNODE\tDISK\tSTATE\tUSED\tCAPACITY")
	}
	for _, node := range nodes {
		for _, disk := range node.Disks {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", node.Name, disk.Directory, disk.State, units.FormatBytes(disk.PhysicalBytes), units.FormatBytes(disk.CapacityBytes))
		}
	}
}
