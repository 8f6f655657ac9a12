package node

import (
	"cmp"
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/cluster/placement"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	poolDirectoryName  = "pool"
	joinTimeoutPerNode = 50 * time.Millisecond
)

func (p *process) openBlockStore() (err error) {
	directories := p.directories.listPoolDirectories()
	p.blocks, err = blockstore.Open(blockstore.Config{
		FS: p.environment.FS, PackBytes: p.environment.PackBytes, GetClusterVersion: p.directories.findClusterVersion,
		Directories: directories, CapacityBytes: p.options.CapacityBytes, KeepFreePercent: p.options.KeepFreePercent, OnLoss: p.reportLoss,
		CountMissingDisks: func() int { return len(p.directories.listFailures()) }, Scheduler: p.scheduler, Logger: p.logger, Registerer: p.registry,
	})
	if err != nil {
		return err
	}
	p.addCleanup(p.blocks.Close)
	if !p.self.IsClientOnly {
		p.self.CapacityBytes = measurePlacementCapacity(p.environment.FS, directories, p.options.CapacityBytes)
	}
	return nil
}

// measurePlacementCapacity uses the sizes of the file systems. Their free space
// changes with other programs' files, which would move partitions at each restart.
func measurePlacementCapacity(fileSystem vfs.FS, directories []string, limitBytes uint64) (totalBytes uint64) {
	for _, directory := range directories {
		usage, err := fileSystem.GetDiskUsage(directory)
		if err == nil { // The block store reports a failed disk.
			totalBytes += usage.TotalBytes / fileio.CountSharers(fileSystem, directory, directories)
		}
	}
	return min(totalBytes, cmp.Or(limitBytes, totalBytes))
}

func (p *process) openPool() error {
	p.tables = placement.NewCache(placement.CacheConfig{Catalog: p.catalog, Logger: p.logger})
	p.poolServer = pool.NewServer(pool.ServerConfig{
		Endpoint: p.endpoint, Store: p.blocks, Tables: p.tables, Members: p.members, Scheduler: p.scheduler,
		HasUnreadableDisk: func() bool { return len(p.directories.listFailures()) > 0 || p.blocks.HasSkippedData() },
	})
	p.pool = pool.NewClient(pool.ClientConfig{
		Endpoint: p.endpoint, Catalog: p.catalog, Members: p.members, Tables: p.tables, Local: p.poolServer,
		CacheBytes: p.computeCacheBytes(pool.DefaultCacheBytes), DiskCache: p.openDiskCache(), Logger: p.logger, Registerer: p.registry,
	})
	return nil
}

// startPool returns once the node knows cluster time and has a placement table.
func (p *process) startPool(ctx context.Context) error {
	p.startTask("block store availability", func(ctx context.Context) error {
		return p.members.ReportStoreAvailability(ctx, p.blocks.GetAvailability)
	})
	p.startTask("placement cache", p.tables.Run)
	p.startTask("disk cache", p.diskCache.Run)
	p.startTask("pool client", p.pool.Run)
	p.startTask("repair", p.repair.Load().Run)
	// The node is up, so the repairs of other nodes wait for the tasks above, which need no cluster time.
	if err := p.clock.WaitUntilSynchronized(ctx); err != nil {
		return err
	}
	p.startTask("placement controller", placement.NewController(placement.ControllerConfig{
		Self: p.self.Name, Catalog: p.catalog, Members: p.members, Tables: p.tables,
		PartitionCount: p.join.PartitionCount, InitialNodeCount: len(p.join.Voters), JoinTimeoutPerNode: joinTimeoutPerNode, Logger: p.logger,
		GetDownTimeout:      func() time.Duration { return placement.ComputeDownTimeout(p.blocks.GetUsage().StoredBytes) },
		GetRequiredCapacity: p.estimateRequiredCapacity, ReadClusterTime: p.readClusterTime, ListLosses: p.repair.Load().ListCertainLosses,
	}).Run)
	_, err := p.tables.WaitForVersion(ctx, 1)
	return err
}
