package node

import (
	"cmp"
	"context"
	"time"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/store/logstore"
	"github.com/varve-storage/varve/internal/volumes/anomaly/fleet"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/datapath"
	"github.com/varve-storage/varve/internal/volumes/volume/destage"
)

// finalDestageTimeout bounds a graceful stop. What is not destaged by then stays in the write log.
const finalDestageTimeout = 3 * time.Second

func (p *process) openWriteLog() error {
	store, err := logstore.Open(logstore.Config{
		Directory: p.getDataPath("log"), Boot: p.self.Boot, PreallocatedBytes: p.options.LogPreallocationBytes, Scheduler: p.scheduler, Summarize: writelog.SummarizeBatch,
		FS: p.environment.FS, MaxFileSize: p.environment.LogFileBytes, ReserveSpace: p.reserveLogSpace, Logger: p.logger, Registerer: p.registry,
	})
	if err != nil {
		return err
	}
	p.logStore = store
	p.addCleanup(store.Close)
	p.log = writelog.NewClient(writelog.ClientConfig{
		Endpoint: p.endpoint, Catalog: p.catalog, Members: p.members, Policy: p.options.LogSendPolicy,
		Clock: p.clock, Logger: p.logger, Registerer: p.registry,
	})
	p.logServer = writelog.NewServer(writelog.ServerConfig{
		Endpoint: p.endpoint, Store: store, Boot: p.self.Boot, Catalog: p.catalog, Client: p.log, Scheduler: p.scheduler, Logger: p.logger,
	})
	return nil
}

func (p *process) openVolumes() error {
	socketDirectory, err := p.environment.OpenSocketDirectory(p.options.RuntimeDirectory, p.options.DataDirectory)
	if err != nil {
		return err
	}
	p.exporter = newExporter(socketDirectory, p.newDeviceSet(), blockio.NewMetrics(p.registry), p.memory, p.logger)
	p.addCleanup(p.exporter.Close)
	p.index = timeindex.NewStore(timeindex.Config{
		CacheBytes: p.computeCacheBytes(timeindex.DefaultCacheBytes), Scheduler: p.scheduler, Logger: p.logger, Registerer: p.registry,
	})
	var volumePool destage.Pool = p.pool
	if wrapPool := p.environment.WrapVolumePool; wrapPool != nil {
		volumePool = wrapPool(p.pool)
	}
	limits := cmp.Or(p.environment.TailLimits, datapath.DefaultLimits)
	if queueBytes := p.options.DirectQueueBytes; queueBytes != nil {
		limits.DirectQueueBytes = int64(min(*queueBytes, uint64(limits.NodeBytes)))
	}
	p.volumes = volume.NewManager(volume.Config{
		Self: p.self.Name, Boot: p.self.Boot, Catalog: p.catalog, Members: p.members, Endpoint: p.endpoint, Limits: limits, Memory: p.memory,
		Log: p.log, Pool: volumePool, Index: p.index, Clock: p.clock, Exporter: p.exporter, OpenReader: p.openImportReader,
		Space: p.spaceAccount, Scheduler: p.scheduler, Local: p.environment.Clock, Logger: p.logger, Registerer: p.registry,
		ListFormerIDs:     p.listFormerIDs,
		RequireActiveNode: p.members.RequireActive(p.self.Name),
		OnScan:            func(volumes []catalog.Volume) { p.findings.ObserveScan(volumes) },
	})
	p.findings = fleet.NewMonitor(fleet.Config{
		Catalog: p.catalog, Volumes: p.volumes, Members: p.members, Endpoint: p.endpoint, Clock: p.clock, Registerer: p.registry,
	})
	return nil
}

func (p *process) startVolumes() {
	p.startTask("write log", p.logServer.Run)
	p.startTask("volumes", p.volumes.Run)
	p.startTask("findings", p.findings.Run)
	p.addInfallibleCleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), finalDestageTimeout)
		defer cancel()
		if err := p.volumes.Close(ctx); err != nil {
			p.logger.Warn("volumes were not closed; their logs will be recovered", "error", err)
		}
	})
	// This runs before the cleanup above, so clients see a closed socket and never an I/O error.
	p.addCleanup(p.exporter.Close)
}
