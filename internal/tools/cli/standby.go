package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
)

const (
	standbyPollInterval = 500 * time.Millisecond
	standbyTimeHelp     = `TIME is RFC 3339, "@" and Unix seconds, or an age such as "15m ago".`
)

func newStandbyCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "standby", Short: "Keep continuous copies of volumes in a paired cluster"}
	command.AddCommand(newStandbyCreateCommand(app), newStandbyListCommand(app), newStandbyCloneCommand(app), newStandbyPromoteCommand(app), newStandbyDeleteCommand(app))
	return command
}

func newStandbyCreateCommand(app *application) *cobra.Command {
	var selector, peer string
	var waits bool
	command := &cobra.Command{
		Use:     "create (NAME... | --selector SELECTOR) --to CLUSTER",
		Short:   "Keep a copy of volumes, with their history, seconds behind in a paired cluster",
		Example: "  varve standby create orders --to west --wait\n  varve standby create --selector tier=gold --to west",
		Args:    acceptNamesOrSelector(&selector),
	}
	command.Flags().StringVar(&selector, "selector", "", "select the volumes by their labels")
	command.Flags().StringVar(&peer, "to", "", "paired `CLUSTER` that keeps the copies")
	command.Flags().BoolVar(&waits, "wait", false, "return once the first copy is complete")
	requireFlags(command, "to")
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, names []string) (err error) {
		if names = slices.Compact(slices.Sorted(slices.Values(names))); selector != "" {
			if names, err = selectVolumeNames(ctx, cluster, selector); err != nil {
				return err
			}
		}
		err = app.runForVolumes("Created", len(names), func(index int) error {
			_, err := cluster.CreateStandby(ctx, &varvev1.CreateStandbyRequest{Name: names[index], StandbyCluster: peer})
			return err
		})
		if err != nil {
			return err
		}
		return app.reportNewStandbys(ctx, cluster, names, waits)
	})
	return command
}

func (app *application) reportNewStandbys(ctx context.Context, cluster *client.Client, sortedNames []string, waits bool) error {
	notice := rate.Sometimes{Interval: retryNoticeInterval}
	for {
		response, err := cluster.ListStandbys(ctx, &varvev1.ListStandbysRequest{})
		if err != nil {
			return err
		}
		created := slices.DeleteFunc(response.Standbys, func(listed *varvev1.Standby) bool {
			_, isNamed := slices.BinarySearch(sortedNames, listed.Name)
			return !isNamed || listed.SourceCluster != cluster.GetClusterName()
		})
		pending := slices.DeleteFunc(slices.Clone(created), func(listed *varvev1.Standby) bool { return listed.State == string(standby.Following) })
		switch {
		case len(created) < len(sortedNames):
			return fmt.Errorf("another command has deleted %d of the standbys; see `varve standby list`", len(sortedNames)-len(created))
		case !waits || len(pending) == 0:
			return app.printStandbys(created)
		}
		for _, listed := range pending {
			if listed.State != string(standby.Copying) && listed.State != string(standby.Interrupted) {
				return fmt.Errorf("standby %q is %s: %s", listed.Name, listed.State, listed.Problem)
			}
		}
		notice.Do(func() {
			fmt.Fprintf(app.stderr, "Waiting for %d of %d standbys; %s is %s %s\n", len(pending), len(created), pending[0].Name, pending[0].State, pending[0].Problem)
		})
		if err := retry.Sleep(ctx, standbyPollInterval); err != nil {
			return fmt.Errorf("the copy continues in the background: %w", err)
		}
	}
}

func newStandbyListCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the standbys in this cluster and those of its volumes", Example: "  varve standby list", Args: cobra.NoArgs}
	request := &varvev1.ListStandbysRequest{}
	command.Flags().StringVar(&request.Selector, "selector", "", "select the standbys by their volumes' labels")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		response, err := cluster.ListStandbys(ctx, request)
		if err != nil {
			return err
		}
		return app.printStandbys(response.Standbys)
	})
	return command
}

func (app *application) printStandbys(standbys []*varvev1.Standby) error {
	return app.printResult(convertMessages(standbys), func(w io.Writer) {
		var problems, guards []string
		fmt.Fprintln(w, "NAME\tSOURCE\tSTANDBY\tSTATE\tCOMPLETE THROUGH\tLAG")
		for _, listed := range standbys {
			recovery := "-\t-"
			if listed.RecoveryTime != nil {
				recovery = fmt.Sprintf("%s\t%s", formatTime(listed.RecoveryTime), convertLag(listed.LagSeconds))
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", listed.Name, listed.SourceCluster, listed.StandbyCluster, listed.State, recovery)
			if listed.Problem != "" {
				problems = append(problems, listed.Name+": "+listed.Problem)
			}
			if listed.GuardCount > 0 {
				guards = append(guards, fmt.Sprintf("%s: %d, the oldest through %s (%s)", listed.Name, listed.GuardCount, formatTime(listed.GuardTime), listed.GuardReason))
			}
		}
		printList(w, "Problems", problems)
		printList(w, "Guards, which keep history that the source has changed", guards)
	})
}

func convertLag(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(100 * time.Millisecond)
}

func resolveStandbyTime(ctx context.Context, cluster *client.Client, at units.Instant) (*timestamppb.Timestamp, error) {
	if at.Kind == units.InstantSnapshot {
		return nil, newUsageError("a standby has no snapshots; give the time of snapshot %q instead", at.Snapshot)
	}
	return resolveTime(ctx, cluster, "", at)
}

func newStandbyCloneCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "clone NAME NEW_NAME",
		Short:   "Create a writable volume from a standby in this cluster",
		Long:    "Create a writable volume from a standby in this cluster. The standby goes on, and the source need not answer.\n\n" + standbyTimeHelp,
		Example: `  varve standby clone orders orders-drill --cluster west --at "15m ago"`,
		Args:    acceptNames(cobra.ExactArgs(2)),
	}
	var at units.Instant
	addInstantFlag(command, &at, "at", "instant to copy (default: the newest that the standby has)")
	app.setVolumeAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (*varvev1.Volume, error) {
		instant, err := resolveStandbyTime(ctx, cluster, at)
		if err != nil {
			return nil, err
		}
		request := &varvev1.CloneStandbyRequest{Standby: arguments[0], Name: arguments[1], Time: instant}
		if request.Time == nil { // A repeated request must mean the same instant.
			response, err := cluster.ListStandbys(ctx, &varvev1.ListStandbysRequest{})
			if err != nil {
				return nil, err
			}
			for _, listed := range response.Standbys {
				if listed.Name == request.Standby && listed.StandbyCluster == cluster.GetClusterName() {
					request.Time = listed.RecoveryTime
				}
			}
		}
		if request.Time != nil {
			app.reportInstant(request.Time)
		}
		return cluster.CloneStandby(ctx, request)
	})
	return command
}

func newStandbyDeleteCommand(app *application) *cobra.Command {
	var selector string
	command := &cobra.Command{
		Use:   "delete (NAME... | --selector SELECTOR)",
		Short: "End the copy of volumes",
		Long: "In the source cluster, stop the copy; the standby keeps what it has.\n" +
			"In the standby cluster, drop the standby with its history (administrators only).",
		Example: "  varve standby delete orders --cluster west",
		Args:    acceptNamesOrSelector(&selector),
	}
	command.Flags().StringVar(&selector, "selector", "", "select the standbys by their volumes' labels")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, names []string) error {
		standbys, err := selectStandbys(ctx, cluster, selector, names)
		if err != nil {
			return err
		}
		isLocal := func(listed *varvev1.Standby) bool { return listed.StandbyCluster == cluster.GetClusterName() }
		err = app.runForVolumes("Deleted", len(standbys), func(index int) error {
			_, err := cluster.DeleteStandby(ctx, &varvev1.DeleteStandbyRequest{Name: standbys[index].Name, DropHistory: isLocal(standbys[index])})
			return err
		})
		if err != nil {
			return err
		}
		return app.printResult(convertMessages(standbys), func(w io.Writer) {
			for _, deleted := range standbys {
				if isLocal(deleted) {
					fmt.Fprintf(w, "Dropped standby %s with its history.\n", deleted.Name)
				} else {
					fmt.Fprintf(w, "Stopped the copy of %s. Its history stays until `varve standby delete %[1]s --cluster %s`.\n", deleted.Name, deleted.StandbyCluster)
				}
			}
		})
	})
	return command
}

// selectStandbys returns one standby for each name. If the cluster is both the source and the standby of a name, that is the one of its own volume.
func selectStandbys(ctx context.Context, cluster *client.Client, selector string, names []string) (selected []*varvev1.Standby, _ error) {
	response, err := cluster.ListStandbys(ctx, &varvev1.ListStandbysRequest{Selector: selector})
	if err != nil {
		return nil, err
	}
	standbysByName := map[string]*varvev1.Standby{}
	for _, listed := range response.Standbys {
		if standbysByName[listed.Name] == nil || listed.SourceCluster == cluster.GetClusterName() {
			standbysByName[listed.Name] = listed
		}
		if selector != "" {
			names = append(names, listed.Name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("no standby matches the selector %q", selector)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if standbysByName[name] == nil {
			return nil, fmt.Errorf("standby %q not found; see `varve standby list`", name)
		}
		selected = append(selected, standbysByName[name])
	}
	return selected, nil
}
