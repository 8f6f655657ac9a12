package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

func TestForwardStepOfTheDestinationRefusesNoInstantOfTheSource(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		start := a.readTime()
		m.moveAndSettle(a, "b")
		record := m.getOnlyCopy().record
		state := retention.State{Steps: []retention.Step{{Before: start.Add(-time.Hour), After: start, Size: time.Hour}}}
		ranges := state.ListVolumeAmbiguities(record)
		require.Len(m.t, ranges, 1, "a writer of the destination may follow the step late")
		require.Equal(m.t, record.PublishedTime+1, ranges[0].Earliest)
	})
}

func TestVolumeWithAFutureTimestampMovesAndKeepsOneOwner(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		time.Sleep(time.Second) // The ambiguous range starts shortly before the move.
		timestamp := a.readTime().Add(24 * time.Hour)
		_, err := a.Catalog.UpdateVolume(m.ctx, m.getOnlyCopy().record, func(record *catalog.Volume) error {
			record.PublishedTime = timestamp
			return nil
		})
		require.NoError(m.t, err)
		backup := a.createBackup()
		m.moveAndSettle(a, "b")
		time.Sleep(time.Second)
		require.Greater(m.t, m.getOnlyCopy().record.PublishedTime, timestamp)
		m.requireExactHistory(m.getOnlyCopy(), 1)
		_, err = m.readWriteNumber(m.getOnlyCopy(), volume.Instant{Time: clock.FromTime(time.Now().Add(-time.Second))})
		require.ErrorContains(m.t, err, "ambiguous")

		require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
		a.crashAndRestore(backup)
		require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
		m.waitUntilSettled()
		require.NoError(m.t, m.checkOneOwner())
	})
}
