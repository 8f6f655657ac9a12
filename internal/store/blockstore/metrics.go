package blockstore

import (
	"math"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "varve_blockstore_"

type metrics struct {
	gets, storedBlocks, deduplicatedBlocks, relocatedBlocks, writtenBytes, erasedBytes, recoveries prometheus.Counter

	commitSeconds prometheus.Histogram
	// missingCopyCount counts the discarded copies that belong to no disk.
	missingCopyCount atomic.Uint64
}

func newMetrics(registerer prometheus.Registerer, countMissingDisks func() int, getUsage func() Usage) *metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func(Usage) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help},
			func() float64 { return float64(getValue(getUsage())) })
	}
	addGauge("blocks", "Stored blocks.", func(u Usage) uint64 { return u.BlockCount })
	addGauge("file_bytes", "Size of the packs and the hash index.", func(u Usage) uint64 { return u.FileBytes })
	addGauge("garbage_bytes", "Pack bytes that compaction can free.", func(u Usage) uint64 { return u.GarbageBytes })
	addGauge("capacity_bytes", "Capacity of the store.", func(u Usage) uint64 { return u.CapacityBytes })
	addGauge("available_bytes", "Space that ordinary puts can use.", func(u Usage) uint64 { return u.AvailableBytes })
	addGauge("failed_disks", "Disks that are missing, unreadable or failed their last write.", func(u Usage) (count uint64) {
		for _, status := range u.Disks {
			if status.Failure != "" {
				count++
			}
		}
		return count + uint64(countMissingDisks())
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: metricPrefix + "fill_ratio", Help: "Size of the files as a share of that size plus the available space, or NaN while the store is unavailable.",
	}, func() float64 {
		usage := getUsage()
		if usage.Failure != "" {
			return math.NaN()
		}
		return 1 - float64(usage.AvailableBytes)/float64(max(usage.FileBytes+usage.AvailableBytes, 1))
	})
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	m := &metrics{
		gets:               newCounter("gets_total", "Block reads."),
		storedBlocks:       newCounter("stored_blocks_total", "Blocks that a put wrote."),
		deduplicatedBlocks: newCounter("deduplicated_blocks_total", "Blocks that a put found intact."),
		relocatedBlocks:    newCounter("relocated_blocks_total", "Blocks that compaction copied."),
		writtenBytes:       newCounter("written_bytes_total", "Bytes appended to packs."),
		erasedBytes:        newCounter("erased_bytes_total", "Bytes of deleted blocks that an erasure overwrote."),
		recoveries:         newCounter("recoveries_total", "Recoveries from a disk or index failure at run time."),
		commitSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "commit_seconds", Help: "Time to write and sync one commit group.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16),
		}),
	}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: metricPrefix + "lost_blocks_total", Help: "Copies that were found corrupt, unreadable or missing.",
	}, func() float64 {
		count := m.missingCopyCount.Load()
		for _, status := range getUsage().Disks {
			count += status.CorruptCount
		}
		return float64(count)
	})
	return m
}
