package nbd

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics aggregates the measurements of all servers that share it.
type Metrics struct {
	connections prometheus.Gauge
	errors      prometheus.Counter
	durations   [commandBlockStatus + 1]prometheus.Observer
}

// NewMetrics registers the server metrics. registerer may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	metrics := &Metrics{
		connections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "varve_nbd_connections", Help: "Open NBD connections.",
		}),
		errors: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_nbd_request_errors_total", Help: "NBD requests that received an error reply.",
		}),
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "varve_nbd_request_duration_seconds",
		Help:    "Time from the receipt of a successful NBD request to its completion.",
		Buckets: prometheus.ExponentialBuckets(50e-6, 2, 19),
	}, []string{"command"})
	for code, name := range map[command]string{
		commandRead: "read", commandWrite: "write", commandFlush: "flush",
		commandTrim: "trim", commandWriteZeroes: "write_zeroes", commandBlockStatus: "block_status",
	} {
		metrics.durations[code] = durations.WithLabelValues(name)
	}
	return metrics
}

func (m *Metrics) recordSuccess(code command, receivedAt time.Time) {
	m.durations[code].Observe(time.Since(receivedAt).Seconds())
}
