package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestScanMeasuresAllInvalidatedVolumesAndFewDriftedOnes(t *testing.T) {
	const volumeCount, invalidatedCount, driftedCount = 4000, 500, 80
	volumes := make([]catalog.Volume, volumeCount)
	for index := range volumes {
		usage := &catalog.VolumeUsage{LiveBlocks: 4096, RetainedBlocks: 80_000, DriftBlocks: 10_000, MeasuredRevision: id.Revision(volumeCount - index)}
		if index < invalidatedCount {
			usage.Invalidate()
		}
		volumes[index] = catalog.Volume{ID: id.Volume(index), Root: [32]byte{1}, Usage: usage}
	}
	selected := selectMeasurements(volumes)
	require.Len(t, selected, invalidatedCount+driftedCount)
	require.Equal(t, volumes[:invalidatedCount], selected[:invalidatedCount])
	require.ElementsMatch(t, volumes[volumeCount-driftedCount:], selected[invalidatedCount:])
}
