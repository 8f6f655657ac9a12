package cli

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

type expireOptions struct {
	from, to          units.Instant
	selector          string
	dryRun, skipNewer bool
}

func newVolumeExpireCommand(app *application) *cobra.Command {
	var options expireOptions
	command := &cobra.Command{
		Use:   "expire NAME... --from TIME --to TIME",
		Short: "Drop a range of history for good, to free its space (administrators only)",
		Long: `Drop the instants strictly between two times. All other instants, the present state
and snapshots stay exact, and writers keep running. If any volume is refused, none is changed.

The next collection frees the data that only those instants had. A snapshot, clone, view or
catalog backup keeps its own data. To free what a restore has replaced, end the range after that restore.

` + timeHelp,
		Example: `  varve volume expire orders --from 2026-01-01T12:00:00Z --to 2026-01-01T13:30:00Z
  varve volume expire --selector team=shop --from before-upgrade --to "0s ago" --dry-run`,
		Args: acceptNamesOrSelector(&options.selector),
	}
	addInstantFlag(command, &options.from, "from", "last instant to keep before the range")
	addInstantFlag(command, &options.to, "to", "first instant to keep after the range")
	flags := command.Flags()
	flags.StringVarP(&options.selector, "selector", "l", "", selectorUsage)
	flags.BoolVar(&options.dryRun, "dry-run", false, "check every volume and change nothing")
	flags.BoolVar(&options.skipNewer, "skip-newer", false, "leave out the volumes that did not exist at --from")
	requireFlags(command, "from", "to")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, arguments []string) (err error) {
		names := slices.Compact(slices.Sorted(slices.Values(arguments)))
		if options.selector != "" {
			if names, err = selectVolumeNames(ctx, cluster, options.selector); err != nil {
				return err
			}
		}
		volumes, err := app.expireVolumes(ctx, cluster, names, options)
		if err != nil {
			return err
		}
		var result any = convertMessages(volumes)
		if len(arguments) == 1 && len(volumes) == 1 {
			result = volumes[0]
		}
		return app.printResult(result, func(w io.Writer) { printExpiredVolumes(w, volumes, options.dryRun) })
	})
	return command
}

func (app *application) expireVolumes(ctx context.Context, cluster *client.Client, sortedNames []string, options expireOptions) ([]*varvev1.Volume, error) {
	volumes := make([]*varvev1.Volume, len(sortedNames))
	err := app.runForVolumes("Reading", len(volumes), func(index int) (err error) {
		volumes[index], err = cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: sortedNames[index]})
		return err
	})
	if err != nil {
		return nil, err
	}
	times, err := resolveTimeRange(ctx, cluster, sortedNames, options.from, options.to)
	if err != nil {
		return nil, err
	}
	times.SelectionHash = new(crc32.ChecksumIEEE([]byte(cmp.Or(options.selector, fmt.Sprint(sortedNames)))))
	if earlier := findRepeatedRange(times, volumes); earlier != nil {
		times = earlier
		fmt.Fprintln(app.stderr, "This repeats an earlier command, so it has that command's range; give other times for another range")
	}
	fmt.Fprintln(app.stderr, "Using the instants", describeTimeRange(times))
	var selected []*varvev1.Volume
	for _, candidate := range volumes {
		if options.skipNewer && candidate.CreatedTime.AsTime().After(times.From.GetTime().AsTime()) {
			fmt.Fprintf(app.stderr, "Skipping volume %s: created after --from\n", candidate.Name)
		} else {
			selected = append(selected, candidate)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("no selected volume existed at %s; choose a later --from", formatTime(times.From.GetTime()))
	}
	runPass := func(verb string, dryRun bool) error {
		return app.runForVolumes(verb, len(selected), func(index int) (err error) {
			selected[index], err = cluster.ExpireHistory(ctx, &varvev1.ExpireHistoryRequest{Name: selected[index].Name, Range: times, DryRun: dryRun})
			return err
		})
	}
	if err := runPass("Checking", true); err != nil {
		return nil, fmt.Errorf("no volume was changed: %w", err)
	}
	if options.dryRun {
		return selected, nil
	}
	if err := runPass("Expiring", false); err != nil {
		return nil, fmt.Errorf("%w; to finish, repeat the command with --from %s --to %s", err, formatTime(times.From.GetTime()), formatTime(times.To.GetTime()))
	}
	return selected, nil
}

// resolveTimeRange replaces a snapshot of the volumes with its time.
func resolveTimeRange(ctx context.Context, cluster *client.Client, names []string, from, to units.Instant) (_ *varvev1.TimeRange, err error) {
	var bounds [2]*varvev1.Instant
	for index, instant := range []units.Instant{from, to} {
		if instant.Kind == units.InstantSnapshot {
			time, _, err := findSnapshotTime(ctx, cluster, names, instant.Snapshot)
			if err != nil {
				return nil, err
			}
			bounds[index] = newTimeInstant(time)
		} else if bounds[index], err = resolveInstant(ctx, cluster, instant); err != nil {
			return nil, err
		}
	}
	return &varvev1.TimeRange{From: bounds[0], To: bounds[1]}, nil
}

// findRepeatedRange returns the range of the earlier command that requested repeats, or nil.
// The range of a command with another selection is returned only if all of volumes have dropped it already.
func findRepeatedRange(requested *varvev1.TimeRange, volumes []*varvev1.Volume) *varvev1.TimeRange {
	isCommonRange := true
	var earlier *varvev1.TimeRange
	for _, candidate := range volumes {
		earlier = candidate.LastExpiry
		isRepeated := isRepeatedRange(requested, earlier)
		if isRepeated && earlier.GetSelectionHash() == requested.GetSelectionHash() {
			return earlier
		}
		isCommonRange = isCommonRange && isRepeated && proto.Equal(earlier, volumes[0].LastExpiry)
	}
	if !isCommonRange {
		return nil
	}
	return earlier
}

// isRepeatedRange reports whether the arguments that gave requested have recently given earlier.
// Their ages now mean later instants, which a repeated command must not drop as well.
func isRepeatedRange(requested, earlier *varvev1.TimeRange) bool {
	isRepeated := func(a, b *varvev1.Instant) bool {
		delay := a.GetTime().AsTime().Sub(b.GetTime().AsTime())
		return proto.Equal(a, b) || a.Age != nil && proto.Equal(a.Age, b.Age) && delay <= volume.RepetitionWindow
	}
	return earlier != nil && isRepeated(requested.From, earlier.From) && isRepeated(requested.To, earlier.To)
}

func describeTimeRange(times *varvev1.TimeRange) string {
	return fmt.Sprintf("after %s and before %s", formatTime(times.From.GetTime()), formatTime(times.To.GetTime()))
}

func printExpiredVolumes(w io.Writer, volumes []*varvev1.Volume, dryRun bool) {
	result, advice := "expired", "Run `varve cluster gc` to free the space."
	if dryRun {
		result, advice = "accepted, not changed", "Run the command without --dry-run to drop the instants for good."
	}
	fmt.Fprintln(w, "VOLUME\tRESULT")
	for _, expired := range volumes {
		fmt.Fprintf(w, "%s\t%s\n", expired.Name, result)
	}
	fmt.Fprintf(w, "\n%s Snapshots, clones, views and catalog backups keep their data.\n", advice)
}
