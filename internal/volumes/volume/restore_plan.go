package volume

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/coalesce"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/cluster/catalog"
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
	// Role is that of the first caller. Each role has its own limit, so none can block the restores of another.
	Role string `cbor:",omitempty"`
	// Revision is that of the record, which each BeginRestorePlan rewrites.
	Revision id.Revision `cbor:"-"`
	// MustResume is set in a request that only finishes an earlier plan, and accepts that its restored volumes keep later writes.
	MustResume bool `cbor:"-"`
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

func (p RestorePlan) isStartedBefore(restore catalog.VolumeRestore) bool {
	return restore.PlanID != "" && restore.PlanID == p.ID || max(restore.Time-1, restore.UndoTime) >= p.StartedAt
}

// restoreProgress omits the volumes that were since deleted or restored to another instant.
type restoreProgress struct {
	restored, pending []string
	// reused has those of restored that were attached or written after the plan restored them.
	reused []string
}

func (p RestorePlan) computeProgress(volumes ...catalog.Volume) (progress restoreProgress) {
	for _, volume := range volumes {
		if !p.hasVolume(volume.Name) || volume.DeletedAt != 0 || volume.CreatedAt > p.To {
			continue
		}
		last := volume.LastRestore
		isRestoredSinceStart := p.isStartedBefore(last)
		hasLaterWrites := last.Sequence != volume.PublishedSequence || volume.Attachment != nil || len(volume.Segments) > 0
		if last.To == p.To && (isRestoredSinceStart || !hasLaterWrites) {
			progress.restored = append(progress.restored, volume.Name)
			if hasLaterWrites {
				progress.reused = append(progress.reused, volume.Name)
			}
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

// isObsolete reports whether the plan has nothing to finish and, unless hasRestoredVolume, no repetition to expect.
func (p RestorePlan) isObsolete(volumes []catalog.Volume, now clock.Timestamp) bool {
	progress := p.computeProgress(volumes...)
	isSuperseded := len(progress.pending) == 0 && len(progress.restored) == 0
	return isSuperseded || p.hasExpired(now) && p.checkConsistent(volumes) == nil
}

// hasRestoredVolume reports whether the last restore of any of volumes belongs to the plan.
func (p RestorePlan) hasRestoredVolume(volumes []catalog.Volume) bool {
	return slices.ContainsFunc(volumes, func(volume catalog.Volume) bool { return volume.LastRestore.PlanID == p.ID && volume.DeletedAt == 0 })
}

// isResumedBy reports whether request refers to the plan. Unlike its age, its instant does so after any delay:
// a new plan would roll back the writes that the restored volumes have received since.
func (p RestorePlan) isResumedBy(request RestorePlan, volumes []catalog.Volume, now clock.Timestamp) bool {
	return p.isRepeatedBy(request) && (!p.isObsolete(volumes, now) || p.To == request.To && p.hasRestoredVolume(volumes))
}

func (p RestorePlan) hasExpired(now clock.Timestamp) bool {
	return now.Sub(p.StartedAt) > RepetitionWindow
}

// checkUnambiguous fails if request, which isResumedBy accepts, may also mean a new restore with another result.
func (p RestorePlan) checkUnambiguous(request RestorePlan, volumes []catalog.Volume, now clock.Timestamp) error {
	if request.MustResume {
		return nil
	}
	if p.hasExpired(now) && p.To != request.To {
		return fmt.Errorf("%q is ambiguous, because an earlier %w", units.FormatDuration(request.Age)+" ago", p.checkConsistent(volumes))
	}
	// Only a prompt repetition of a visibly incomplete command is certain to mean that command.
	if progress := p.computeProgress(volumes...); len(progress.reused) > 0 && (len(progress.pending) == 0 || p.hasExpired(now)) {
		return fmt.Errorf("%w: the command that started at %s has restored volume %q to %s without reporting its result, and that volume was used since; "+
			"to keep the later writes, repeat this command with --resume; to roll them back too, run `varve volume restore %[3]s --abort` and repeat it",
			ErrRestoreUnfinished, p.StartedAt, progress.reused[0], p.To)
	}
	return nil
}

// checkMayBegin fails if the request, which repeats no plan, must not record a new one.
func (p RestorePlan) checkMayBegin() error {
	if p.MustResume {
		return fmt.Errorf("unfinished restore of these volumes to %s %w; without --resume, the command starts a new one", p.To, ErrNotFound)
	}
	return nil
}

// RestorePlans stores the restores that have begun and not ended.
type RestorePlans struct {
	config   *Config
	registry *Registry
	records  *catalog.Collection[RestorePlan]
	// headers decodes records without their names, which would make the restore of a group quadratic.
	headers *catalog.Collection[planHeader]
	markers *catalog.Collection[string]
	// headerReader and planReader are shared by the requests for the volumes of a group.
	headerReader coalesce.Reader[[]catalog.Record[planHeader]]
	planReader   coalesce.Reader[[]catalog.Record[RestorePlan]]
}

// planHeader has the fields of a RestorePlan that its requests check.
type planHeader struct {
	ID string
	To clock.Timestamp
}

func newRestorePlans(config *Config, registry *Registry) *RestorePlans {
	return &RestorePlans{
		config: config, registry: registry,
		records: catalog.NewCollection[RestorePlan](config.Catalog, "restore-plan"),
		headers: catalog.NewCollection[planHeader](config.Catalog, "restore-plan"),
		markers: catalog.NewCollection[string](config.Catalog, "restore-marker"),
	}
}

// BeginRestorePlan stores request, which has To and either Names or Selector. If request repeats an
// interrupted one, the result has the earlier To.
func (s *RestorePlans) BeginRestorePlan(ctx context.Context, request RestorePlan) (plan RestorePlan, isResumed bool, err error) {
	if request.Names, err = s.selectPlanVolumes(ctx, request); err != nil {
		return RestorePlan{}, false, err
	}
	request.ID, request.StartedAt = rand.Text(), s.config.Clock.ReadInterval().Earliest
	key, err := s.selectPlanKey(ctx, request)
	if err != nil {
		return RestorePlan{}, false, err
	}
	record, err := s.records.Update(ctx, key, func(plan *RestorePlan, exists bool) error {
		plan.Names = request.Names
		if exists {
			return nil
		}
		*plan = request
		return request.checkMayBegin()
	}, s.markers.PutRecord(planMarkerKey, request.ID))
	record.Value.Revision = record.Revision
	return record.Value, record.Value.ID != request.ID, err
}

// FindRepeatedPlan returns the plan that BeginRestorePlan would resume for request. It changes nothing.
func (s *RestorePlans) FindRepeatedPlan(ctx context.Context, request RestorePlan) (_ RestorePlan, isFound bool, err error) {
	if request.Names, err = s.selectPlanVolumes(ctx, request); err != nil {
		return RestorePlan{}, false, err
	}
	plans, err := s.ListRestorePlans(ctx)
	plans = slices.DeleteFunc(plans, func(plan RestorePlan) bool { return !plan.isRepeatedBy(request) })
	if err != nil || len(plans) == 0 {
		return RestorePlan{}, false, cmp.Or(err, request.checkMayBegin())
	}
	volumes, err := s.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return RestorePlan{}, false, err
	}
	now := s.config.Clock.ReadInterval().Earliest
	for _, plan := range plans {
		if plan.isResumedBy(request, volumes, now) {
			err := plan.checkUnambiguous(request, volumes, now)
			plan.Names = request.Names
			return plan, true, err
		}
	}
	return RestorePlan{}, false, request.checkMayBegin()
}

// ListUndoTimes returns, by name, the undo time of each volume that plan has restored. A repetition must leave those unchanged.
func (s *RestorePlans) ListUndoTimes(ctx context.Context, plan RestorePlan) (map[string]clock.Timestamp, error) {
	volumes, err := s.config.Catalog.ListVolumes(ctx)
	undoTimes := map[string]clock.Timestamp{}
	for _, volume := range volumes {
		if len(plan.computeProgress(volume).restored) > 0 && plan.isStartedBefore(volume.LastRestore) {
			undoTimes[volume.Name] = volume.LastRestore.UndoTime
		}
	}
	return undoTimes, err
}

func (s *RestorePlans) selectPlanVolumes(ctx context.Context, request RestorePlan) (names []string, err error) {
	if request.To == 0 || (request.Selector == "") == (len(request.Names) == 0) {
		return nil, fmt.Errorf("%w: a restore plan needs a time, and either names or a selector", ErrInvalidArgument)
	}
	if request.Selector == "" {
		for _, name := range request.Names {
			if err := id.ValidateName(name); err != nil {
				return nil, wrapInvalidArgument(err)
			}
		}
		return slices.Compact(slices.Sorted(slices.Values(request.Names))), nil
	}
	selector, err := labels.ParseSelector(request.Selector)
	if err != nil {
		return nil, err
	}
	volumes, err := s.registry.List(ctx, ListRequest{})
	for _, volume := range volumes {
		if selector.Matches(volume.Labels) {
			names = append(names, volume.Name)
		}
	}
	return names, err
}

// selectPlanKey returns the key of the plan that request repeats, or else its own. It deletes obsolete plans.
func (s *RestorePlans) selectPlanKey(ctx context.Context, request RestorePlan) (string, error) {
	records, err := s.records.List(ctx, "")
	if err != nil {
		return "", err
	}
	planCount, now := 0, request.StartedAt
	for _, record := range records {
		if record.Value.Role == request.Role {
			planCount++
		}
	}
	blocksNewPlan := func(plan RestorePlan) bool {
		return planCount >= maxRestorePlanCount && plan.Role == request.Role || plan.isRepeatedBy(request)
	}
	records = slices.DeleteFunc(records, func(record catalog.Record[RestorePlan]) bool {
		return !blocksNewPlan(record.Value) && !record.Value.hasExpired(now)
	})
	var volumes []catalog.Volume
	if len(records) > 0 {
		if volumes, err = s.config.Catalog.ListVolumes(ctx); err != nil {
			return "", err
		}
	}
	for _, record := range records {
		switch plan := record.Value; {
		case plan.isResumedBy(request, volumes, now):
			return record.Key, plan.checkUnambiguous(request, volumes, now)
		case plan.isObsolete(volumes, now) && (blocksNewPlan(plan) || !plan.hasRestoredVolume(volumes)):
			if err := s.deleteRestorePlan(ctx, record.Key, plan.ID, 0); err != nil {
				return "", err
			}
			if plan.Role == request.Role {
				planCount--
			}
		}
	}
	if planCount >= maxRestorePlanCount {
		return "", fmt.Errorf("%w: %d restores have not ended, which is the limit; restore many volumes with one command", ErrRestoreUnfinished, planCount)
	}
	return request.getKey(), request.checkMayBegin()
}

// ListRestorePlans returns the plans that have not ended. Their Names are read-only.
func (s *RestorePlans) ListRestorePlans(ctx context.Context) (plans []RestorePlan, err error) {
	records, err := s.planReader.Read(ctx, func(ctx context.Context) ([]catalog.Record[RestorePlan], error) { return s.records.List(ctx, "") })
	for _, record := range records {
		record.Value.Revision = record.Revision
		plans = append(plans, record.Value)
	}
	return plans, err
}

// FindCompletedPlans reports, by ID, which of plans have no volume left to restore.
func (s *RestorePlans) FindCompletedPlans(ctx context.Context, plans []RestorePlan) (map[string]bool, error) {
	volumes, err := s.config.Catalog.ListVolumes(ctx)
	if err != nil {
		return nil, err
	}
	isCompleted := map[string]bool{}
	for _, plan := range plans {
		isCompleted[plan.ID] = len(plan.computeProgress(volumes...).pending) == 0
	}
	return isCompleted, nil
}

// EndRestorePlan deletes a plan, if it exists and revision is zero or its own.
func (s *RestorePlans) EndRestorePlan(ctx context.Context, planID string, revision id.Revision) error {
	record, err := s.findRestorePlan(ctx, planID)
	if err != nil || record.Key == "" {
		return err
	}
	return s.deleteRestorePlan(ctx, record.Key, planID, revision)
}

// findRestorePlan returns the zero record if no plan has planID.
func (s *RestorePlans) findRestorePlan(ctx context.Context, planID string) (catalog.Record[planHeader], error) {
	records, err := s.headerReader.Read(ctx, func(ctx context.Context) ([]catalog.Record[planHeader], error) { return s.headers.List(ctx, "") })
	for _, record := range records {
		if record.Value.ID == planID {
			return record, nil
		}
	}
	return catalog.Record[planHeader]{}, err
}

// deleteRestorePlan keeps a later plan with the same key and, unless revision is zero, one with another revision.
func (s *RestorePlans) deleteRestorePlan(ctx context.Context, key, planID string, revision id.Revision) error {
	_, err := s.config.Catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		current, _, err := s.headers.Read(tx, key)
		if err != nil || current.Value.ID != planID || revision != 0 && current.Revision != revision {
			return err
		}
		return s.records.Remove(tx, key)
	})
	return err
}

// CheckRestoreFinished returns ErrRestoreUnfinished for a detached volume that a plan has yet
// to restore, if it has restored others. A workload would find them at two instants.
func (s *RestorePlans) CheckRestoreFinished(ctx context.Context, name string) error {
	plans, err := s.ListRestorePlans(ctx)
	if err != nil || len(plans) == 0 {
		return err
	}
	volume, err := s.registry.getVolume(ctx, name)
	plans = slices.DeleteFunc(plans, func(plan RestorePlan) bool { return len(plan.computeProgress(volume).pending) == 0 })
	if err != nil || len(plans) == 0 || volume.Attachment != nil {
		return err
	}
	volumes, err := s.config.Catalog.ListVolumes(ctx)
	return errors.Join(append(checkRestorePlans(plans, volumes), err)...)
}

// CheckNoRestorePlan returns ErrRestoreUnfinished if a plan includes the volume called name and has
// any volume left to restore. A plan does not move, so its volumes stay in this cluster.
func (s *RestorePlans) CheckNoRestorePlan(ctx context.Context, name string) error {
	plans, err := s.ListRestorePlans(ctx)
	plans = slices.DeleteFunc(plans, func(plan RestorePlan) bool { return !plan.hasVolume(name) })
	if err != nil || len(plans) == 0 {
		return err
	}
	volumes, err := s.config.Catalog.ListVolumes(ctx)
	for _, plan := range plans {
		if pending := plan.computeProgress(volumes...).pending; len(pending) > 0 && !plan.isObsolete(volumes, s.config.Clock.ReadInterval().Earliest) {
			return fmt.Errorf("%w: the command that started at %s includes volume %q, and has not restored %q; "+
				"repeat it with --to %s, or run `varve volume restore %[3]s --abort`", ErrRestoreUnfinished, plan.StartedAt, name, pending[0], plan.To)
		}
	}
	return err
}

// RequireNoRestorePlan is CheckNoRestorePlan as a condition of a transaction.
func (s *RestorePlans) RequireNoRestorePlan(ctx context.Context, name string) catalog.Option {
	return s.requirePlanCheck(func() error { return s.CheckNoRestorePlan(ctx, name) })
}

// requirePlanCheck fails the transaction unless check accepts the plans, and repeats it if a plan begins before the commit.
func (s *RestorePlans) requirePlanCheck(check func() error) catalog.Option {
	return func(tx *catalog.Transaction) error {
		if _, hasMarker, err := s.markers.Read(tx, planMarkerKey); err != nil || !hasMarker {
			return err
		}
		return check()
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
