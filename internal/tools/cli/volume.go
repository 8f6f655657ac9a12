package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

const (
	selectorUsage     = "select volumes by `LABELS`: comma-separated KEY=VALUE, KEY!=VALUE or KEY"
	completionTimeout = 2 * time.Second
)

func newVolumeCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "volume", Short: "Create, attach, restore and inspect volumes"}
	command.AddCommand(
		newVolumeShowCommand(app),
		newVolumeAttachCommand(app),
		newVolumeDetachCommand(app),
		newVolumeViewsCommand(app),
		newVolumeRestoreCommand(app),
		newVolumeExpireCommand(app),
		newVolumeCloneCommand(app),
		newVolumeMoveCommand(app),
		newVolumeResizeCommand(app),
		newVolumeDeleteCommand(app),
		newVolumeUndeleteCommand(app),
		newVolumePurgeCommand(app),
		newVolumeSalvageCommand(app),
		newVolumeLabelCommand(app),
		newVolumeSetRetentionCommand(app),
		newVolumeSetLimitsCommand(app),
		newVolumeHoldCommand(app),
		newVolumeHistoryCommand(app),
		newVolumeDiffCommand(app),
		newVolumeMapCommand(app),
	)
	for _, takesExistingVolume := range command.Commands() {
		takesExistingVolume.ValidArgsFunction = app.completeVolumeName
	}
	command.AddCommand(newVolumeCreateCommand(app), newVolumeListCommand(app), newVolumeMovesCommand(app))
	return command
}

// setVolumeAction is setClientAction for commands that print one volume.
func (app *application) setVolumeAction(command *cobra.Command, action func(context.Context, *client.Client, []string) (*varvev1.Volume, error)) {
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		volume, err := action(ctx, cluster, arguments)
		if err != nil {
			return err
		}
		return app.printVolume(volume)
	})
}

func (app *application) printVolume(volume *varvev1.Volume) error {
	return app.printResult(volume, func(w io.Writer) {
		fmt.Fprintf(w, "Name:\t%s\n", volume.Name)
		fmt.Fprintf(w, "Size:\t%s (%d bytes)\n", units.FormatBytes(volume.SizeBytes), volume.SizeBytes)
		fmt.Fprintf(w, "Sector size:\t%d bytes\n", volume.SectorSize)
		fmt.Fprintf(w, "Data:\t%s live, %s of history\n", units.FormatBytes(volume.LiveBytes), units.FormatBytes(volume.HistoryBytes))
		fmt.Fprintf(w, "Write rate:\t%s/s\n", units.FormatBytes(volume.WrittenBytesPerSecond))
		fmt.Fprintf(w, "State:\t%s\n", describeVolumeState(volume))
		fmt.Fprintf(w, "Retention:\t%s\n", units.FormatDuration(volume.Retention.AsDuration()))
		fmt.Fprintf(w, "Restorable from:\t%s\n", formatTime(volume.EarliestTime))
		for _, expired := range volume.ExpiredRanges {
			fmt.Fprintf(w, "Expired:\t%s\n", describeTimeRange(expired))
		}
		fmt.Fprintf(w, "Write limits:\t%s\n", describeWriteLimits(volume))
		fmt.Fprintf(w, "Log nodes:\t%s\n", cmp.Or(strings.Join(volume.LogNodes, ", "), "-"))
		fmt.Fprintf(w, "Labels:\t%s\n", cmp.Or(labels.Format(volume.Labels), "-"))
	})
}

func describeVolumeState(volume *varvev1.Volume) string {
	state := "detached"
	if volume.DeletedTime != nil {
		state = "deleted at " + formatTime(volume.DeletedTime)
	} else if volume.AttachedNode != "" {
		state = "attached to " + volume.AttachedNode
	}
	if volume.Hold {
		state += ", on hold"
	}
	if !volume.Hydrated {
		state += ", hydrating"
	}
	return state
}

func newVolumeCreateCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME --size SIZE",
		Short:   "Create a thin volume that reads as zeros",
		Example: "  varve volume create orders --size 100GiB\n  varve volume create cache --size 10G --retention 36h --label team=shop",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	request := &varvev1.CreateVolumeRequest{}
	var sectorSize block.SectorSize
	var retention time.Duration
	addSizeFlag(command, &request.SizeBytes, "size", "", "size, such as 10G (10^9) or 10Gi (2^30), rounded up to 4 KiB")
	addRetentionFlag(command, &retention, "retention", "7d", "how long every write stays restorable")
	addParsedFlag(command, parsedFlag[block.SectorSize]{target: &sectorSize, parse: units.ParseSectorSize, typeName: "BYTES"}, "sector-size", "",
		"logical sector size of the block device: 512 or 4096 (default 512)")
	addLabelFlag(command, &request.Labels)
	addWriteLimitFlags(command, &request.MaxWritesPerSecond, &request.MaxWriteBytesPerSecond)
	requireFlags(command, "size")
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		request.Name, request.Retention, request.SectorSize = arguments[0], durationpb.New(retention), uint32(sectorSize)
		return cluster.CreateVolume(ctx, request)
	})
	return command
}

func addLabelFlag(command *cobra.Command, target *map[string]string) {
	command.Flags().StringToStringVar(target, "label", nil, "label as `KEY=VALUE`; may be repeated")
}

func newVolumeShowCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "show NAME",
		Short:   "Show one volume",
		Example: "  varve volume show orders --json",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		volume, err := cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: arguments[0]})
		if volume.GetDeletedTime() != nil {
			return nil, fmt.Errorf("volume %q was deleted at %s; recover it with `varve volume undelete %s`",
				volume.Name, formatTime(volume.DeletedTime), volume.Name)
		}
		return volume, err
	})
	return command
}

func newVolumeResizeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "resize NAME --size SIZE",
		Short:   "Grow a volume",
		Example: "  varve volume resize orders --size 1.5TiB",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	var sizeBytes uint64
	addSizeFlag(command, &sizeBytes, "size", "", "new size")
	requireFlags(command, "size")
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		return cluster.ResizeVolume(ctx, &varvev1.ResizeVolumeRequest{Name: arguments[0], SizeBytes: sizeBytes})
	})
	return command
}

func newVolumeDeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "delete NAME",
		Short:   "Delete a volume; it stays recoverable for its retention",
		Example: "  varve volume delete orders-check",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	force := command.Flags().Bool("force", false, "fence the writer of an attached volume")
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		return cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: arguments[0], Force: *force})
	})
	return command
}

func newVolumeUndeleteCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "undelete NAME",
		Short:   "Recover a deleted volume with its history",
		Example: "  varve volume list --all\n  varve volume undelete orders",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		return cluster.UndeleteVolume(ctx, &varvev1.UndeleteVolumeRequest{Name: arguments[0]})
	})
	return command
}

func newVolumeSalvageCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "salvage NAME",
		Short: "Accept the loss of a volume's newest writes (administrators only)",
		Long: "Make a volume usable after three nodes have lost its log. The volume keeps its history up to the first\n" +
			"lost write, and is left detached. Later writes are discarded permanently. A complete log is only published.\n" +
			"If a partial write in the log needs a lost patch, that block is unreadable until it is written again.",
		Example: "  varve volume salvage orders",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	request := &varvev1.SalvageVolumeRequest{}
	command.Flags().BoolVar(&request.AcceptInexactTimes, "accept-inexact-times", false,
		"allow the past instants that are refused as ambiguous; each may select an earlier or a later state")
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		request.Name = arguments[0]
		return cluster.SalvageVolume(ctx, request)
	})
	return command
}

// completeVolumeName completes the first argument of a command from the cluster's volumes.
func (app *application) completeVolumeName(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
	var names []string
	if len(arguments) > 0 {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	err := app.runClientAction(command.Context(), completionTimeout, nil, func(ctx context.Context, cluster *client.Client, _ []string) error {
		volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{IncludeDeleted: true})
		for _, volume := range volumes {
			if strings.HasPrefix(volume.Name, prefix) {
				names = append(names, volume.Name)
			}
		}
		return err
	})
	if err != nil {
		return nil, cobra.ShellCompDirectiveError
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
