package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newVolumeCloneCommand(app *application) *cobra.Command {
	var selector, suffix string
	command := &cobra.Command{
		Use:   "clone SOURCE NAME",
		Short: "Create a writable copy of a volume at any instant",
		Long: `Create a writable copy of a volume at any instant. The source keeps running, and no data is
copied. With --selector and --suffix instead of the names, all selected volumes get a copy
of one instant, and the JSON output is an array.

` + timeHelp,
		Example: `  varve volume clone orders orders-check --at "15m ago"
  varve volume clone --selector app=orders --suffix=-check --at "15m ago"`,
		Args: acceptNamesOrGroup(2, &selector),
	}
	request := &varvev1.CloneVolumeRequest{}
	var at units.Instant
	var retention time.Duration
	addInstantFlag(command, &at, "at", "instant to copy (default: the present)")
	addRetentionFlag(command, &retention, "retention", "", "retention of the copy (default: that of SOURCE)")
	addLabelFlag(command, &request.Labels)
	command.Flags().StringVarP(&selector, "selector", "l", "", selectorUsage)
	command.Flags().StringVar(&suffix, "suffix", "", "`TEXT` that follows the name of each selected volume in that of its copy")
	command.MarkFlagsRequiredTogether("selector", "suffix")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		if command.Flags().Changed("retention") {
			request.Retention = durationpb.New(retention)
		}
		if selector != "" {
			return app.cloneSelectedVolumes(ctx, cluster, selector, suffix, at, request)
		}
		request.Source, request.Name = arguments[0], arguments[1]
		clone, err := app.cloneVolume(ctx, cluster, at, request)
		if err != nil {
			return err
		}
		return app.printVolume(clone)
	})
	return command
}

func (app *application) cloneVolume(ctx context.Context, cluster *client.Client, at units.Instant, request *varvev1.CloneVolumeRequest) (*varvev1.Volume, error) {
	existing, err := cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: request.Name})
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	if existing.GetDeletedTime() != nil {
		existing = nil // The cluster refuses the name, and says how to free it.
	}
	subject := fmt.Sprintf("clone %q", request.Name)
	if err := checkCopiesCurrent(ctx, cluster, at, existingCopy{source: request.Source, subject: subject, time: existing.GetSourceInstant().GetTime()}); err != nil {
		return nil, err
	}
	if request.At, err = app.resolveCopyInstant(ctx, cluster, at, subject, existing.GetSourceInstant()); err != nil {
		return nil, err
	}
	return cluster.CloneVolume(ctx, request)
}
