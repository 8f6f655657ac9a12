package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newClusterStatusCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show health, nodes and space",
		Long: `Show health, nodes and space. A cluster is healthy when every retained block and log
record is known to have three copies. One running node is enough for an answer, and
the exit status is 0 whenever there is one.`,
		Example: "  varve cluster status\n  varve cluster status --json | jq .healthy",
		Args:    cobra.NoArgs,
	}
	app.setClientAction(command, "15s", func(ctx context.Context, cluster *client.Client, _ []string) error {
		status, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
		if err != nil {
			return err
		}
		return app.printResult(status, func(w io.Writer) { printClusterStatus(w, status) })
	})
	return command
}

func printClusterStatus(w io.Writer, status *varvev1.ClusterStatus) {
	volumes := "unknown without the catalog"
	if status.CatalogAvailable {
		volumes = fmt.Sprintf("%d, with a total size of %s", status.VolumeCount, units.FormatBytes(status.LogicalBytes))
	}
	fmt.Fprintf(w, "Cluster:\t%s\nHealthy:\t%s\nVolumes:\t%s\n", status.Cluster, formatBoolean(status.Healthy), volumes)
	fmt.Fprintf(w, "Cluster version:\t%d\n", status.ClusterVersion)
	fmt.Fprintf(w, "Distinct blocks:\t%s\nPool files:\t%s\n", units.FormatBytes(status.UniqueBytes), units.FormatBytes(status.PhysicalBytes))
	fmt.Fprintf(w, "Log files:\t%s\n", units.FormatBytes(status.LogBytes))
	if status.WritesRefused {
		fmt.Fprintln(w, "Writes:\trefused for lack of space")
	}
	if status.LastCollectionTime != nil {
		fmt.Fprintf(w, "At the last GC:\t%s live data, %s history\n", units.FormatBytes(status.LiveBytes), units.FormatBytes(status.HistoryBytes))
	}
	fmt.Fprintf(w, "Garbage:\t%s\n", units.FormatBytes(status.GarbageBytes))
	if status.Locked {
		printLock(w, &varvev1.ClusterLock{Locked: true, UnlockDelay: status.UnlockDelay, UnlockTime: status.UnlockTime})
	}
	if status.StandbyCount > 0 {
		fmt.Fprintf(w, "Standbys:\t%d, at most %s behind once copied\n", status.StandbyCount, convertLag(status.MaxStandbyLagSeconds))
	}
	if status.PendingPartitionCount > 0 {
		fmt.Fprintf(w, "Repair:\t%d partitions left, %d of them degraded\n", status.PendingPartitionCount, status.DegradedPartitionCount)
	}
	fmt.Fprintln(w, "\nNODE\tSTATE\tADDRESS\tZONE\tVOTER\tATTACHED\tUSED\tCAPACITY")
	for _, node := range status.Nodes {
		usage := "-\t-\t-"
		if node.CapacityBytes > 0 {
			usage = fmt.Sprintf("%d\t%s\t%s", node.AttachedVolumeCount, units.FormatBytes(node.PhysicalBytes+node.LogBytes), units.FormatBytes(node.CapacityBytes))
		} else if status.CatalogAvailable {
			usage = fmt.Sprintf("%d\t-\t-", node.AttachedVolumeCount)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", node.Name, node.State, node.Address, cmp.Or(node.Zone, "-"), formatBoolean(node.Voter), usage)
	}
	printDisks(w, status.Nodes)
	if len(status.ClientNodes) > 0 {
		fmt.Fprintln(w, "\nCLIENT-ONLY NODE\tSTATE\tADDRESS\tZONE\tATTACHED")
	}
	for _, node := range status.ClientNodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\n", node.Name, node.State, node.Address, cmp.Or(node.Zone, "-"), node.AttachedVolumeCount)
	}
	printList(w, "Problems", status.Problems)
	printList(w, "Warnings", status.Warnings)
}
