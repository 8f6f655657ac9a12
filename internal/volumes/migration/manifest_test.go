package migration

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

var skipsLargeManifests bool

func TestRestoreRecoversEverySnapshotOfAnArrival(t *testing.T) {
	if skipsLargeManifests {
		t.Skip("it takes minutes with the race detector")
	}
	const addedCount = 8192
	for name, isUnpaired := range map[string]bool{"from the source": false, "from the nodes": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				snapshots, err := a.Catalog.ListSnapshots(m.ctx, m.getOnlyCopy().record.ID)
				require.NoError(m.t, err)
				var steps []catalog.Option
				for index := range addedCount {
					snapshot := snapshots[0]
					snapshot.Name = fmt.Sprint("copy-", index)
					steps = append(steps, catalog.SetSnapshot(snapshot))
				}
				for batch := range slices.Chunk(steps, snapshotsPerTransaction) {
					_, err := a.Catalog.Transact(m.ctx, batch...)
					require.NoError(m.t, err)
				}
				backup := b.createBackup()
				m.moveAndSettle(a, "b")
				if isUnpaired {
					a.crashNodes()
				}
				b.crashAndRestore(backup)
				if isUnpaired {
					require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
					a.startNodes()
				}
				m.waitUntilSettled()

				restored, err := b.Catalog.ListSnapshots(m.ctx, m.getOnlyCopy().record.ID)
				require.NoError(m.t, err)
				require.Equal(m.t, len(snapshots)+addedCount, len(restored))
				warning := b.describeRecovery()
				require.Empty(m.t, warning)
			})
		})
	}
}
