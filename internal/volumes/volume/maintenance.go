package volume

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

const (
	// coordinatorKey selects the node that scans the volumes: "volume" in ASCII.
	coordinatorKey = 0x766f6c756d65
	// scanTimePerVolume stretches the scan interval, to a minute at 10,000 volumes.
	scanTimePerVolume = 6 * time.Millisecond
	// maxScansPerInterval limits the scans that membership changes cause.
	maxScansPerInterval = 20

	recoveryConcurrency = 256
	trimConcurrency     = 32
	// taskSlotTimeout is the time after which a recovery or trim counts as blocked.
	taskSlotTimeout = 30 * time.Second
	// volumeRetentionTimeout is how long one volume may delay a requested collection. The maintainer has no limit.
	volumeRetentionTimeout = 5 * time.Minute
	// A volume is trimmed once this share of its retention, or maxTrimDelay, has expired.
	trimDelayDivisor = 8
	maxTrimDelay     = time.Hour

	// snapshotScanInterval is the least time between two reads of all snapshots.
	snapshotScanInterval = 10 * time.Minute

	// pinOwnerTimeout is how long the pins of a node that is down are kept.
	pinOwnerTimeout = time.Minute
)

// maintainer finds the work that no command or writer does: the logs of dead writers,
// expired history, and the pins of dead processes. One node scans the catalog, and hands
// each volume's work to the volume's coordinator. Two scanning nodes only duplicate work.
type maintainer struct {
	config     *Config
	retention  *retention.Clock
	logFailure func(ctx context.Context, err error, message string, arguments ...any)
	epochs     *Epochs
	flusher    *Flusher
	views      *Views
	snapshots  *Snapshots
	schedules  *Schedules
	trimmer    *Trimmer
	usage      *usageMeter

	tasks sync.WaitGroup
	// Recoveries have their own queue, so that they never wait behind a long merge.
	recoveries, trims, measurements *taskQueue
	isRecordingAmbiguity            atomic.Bool
	// orphanedSince holds the time at which each pin was first seen without its owner.
	orphanedSince map[id.Pin]time.Time
	// snapshotScanTime is the start of the last search for expired snapshots.
	snapshotScanTime time.Time
}

// taskQueue runs a bounded number of tasks that are not blocked, and holds at most one for each volume.
type taskQueue struct {
	slots  scheduling.ExpiringSlots
	queued sync.Map
}

func newTaskQueue(concurrency int) *taskQueue {
	return &taskQueue{slots: make(scheduling.ExpiringSlots, concurrency)}
}

// run scans after each membership change and periodically, while this node is the coordinator.
func (t *maintainer) run(ctx context.Context) error {
	defer t.tasks.Wait()
	config := t.config
	for {
		changed := config.Members.Changed()
		members := config.Members.GetSnapshot()
		interval := config.MaintenanceInterval
		if members.SelectCoordinator(coordinatorKey) == config.Self {
			volumeCount, err := t.scanVolumes(ctx, members)
			t.logFailure(ctx, err, "cannot scan volumes")
			t.logFailure(ctx, t.removeOrphanedPins(ctx, members), "cannot remove orphaned pins")
			t.logFailure(ctx, t.views.removeLeakedViews(ctx), "cannot remove the views of deleted or moved volumes")
			interval = max(interval, time.Duration(volumeCount)*scanTimePerVolume)
		}
		select {
		case <-time.After(interval):
		case <-changed:
		case <-ctx.Done():
		}
		if err := retry.Sleep(ctx, interval/maxScansPerInterval); err != nil {
			return err
		}
	}
}

func (t *maintainer) scanVolumes(ctx context.Context, members *membership.Snapshot) (volumeCount int, err error) {
	wasRecordingAmbiguity := t.isRecordingAmbiguity.Load() // That task may clear state.Pending after this read of it.
	state, err := t.retention.SaveState(ctx)
	if err != nil {
		return 0, err
	}
	volumes, err := t.config.Catalog.ListVolumes(ctx)
	if err == nil && t.config.OnScan != nil {
		t.config.OnScan(volumes)
	}
	if err == nil && state.Pending != (retention.Ambiguity{}) && !wasRecordingAmbiguity {
		t.isRecordingAmbiguity.Store(true)
		t.tasks.Go(func() {
			defer t.isRecordingAmbiguity.Store(false)
			t.logFailure(ctx, t.recordAmbiguity(ctx, state.Pending, volumes), "cannot record a step of cluster time")
		})
	}
	if err == nil && time.Since(t.snapshotScanTime) >= snapshotScanInterval {
		t.snapshotScanTime = time.Now()
		t.tasks.Go(func() {
			t.logFailure(ctx, t.snapshots.expireSnapshots(ctx, volumes, state), "cannot expire snapshots")
			t.logFailure(ctx, t.config.Catalog.ExpireAttempts(ctx, state.ConfirmedTime), "cannot expire the records of repeated requests")
		})
	}
	t.logFailure(ctx, t.schedules.startDueSchedules(ctx, t.config.Clock.ReadInterval().Earliest, func(run func() error) {
		t.tasks.Go(func() { t.logFailure(ctx, run(), "cannot run a snapshot schedule") })
	}), "cannot read the snapshot schedules")
	for _, volume := range volumes {
		horizon := state.GetVolumeHorizon(volume)
		trimDelay := min(volume.Retention/trimDelayDivisor, maxTrimDelay)
		switch {
		case hasOrphanedLog(volume, members):
			t.startTask(ctx, t.recoveries, volume.ID, func() error { return t.trimmer.maintainVolume(ctx, volume, 0, false) })
		case isExpired(volume, horizon) && !isPurged(volume), isTrimmable(volume) && horizon.Sub(volume.EarliestTime) >= trimDelay:
			t.startTask(ctx, t.trims, volume.ID, func() error { return t.trimmer.applyVolumeRetention(ctx, volume, horizon) })
		}
	}
	for _, volume := range selectMeasurements(volumes) {
		t.startTask(ctx, t.measurements, volume.ID, func() error { return t.usage.correctUsage(ctx, volume.ID) })
	}
	if err == nil {
		err = t.closeLosses(ctx, volumes, members)
	}
	return len(volumes), err
}

func (t *maintainer) startTask(ctx context.Context, queue *taskQueue, volume id.Volume, run func() error) {
	if _, isQueued := queue.queued.LoadOrStore(volume, nil); isQueued {
		return
	}
	t.tasks.Go(func() {
		defer queue.queued.Delete(volume)
		err := queue.slots.RunOperation(ctx, taskSlotTimeout, run)
		t.logFailure(ctx, err, "volume maintenance failed and will be retried")
	})
}

// removeOrphanedPins is safe whatever members says, because a command publishes only
// while its pin exists. It waits one interval, in case members lags behind a restart.
// It also ends the views of removed nodes.
func (t *maintainer) removeOrphanedPins(ctx context.Context, members *membership.Snapshot) error {
	config := t.config
	pins, err := config.Catalog.ListPins(ctx)
	if err != nil {
		return err
	}
	views, err := t.views.records.listOrphanedViews(ctx, members)
	if err != nil {
		return err
	}
	previous := t.orphanedSince
	t.orphanedSince = map[id.Pin]time.Time{}
	for _, pin := range pins {
		view, isOrphanedView := views[pin.ID]
		switch since, wasOrphaned := previous[pin.ID]; {
		case !isOrphanedPin(pin, members) && !isOrphanedView:
		case !wasOrphaned:
			t.orphanedSince[pin.ID] = time.Now()
		case time.Since(since) < config.MaintenanceInterval, pin.Purpose == catalog.PinMap && time.Since(since) < mappedBlockLifetime:
			t.orphanedSince[pin.ID] = since
		case isOrphanedView:
			err = t.views.records.deleteViewRecord(ctx, view)
		default:
			err = config.Catalog.RemovePin(ctx, pin.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func isOrphanedPin(pin catalog.Pin, members *membership.Snapshot) bool {
	if pin.Owner == (catalog.Member{}) {
		return false
	}
	node, exists := members.GetNode(pin.Owner.Node)
	return !exists || node.Boot != pin.Owner.Boot || !node.Up && time.Since(node.DownSince) > pinOwnerTimeout
}

// hasOrphanedLog reports whether a volume has log segments that no running writer will publish.
func hasOrphanedLog(volume catalog.Volume, members *membership.Snapshot) bool {
	if !hasLog(volume) || volume.Attachment == nil {
		return hasLog(volume)
	}
	node, _ := members.GetNode(volume.Attachment.Node)
	return !node.Up || node.Boot != volume.Attachment.Boot
}

// hasLog reports whether a volume has log segments, or a GC hold that a publish would end.
func hasLog(volume catalog.Volume) bool { return len(volume.Segments) > 0 || volume.GCHold != nil }

// GetCoordinator returns the node that scans the volumes, as far as this node knows.
func (m *Manager) GetCoordinator() id.Node {
	return m.config.Members.GetSnapshot().SelectCoordinator(coordinatorKey)
}
