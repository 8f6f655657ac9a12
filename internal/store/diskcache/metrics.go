package diskcache

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	hits, misses, failedReads, droppedBlocks, writtenBytes, failures prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, getUsedBytes func() int64) metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "varve_disk_cache_bytes", Help: "Size of the files of the disk cache."},
		func() float64 { return float64(getUsedBytes()) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return metrics{
		hits:          newCounter("varve_disk_cache_hits_total", "Blocks read from the disk cache."),
		misses:        newCounter("varve_disk_cache_misses_total", "Blocks that reads fetched from other nodes."),
		failedReads:   newCounter("varve_disk_cache_failed_reads_total", "Cached blocks that were unreadable, evicted during the read, or did not match their hash."),
		droppedBlocks: newCounter("varve_disk_cache_dropped_blocks_total", "Admitted blocks for which the disk had no time or space."),
		writtenBytes:  newCounter("varve_disk_cache_written_bytes_total", "Bytes written to the disk cache."),
		failures:      newCounter("varve_disk_cache_failures_total", "Errors after which the disk cache was emptied."),
	}
}
