package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/service/client"
)

func newVolumeLabelCommand(app *application) *cobra.Command {
	var request *varvev1.UpdateLabelsRequest
	command := &cobra.Command{
		Use:     "label NAME {KEY=VALUE | KEY-}...",
		Short:   "Set labels of a volume, or remove them with KEY-",
		Example: "  varve volume label orders team=shop tier=database\n  varve volume label orders tier-",
		Args: cobra.MatchAll(cobra.MinimumNArgs(2), func(_ *cobra.Command, arguments []string) (err error) {
			request, err = parseLabelChanges(arguments[0], arguments[1:])
			return err
		}),
	}
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, _ []string) (*varvev1.Volume, error) {
		return cluster.UpdateLabels(ctx, request)
	})
	return command
}

func parseLabelChanges(volume string, changes []string) (*varvev1.UpdateLabelsRequest, error) {
	if err := id.ValidateName(volume); err != nil {
		return nil, err
	}
	request := &varvev1.UpdateLabelsRequest{Name: volume, Set: map[string]string{}}
	changesByKey := map[string]string{}
	for _, change := range changes {
		key, value, found := strings.Cut(change, "=")
		if found {
			request.Set[key] = value
		} else if key, found = strings.CutSuffix(change, "-"); found {
			request.Remove = append(request.Remove, key)
		} else {
			return nil, newUsageError("label change %q is neither KEY=VALUE nor KEY-", change)
		}
		if previous, exists := changesByKey[key]; exists && previous != change {
			return nil, newUsageError("label changes %q and %q have the same key", previous, change)
		}
		changesByKey[key] = change
	}
	return request, labels.Validate(request.Set)
}

func newVolumeSetRetentionCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "set-retention NAME --retention DURATION",
		Short:   "Change how long history is kept; only an administrator can shorten it",
		Example: "  varve volume set-retention orders --retention 14d",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	var retention time.Duration
	addRetentionFlag(command, &retention, "retention", "", "how long every write stays restorable")
	requireFlags(command, "retention")
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		return cluster.SetRetention(ctx, &varvev1.SetRetentionRequest{Name: arguments[0], Retention: durationpb.New(retention)})
	})
	return command
}

func newVolumeHoldCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "hold NAME",
		Short:   "Stop a volume's history from expiring",
		Example: "  varve volume hold orders\n  varve volume hold orders --release",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	release := addReleaseFlag(command)
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		return cluster.SetHold(ctx, &varvev1.SetHoldRequest{Name: arguments[0], Release: *release})
	})
	return command
}

func addReleaseFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("release", false, "end the hold, so that history beyond the retention expires (administrators only)")
}
