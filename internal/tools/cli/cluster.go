package cli

import (
	"context"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

func newClusterCommand(app *application) *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Set up, inspect and maintain a cluster"}
	command.AddCommand(
		newClusterInitCommand(app),
		newClusterCreateCommand(app),
		newClusterStatusCommand(app),
		newClusterRefreshCommand(app),
		newClusterGCCommand(app),
		newClusterScrubCommand(app),
		newClusterHoldCommand(app),
		newClusterLockCommand(app),
		newClusterUnlockCommand(app),
		newClusterPairCommand(app),
		newClusterPeersCommand(app),
		newClusterUnpairCommand(app),
		newClusterAuditCommand(app),
		newClusterBackupCommand(app),
		newClusterReleaseBackupsCommand(app),
		newClusterSalvageCommand(app),
		newClusterClaimCommand(app),
		newClusterRestoreCommand(app),
	)
	return command
}

func newClusterInitCommand(app *application) *cobra.Command {
	var options config.InitOptions
	var outputDirectory string
	command := &cobra.Command{
		Use:   "init NAME --voters HOST:PORT,... --out DIR",
		Short: "Write the configuration of a new cluster, offline",
		Long: `Write the configuration of a new cluster, offline. Copy DIR/join.yaml to every node.
DIR/config.yaml is the administrator's. DIR/authority.yaml has the only key that can issue
credentials: keep it offline, apart from issuing and pairing.`,
		Example: "  varve cluster init east --voters n1:7400,n2:7400,n3:7400,n4:7400,n5:7400 --out east",
		Args:    acceptNames(cobra.ExactArgs(1)),
		RunE: func(_ *cobra.Command, arguments []string) error {
			options.Name = arguments[0]
			join, cluster, err := config.NewCluster(options)
			if err != nil {
				return usageError{err}
			}
			if err := config.InitCluster(outputDirectory, join, cluster); err != nil {
				return err
			}
			joinPath := filepath.Join(outputDirectory, config.JoinFileName)
			configPath := filepath.Join(outputDirectory, config.ClientFileName)
			authorityPath := filepath.Join(outputDirectory, config.AuthorityFileName)
			result := map[string]string{"cluster": options.Name, "join_file": joinPath, "config_file": configPath, "authority_file": authorityPath}
			return app.printResult(result, func(w io.Writer) {
				fmt.Fprintf(w, "For the nodes:\t%s\nFor the administrator:\t%s\nTo keep offline:\t%s\n", joinPath, configPath, authorityPath)
				fmt.Fprintln(w, "\nOn every machine, run:\n  varve node run --join join.yaml --data-dir DIR --advertise HOST:PORT")
			})
		},
	}
	command.Flags().StringSliceVar(&options.Voters, "voters", nil, "`ADDRESSES` of the five nodes that hold the catalog")
	command.Flags().StringVar(&outputDirectory, "out", "", "`DIR` for join.yaml, config.yaml and authority.yaml")
	command.Flags().IntVar(&options.PartitionCount, "partitions", config.DefaultPartitionCount,
		"`COUNT` of block pool partitions: a power of two that cannot be changed later")
	requireFlags(command, "voters", "out")
	return command
}

func newClusterGCCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "gc",
		Short:   "Apply retention, collect garbage and wait until the space is free",
		Example: "  varve cluster gc",
		Args:    cobra.NoArgs,
	}
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		result, err := cluster.CollectGarbage(ctx, &varvev1.CollectGarbageRequest{})
		if err != nil {
			return err
		}
		return app.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Generation:\t%d\nDeleted copies:\t%d\nFreed:\t%s\n",
				result.Generation, result.DeletedCopyCount, units.FormatBytes(result.FreedBytes))
			printList(w, "Warnings", result.Warnings)
		})
	})
	return command
}

func newClusterScrubCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "scrub",
		Short: "Verify every retained block and repair what can be repaired",
		Long: `Verify that every retained block exists, matches its hash and has three copies, and
repair what can be repaired. The exit status is 1 if a block is lost or could not be verified.`,
		Example: "  varve cluster scrub --json",
		Args:    cobra.NoArgs,
	}
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		result, err := cluster.Scrub(ctx, &varvev1.ScrubRequest{})
		if err != nil {
			return err
		}
		err = app.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Checked blocks:\t%d\nRepaired copies:\t%d\nLost blocks:\t%d\n",
				result.CheckedBlockCount, result.RepairedCopyCount, result.LostBlockCount)
			printList(w, "Problems", result.Problems)
			printList(w, "Warnings", result.Warnings)
		})
		switch {
		case result.LostBlockCount > 0:
			return fmt.Errorf("%d retained blocks have no valid copy; start any node that is down and scrub again", result.LostBlockCount)
		case len(result.Problems) > 0:
			return fmt.Errorf("the scrub is incomplete: %s; see `varve cluster status`", result.Problems[0])
		default:
			return err
		}
	})
	return command
}

func newClusterHoldCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "hold",
		Short:   "Stop the history of all volumes from expiring",
		Example: "  varve cluster hold\n  varve cluster hold --release",
		Args:    cobra.NoArgs,
	}
	release := addReleaseFlag(command)
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		if _, err := cluster.SetClusterHold(ctx, &varvev1.SetClusterHoldRequest{Release: *release}); err != nil {
			return err
		}
		return app.printResult(map[string]bool{"hold": !*release}, func(w io.Writer) {
			fmt.Fprintln(w, "Cluster on hold:", formatBoolean(!*release))
		})
	})
	return command
}
