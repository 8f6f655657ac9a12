package datapath

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/space"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/volumes/volume/record"
)

const (
	// guaranteedBytes is the share of a volume however much the others use.
	guaranteedBytes     = 2 << 20
	minBatchBytes       = guaranteedBytes / 4
	minCachedShareBytes = 16 << 20
	// The indexes of the tails may use 1/indexMemoryDivisor of their memory, and the active batches 1/activeMemoryDivisor.
	indexMemoryDivisor  = 4
	activeMemoryDivisor = 3
	// maxUrgentDestageTime bounds the wait of a snapshot, a clone or a restore for the tail of its volume.
	maxUrgentDestageTime = 20 * time.Second
	// The rate of urgent destage, in bytes per second, is initialUrgentRate until a flush of at least minRateSampleBytes has measured it.
	initialUrgentRate  = 64 << 20
	minUrgentRate      = 8 << 20
	minRateSampleBytes = 64 << 20
)

// Budget divides the log budget of a node, which is disk space, among its volumes.
//
// A volume's share is twice the part of the node's budget that is still free. N saturated
// volumes thus settle at 2/(2N+1) of the budget each, and leave the same share to the others.
// A volume below its share may exceed it by one request, so a large request cannot starve.
type Budget struct {
	limits Limits
	memory *scheduling.MemoryBudget
	// memoryBytes is what the tails of busy volumes can hold in memory.
	memoryBytes int64
	space       *space.Account
	reclaimer   *reclaimer
	orphans     orphanedTails
	// usedBytes sums Cost.BudgetBytes over all tails, and activeBytes Cost.Bytes over their active batches.
	usedBytes, activeBytes atomic.Int64
	urgentRate             atomic.Int64

	waitSeconds                                                     [gateCount]prometheus.Counter
	delaySeconds, throttledSeconds, directBytes, directFailureCount prometheus.Counter
	refusedWriteCount, evictedBytes                                 prometheus.Counter
}

// NewBudget returns an unused budget. registerer may be nil.
func NewBudget(limits Limits, memory *scheduling.MemoryBudget, account *space.Account, registerer prometheus.Registerer) *Budget {
	memoryBytes := memory.Tails.GetHeavyCapacity()
	limits.NodeBytes = min(limits.NodeBytes, memoryBytes/indexMemoryDivisor/record.IndexBytesPerBlock*block.Size)
	factory := promauto.With(registerer)
	b := &Budget{limits: limits, memory: memory, memoryBytes: memoryBytes, space: account, reclaimer: newReclaimer()}
	b.urgentRate.Store(initialUrgentRate)
	b.orphans.pollNeeded = newSignal()
	waitSeconds := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "varve_volume_admission_wait_seconds_total", Help: "Time that writes waited for admission.",
	}, []string{"reason"})
	for reason, name := range gateNames {
		b.waitSeconds[reason] = waitSeconds.WithLabelValues(name)
	}
	b.delaySeconds = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_backpressure_seconds_total", Help: "Time that writes waited for the log budget.",
	})
	b.throttledSeconds = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_throttled_seconds_total", Help: "Time that writes waited for the write limits of their volumes.",
	})
	b.directBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_direct_bytes_total", Help: "Written bytes that went to the pool without passing through the log.",
	})
	b.directFailureCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_direct_timeouts_total", Help: "Times that a volume logged its direct writes because a put failed or timed out.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_volume_unpublished_bytes", Help: "Log budget that this node's writers use.",
	}, func() float64 { return float64(b.usedBytes.Load()) })
	b.evictedBytes = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_evicted_bytes_total", Help: "Unpublished bytes that left memory, and are read from the write log.",
	})
	b.refusedWriteCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "varve_volume_refused_writes_total", Help: "Writes that failed with ENOSPC.",
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "varve_volume_pool_full", Help: "1 while a full pool refuses all of this node's writes.",
	}, func() float64 {
		if account.GetLevel().IsFull() {
			return 1
		}
		return 0
	})
	return b
}

// getNodeLimit stays within this node's share of the cluster's disk space, because a wait for space delays all
// volumes alike. With a smaller share, a tail must fit in the memory of a node that takes it over.
func (b *Budget) getNodeLimit() int64 {
	return min(b.limits.NodeBytes, max(b.space.GetLevel().NodeShareBytes, b.memoryBytes))
}

func (b *Budget) getShare() int64 {
	volumeLimit := min(b.limits.VolumeBytes, b.urgentRate.Load()*int64(maxUrgentDestageTime/time.Second))
	return min(max(2*(b.getNodeLimit()-b.usedBytes.Load()), guaranteedBytes), volumeLimit)
}

// getCachedShare returns a share with which a tail keeps its payloads, unless longer ones fill the cache.
func (b *Budget) getCachedShare() int64 {
	return max(b.memoryBytes-b.usedBytes.Load(), minCachedShareBytes)
}

func (b *Budget) getBatchLimit() int64 {
	return min(b.limits.BatchBytes, max(b.memoryBytes/activeMemoryDivisor-b.activeBytes.Load(), minBatchBytes))
}

// isCacheFull leaves a third of the memory to the growth of active batches and to writes in flight.
func (b *Budget) isCacheFull() bool {
	return b.memory.Tails.GetUsedBytes() > min(b.limits.CacheBytes, b.memoryBytes/3*2) || b.memory.Tails.CountWaiting() > 0
}

func (b *Budget) estimateIndexMemory() int64 {
	return b.usedBytes.Load() / block.Size * record.IndexBytesPerBlock
}

func (b *Budget) recordUrgentDestage(byteCount int64, duration time.Duration) {
	if byteCount >= minRateSampleBytes && duration > 0 {
		sample := max(int64(float64(byteCount)/duration.Seconds()), minUrgentRate)
		b.urgentRate.Store((b.urgentRate.Load() + sample) / 2)
	}
}

func (b *Budget) recordWait(reason gate, duration time.Duration) {
	b.waitSeconds[reason].Add(duration.Seconds())
	switch reason {
	case gateWriteLimit:
		b.throttledSeconds.Add(duration.Seconds())
	case gateLogBudget, gatePacing, gateTailMemory, gateStaging:
		b.delaySeconds.Add(duration.Seconds())
	}
}
