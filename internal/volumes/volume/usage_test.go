package volume_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func (f *fixture) getUsage(name string) volume.Usage {
	info, err := f.manager.Get(f.ctx, name)
	require.NoError(f.t, err)
	return info.Usage
}

func (f *fixture) waitForUsage(name string, liveBlocks, historyBlocks uint64) {
	f.publishVolume(name)
	f.waitUntil(fmt.Sprintf("volume %s has %d live blocks and %d in its history", name, liveBlocks, historyBlocks), func() bool {
		usage := f.getUsage(name)
		return usage.LiveBytes == liveBlocks*block.Size && usage.HistoryBytes == historyBlocks*block.Size && !f.getRecord(name).Usage.IsStale()
	})
}

func TestUsageFollowsEveryChangeOfAVolume(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("db")
	target.writeData(0, generateData(1, 100*block.Size))
	good := f.readInstant()
	f.publishVolume("db")
	_, err := f.Log.Catalog.UpdateVolume(f.ctx, f.getRecord("db"), func(record *catalog.Volume) error {
		record.Usage = nil // As release 0.1.0 stores it.
		return nil
	})
	require.NoError(t, err)
	f.waitForUsage("db", 100, 0)

	target.writeData(50*block.Size, generateData(2, 100*block.Size))
	f.waitForUsage("db", 150, 50)
	target.writeZeros(0, 30*block.Size)
	f.waitForUsage("db", 120, 80)
	_, err = f.manager.Clone(f.ctx, volume.CloneRequest{Source: "db", Name: "copy"})
	require.NoError(t, err)
	f.waitForUsage("copy", 120, 0)
	f.restoreVolume("db", good)
	f.waitForUsage("db", 100, 100)

	f.attachVolume("db", 0).writeData(0, generateData(3, 10*block.Size))
	require.NoError(t, f.tryExpire("db", good.Time, f.readTime()))
	f.waitForUsage("db", 100, 10)
	f.Clock.Advance(2 * time.Hour)
	require.NoError(t, f.manager.ApplyRetention(f.ctx))
	f.waitForUsage("db", 100, 0)
}

func TestWriteRateDecaysOnceAPublishIsOverdue(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	f.createStableDisk("db").writeData(0, generateBlock(1))
	f.publishVolume("db")
	f.Clock.Advance(smallLimits.BatchAge / 2)
	require.Positive(t, f.getUsage("db").WrittenBytesPerSecond)
	require.NoError(t, f.manager.SetClusterHold(f.ctx, true)) // A trim would publish the rate again.
	f.Clock.Advance(smallLimits.BatchAge)
	require.Zero(t, f.getUsage("db").WrittenBytesPerSecond)
}
