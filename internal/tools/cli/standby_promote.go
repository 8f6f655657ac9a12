package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newStandbyPromoteCommand(app *application) *cobra.Command {
	var selector string
	var acceptsLoss bool
	var at units.Instant
	request := &varvev1.PromoteStandbysRequest{}
	command := &cobra.Command{
		Use:   "promote (NAME... | --selector SELECTOR) --accept-loss",
		Short: "Turn standbys in this cluster into volumes, all at one instant (administrators only)",
		Long: "Turn standbys in this cluster into volumes with their names and history, all at one instant. The source's volumes are\n" +
			"fenced, renamed to NAME-superseded-ID and put on hold. Repeat an interrupted command with the same names.\n\n" + standbyTimeHelp,
		Example: "  varve standby promote --selector tier=gold --accept-loss --source-is-stopped --cluster west",
		Args:    acceptNamesOrSelector(&selector),
	}
	command.Flags().StringVar(&selector, "selector", "", "select the standbys by their volumes' labels")
	command.Flags().BoolVar(&acceptsLoss, "accept-loss", false, "accept that the volumes lack the source's writes after the instant")
	command.Flags().BoolVar(&request.SourceIsStopped, "source-is-stopped", false, "state that no workload can write at the source, so that it need not answer")
	addInstantFlag(command, &at, "at", "instant of the volumes' state (default: the newest that all standbys have)")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, names []string) (err error) {
		if !acceptsLoss {
			return newUsageError("the volumes will lack the writes that their standbys have not received; see `varve standby list`, and pass --accept-loss")
		}
		if request.Time, err = resolveStandbyTime(ctx, cluster, at); err != nil {
			return err
		}
		if request.Names = names; selector != "" {
			if request.Names, err = selectLocalStandbys(ctx, cluster, selector); err != nil {
				return err
			}
		}
		response, err := cluster.PromoteStandbys(ctx, request)
		if err != nil {
			return err
		}
		return app.printResult(response, func(w io.Writer) {
			fmt.Fprintf(w, "Promoted %d standbys. The volumes have the state at %s.\n", len(request.Names), formatTime(response.PromotedTo))
			if response.UnfencedSourceCount > 0 {
				fmt.Fprintf(w, "The source has not fenced %d of them. It does at its first contact, unless it has stopped their copy.\n", response.UnfencedSourceCount)
			}
		})
	})
	return command
}

func selectLocalStandbys(ctx context.Context, cluster *client.Client, selector string) (names []string, _ error) {
	response, err := cluster.ListStandbys(ctx, &varvev1.ListStandbysRequest{Selector: selector})
	for _, listed := range response.GetStandbys() {
		if listed.StandbyCluster == cluster.GetClusterName() {
			names = append(names, listed.Name)
		}
	}
	if err == nil && len(names) == 0 {
		return nil, fmt.Errorf("no standby in cluster %s matches the selector %q", cluster.GetClusterName(), selector)
	}
	return names, err
}
