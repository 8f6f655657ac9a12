package repair

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (s *Service) registerMetrics() {
	factory := promauto.With(s.config.Registerer)
	addCounter := func(name, help string, value *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(value.Load()) })
	}
	addGauge := func(name, help string, getValue func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addCounter("varve_repair_copied_blocks_total", "Blocks copied to this node.", &s.copiedBlockCount)
	addCounter("varve_repair_copied_bytes_total", "Encoded bytes copied to this node.", &s.copiedBytes)
	addCounter("varve_repair_dropped_blocks_total", "Copies dropped after their handoff.", &s.droppedBlockCount)
	addCounter("varve_repair_checked_copies_total", "Hashes that walks have looked up on this node.", &s.lookupCount)
	addGauge("varve_repair_pending_partitions", "Partitions that this node must compare or hand off.",
		func() int { return len(s.backlog.getProgress().Pending) })
	addGauge("varve_repair_degraded_partitions", "Pending partitions in which a block may have fewer than three copies.",
		func() int { return len(s.backlog.getProgress().Degraded) })
	addGauge("varve_repair_lost_blocks", "Retained blocks of which the last cluster scrub found no copy.",
		func() int { return s.getDamage().LostBlockCount })
}
