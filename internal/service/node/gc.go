package node

import (
	"context"
	"errors"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/gc"
	"github.com/varve-storage/varve/internal/service/api"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// backupWarningAge exceeds the age of the oldest backup under a weekly schedule.
const backupWarningAge = 8 * 24 * time.Hour

func (p *process) openCollector() (err error) {
	p.collector, err = gc.NewCollector(gc.Config{
		Self: p.self.Name, Endpoint: p.endpoint, Catalog: p.catalog, Members: p.members, Tables: p.tables,
		Store: p.blocks, Index: p.index, Pool: p.pool, Writer: p.pool, OpenReader: p.openImportReader, ApplyRetention: p.volumes.ApplyRetention,
		PublishDirectWrites: p.volumes.AdvanceGCHolds, EraseCopies: p.eraseCopies,
		FS: p.environment.FS, SpoolDirectory: p.getDataPath("gc-marks"), Interval: p.options.GCInterval,
		WaitForCopies:      func(ctx context.Context) error { return p.repair.Load().WaitForCopies(ctx) },
		HasUncheckedLosses: func() bool { return p.repair.Load().HasUncheckedLosses() },
		PrepareSweep:       func(ctx context.Context) error { return p.repair.Load().PrepareSweep(ctx) },
		RecordSweeps: func(ctx context.Context, generation id.Generation, deleted map[id.Node]map[id.Partition]blockstore.Summary) error {
			return p.repair.Load().RecordSweeps(ctx, generation, deleted)
		},
		GetLevel: p.spaceAccount.GetLevel, Scheduler: p.scheduler, Logger: p.logger, Registerer: p.registry,
	})
	return err
}

func (p *process) eraseCopies(ctx context.Context) error {
	p.pool.ClearCache()
	err := errors.Join(p.diskCache.Clear(), p.logServer.ErasePublished(ctx))
	for _, failure := range p.directories.listFailures() { // The block store does not know these disks, which may return with their packs.
		err = errors.Join(err, errors.New(formatDiskFailure(failure.path, failure.cause)))
	}
	if err != nil {
		return err
	}
	return p.repair.Load().InvalidateDiskImages(ctx) // A start on an image with the erased data then requests another erasure.
}

func (s *clusterService) CollectGarbage(ctx context.Context, _ *varvev1.CollectGarbageRequest) (*varvev1.CollectGarbageResponse, error) {
	attempt, err := api.ParseAttempt(ctx)
	if err != nil {
		return nil, err
	}
	result, err := s.collector.Collect(ctx, gc.RequestID(attempt.Request))
	if err != nil {
		return nil, err
	}
	return &varvev1.CollectGarbageResponse{
		Generation: uint64(result.Generation), DeletedCopyCount: result.Deleted.BlockCount,
		FreedBytes: result.FreedBytes, Warnings: result.Problems,
	}, nil
}

func (o *observation) addCollectionStatus(status *varvev1.ClusterStatus) {
	for _, report := range o.reports {
		status.GarbageBytes += report.GarbageBytes
	}
	last := o.lastCollection
	status.LiveBytes, status.HistoryBytes = last.Live.StoredBytes, last.History.StoredBytes
	status.LastCollectionTime = api.FormatTimestamp(last.EndTime)
	if last.OldestBackupTime != 0 && time.Since(last.OldestBackupTime.Time()) > backupWarningAge {
		addFinding(&status.Warnings, "the last collection kept the data of a catalog backup from %s; "+
			"run `varve cluster backup` again or `varve cluster release-backups`", last.OldestBackupTime)
	}
	if last.EndTime != 0 && time.Since(last.EndTime.Time()) > 2*gc.MaxIdleInterval {
		addFinding(&status.Warnings, "no garbage collection has completed since %s; run `varve cluster gc` to see the cause", last.EndTime)
	}
	if last.Failure != "" {
		addFinding(&status.Problems, "garbage collection fails; run `varve cluster scrub`, then `varve cluster gc`: %s", last.Failure)
	}
}
