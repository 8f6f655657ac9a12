package volume_test

import (
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestVolumeWithoutALimitNeverWaitsForOne(t *testing.T) {
	const writerCount, writeCount = 32, 8
	registry := prometheus.NewRegistry()
	limits := smallLimits
	limits.DirectQueueBytes = 0
	f := newFixture(t, volumetest.Options{Limits: limits, Registerer: registry})
	target := f.createDisk("data")
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for index := range writeCount {
				target.writeData(block.Index(index*8).Offset(), generateCiphertext(8*block.Size))
			}
		})
	}
	writers.Wait()

	families, err := registry.Gather()
	require.NoError(t, err)
	waitSeconds := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == "varve_volume_admission_wait_seconds_total" && metric.Counter.GetValue() > 0 {
				waitSeconds[metric.Label[1].GetValue()] += metric.Counter.GetValue() // The labels are node and reason.
			}
		}
	}
	require.NotEmpty(t, waitSeconds)
	require.NotContains(t, waitSeconds, "write_limit")
}
