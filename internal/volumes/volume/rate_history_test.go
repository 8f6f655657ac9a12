package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestUsualWriteRateComesFromTheHistoryOrTheSourceOfAClone(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDisk("database").writeData(0, generateData(1, 64*block.Size))
	f.detachVolume("database")
	_, err := f.Catalog.UpdateVolume(t.Context(), f.getRecord("database"), func(record *catalog.Volume) error {
		record.WriteRate = nil // As release 0.1.0 stores it.
		return nil
	})
	require.NoError(t, err)

	attached := f.attachVolume("database", 1)
	f.waitUntil("the volume has a usual rate without a new data write", func() bool {
		attached.writeZeros(0, 1)
		f.publishVolume("database")
		rate := f.getRecord("database").WriteRate
		return rate != nil && rate.UsualBytesPerSecond > 0
	})
	_, err = f.manager.Clone(t.Context(), volume.CloneRequest{Source: "database", Name: "copy"})
	require.NoError(t, err)
	require.Positive(t, f.getRecord("copy").WriteRate.UsualBytesPerSecond)
}
