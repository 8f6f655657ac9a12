// Package volume is the control plane of volumes: it runs their commands, starts and
// stops the writers of a node, and maintains the volumes that have no writer.
//
// Invariants:
//   - A writer starts only in an epoch that was raised for it, after the log of all
//     earlier epochs is closed, and any read lease of cluster version 2 has expired.
//   - A command validates its arguments before it raises an epoch, and the transaction
//     that raises it repeats the checks of the volume's state.
//   - A command reads a past state only from a pinned root that has every write
//     acknowledged before that instant.
//   - Timeouts only select between two safe ways to make progress.
package volume

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

const (
	defaultMaintenanceInterval = 5 * time.Second
	// clockSampleInterval bounds the delay until a step that this node has followed is stored.
	clockSampleInterval = time.Second
	// maxTailCount bounds the log tails of other writers that a node publishes at once, apart from blocked ones.
	maxTailCount = 8
	// destageLoadBytes is destage.Config.LoadBytes in the default memory budget.
	destageLoadBytes = 24 << 20
	// commandConcurrency is the number of volumes that one command works on at once.
	commandConcurrency = 64
)

// Manager connects the parts that run volume commands, and starts and stops them. Every command
// works from any node, and is safe to call again after an interruption.
type Manager struct {
	// Each part uses only earlier ones.
	*Registry
	*Epochs
	*Writers
	*RestorePlans
	*Flusher
	*Views
	*Fencer
	*Attachments
	*Lifecycle
	*Settings
	*Snapshots
	*Schedules
	*HistoryReader
	*Restorer
	*Trimmer

	config     *Config
	retention  *retention.Clock
	tasks      *taskGroup
	localViews *viewSet
	maintainer *maintainer
	server     commandServer
}

// NewManager returns a Manager and registers its transport handlers, which wait for Run.
func NewManager(options Config) *Manager {
	config := &options
	config.applyDefaults()
	retentionClock := retention.NewClock(config.Catalog, config.Clock, config.Local)
	service := destage.NewService(destage.Config{
		Catalog: config.Catalog, Pool: config.Pool, Index: config.Index, OpenReader: config.OpenReader, Retention: retentionClock,
		Log: config.Log, Scheduler: config.Scheduler, LoadBytes: config.Memory.ScaleSize(destageLoadBytes),
		AllowsRanges: func() bool { return config.hasClusterVersion(version.Cluster3) },
		Logger:       config.Logger, Registerer: config.Registerer,
	})
	tasks, peers := newTaskGroup(config.Logger), &peerClient{config: config}
	viewRecords := viewStore{catalog.NewCollection[viewRecord](config.Catalog, catalog.ViewCollection)}
	devices := &deviceSet{config: config, tasks: tasks, viewRecords: viewRecords}

	m := &Manager{config: config, retention: retentionClock, tasks: tasks, server: commandServer{config.Endpoint, make(chan struct{})}}
	m.Registry = &Registry{config: config, retention: retentionClock}
	m.Epochs = &Epochs{config: config}
	m.Writers = newWriters(config, service, tasks, m.Epochs, devices)
	m.RestorePlans = newRestorePlans(config, m.Registry)
	m.Flusher = &Flusher{
		config: config, destage: service, retention: retentionClock, tasks: tasks, peers: peers, writers: m.Writers, plans: m.RestorePlans,
		tailSlots: make(scheduling.ExpiringSlots, maxTailCount),
	}
	pins := &pinner{config: config, destage: service, retention: retentionClock, tasks: tasks, registry: m.Registry, epochs: m.Epochs, flusher: m.Flusher}
	m.localViews = &viewSet{
		config: config, destage: service, tasks: tasks, devices: devices, pins: pins, records: viewRecords,
		lock: semaphore.NewWeighted(1), exports: map[id.Attachment]*localView{},
	}
	m.Views = &Views{config: config, peers: peers, tasks: tasks, registry: m.Registry, records: viewRecords}
	m.Fencer = &Fencer{config: config, registry: m.Registry, epochs: m.Epochs, flusher: m.Flusher, views: m.Views}
	m.Attachments = &Attachments{config: config, peers: peers, registry: m.Registry, writers: m.Writers, pins: pins, fencer: m.Fencer}
	m.Lifecycle = &Lifecycle{config: config, destage: service, retention: retentionClock, registry: m.Registry, pins: pins, views: m.Views, fencer: m.Fencer}
	m.Settings = &Settings{retention: retentionClock, registry: m.Registry, flusher: m.Flusher}
	m.Snapshots = &Snapshots{
		config: config, destage: service, retention: retentionClock, registry: m.Registry, plans: m.RestorePlans, pins: pins, lifecycle: m.Lifecycle,
	}
	m.Schedules = newSchedules(config, m.Snapshots)
	m.HistoryReader = &HistoryReader{config: config, destage: service, pins: pins}
	m.Restorer = &Restorer{config: config, destage: service, registry: m.Registry, plans: m.RestorePlans, pins: pins, fencer: m.Fencer}
	m.Trimmer = &Trimmer{
		config: config, retention: retentionClock, registry: m.Registry, plans: m.RestorePlans, flusher: m.Flusher, views: m.Views,
		lifecycle: m.Lifecycle, snapshots: m.Snapshots, trimSlot: scheduling.NewStaggerSlot(),
	}
	m.maintainer = &maintainer{
		config: config, retention: retentionClock, logFailure: tasks.logFailure, epochs: m.Epochs, flusher: m.Flusher, views: m.Views,
		snapshots: m.Snapshots, schedules: m.Schedules, trimmer: m.Trimmer, usage: &usageMeter{config: config, destage: service},
		recoveries: newTaskQueue(recoveryConcurrency), trims: newTaskQueue(trimConcurrency), measurements: newTaskQueue(measurementConcurrency),
	}

	handleCommand(m.server, pingMethod, func(context.Context, empty) error { return nil })
	handleAttach(m.server, attachMethod, m.attachLocally)
	handleCommand(m.server, detachMethod, m.detachLocally)
	handleCommand(m.server, stopFencedMethod, m.stopFencedWriter)
	handleCommand(m.server, flushMethod, m.flushWriter)
	handleCommand(m.server, maintainMethod, m.flushVolume)
	handleCommand(m.server, checkDeviceMethod, devices.checkDeviceUnused)
	handleCommand(m.server, saveHeatMethod, m.saveHeat)
	handleCommand(m.server, drainMethod, m.drainTail)
	handleAttach(m.server, attachAtMethod, m.localViews.attachViewLocally)
	handleCommand(m.server, syncViewsMethod, func(ctx context.Context, _ empty) error { return m.localViews.syncViews(ctx) })
	return m
}

// Run resumes and follows this node's attachments, and takes part in maintenance, until
// ctx ends. Writers keep running until Close.
func (m *Manager) Run(ctx context.Context) error {
	close(m.server.started)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		return m.config.Catalog.WatchAttachments(groupContext, m.config.Self, m.observeAttachments)
	})
	group.Go(func() error { return m.saveHeatPeriodically(groupContext) })
	group.Go(func() error { return m.sampleStalls(groupContext) })
	group.Go(func() error { return m.localViews.watchViews(groupContext) })
	group.Go(func() error {
		return m.retention.Run(groupContext, min(clockSampleInterval, m.config.MaintenanceInterval))
	})
	group.Go(func() error { return m.maintainer.run(groupContext) })
	group.Go(func() error { return m.trackRejoinTime(groupContext) })
	m.tasks.startTask(m.devices.pruneDevices)
	m.tasks.startTask(func() { m.datapath.Budget.Run(m.tasks.ctx) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// Close publishes the logs of this node's writers, or aborts
// the writers when ctx ends. The attachments remain, for the next start of the node.
func (m *Manager) Close(ctx context.Context) error {
	m.tasks.refuseTasks()
	err := runForEach(m.listAttachments(), func(attachment *localAttachment) error {
		if writer := attachment.getWriter(); writer != nil {
			return writer.Close(ctx, destage.Change{})
		}
		return nil
	})
	m.tasks.stopTasks()
	return err
}
