package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

const lockBypassNotice = `The authority's key (authority.yaml), join.yaml and root on the machines bypass the lock.
Keep the first two offline. A standby in another cluster covers all three.`

const keySeparationSteps = `  mv config.yaml authority.yaml
  varve --config authority.yaml credential issue administrator --role administrator --out config.yaml`

func newClusterLockCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "lock --unlock-delay DURATION",
		Short: "Forbid every credential to destroy history early",
		Long: `Forbid every credential to destroy history early, until DURATION after "varve cluster unlock".
That refuses purge, expire, salvage, a shorter retention, the release of a hold or of all backups, and the
deletion of a snapshot or a standby, also on a full pool. A repetition cancels a pending unlock, and can only lengthen the delay.

` + lockBypassNotice + `
A configuration from before release 0.3.0 contains that key. To take it out:

` + keySeparationSteps,
		Example: "  varve cluster lock --unlock-delay 7d",
		Args:    cobra.NoArgs,
	}
	var unlockDelay time.Duration
	addRetentionFlag(command, &unlockDelay, "unlock-delay", "", "time from an unlock to the end of the lock")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		if !command.Flags().Changed("unlock-delay") {
			return newUsageError("pass --unlock-delay DURATION")
		}
		lock, err := cluster.LockCluster(ctx, &varvev1.LockClusterRequest{UnlockDelay: durationpb.New(unlockDelay)})
		if err != nil {
			return err
		}
		fmt.Fprintln(app.stderr, "Note:", lockBypassNotice)
		if selected, err := app.loadCluster(); err == nil && selected.Authority != nil {
			fmt.Fprintf(app.stderr, "Warning: %s contains the authority's key. Take it out, and store authority.yaml offline:\n%s\n", app.configPath, keySeparationSteps)
		}
		return app.printResult(lock, func(w io.Writer) { printLock(w, lock) })
	})
	return command
}

func newClusterUnlockCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "unlock",
		Short:   "End the lock after its delay; the status warns meanwhile",
		Example: "  varve cluster unlock",
		Args:    cobra.NoArgs,
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		lock, err := cluster.UnlockCluster(ctx, &emptypb.Empty{})
		if err != nil {
			return err
		}
		return app.printResult(lock, func(w io.Writer) { printLock(w, lock) })
	})
	return command
}

func printLock(w io.Writer, lock *varvev1.ClusterLock) {
	description := formatBoolean(lock.Locked)
	if lock.UnlockTime != nil {
		description += ", until " + lock.UnlockTime.AsTime().Format(time.RFC3339)
	} else if lock.Locked {
		description += ", with an unlock delay of " + units.FormatDuration(lock.UnlockDelay.AsDuration())
	}
	fmt.Fprintf(w, "Locked:\t%s\n", description)
}
