package node

import (
	"github.com/varve-storage/varve/internal/store/diskcache"
)

// These are the sizes in the default memory budget, of which the index takes 25 and 100 MiB.
const defaultDiskCacheBytes, maxDiskCacheBytes = 8 << 30, 32 << 30

func (p *process) computeDiskCacheBytes() int64 {
	maxBytes := min(p.memory.ScaleSize(maxDiskCacheBytes), diskcache.MaxCapacityBytes)
	if p.options.DiskCacheBytes == nil {
		return min(p.memory.ScaleSize(defaultDiskCacheBytes), maxBytes)
	}
	if *p.options.DiskCacheBytes > uint64(maxBytes) {
		p.logger.Warn("the index of --disk-cache-size does not fit in the memory budget; raise --memory-limit", "effective_bytes", maxBytes)
		return maxBytes
	}
	return int64(*p.options.DiskCacheBytes)
}

// openDiskCache returns nil if the cache is off. p.diskCache then still removes the files of an earlier run.
func (p *process) openDiskCache() *diskcache.Cache {
	p.diskCache = diskcache.New(diskcache.Config{
		FS: p.environment.FS, Directory: p.getDataPath("cache"), CapacityBytes: p.computeDiskCacheBytes(),
		MeasureSpareBytes: p.blocks.MeasureSpareBytes, Scheduler: p.scheduler, Logger: p.logger, Registerer: p.registry,
	})
	if p.diskCache.GetCapacityBytes() == 0 {
		return nil
	}
	return p.diskCache
}
