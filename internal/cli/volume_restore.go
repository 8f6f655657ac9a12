package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/client"
	"github.com/varve-storage/varve/internal/units"
)

const restoreConcurrency = 32

type restoreOutcome string

const (
	// outcomeRestorable means that the volume passed the check and was not changed.
	outcomeRestorable restoreOutcome = "restorable"
	outcomeRestored   restoreOutcome = "restored"
	outcomeFailed     restoreOutcome = "failed"
)

type restoreReport struct {
	RestoredTo string           `json:"restored_to"`
	DryRun     bool             `json:"dry_run"`
	Volumes    []*volumeRestore `json:"volumes"`

	countsChanges bool
}

type volumeRestore struct {
	Name    string         `json:"name"`
	Outcome restoreOutcome `json:"outcome"`
	Error   string         `json:"error,omitempty"`
	// UndoTime is the instant whose restore undoes this one.
	UndoTime string `json:"undo_time,omitempty"`
	// ChangedBytes is the size of the blocks that would change. Only --dry-run sets it.
	ChangedBytes *uint64 `json:"changed_bytes,omitempty"`

	to *varvev1.Instant
}

func newVolumeRestoreCommand(app *application) *cobra.Command {
	var (
		to            units.Instant
		selector      string
		force, dryRun bool
	)
	command := &cobra.Command{
		Use:   "restore NAME... --to TIME",
		Short: "Roll volumes back in place, all to the same instant",
		Long: `Roll volumes back in place, all to the same instant, and leave them detached. If any
of them cannot be restored, none is changed. A restore is part of the history, so
restoring to an instant before it undoes it.

` + timeHelp,
		Example: `  varve volume restore orders --to "15m ago"
  varve volume restore orders orders-wal --to 2026-01-01T12:00:00Z --force
  varve volume restore --selector team=shop --to before-upgrade --force --dry-run`,
		Args: acceptNames(func(_ *cobra.Command, names []string) error {
			if (len(names) == 0) == (selector == "") {
				return newUsageError("give either volume names or --selector")
			}
			return nil
		}),
	}
	addInstantFlag(command, &to, "to", "instant to restore")
	command.Flags().StringVarP(&selector, "selector", "l", "", selectorUsage)
	command.Flags().BoolVar(&force, "force", false, "fence the writers of attached volumes")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "check every volume and change nothing")
	requireFlags(command, "to")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, names []string) (err error) {
		if selector != "" {
			if names, err = selectVolumeNames(ctx, cluster, selector); err != nil {
				return err
			}
		}
		report, err := planRestore(ctx, cluster, slices.Compact(slices.Sorted(slices.Values(names))), to)
		if err != nil {
			return err
		}
		report.DryRun, report.countsChanges = true, dryRun
		err = app.runRestorePass(ctx, cluster, report, force)
		if err == nil && !dryRun {
			report.DryRun = false
			err = app.runRestorePass(ctx, cluster, report, force)
		}
		report.DryRun = dryRun
		if err == nil || len(report.Volumes) > 1 {
			if err := app.printResult(report, report.printText); err != nil {
				return err
			}
		}
		return err
	})
	return command
}

func selectVolumeNames(ctx context.Context, cluster *client.Client, selector string) ([]string, error) {
	volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: selector})
	if err == nil && len(volumes) == 0 {
		err = fmt.Errorf("selector %q matches no volume; `varve volume list` shows the labels", selector)
	}
	var names []string
	for _, volume := range volumes {
		names = append(names, volume.Name)
	}
	return names, err
}

// planRestore gives all volumes one instant. Where to names a snapshot, the
// volumes without that snapshot are restored to its time.
func planRestore(ctx context.Context, cluster *client.Client, names []string, to units.Instant) (*restoreReport, error) {
	instant, err := resolveInstant(ctx, cluster, to)
	if err != nil {
		return nil, err
	}
	commonTime, hasSnapshot := instant.GetTime(), map[string]bool{}
	if to.Kind == units.InstantSnapshot {
		if commonTime, hasSnapshot, err = findSnapshotTime(ctx, cluster, names, to.Snapshot); err != nil {
			return nil, err
		}
	}
	report := &restoreReport{RestoredTo: formatTime(commonTime)}
	for _, name := range names {
		volume := &volumeRestore{Name: name, to: newTimeInstant(commonTime)}
		if hasSnapshot[name] {
			volume.to = instant
		}
		report.Volumes = append(report.Volumes, volume)
	}
	return report, nil
}

// runRestorePass checks or restores all volumes and records their outcomes in report.
func (app *application) runRestorePass(ctx context.Context, cluster *client.Client, report *restoreReport, force bool) error {
	success, verb := outcomeRestored, "Restoring"
	if report.DryRun {
		success, verb = outcomeRestorable, "Checking"
	}
	var finishedCount atomic.Int64
	progress := rate.Sometimes{Interval: time.Second}
	var group errgroup.Group
	group.SetLimit(restoreConcurrency)
	for _, volume := range report.Volumes {
		group.Go(func() error {
			request := &varvev1.RestoreVolumeRequest{
				Name: volume.Name, To: volume.to, Force: force, DryRun: report.DryRun, CountChanges: report.countsChanges,
			}
			response, err := cluster.RestoreVolume(ctx, request)
			if response.GetUndoTime() != nil {
				volume.UndoTime = formatTime(response.UndoTime)
			}
			if err == nil && report.countsChanges {
				volume.ChangedBytes = &response.ChangedBytes
			}
			if volume.Outcome = success; err != nil {
				volume.Outcome, volume.Error = outcomeFailed, describeError(err)
			}
			if count := finishedCount.Add(1); len(report.Volumes) > 1 {
				progress.Do(func() { fmt.Fprintf(app.stderr, "%s: %d of %d volumes\n", verb, count, len(report.Volumes)) })
			}
			return err
		})
	}
	err := group.Wait()
	switch {
	case err == nil:
		return nil
	case report.DryRun:
		return fmt.Errorf("no volume was changed: %w", err)
	default:
		return fmt.Errorf("%w; to finish, repeat the command with --to %s", err, report.RestoredTo)
	}
}

func (r *restoreReport) printText(w io.Writer) {
	fmt.Fprintf(w, "Instant: %s\n\nVOLUME\tRESULT\n", r.RestoredTo)
	for _, volume := range r.Volumes {
		switch volume.Outcome {
		case outcomeFailed:
			fmt.Fprintf(w, "%s\tfailed: %s\n", volume.Name, volume.Error)
		case outcomeRestored:
			fmt.Fprintf(w, "%s\trestored; undo with --to %s\n", volume.Name, volume.UndoTime)
		case outcomeRestorable:
			fmt.Fprintf(w, "%s\trestorable, not changed", volume.Name)
			if volume.ChangedBytes != nil {
				fmt.Fprintf(w, "; %s would change", units.FormatBytes(*volume.ChangedBytes))
			}
			fmt.Fprintln(w)
		}
	}
}
