package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/varve-storage/varve/internal/volumes/volume"
)

// topVolumeCount bounds the series of each volume gauge.
const topVolumeCount = 20

type volumeGauge struct {
	description *prometheus.Desc
	getValue    func(volume.Usage) uint64
}

func newVolumeGauge(name, help string, getValue func(volume.Usage) uint64) volumeGauge {
	return volumeGauge{description: prometheus.NewDesc(name, help+", for the volumes with the most.", []string{"volume"}, nil), getValue: getValue}
}

var volumeGauges = []volumeGauge{
	newVolumeGauge("varve_cluster_volume_live_bytes", "Estimated data of the present state", func(u volume.Usage) uint64 { return u.LiveBytes }),
	newVolumeGauge("varve_cluster_volume_history_bytes", "Estimated data of earlier instants", func(u volume.Usage) uint64 { return u.HistoryBytes }),
	newVolumeGauge("varve_cluster_volume_written_bytes_per_second", "Recent write rate", func(u volume.Usage) uint64 { return u.WrittenBytesPerSecond }),
}

// computeVolumeMetrics returns the topVolumeCount highest values of each volume gauge.
func computeVolumeMetrics(health *volume.Health) (metrics []prometheus.Metric) {
	if health == nil {
		return nil
	}
	for _, gauge := range volumeGauges {
		getValue := func(name string) uint64 { return gauge.getValue(health.UsageByName[name]) }
		names := slices.SortedFunc(maps.Keys(health.UsageByName), func(a, b string) int { return cmp.Or(cmp.Compare(getValue(b), getValue(a)), cmp.Compare(a, b)) })
		for _, name := range names[:min(len(names), topVolumeCount)] {
			metrics = append(metrics, prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, float64(getValue(name)), name))
		}
	}
	return metrics
}
