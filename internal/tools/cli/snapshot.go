package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newSnapshotCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "snapshot", Short: "Name instants and keep them beyond the retention"}
	command.AddCommand(newSnapshotCreateCommand(app), newSnapshotListCommand(app), newSnapshotDeleteCommand(app), newSnapshotUndeleteCommand(app))
	for _, child := range command.Commands() {
		child.ValidArgsFunction = app.completeVolumeName
	}
	return command
}

func newSnapshotCreateCommand(app *application) *cobra.Command {
	var selector string
	command := &cobra.Command{
		Use:   "create VOLUME NAME",
		Short: "Name an instant and keep it beyond the retention",
		Long: `Name an instant and keep it beyond the retention. With --selector instead of VOLUME, all
selected volumes get a snapshot of one instant, and the JSON output is an array. After a
failure or an interruption, all of them have it or none.

` + timeHelp,
		Example: "  varve snapshot create orders before-upgrade\n  varve snapshot create orders noon --at \"2026-01-01 12:00:00\"\n" +
			"  varve snapshot create --selector team=shop before-upgrade",
		Args: acceptNames(func(command *cobra.Command, arguments []string) error {
			if selector != "" {
				return cobra.ExactArgs(1)(command, arguments)
			}
			return cobra.ExactArgs(2)(command, arguments)
		}),
	}
	command.Flags().StringVarP(&selector, "selector", "l", "", selectorUsage)
	var at units.Instant
	addInstantFlag(command, &at, "at", "instant to keep (default: the present)")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, arguments []string) error {
		if selector != "" {
			return app.createGroupSnapshot(ctx, cluster, selector, arguments[0], at)
		}
		snapshots, err := cluster.ListAllSnapshots(ctx, arguments[0])
		if err != nil {
			return err
		}
		var existing *varvev1.Instant
		for _, snapshot := range snapshots {
			if snapshot.Name == arguments[1] {
				existing, err = getRequestedInstant(snapshot), checkCopiesCurrent(ctx, cluster, at, newExistingSnapshot(snapshot))
			}
		}
		if err != nil {
			return err
		}
		instant, err := app.resolveCopyInstant(ctx, cluster, at, fmt.Sprintf("snapshot %q", arguments[1]), existing)
		if err != nil {
			return err
		}
		snapshot, err := cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: arguments[0], Name: arguments[1], At: instant})
		if err != nil {
			return err
		}
		return app.printResult(snapshot, func(w io.Writer) { printSnapshots(w, snapshot) })
	})
	return command
}

func newSnapshotListCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "list [VOLUME]",
		Short:   "List the snapshots of one volume or of all",
		Example: "  varve snapshot list orders",
		Args:    acceptNames(cobra.MaximumNArgs(1)),
	}
	request := &varvev1.ListSnapshotsRequest{}
	command.Flags().BoolVar(&request.IncludeDeleted, "all", false, "include deleted snapshots that are still recoverable")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, optionalVolume []string) error {
		request.Volume = strings.Join(optionalVolume, "")
		snapshots, err := cluster.ListMatchingSnapshots(ctx, request)
		if err != nil {
			return err
		}
		return app.printResult(convertMessages(snapshots), func(w io.Writer) { printSnapshots(w, snapshots...) })
	})
	return command
}

func newSnapshotDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete VOLUME NAME",
		Short:   "Delete a snapshot; beyond the retention, only an administrator can",
		Example: "  varve snapshot delete orders before-upgrade",
		Args:    acceptNames(cobra.ExactArgs(2)),
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		request := &varvev1.DeleteSnapshotRequest{Volume: arguments[0], Name: arguments[1]}
		if _, err := cluster.DeleteSnapshot(ctx, request); err != nil {
			return err
		}
		return app.printResult(request, func(w io.Writer) {
			fmt.Fprintf(w, "Deleted snapshot %s of volume %s.\n", request.Name, request.Volume)
		})
	})
	return command
}

func newSnapshotUndeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "undelete VOLUME NAME",
		Short:   "Recover a snapshot that the CSI driver deleted within the retention",
		Example: "  varve snapshot list orders --all\n  varve snapshot undelete orders csi-snapshot-1234",
		Args:    acceptNames(cobra.ExactArgs(2)),
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		snapshot, err := cluster.UndeleteSnapshot(ctx, &varvev1.UndeleteSnapshotRequest{Volume: arguments[0], Name: arguments[1]})
		if err != nil {
			return err
		}
		return app.printResult(snapshot, func(w io.Writer) { printSnapshots(w, snapshot) })
	})
	return command
}

func printSnapshots(w io.Writer, snapshots ...*varvev1.Snapshot) {
	fmt.Fprintln(w, "VOLUME\tNAME\tTIME\tSIZE")
	for _, snapshot := range snapshots {
		name := snapshot.Name
		if snapshot.DeletedTime != nil {
			name += " (deleted)"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", snapshot.Volume, name, formatTime(snapshot.Time), units.FormatBytes(snapshot.SizeBytes))
	}
}
