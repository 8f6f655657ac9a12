package gc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	marks, deletedBlocks, failedCycles     prometheus.Counter
	liveBytes, historyBytes, lastSweepTime prometheus.Gauge
	cycleSeconds                           prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
	}
	return &metrics{
		marks:         newCounter("varve_gc_marks_total", "Block references that this node found in time indexes."),
		deletedBlocks: newCounter("varve_gc_deleted_blocks_total", "Copies that this node swept."),
		failedCycles:  newCounter("varve_gc_failed_cycles_total", "Cycles that this node coordinated and that failed."),
		liveBytes:     newGauge("varve_gc_live_bytes", "Stored bytes of live data on this node at its last sweep."),
		historyBytes:  newGauge("varve_gc_history_bytes", "Stored bytes of history on this node at its last sweep."),
		lastSweepTime: newGauge("varve_gc_last_sweep_timestamp_seconds", "End of this node's last sweep."),
		cycleSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "varve_gc_cycle_seconds", Help: "Duration of the completed cycles that this node coordinated.",
			Buckets: prometheus.ExponentialBuckets(0.05, 4, 11),
		}),
	}
}
