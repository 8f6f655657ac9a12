package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

func newStandbyPromoteCommand(app *application) *cobra.Command {
	var selector, namespace string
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
	command.Flags().StringVar(&namespace, "to-namespace", "", "Kubernetes `NAMESPACE` whose claims adopt the volumes; --selector must name their present one")
	addInstantFlag(command, &at, "at", "instant of the volumes' state (default: the newest that all standbys have)")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, names []string) (err error) {
		if !acceptsLoss {
			return newUsageError("the volumes will lack the writes that their standbys have not received; see `varve standby list`, and pass --accept-loss")
		}
		if err := checkNamespaceGrant(selector, namespace); err != nil {
			return usageError{err}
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
		if err == nil && namespace != "" {
			err = grantNamespace(ctx, cluster, request.Names, namespace)
		}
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

// checkNamespaceGrant keeps the volumes of other tenants from reaching namespace.
func checkNamespaceGrant(selector, namespace string) error {
	if namespace == "" {
		return nil
	}
	parsed, err := labels.ParseSelector(selector)
	if err == nil && !parsed.RequiresValue(claimlabels.NamespaceLabel) {
		err = errors.New("--to-namespace needs --selector namespace=NAME; promote each namespace with its own command")
	}
	return cmp.Or(err, claimlabels.ValidateNamespace(namespace))
}

// grantNamespace omits the volumes that a claim in this cluster has adopted since an earlier command.
func grantNamespace(ctx context.Context, cluster *client.Client, names []string, namespace string) error {
	grant := map[string]string{claimlabels.GrantLabel: cluster.GetClusterName() + "/" + namespace}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(snapshotConcurrency)
	for _, name := range names {
		group.Go(func() error {
			volume, err := cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: name})
			if err == nil && volume.Labels[claimlabels.NameLabel] != "" && volume.Labels[claimlabels.AdoptedIDLabel] != volume.Id {
				_, err = cluster.UpdateLabels(ctx, &varvev1.UpdateLabelsRequest{Name: name, Set: grant})
			}
			return err
		})
	}
	return group.Wait()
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
