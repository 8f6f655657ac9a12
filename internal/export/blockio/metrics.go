package blockio

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Metrics aggregates the measurements of all servers that share it.
type Metrics struct {
	connections prometheus.Gauge
	errors      prometheus.Counter
	durations   [operationCount]prometheus.Observer
	volumes     *volumeRegistry
	// volume is nil unless these are the metrics of OpenVolume.
	volume *volumeSeries
}

// NewMetrics registers the server metrics. registerer may be nil.
func NewMetrics(registerer prometheus.Registerer) *Metrics {
	factory := promauto.With(registerer)
	metrics := &Metrics{
		connections: factory.NewGauge(prometheus.GaugeOpts{
			Name: "varve_nbd_connections", Help: "Open NBD connections and block devices.",
		}),
		volumes: newVolumeRegistry(factory),
		errors: factory.NewCounter(prometheus.CounterOpts{
			Name: "varve_nbd_request_errors_total", Help: "Requests that received an error reply.",
		}),
	}
	durations := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name:    "varve_nbd_request_duration_seconds",
		Help:    "Time from the receipt of a successful request to its completion.",
		Buckets: prometheus.ExponentialBuckets(50e-6, 2, 19),
	}, []string{"command"})
	for operation, name := range map[Operation]string{
		OperationRead: "read", OperationWrite: "write", OperationFlush: "flush",
		OperationTrim: "trim", OperationWriteZeroes: "write_zeroes", OperationBlockStatus: "block_status",
	} {
		metrics.durations[operation] = durations.WithLabelValues(name)
	}
	return metrics
}

func (m *Metrics) observeRequest(operation Operation, length uint64, duration time.Duration) {
	seconds := duration.Seconds()
	m.durations[operation].Observe(seconds)
	if m.volume != nil && (operation == OperationRead || operation == OperationWrite) {
		m.volume.durations[operation].Observe(seconds)
		m.volume.bytes[operation].Add(float64(length))
	}
}

// CountErrorReply counts a request that a server has refused, or that has failed.
func (m *Metrics) CountErrorReply() { m.errors.Inc() }
