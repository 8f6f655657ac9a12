package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestOutageOfTheSourceDoesNotCountTowardRetentionAfterAMove(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		const retention = time.Minute
		_, err := a.Catalog.UpdateVolume(m.ctx, m.getOnlyCopy().record, func(record *catalog.Volume) error {
			record.Retention = retention
			return nil
		})
		require.NoError(m.t, err)
		m.writeBlock(a)
		a.crashNodes()
		time.Sleep(2 * retention)
		a.startNodes()
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		m.waitUntilSettled()
		require.NoError(m.t, b.Volumes.ApplyRetention(m.ctx))
		m.requireExactHistory(m.getOnlyCopy(), 2)

		time.Sleep(2 * retention)
		require.NoError(m.t, b.Volumes.ApplyRetention(m.ctx))
		_, err = m.readWriteNumber(m.getOnlyCopy(), volume.Instant{Time: m.instants[1]})
		require.ErrorIs(m.t, err, volume.ErrTimeOutOfRange)
	})
}
