package blockio

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const (
	// maxLabeledVolumeCount bounds the series of a node. Further volumes share otherVolumes, which is no valid name.
	maxLabeledVolumeCount = 100
	otherVolumes          = "(other)"
)

// volumeRegistry has the series of the volumes that this node exports.
type volumeRegistry struct {
	durations *prometheus.HistogramVec
	bytes     *prometheus.CounterVec

	mutex  sync.Mutex
	series map[string]*volumeSeries
}

// volumeSeries has observers only for reads and writes.
type volumeSeries struct {
	label     string
	userCount int
	durations [operationCount]prometheus.Observer
	bytes     [operationCount]prometheus.Counter
}

func newVolumeRegistry(factory promauto.Factory) *volumeRegistry {
	labels := []string{"volume", "command"}
	return &volumeRegistry{
		series: map[string]*volumeSeries{},
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "varve_volume_request_duration_seconds", Help: "Time from the receipt of a successful request to its completion.",
			Buckets: []float64{0.00025, 0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.1, 1},
		}, labels),
		bytes: factory.NewCounterVec(prometheus.CounterOpts{Name: "varve_volume_request_bytes_total", Help: "Bytes of the successful requests."}, labels),
	}
}

// OpenVolume returns metrics that also count for the volume name, until CloseVolume.
func (m *Metrics) OpenVolume(name string) *Metrics {
	r := m.volumes
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.series[name] == nil && len(r.series) >= maxLabeledVolumeCount {
		name = otherVolumes
	}
	if r.series[name] == nil {
		added := &volumeSeries{label: name}
		for operation, command := range map[Operation]string{OperationRead: "read", OperationWrite: "write"} {
			added.durations[operation], added.bytes[operation] = r.durations.WithLabelValues(name, command), r.bytes.WithLabelValues(name, command)
		}
		r.series[name] = added
	}
	opened := *m
	opened.volume = r.series[name]
	opened.volume.userCount++
	return &opened
}

// CloseVolume removes the series of OpenVolume with their last user. m remains usable.
func (m *Metrics) CloseVolume() {
	r, series := m.volumes, m.volume
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if series.userCount--; series.userCount == 0 {
		delete(r.series, series.label)
		r.durations.DeletePartialMatch(prometheus.Labels{"volume": series.label})
		r.bytes.DeletePartialMatch(prometheus.Labels{"volume": series.label})
	}
}
