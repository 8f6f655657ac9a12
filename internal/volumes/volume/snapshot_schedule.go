package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const (
	minScheduleInterval = 5 * time.Second
	maxScheduleCount    = 100
	// maxScheduledCount bounds the snapshots that one schedule keeps of each volume.
	maxScheduledCount = 2000
	maxScheduledAge   = 100 * 365 * 24 * time.Hour
	// scheduledNameLayout follows the name of a schedule in that of its snapshots.
	scheduledNameLayout = "-20060102-150405"
	// scheduleRunTimeout keeps volumes whose log cannot be published from delaying the later instants of the others.
	scheduleRunTimeout = 10 * time.Minute
)

// ErrSchedulesUnsupported reports a cluster whose nodes would drop the expiry of a scheduled snapshot.
var ErrSchedulesUnsupported = errors.New("a snapshot schedule needs cluster version 3; finish the upgrade")

// Schedule creates snapshots of the volumes that Selector matches, at Offset after each multiple of Interval since the Unix epoch.
// Field names are part of the stored format.
type Schedule struct {
	Name, Selector   string
	Interval, Offset time.Duration
	// A snapshot keeps the values that its schedule had at its creation. Exactly one of them is set.
	KeepCount int           `cbor:",omitempty"`
	KeepAge   time.Duration `cbor:",omitempty"`
	// LastTime is the latest instant that needs no further attempt.
	LastTime clock.Timestamp
	// Failure describes the last attempt, unless that has succeeded.
	Failure string `cbor:",omitempty"`
}

// GetNextTime returns the first instant of the schedule after LastTime.
func (s Schedule) GetNextTime() clock.Timestamp {
	sinceInstant := (s.LastTime - clock.Timestamp(s.Offset)) % clock.Timestamp(s.Interval)
	return (s.LastTime - sinceInstant).Add(s.Interval)
}

func (s Schedule) getExpiry() *catalog.SnapshotExpiry {
	return &catalog.SnapshotExpiry{Schedule: s.Name, Age: cmp.Or(s.KeepAge, time.Duration(s.KeepCount)*s.Interval), NewerCount: s.KeepCount}
}

func (s Schedule) validateFields() error {
	_, selectorErr := labels.ParseSelector(s.Selector)
	switch err := cmp.Or(id.ValidateName(s.Name), id.ValidateName(s.Name+scheduledNameLayout), selectorErr); {
	case err != nil:
		return err
	case s.Interval < minScheduleInterval || s.Interval > maxScheduledAge || s.Interval%time.Second != 0:
		return fmt.Errorf("interval %s is not a whole number of seconds from %s on", units.FormatDuration(s.Interval), minScheduleInterval)
	case s.Offset < 0 || s.Offset >= s.Interval || s.Offset%time.Second != 0:
		return fmt.Errorf("offset %s is not a whole number of seconds below the interval", units.FormatDuration(s.Offset))
	case (s.KeepCount == 0) == (s.KeepAge == 0) || s.KeepCount < 0 || s.KeepAge < 0:
		return errors.New("set either a count or an age of the snapshots to keep")
	case s.KeepCount > maxScheduledCount || s.KeepAge/s.Interval > maxScheduledCount:
		return fmt.Errorf("the schedule would keep more than %d snapshots of each volume; lengthen its interval, or keep fewer", maxScheduledCount)
	case s.KeepAge > maxScheduledAge || time.Duration(s.KeepCount) > maxScheduledAge/s.Interval:
		return fmt.Errorf("the schedule would keep snapshots for more than %s", units.FormatDuration(maxScheduledAge))
	}
	return nil
}

// Schedules creates snapshots at regular instants. It takes them from the history, so a late run gives the same result.
type Schedules struct {
	config    *Config
	snapshots *Snapshots
	records   *catalog.Collection[Schedule]
	// running has the name of each schedule that this node is running.
	running sync.Map
}

func newSchedules(config *Config, snapshots *Snapshots) *Schedules {
	return &Schedules{config: config, snapshots: snapshots, records: catalog.NewCollection[Schedule](config.Catalog, "snapshot-schedule")}
}

// SetSchedule creates or replaces a schedule. A new one starts with its next instant.
func (s *Schedules) SetSchedule(ctx context.Context, schedule Schedule) (_ Schedule, err error) {
	defer translateError(&err)
	if err := wrapInvalidArgument(schedule.validateFields()); err != nil {
		return Schedule{}, err
	}
	if !s.config.hasClusterVersion(version.Cluster3) {
		return Schedule{}, ErrSchedulesUnsupported
	}
	existing, err := s.records.List(ctx, "")
	if err != nil {
		return Schedule{}, err
	}
	record, err := s.records.Update(ctx, schedule.Name, func(stored *Schedule, exists bool) error {
		if !exists && len(existing) >= maxScheduleCount {
			return fmt.Errorf("%w: the cluster has the limit of %d schedules; delete one", ErrInvalidArgument, maxScheduleCount)
		}
		schedule.LastTime, schedule.Failure = s.config.Clock.ReadInterval().Earliest, ""
		if exists && stored.Interval == schedule.Interval && stored.Offset == schedule.Offset {
			schedule.LastTime = stored.LastTime
		}
		*stored = schedule
		return nil
	})
	return record.Value, err
}

// ListSchedules returns the schedules by name.
func (s *Schedules) ListSchedules(ctx context.Context) (schedules []Schedule, _ error) {
	records, err := s.records.List(ctx, "")
	for _, record := range records {
		schedules = append(schedules, record.Value)
	}
	return schedules, err
}

// DeleteSchedule ends a schedule, if it exists. Its snapshots keep their expiry.
func (s *Schedules) DeleteSchedule(ctx context.Context, name string) error {
	if err := wrapInvalidArgument(id.ValidateName(name)); err != nil {
		return err
	}
	return s.records.Delete(ctx, name)
}

// startDueSchedules passes to start a run of each schedule that has an instant before now, unless its last run continues.
func (s *Schedules) startDueSchedules(ctx context.Context, now clock.Timestamp, start func(run func() error)) error {
	schedules, err := s.ListSchedules(ctx)
	for _, schedule := range schedules {
		if schedule.GetNextTime() >= now {
			continue
		}
		if _, isRunning := s.running.LoadOrStore(schedule.Name, nil); !isRunning {
			start(func() error {
				defer s.running.Delete(schedule.Name)
				return s.runSchedule(ctx, schedule, now)
			})
		}
	}
	return err
}

// runSchedule repeats an instant that has failed for some volume until the next one is due.
func (s *Schedules) runSchedule(ctx context.Context, schedule Schedule, now clock.Timestamp) error {
	// After an outage, the instants that would already have expired are left out.
	pending := schedule
	pending.LastTime = max(schedule.LastTime, now.Add(-max(schedule.getExpiry().Age, schedule.Interval)-1))
	for pending.GetNextTime() < now {
		instant := pending.GetNextTime()
		runErr := s.createSnapshots(ctx, schedule, instant)
		if pending.Failure = ""; runErr != nil {
			s.config.Logger.Warn("a scheduled snapshot has failed", "schedule", schedule.Name, "error", runErr)
			pending.Failure = fmt.Sprintf("%.1000s", runErr)
		}
		if runErr == nil || instant.Add(schedule.Interval) < now {
			pending.LastTime = instant
		}
		_, err := s.records.Update(ctx, schedule.Name, func(stored *Schedule, _ bool) error {
			if *stored != schedule {
				return ErrPreconditionFailed
			}
			*stored = pending
			return nil
		})
		if errors.Is(err, ErrPreconditionFailed) {
			return nil // A command or another node has changed the schedule.
		}
		if schedule = pending; err != nil || pending.LastTime != instant {
			return err
		}
	}
	return nil
}

func (s *Schedules) createSnapshots(ctx context.Context, schedule Schedule, instant clock.Timestamp) error {
	ctx, cancel := context.WithTimeout(ctx, scheduleRunTimeout)
	defer cancel()
	selector, err := labels.ParseSelector(schedule.Selector)
	if err != nil {
		return err
	}
	volumes, err := s.snapshots.listSelectedVolumes(ctx, Selection{Selector: selector})
	template := catalog.Snapshot{Name: schedule.Name + instant.Time().UTC().Format(scheduledNameLayout), Expiry: schedule.getExpiry()}
	return errors.Join(err, runForEach(slices.DeleteFunc(volumes, func(volume Info) bool { return volume.CreatedAt > instant }), func(volume Info) error {
		// A repetition must not build the roots of all volumes again.
		if existing, err := s.config.Catalog.GetSnapshot(ctx, volume.ID, template.Name); err == nil && existing.Time == instant {
			return nil
		}
		if _, err := s.snapshots.createSnapshot(ctx, template, volume.Name, Instant{Time: instant}); err != nil && !errors.Is(err, ErrNotFound) {
			return fmt.Errorf("snapshot %q of volume %q: %w", template.Name, volume.Name, err)
		}
		return nil
	}))
}

// selectExpiredSnapshots returns those of the snapshots of volume whose Expiry allows their destruction.
// The age of a purged volume's snapshots suffices, because it gets no newer ones.
func selectExpiredSnapshots(volume catalog.Volume, snapshots []catalog.Snapshot, getHorizon func(time.Duration) clock.Timestamp) (expired []catalog.Snapshot) {
	newerCounts := map[string]int{}
	for _, snapshot := range slices.SortedFunc(slices.Values(snapshots), func(a, b catalog.Snapshot) int { return cmp.Compare(b.Time, a.Time) }) {
		if expiry := snapshot.Expiry; expiry != nil && snapshot.DeletedAt == 0 {
			if snapshot.Time < getHorizon(expiry.Age) && (newerCounts[expiry.Schedule] >= expiry.NewerCount || isPurged(volume)) {
				expired = append(expired, snapshot)
			}
			newerCounts[expiry.Schedule]++
		}
	}
	return expired
}
