package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
)

// volumeSortKeys has the values of --sort, which are JSON fields. Volumes with equal keys stay in the order of their names.
var volumeSortKeys = map[string]func(*varvev1.Volume) uint64{
	"name":                     func(*varvev1.Volume) uint64 { return 0 },
	"size_bytes":               (*varvev1.Volume).GetSizeBytes,
	"live_bytes":               (*varvev1.Volume).GetLiveBytes,
	"history_bytes":            (*varvev1.Volume).GetHistoryBytes,
	"written_bytes_per_second": (*varvev1.Volume).GetWrittenBytesPerSecond,
}

func listSortFields() string { return strings.Join(slices.Sorted(maps.Keys(volumeSortKeys)), ", ") }

// findSortKey accepts a field or its first words, in any letter case.
func findSortKey(field string) (func(*varvev1.Volume) uint64, error) {
	prefix := strings.ReplaceAll(strings.ToLower(field), "-", "_") + "_"
	for name, getKey := range volumeSortKeys {
		if strings.HasPrefix(name+"_", prefix) {
			return getKey, nil
		}
	}
	return nil, newUsageError("--sort %q is not one of %s", field, listSortFields())
}

func newVolumeListCommand(app *application) *cobra.Command {
	var sortField, node string
	var getKey func(*varvev1.Volume) uint64
	command := &cobra.Command{
		Use:     "list",
		Short:   "List volumes with their estimated space and load",
		Example: "  varve volume list --sort history_bytes\n  varve volume list --selector team=shop --json",
		Args: cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) (err error) {
			getKey, err = findSortKey(sortField)
			return err
		}),
	}
	request := &varvev1.ListVolumesRequest{}
	flags := command.Flags()
	flags.StringVarP(&request.Selector, "selector", "l", "", selectorUsage)
	flags.BoolVar(&request.IncludeDeleted, "all", false, "include deleted volumes that are still recoverable")
	flags.StringVar(&sortField, "sort", "name", "order by `FIELD`, the largest number first: "+listSortFields())
	flags.StringVar(&node, "node", "", "list only the volumes that are attached to `NODE`")
	app.setClientAction(command, defaultTimeout, func(ctx context.Context, cluster *client.Client, _ []string) error {
		volumes, err := cluster.ListAllVolumes(ctx, request)
		if err != nil {
			return err
		}
		volumes = slices.DeleteFunc(volumes, func(volume *varvev1.Volume) bool { return node != "" && volume.AttachedNode != node })
		if node != "" && len(volumes) == 0 {
			fmt.Fprintf(app.stderr, "No selected volume is attached to a node %q; `varve cluster status` lists the nodes\n", node)
		}
		slices.SortStableFunc(volumes, func(a, b *varvev1.Volume) int { return cmp.Compare(getKey(b), getKey(a)) })
		return app.printResult(convertMessages(volumes), func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tSIZE\tRETENTION\tSTATE\tLIVE\tHISTORY\tWRITE RATE\tLABELS")
			for _, volume := range volumes {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s/s\t%s\n", volume.Name, units.FormatBytes(volume.SizeBytes),
					units.FormatDuration(volume.Retention.AsDuration()), describeVolumeState(volume), units.FormatBytes(volume.LiveBytes),
					units.FormatBytes(volume.HistoryBytes), units.FormatBytes(volume.WrittenBytesPerSecond), labels.Format(volume.Labels))
			}
		})
	})
	return command
}
