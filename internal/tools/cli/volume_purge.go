package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func newVolumePurgeCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use:     "purge NAME",
		Short:   "Destroy a deleted volume for good, and list what still keeps its data (administrators only)",
		Example: "  varve volume delete scratch\n  varve volume purge scratch\n  varve cluster gc",
		Args:    acceptNames(cobra.ExactArgs(1)),
	}
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, arguments []string) error {
		response, err := cluster.PurgeVolume(ctx, &varvev1.PurgeVolumeRequest{Name: arguments[0]})
		if err != nil {
			return err
		}
		return app.printResult(response, func(w io.Writer) {
			fmt.Fprintf(w, "Purged volume %s.\n", response.Name)
			printRetainers(w, response)
		})
	})
	return command
}

func printRetainers(w io.Writer, response *varvev1.PurgeVolumeResponse) {
	if len(response.RetainedBy) == 0 {
		fmt.Fprintln(w, "Run `varve cluster gc` to erase its data from the nodes.")
		return
	}
	fmt.Fprintln(w, "These still keep its data:")
	for _, retainer := range response.RetainedBy {
		fmt.Fprintf(w, "  %s %s: %s\n", retainer.Kind, retainer.Name, describeRelease(response.Name, retainer))
	}
	fmt.Fprintln(w, "Then run `varve cluster gc` to erase it from the nodes.")
}

func describeRelease(volumeName string, retainer *varvev1.Retainer) string {
	switch volume.RetainerKind(retainer.Kind) {
	case volume.RetainerBackup:
		return "run `varve cluster release-backups`, and back up again"
	case volume.RetainerClone:
		return "delete and purge it, with its snapshots"
	case volume.RetainerPossibleClone:
		return "its descent is not recorded, so it may be unrelated; check its content before you delete and purge it"
	case volume.RetainerMove:
		return "wait until `varve volume moves` no longer lists it; the source cluster has the data too"
	case volume.RetainerStandby:
		return fmt.Sprintf("an administrator of that cluster runs `varve standby delete %s --cluster %s`", volumeName, retainer.Name)
	case volume.RetainerSnapshot:
		return fmt.Sprintf("run `varve snapshot delete %s %s`; it also keeps the name in use", volumeName, retainer.Name)
	}
	return "remove it"
}
