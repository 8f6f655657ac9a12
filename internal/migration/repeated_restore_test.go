package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/catalog"
)

func (m *volumeModel) restoreWithoutPeer(c *testCluster, backup catalog.Backup, peer string) {
	c.crashAndRestore(backup)
	require.NoError(m.t, c.RemovePeer(m.ctx, peer))
	m.waitUntilSettled()
	time.Sleep(time.Second) // The nodes record the merged moves in the background.
}

func TestRepeatedRestoreKeepsTheOrderOfMoves(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.moveAndSettle(a, "b")
		m.writeAndSnapshot(b)
		m.moveAndSettle(b, "a")
		require.NoError(m.t, a.RemovePeer(m.ctx, "b"))
		for range 2 {
			m.restoreWithoutPeer(b, backup, "a")
			owners, _ := m.listCopies()
			require.Len(m.t, owners, 1)
			require.Equal(m.t, "a", owners[0].cluster.name)
		}
	})
}

func TestRestoreRetainsAnArrivalFromAFormerPeerForItsBackup(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.moveAndSettle(a, "b")
		require.NoError(m.t, a.RemovePeer(m.ctx, "b"))
		m.restoreWithoutPeer(b, backup, "a")
		m.purgeVolume(b)
		m.collectGarbage()
		m.restoreWithoutPeer(b, backup, "a")
		m.requireExactHistory(m.getOnlyCopy(), 1)
	})
}

func TestSimultaneousRestoresKeepTheLastArrival(t *testing.T) {
	for name, isHydrationDisabled := range map[string]bool{"hydrated": false, "hydrating": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, isHydrationDisabled, func(m *volumeModel, a, b *testCluster) {
				backupOfA, backupOfB := a.createBackup(), b.createBackup()
				m.writeAndSnapshot(a)
				require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
				time.Sleep(time.Minute)
				a.crashNodes()
				b.crashNodes()
				a.restoreCatalog(backupOfA)
				b.restoreCatalog(backupOfB)
				a.isHydrationDisabled, b.isHydrationDisabled = false, false
				a.startNodes()
				b.startNodes()
				m.waitUntilSettled()
				m.collectGarbage()
				require.Equal(m.t, "b", m.getOnlyCopy().cluster.name)
				m.requireExactHistory(m.getOnlyCopy(), 2)
			})
		})
	}
}

func TestRestoreDistinguishesAFormerPeerFromItsReplacement(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := a.createBackup()
		m.moveAndSettle(a, "b")
		require.NoError(m.t, b.RemovePeer(m.ctx, "a"))
		a.crashAndRestore(backup)
		m.pairClusters(a, m.startCluster(&testCluster{name: "b"}))
		m.waitUntilSettled()
		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
		require.Same(m.t, b, owners[0].cluster)
	})
}
