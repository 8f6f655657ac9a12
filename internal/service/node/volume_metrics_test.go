package node

import (
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestVolumeMetricsHaveOnlyTheHighestValues(t *testing.T) {
	const volumeCount = 4000
	health := &volume.Health{UsageByName: map[string]volume.Usage{}}
	for index := range uint64(volumeCount) {
		health.UsageByName[strconv.FormatUint(index, 10)] = volume.Usage{LiveBytes: index, HistoryBytes: volumeCount - 1 - index, WrittenBytesPerSecond: index * 7 % volumeCount}
	}
	registry := prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, metric := range computeVolumeMetrics(health) {
			metrics <- metric
		}
	}))
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families, len(volumeGauges))
	for _, family := range families {
		require.Len(t, family.Metric, topVolumeCount)
		for _, metric := range family.Metric {
			require.GreaterOrEqual(t, metric.Gauge.GetValue(), float64(volumeCount-topVolumeCount))
		}
	}
}
