package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
)

func newClusterClaimCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "claim (NAME... | --all)",
		Short: "Declare this cluster the owner of volumes that a catalog restore left unconfirmed",
		Long: `Declare this cluster the owner of volumes that a catalog restore left unconfirmed, so that they attach.
First check that no other cluster has them: if one does, it accepts writes until the clusters
are in contact, and is then fenced and renamed to NAME-superseded-ID. Its writes are never merged.
"varve cluster status" names the unconfirmed volumes and what they wait for.`,
		Example: "  varve cluster claim orders orders-wal",
		Args:    acceptNames(cobra.ArbitraryArgs),
	}
	claimsAll := command.Flags().Bool("all", false, "claim every unconfirmed volume that is not known to have moved")
	app.setClientAction(command, noTimeout, func(ctx context.Context, cluster *client.Client, names []string) error {
		if *claimsAll == (len(names) > 0) {
			return newUsageError("pass either volume names or --all")
		}
		result, err := varvev1.NewBackupServiceClient(cluster).ClaimVolumes(ctx, &varvev1.ClaimVolumesRequest{Names: names, All: *claimsAll})
		if err != nil {
			return err
		}
		return app.printResult(result, func(w io.Writer) {
			fmt.Fprintln(w, "Claimed volumes:", len(result.Names))
			for _, name := range result.Names {
				fmt.Fprintln(w, " ", name)
			}
		})
	})
	return command
}
