package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/service/client"
)

// refreshTimeout bounds the wait for a catalog quorum after a removal, which may have needed none.
const refreshTimeout = 2 * time.Second

const maxDrainPollInterval = time.Minute

func newNodeRemoveCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NODE...",
		Short: "Drain a node and remove it, or declare disks destroyed",
		Long: `Move a node's data to the others and remove it; its process then exits. If fewer than three
endpoints of the --config file remain, it is refreshed as by "cluster refresh".

--destroyed takes several nodes, and declares their disks gone for good. That releases every recovery
that waits for them, also while the catalog is down. If a node starts after all, it joins again.
Of a running voter that the catalog waits for, it gives up only the replica. While the catalog is down,
first make sure that no voter was replaced by a node that is down too: an older catalog could start.`,
		Example: "  varve node remove n6\n  varve node remove n3 n4 --destroyed",
		Args:    acceptNames(cobra.MinimumNArgs(1)),
	}
	destroyed := command.Flags().Bool("destroyed", false, "the nodes' disks are gone for good")
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, names []string) error {
		if len(names) > 1 {
			if !*destroyed {
				return newUsageError("%d nodes were given; drain one node at a time", len(names))
			}
			if err := checkNodesStopped(ctx, cluster, names); err != nil {
				return err
			}
		}
		for _, name := range names {
			if err := app.removeNode(ctx, cluster, name, *destroyed); err != nil {
				return err
			}
		}
		app.refreshOutdatedFiles(ctx, cluster)
		return app.printResult(map[string]any{"node": names[0], "nodes": names, "destroyed": *destroyed}, func(w io.Writer) {
			for _, name := range names {
				fmt.Fprintf(w, "Removed node %s.\n", name)
			}
		})
	})
	return command
}

func (app *application) removeNode(ctx context.Context, cluster *client.Client, name string, isDestroyed bool) error {
	var printer sync.WaitGroup
	defer printer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !isDestroyed {
		printer.Go(func() { app.printDrainWaits(ctx, cluster, name) })
	}
	_, err := cluster.RemoveNode(ctx, &varvev1.RemoveNodeRequest{Node: name, Destroyed: isDestroyed})
	return err
}

// printDrainWaits prints each change of what the drain of the node name waits for, until ctx ends.
func (app *application) printDrainWaits(ctx context.Context, cluster *client.Client, name string) {
	var printed string
	for delay := retryNoticeInterval; retry.Sleep(ctx, delay) == nil; delay = min(2*delay, maxDrainPollInterval) {
		status, _ := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{}) // The removal reports an unreachable cluster.
		for _, warning := range status.GetWarnings() {
			if strings.HasPrefix(warning, "the drain of node "+name+" waits") && warning != printed {
				printed = warning
				fmt.Fprintln(app.stderr, "Note:", warning)
			}
		}
	}
}

// checkNodesStopped lets a command with one wrong name fail before it changes another node.
func checkNodesStopped(ctx context.Context, cluster *client.Client, names []string) error {
	status, err := cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err != nil {
		return err
	}
	_, releaseArguments, _ := strings.Cut(status.ReleaseCommand, " remove ")
	releasedNames, _, _ := strings.Cut(releaseArguments, " --")
	released := strings.Fields(releasedNames) // It names a running voter whose replica is faulty.
	for _, name := range names {
		index := slices.IndexFunc(status.Nodes, func(node *varvev1.NodeStatus) bool { return node.Name == name })
		if index < 0 {
			return fmt.Errorf("the cluster has no node %q; see `varve cluster status`", name)
		}
		if hasAnswered := status.Nodes[index].Version != "" || status.Nodes[index].State == "starting"; hasAnswered && !slices.Contains(released, name) {
			return fmt.Errorf("node %s is running; stop it first, or leave it out", name)
		}
	}
	return nil
}

func (app *application) refreshOutdatedFiles(ctx context.Context, cluster *client.Client) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	addresses, isOutdated, err := cluster.ListEndpoints(ctx)
	if err != nil || !isOutdated {
		return // After an error, the next command warns of an outdated file.
	}
	paths, err := app.refreshFiles(nil, addresses)
	if err != nil {
		fmt.Fprintf(app.stderr, "Warning: cannot refresh %s: %v\n", app.configPath, err)
		return
	}
	fmt.Fprintf(app.stderr, "Wrote the current addresses to %s. Update other copies with `varve cluster refresh FILE...`.\n", strings.Join(paths, " and "))
}
