package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// endPlanTimeout bounds the requests that end the plans of a finished restore.
const endPlanTimeout = 30 * time.Second

type restoreOutcome string

const (
	// outcomeRestorable means that the volume passed the check and was not changed.
	outcomeRestorable restoreOutcome = "restorable"
	outcomeRestored   restoreOutcome = "restored"
	outcomeFailed     restoreOutcome = "failed"
	// outcomeSkipped means that --skip-newer left the volume out.
	outcomeSkipped restoreOutcome = "skipped"
)

type restoreReport struct {
	RestoredTo string           `json:"restored_to"`
	DryRun     bool             `json:"dry_run"`
	Volumes    []*volumeRestore `json:"volumes"`

	// planID is empty in the check pass, and if the cluster's version cannot record a plan.
	planID string
}

type volumeRestore struct {
	Name    string         `json:"name"`
	Outcome restoreOutcome `json:"outcome"`
	Error   string         `json:"error,omitempty"`
	// UndoTime is the instant whose restore undoes this one.
	UndoTime string `json:"undo_time,omitempty"`
	// IsAlreadyRestored means that another run of the command restored the volume, and that this one left it unchanged.
	IsAlreadyRestored bool `json:"already_restored,omitempty"`
	// ChangedBytes is the size of the blocks that would change. Only --dry-run sets it.
	ChangedBytes *uint64 `json:"changed_bytes,omitempty"`

	to *varvev1.Instant
}

func (r *volumeRestore) isSuperseded() bool {
	return strings.Contains(r.Error, volume.ErrRestoreSuperseded.Error())
}

type restoreOptions struct {
	to                                      units.Instant
	selector                                string
	force, dryRun, skipNewer, resume, abort bool
}

func newVolumeRestoreCommand(app *application) *cobra.Command {
	var options restoreOptions
	command := &cobra.Command{
		Use:   "restore NAME... --to TIME",
		Short: "Roll volumes back in place, all to the same instant",
		Long: `Roll volumes back in place, all to the same instant, and leave them detached. If any
of them cannot be restored, none is changed. A restore is part of the history, so
restoring to an instant before it undoes it.

After an interruption, run the same command again, on any machine: it finishes at the
same instant, and leaves the volumes that are already restored unchanged. With --force,
it fences any writer of the others, even one that has attached since. While only some
volumes are restored, attaching the others needs --force; --abort ends that state.
If a restored volume was used since, and no volume remains or an hour has passed, the
command fails: --resume keeps the later writes, and after --abort it rolls them back.

` + timeHelp,
		Example: `  varve volume restore orders --to "15m ago"
  varve volume restore orders orders-wal --to 2026-01-01T12:00:00Z --force
  varve volume restore --selector team=shop --to before-upgrade --force --dry-run`,
		Args: acceptNamesOrSelector(&options.selector),
	}
	addInstantFlag(command, &options.to, "to", "instant to restore")
	flags := command.Flags()
	flags.StringVarP(&options.selector, "selector", "l", "", selectorUsage)
	flags.BoolVar(&options.force, "force", false, "fence the writers of attached volumes")
	flags.BoolVar(&options.dryRun, "dry-run", false, "check every volume and change nothing")
	flags.BoolVar(&options.skipNewer, "skip-newer", false, "leave out the volumes that did not exist at the instant")
	flags.BoolVar(&options.resume, "resume", false, "only finish an interrupted restore, and keep the later writes of the volumes that it has restored")
	flags.BoolVar(&options.abort, "abort", false, "end the interrupted restores of the volumes, and leave each volume as it is")
	command.MarkFlagsOneRequired("to", "abort")
	command.MarkFlagsMutuallyExclusive("abort", "to")
	command.MarkFlagsMutuallyExclusive("abort", "dry-run")
	command.MarkFlagsMutuallyExclusive("abort", "resume")
	app.setClientAction(command, "10m", func(ctx context.Context, cluster *client.Client, names []string) (err error) {
		if options.selector != "" {
			if names, err = selectVolumeNames(ctx, cluster, options.selector); err != nil {
				return err
			}
		}
		names = slices.Compact(slices.Sorted(slices.Values(names)))
		if options.abort {
			return app.abortRestores(ctx, cluster, names)
		}
		return app.restoreVolumes(ctx, cluster, names, options)
	})
	return command
}

func newNoMatchError(selector string) error {
	return fmt.Errorf("selector %q matches no volume; `varve volume list` shows the labels", selector)
}

// selectVolumeNames returns otherNames and the volumes that selector matches. It fails if there are none.
func selectVolumeNames(ctx context.Context, cluster *client.Client, selector string, otherNames ...string) ([]string, error) {
	volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: selector})
	names := slices.Clone(otherNames)
	for _, volume := range volumes {
		names = append(names, volume.Name)
	}
	if err == nil && len(names) == 0 {
		err = newNoMatchError(selector)
	}
	slices.Sort(names)
	return slices.Compact(names), err
}

func (app *application) restoreVolumes(ctx context.Context, cluster *client.Client, sortedNames []string, options restoreOptions) error {
	instant, err := resolveInstant(ctx, cluster, options.to)
	if err != nil {
		return err
	}
	request := &varvev1.BeginRestorePlanRequest{Selector: options.selector, To: instant.GetTime(), Age: instant.Age, Resume: options.resume}
	var hasSnapshot map[string]bool
	if options.to.Kind == units.InstantSnapshot {
		if request.To, hasSnapshot, err = findSnapshotTime(ctx, cluster, sortedNames, options.to.Snapshot); err != nil {
			return err
		}
	}
	checkVolumes := func(to *timestamppb.Timestamp, undoTimes map[string]*timestamppb.Timestamp) (*restoreReport, error) {
		report := newRestoreReport(sortedNames, to, instant, hasSnapshot)
		report.DryRun = options.dryRun
		report.markAlreadyRestored(undoTimes)
		if options.skipNewer {
			if err := report.skipNewerVolumes(ctx, cluster, to); err != nil {
				return nil, err
			}
		}
		return report, app.runRestorePass(ctx, cluster, report, outcomeRestorable, options.force)
	}
	if options.selector == "" {
		request.Names = sortedNames
	}
	if options.dryRun {
		preview, err := app.previewRestorePlan(ctx, cluster, request)
		if err != nil {
			return err
		}
		return app.printRestoreReport(checkVolumes(preview.Plan.To, preview.UndoTimes))
	}

	earlierPlans, err := listRestorePlans(ctx, cluster)
	if err != nil {
		return err
	}
	begun, err := app.beginRestorePlan(ctx, cluster, request)
	if err != nil {
		return err
	}
	report, err := checkVolumes(begun.Plan.To, begun.UndoTimes)
	if err != nil {
		return cmp.Or(app.printRestoreReport(report, err), endUnusedRestorePlan(ctx, cluster, begun))
	}
	report.planID = begun.Plan.Id
	if err := app.runRestorePass(ctx, cluster, report, outcomeRestored, options.force); err != nil {
		return app.printRestoreReport(report, err)
	}
	// The plan ends after the output, so a repetition selects a new instant only after a printed result.
	if err := app.printRestoreReport(report, nil); err != nil {
		return err
	}
	// The command must not fail once its plan may have ended: its repetition would roll back later writes.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), endPlanTimeout)
	defer cancel()
	if err := endFinishedRestorePlans(ctx, cluster, begun.Plan.Id, earlierPlans, sortedNames); err != nil {
		fmt.Fprintf(app.stderr, "Warning: the restore is complete, but the removal of its record failed with status %s; run `varve volume restore %s --abort`\n",
			status.Code(err), sortedNames[0])
	}
	return nil
}

// printRestoreReport returns restoreErr. It omits a report that would only repeat that error.
func (app *application) printRestoreReport(report *restoreReport, restoreErr error) error {
	if restoreErr != nil && (report == nil || len(report.Volumes) == 1) {
		return restoreErr
	}
	return errors.Join(restoreErr, app.printResult(report, report.printText))
}

// newRestoreReport gives all volumes one instant: snapshot for those in hasSnapshot, and its time for the others.
func newRestoreReport(names []string, to *timestamppb.Timestamp, snapshot *varvev1.Instant, hasSnapshot map[string]bool) *restoreReport {
	report := &restoreReport{RestoredTo: formatTime(to)}
	for _, name := range names {
		volume := &volumeRestore{Name: name, to: newTimeInstant(to)}
		if hasSnapshot[name] {
			volume.to = snapshot
		}
		report.Volumes = append(report.Volumes, volume)
	}
	return report
}

func (r *restoreReport) markAlreadyRestored(undoTimes map[string]*timestamppb.Timestamp) {
	for _, volume := range r.Volumes {
		if undoTime := undoTimes[volume.Name]; undoTime != nil {
			volume.Outcome, volume.UndoTime, volume.IsAlreadyRestored = outcomeRestored, formatTime(undoTime), true
		}
	}
}

func (r *restoreReport) skipNewerVolumes(ctx context.Context, cluster *client.Client, to *timestamppb.Timestamp) error {
	volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{})
	isNewer := map[string]bool{}
	for _, volume := range volumes {
		isNewer[volume.Name] = volume.CreatedTime.AsTime().After(to.AsTime())
	}
	for _, volume := range r.Volumes {
		if isNewer[volume.Name] {
			volume.Outcome = outcomeSkipped
		}
	}
	return err
}

// runRestorePass restores all volumes, or only checks them if success is outcomeRestorable. It records their outcomes in report.
func (app *application) runRestorePass(ctx context.Context, cluster *client.Client, report *restoreReport, success restoreOutcome, force bool) error {
	isCheck, verb := success == outcomeRestorable, "Restoring"
	if isCheck {
		verb = "Checking"
	}
	err := app.runForVolumes(verb, len(report.Volumes), func(index int) error {
		volume := report.Volumes[index]
		if volume.Outcome == outcomeSkipped || volume.IsAlreadyRestored {
			return nil
		}
		request := &varvev1.RestoreVolumeRequest{
			Name: volume.Name, To: volume.to, Force: force, DryRun: isCheck, CountChanges: report.DryRun, PlanId: report.planID,
		}
		response, err := cluster.RestoreVolume(ctx, request)
		if response.GetUndoTime() != nil {
			volume.UndoTime, volume.IsAlreadyRestored = formatTime(response.UndoTime), response.AlreadyRestored
		}
		if err == nil && report.DryRun {
			volume.ChangedBytes = &response.ChangedBytes
		}
		if volume.Outcome = success; err != nil {
			volume.Outcome, volume.Error = outcomeFailed, describeError(err)
		}
		return err
	})
	switch {
	case err == nil:
		return nil
	case isCheck:
		return fmt.Errorf("no volume was changed: %w", err)
	case slices.ContainsFunc(report.Volumes, (*volumeRestore).isSuperseded):
		return fmt.Errorf("%w; a repetition would overwrite the result of another command, so check `varve volume history` first", err)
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
		case outcomeSkipped:
			fmt.Fprintf(w, "%s\tskipped: created after the instant\n", volume.Name)
		case outcomeRestored:
			result := "restored"
			if volume.IsAlreadyRestored {
				result = "already restored, later writes kept"
			}
			fmt.Fprintf(w, "%s\t%s; undo with --to %s\n", volume.Name, result, volume.UndoTime)
		case outcomeRestorable:
			fmt.Fprintf(w, "%s\trestorable, not changed", volume.Name)
			if volume.ChangedBytes != nil {
				fmt.Fprintf(w, "; %s would change", units.FormatBytes(*volume.ChangedBytes))
			}
			fmt.Fprintln(w)
		}
	}
}
