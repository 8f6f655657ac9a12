package node

import (
	"context"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/repair"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// scrubPublishTimeout keeps a log that cannot be recovered from blocking a scrub.
const scrubPublishTimeout = 30 * time.Second

func (p *process) openRepair() error {
	p.repair.Store(repair.NewService(repair.Config{
		Boot: p.self.Boot, Endpoint: p.endpoint, Catalog: p.catalog, Members: p.members, Tables: p.tables,
		Store: p.blocks, Server: p.poolServer, Client: p.pool, Index: p.index, OpenReader: p.openImportReader,
		IsSweeping: p.collector.IsSweeping, ObserveDrop: p.collector.ObserveDrop,
		ListAbsentAtSources: func(ctx context.Context, imports []id.Move, hashes []block.Hash) ([]block.Hash, error) {
			return p.moves.Gateway.ListAbsentAtSources(ctx, imports, hashes)
		},
		ScrubLog: p.logServer.ScrubFiles, PublishDirectWrites: p.publishDirectWrites, Scheduler: p.scheduler,
		IsClientOnly:   p.self.IsClientOnly,
		BytesPerSecond: int(p.options.RepairBitsPerSecond / 8), Logger: p.logger, Registerer: p.registry,
	}))
	if loss := p.earlyLoss.Load(); loss != nil {
		p.reportLoss(*loss)
	}
	return nil
}

// reportLoss keeps only the loss of a disk until openRepair, because repair starts by comparing every partition.
func (p *process) reportLoss(loss blockstore.HashRange) {
	if loss == blockstore.AllHashes {
		p.earlyLoss.Store(&loss)
	}
	if service := p.repair.Load(); service != nil {
		service.ReportLoss(loss)
	}
}

func (p *process) publishDirectWrites(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scrubPublishTimeout)
	defer cancel()
	if err := p.clock.WaitUntilSynchronized(ctx); err != nil {
		return err
	}
	return p.volumes.PublishDirectWrites(ctx)
}

func (s *clusterService) Scrub(ctx context.Context, _ *varvev1.ScrubRequest) (*varvev1.ScrubResponse, error) {
	publishErr := s.publishDirectWrites(ctx)
	result, err := s.repair.Load().ScrubCluster(ctx)
	if err != nil {
		return nil, err
	}
	if publishErr != nil {
		result.Warnings = append(result.Warnings, "the copies of unpublished direct writes were not counted: "+publishErr.Error())
	}
	return &varvev1.ScrubResponse{
		CheckedBlockCount: result.CheckedBlockCount, CorruptCopyCount: result.CorruptCopyCount,
		RepairedCopyCount: result.RepairedCopyCount, LostBlockCount: result.LostBlockCount,
		UnavailableBlockCount: result.UnavailableBlockCount, RemoteBlockCount: result.RemoteBlockCount,
		Problems: truncateFindings(result.Problems), Warnings: truncateFindings(result.Warnings),
	}, nil
}
