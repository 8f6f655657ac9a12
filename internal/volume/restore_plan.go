package volume

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/labels"
	"github.com/varve-storage/varve/internal/units"
	"github.com/varve-storage/varve/internal/version"
)

// RepetitionWindow is how long after a command an identical one counts as its repetition,
// and so means the same instant by "the present" or by an age.
const RepetitionWindow = time.Hour

const (
	maxRestorePlanCount = 1000
	// planMarkerKey is written with every plan, because a transaction cannot compare a range.
	planMarkerKey = "latest"
)

// ErrRestoreUnfinished reports that only some volumes of a RestorePlan are restored.
var ErrRestoreUnfinished = errors.New("restore is unfinished")

// ErrPlansUnsupported reports a cluster that cannot store a RestorePlan yet.
var ErrPlansUnsupported = errors.New("restore plans need cluster version 2")

// RestorePlan is the catalog record of a restore that has begun and not ended. It stores no
// progress: the records of its volumes have that. Field names are part of the stored format.
type RestorePlan struct {
	ID string
	// Names is sorted. Selector, if set, has selected them.
	Names    []string
	Selector string `cbor:",omitempty"`
	To       clock.Timestamp
	// Age is positive if To was computed from it.
	Age       time.Duration `cbor:",omitempty"`
	StartedAt clock.Timestamp
}

// getKey is equal for concurrent identical requests.
func (p RestorePlan) getKey() string {
	if p.Age > 0 {
		p.To = 0
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(fmt.Appendln(nil, p.Names, p.To, p.Age)))
}

func (p RestorePlan) isRepeatedBy(request RestorePlan) bool {
	hasSameVolumes := p.Selector != "" && p.Selector == request.Selector || slices.Equal(p.Names, request.Names)
	return hasSameVolumes && (p.To == request.To || p.Age > 0 && p.Age == request.Age)
}

func (p RestorePlan) hasVolume(name string) bool {
	_, isFound := slices.BinarySearch(p.Names, name)
	return isFound
}

// restoreProgress omits the volumes that were since deleted or restored to another instant.
type restoreProgress struct {
	restored, pending []string
	// hasLaterWrites means that a restored volume is in use again.
	hasLaterWrites bool
}

func (p RestorePlan) computeProgress(volumes ...catalog.Volume) (progress restoreProgress) {
	for _, volume := range volumes {
		if !p.hasVolume(volume.Name) || volume.DeletedAt != 0 || volume.CreatedAt > p.To {
			continue
		}
		last := volume.LastRestore
		isRestoredSinceStart := last.UndoTime >= p.StartedAt
		hasLaterWrites := last.Sequence != volume.PublishedSequence || volume.Attachment != nil
		if last.To == p.To && (isRestoredSinceStart || !hasLaterWrites) {
			progress.restored = append(progress.restored, volume.Name)
			progress.hasLaterWrites = progress.hasLaterWrites || hasLaterWrites
		} else if !isRestoredSinceStart {
			progress.pending = append(progress.pending, volume.Name)
		}
	}
	return progress
}

// checkConsistent returns ErrRestoreUnfinished if the plan has left its volumes at two instants.
func (p RestorePlan) checkConsistent(volumes []catalog.Volume) error {
	progress := p.computeProgress(volumes...)
	if len(progress.restored) == 0 || len(progress.pending) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the command that started at %s has restored %d of %d volumes, and not %q; "+
		"repeat it with --to %s, or run `varve volume restore %[5]s --abort`",
		ErrRestoreUnfinished, p.StartedAt, len(progress.restored), len(progress.restored)+len(progress.pending), progress.pending[0], p.To)
}

// isObsolete reports whether the plan has nothing to finish and no repetition to expect.
func (p RestorePlan) isObsolete(volumes []catalog.Volume, now clock.Timestamp) bool {
	progress := p.computeProgress(volumes...)
	// A repetition only finishes a group, so it keeps the later writes even if no volume is pending.
	isSuperseded := len(progress.pending) == 0 && (progress.hasLaterWrites && len(p.Names) == 1 || len(progress.restored) == 0)
	return isSuperseded || p.hasExpired(now) && p.checkConsistent(volumes) == nil
}

func (p RestorePlan) hasExpired(now clock.Timestamp) bool {
	return now.Sub(p.StartedAt) > RepetitionWindow
}

func (m *Manager) getRestorePlans() *catalog.Collection[RestorePlan] {
	return catalog.NewCollection[RestorePlan](m.config.Catalog, "restore-plan")
}

func (m *Manager) getPlanMarkers() *catalog.Collection[string] {
	return catalog.NewCollection[string](m.config.Catalog, "restore-marker")
}

// BeginRestorePlan stores request, which has To and either Names or Selector. If request repeats an
// interrupted one, the result has the earlier To. It returns ErrPlansUnsupported below cluster version 2.
func (m *Manager) BeginRestorePlan(ctx context.Context, request RestorePlan) (plan RestorePlan, isResumed bool, err error) {
	if !m.hasClusterVersion(version.Cluster2) {
		return RestorePlan{}, false, ErrPlansUnsupported
	}
	if request.Names, err = m.selectPlanVolumes(ctx, request); err != nil {
		return RestorePlan{}, false, err
	}
	request.ID, request.StartedAt = rand.Text(), m.config.Clock.ReadInterval().Earliest
	key, err := m.selectPlanKey(ctx, request)
	if err != nil {
		return RestorePlan{}, false, err
	}
	record, err := m.getRestorePlans().Update(ctx, key, func(plan *RestorePlan, exists bool) error {
		if !exists {
			*plan = request
		}
		plan.Names = request.Names
		return nil
	}, m.getPlanMarkers().PutRecord(planMarkerKey, request.ID))
	return record.Value, record.Value.ID != request.ID, err
}

// ListUndoTimes returns, by name, the undo time of each volume that plan has restored. A repetition must leave those unchanged.
func (m *Manager) ListUndoTimes(ctx context.Context, plan RestorePlan) (map[string]clock.Timestamp, error) {
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	undoTimes := map[string]clock.Timestamp{}
	for _, volume := range volumes {
		if len(plan.computeProgress(volume).restored) > 0 && volume.LastRestore.UndoTime >= plan.StartedAt {
			undoTimes[volume.Name] = volume.LastRestore.UndoTime
		}
	}
	return undoTimes, err
}

func (m *Manager) selectPlanVolumes(ctx context.Context, request RestorePlan) (names []string, err error) {
	if request.To == 0 || (request.Selector == "") == (len(request.Names) == 0) {
		return nil, fmt.Errorf("%w: a restore plan needs a time, and either names or a selector", ErrInvalidArgument)
	}
	if request.Selector == "" {
		return slices.Compact(slices.Sorted(slices.Values(request.Names))), nil
	}
	selector, err := labels.ParseSelector(request.Selector)
	if err != nil {
		return nil, err
	}
	volumes, err := m.List(ctx, ListRequest{})
	for _, volume := range volumes {
		if selector.Matches(volume.Labels) {
			names = append(names, volume.Name)
		}
	}
	return names, err
}

// selectPlanKey returns the key of the plan that request repeats, or else its own. It deletes obsolete plans.
func (m *Manager) selectPlanKey(ctx context.Context, request RestorePlan) (string, error) {
	records, err := m.getRestorePlans().List(ctx, "")
	if err != nil {
		return "", err
	}
	planCount, now := len(records), request.StartedAt
	records = slices.DeleteFunc(records, func(record catalog.Record[RestorePlan]) bool {
		return !record.Value.isRepeatedBy(request) && !record.Value.hasExpired(now)
	})
	var volumes []catalog.Volume
	if len(records) > 0 {
		if volumes, err = m.config.Catalog.ListVolumes(ctx); err != nil {
			return "", err
		}
	}
	for _, record := range records {
		switch plan := record.Value; {
		case plan.isObsolete(volumes, now):
			if err := m.deleteRestorePlan(ctx, record); err != nil {
				return "", err
			}
			planCount--
		case !plan.isRepeatedBy(request):
		case plan.hasExpired(now) && plan.To != request.To:
			return "", fmt.Errorf("%q is ambiguous, because an earlier %w", units.FormatDuration(request.Age)+" ago", plan.checkConsistent(volumes))
		default:
			return record.Key, nil
		}
	}
	if planCount >= maxRestorePlanCount {
		return "", fmt.Errorf("%w: %d restores have not ended, which is the limit; restore many volumes with one command", ErrRestoreUnfinished, planCount)
	}
	return request.getKey(), nil
}

// ListRestorePlans returns the plans that have not ended.
func (m *Manager) ListRestorePlans(ctx context.Context) (plans []RestorePlan, err error) {
	records, err := m.getRestorePlans().List(ctx, "")
	for _, record := range records {
		plans = append(plans, record.Value)
	}
	return plans, err
}

// EndRestorePlan deletes a plan, if it exists.
func (m *Manager) EndRestorePlan(ctx context.Context, planID string) error {
	records, err := m.getRestorePlans().List(ctx, "")
	for _, record := range records {
		if record.Value.ID == planID {
			return m.deleteRestorePlan(ctx, record)
		}
	}
	return err
}

// deleteRestorePlan keeps a later plan with the same key.
func (m *Manager) deleteRestorePlan(ctx context.Context, record catalog.Record[RestorePlan]) error {
	_, err := m.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		current, _, err := m.getRestorePlans().Read(tx, record.Key)
		if err != nil || current.Value.ID != record.Value.ID {
			return err
		}
		return m.getRestorePlans().Remove(tx, record.Key)
	})
	return err
}

// CheckRestoreFinished returns ErrRestoreUnfinished for a detached volume that a plan has yet
// to restore, if it has restored others. A workload would find them at two instants.
func (m *Manager) CheckRestoreFinished(ctx context.Context, name string) error {
	plans, err := m.ListRestorePlans(ctx)
	if err != nil || len(plans) == 0 {
		return err
	}
	volume, err := m.getVolume(ctx, name)
	plans = slices.DeleteFunc(plans, func(plan RestorePlan) bool { return len(plan.computeProgress(volume).pending) == 0 })
	if err != nil || len(plans) == 0 || volume.Attachment != nil {
		return err
	}
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	return errors.Join(append(checkRestorePlans(plans, volumes), err)...)
}

// CheckNoRestorePlan returns ErrRestoreUnfinished if a plan includes the volume called name and has
// any volume left to restore. A plan does not move, so its volumes stay in this cluster.
func (m *Manager) CheckNoRestorePlan(ctx context.Context, name string) error {
	plans, err := m.ListRestorePlans(ctx)
	plans = slices.DeleteFunc(plans, func(plan RestorePlan) bool { return !plan.hasVolume(name) })
	if err != nil || len(plans) == 0 {
		return err
	}
	volumes, err := m.config.Catalog.ListVolumes(ctx)
	for _, plan := range plans {
		if pending := plan.computeProgress(volumes...).pending; len(pending) > 0 && !plan.isObsolete(volumes, m.config.Clock.ReadInterval().Earliest) {
			return fmt.Errorf("%w: the command that started at %s includes volume %q, and has not restored %q; "+
				"repeat it with --to %s, or run `varve volume restore %[3]s --abort`", ErrRestoreUnfinished, plan.StartedAt, name, pending[0], plan.To)
		}
	}
	return err
}

// RequireNoRestorePlan is CheckNoRestorePlan as a condition of a transaction.
func (m *Manager) RequireNoRestorePlan(ctx context.Context, name string) catalog.Option {
	return func(tx *catalog.Transaction) error {
		if _, hasMarker, err := m.getPlanMarkers().Read(tx, planMarkerKey); err != nil || !hasMarker {
			return err
		}
		return m.CheckNoRestorePlan(ctx, name)
	}
}

func checkRestorePlans(plans []RestorePlan, volumes []catalog.Volume) (errs []error) {
	for _, plan := range plans {
		if err := plan.checkConsistent(volumes); err != nil {
			errs = append(errs, err)
		}
	}
	return errs
}

func (m *Manager) hasClusterVersion(required version.Cluster) bool {
	return m.config.Members.GetSnapshot().GetClusterVersion() >= required
}
