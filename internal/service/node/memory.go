package node

import (
	"cmp"
	"fmt"
	"math"

	"github.com/varve-storage/varve/internal/base/units"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	// indexBytesPerBlock is an upper estimate of the hash index's memory.
	indexBytesPerBlock = 3
	// 1/cgroupReserveDivisor of a cgroup's limit is left for socket buffers, dirty pages and the growth of the hash index.
	cgroupReserveDivisor = 4
)

func validateMemoryLimit(limitBytes uint64) error {
	if limitBytes != 0 && limitBytes < scheduling.MinMemoryBytes {
		return fmt.Errorf("--memory-limit is %s, expected at least %s", units.FormatBytes(limitBytes), units.FormatBytes(scheduling.MinMemoryBytes))
	}
	return nil
}

// computeMemoryBudget returns limitBytes, or less if it does not fit in cgroupBytes beside the hash index. Zero means that a limit is not set.
func computeMemoryBudget(limitBytes, cgroupBytes, indexBytes uint64) int64 {
	usableBytes := cmp.Or(cgroupBytes, math.MaxInt64)
	usableBytes -= usableBytes / cgroupReserveDivisor
	usableBytes -= min(usableBytes, indexBytes)
	return int64(max(min(cmp.Or(limitBytes, scheduling.DefaultMemoryBytes), usableBytes), scheduling.MinMemoryBytes))
}

func (p *process) openMemoryBudget() error {
	cgroupBytes, indexBytes := p.options.CgroupMemoryBytes, p.blocks.GetUsage().BlockCount*indexBytesPerBlock
	budgetBytes := computeMemoryBudget(p.options.MemoryLimitBytes, cgroupBytes, indexBytes)
	logger := p.logger.With("budget_bytes", budgetBytes, "hash_index_bytes", indexBytes, "cgroup_limit_bytes", cgroupBytes)
	if budgetBytes < scheduling.MinReliableMemoryBytes {
		logger.Warn("bulk writes can exceed a memory budget this small; raise --memory-limit or the limit of the cgroup")
	} else {
		logger.Info("memory budget is set")
	}
	p.memory = scheduling.NewMemoryBudget(budgetBytes, p.registry)
	p.endpoint.SetMemoryPool(p.memory.PeerRequests)
	if p.options.LimitRuntimeMemory != nil {
		p.options.LimitRuntimeMemory(budgetBytes)
	}
	return nil
}

// computeCacheBytes returns the size of a cache that has defaultBytes in the default budget.
func (p *process) computeCacheBytes(defaultBytes int64) int {
	return cmp.Or(p.environment.CacheBytes, int(p.memory.ScaleSize(defaultBytes)))
}
