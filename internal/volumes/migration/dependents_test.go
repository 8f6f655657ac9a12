package migration

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestVolumeRecoveredFromADestroyedPeerKeepsItsImport(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		c := m.startCluster(&testCluster{name: "c", isHydrationDisabled: true})
		m.pairClusters(b, c)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		require.NoError(m.t, moveVolume(m.ctx, b.Service, "c"))
		a.crashNodes()
		c.crashNodes()
		require.ErrorContains(m.t, b.Pairing.AbandonMoves(m.ctx, "a"), `its move to cluster "c" is hydrating`)
		require.NoError(m.t, b.Pairing.AbandonMoves(m.ctx, "c"))
		m.clusters = []*testCluster{b}
		require.False(m.t, b.Volumes.DescribeRecord(m.getOnlyCopy().record).Hydrated)
		require.ErrorContains(m.t, b.Pairing.AbandonMoves(m.ctx, "a"), "delete and purge it")
	})
}

func TestPurgeEndsAChainOfHydrationsWhoseFirstSourceIsLost(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		c := m.startCluster(&testCluster{name: "c", isHydrationDisabled: true})
		m.pairClusters(b, c)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		require.NoError(m.t, moveVolume(m.ctx, b.Service, "c"))
		a.crashNodes()
		m.clusters = []*testCluster{b, c}
		m.purgeVolume(c)
		m.waitUntil("b unpairs a", func() bool {
			return b.Pairing.AbandonMoves(m.ctx, "a") == nil && b.Pairing.RemovePeer(m.ctx, "a") == nil
		})
		m.waitUntilSettled()
		m.collectGarbage()
	})
}

func TestHydrationEndsWithItsLastDependent(t *testing.T) {
	for name, addDependent := range map[string]func(*volumeModel, *testCluster) (remove func() error){
		"clone": func(m *volumeModel, c *testCluster) func() error {
			_, err := c.Volumes.Clone(m.ctx, volume.CloneRequest{Source: volumeName, Name: "clone"})
			require.NoError(m.t, err)
			require.NoError(m.t, c.Volumes.Delete(m.ctx, volume.DeleteRequest{Name: "clone"}))
			return func() error {
				_, err := c.Volumes.Purge(m.ctx, "clone")
				return err
			}
		},
		"backup": func(m *volumeModel, c *testCluster) func() error {
			c.createBackup()
			return func() error {
				_, err := c.Catalog.ReleaseBackups(m.ctx, math.MaxInt64)
				return err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
				require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
				removeDependent := addDependent(m, b)
				m.purgeVolume(b)
				time.Sleep(time.Minute)
				require.ErrorContains(m.t, a.Pairing.RemovePeer(m.ctx, "b"), "hydrating")
				require.NoError(m.t, removeDependent())
				m.waitUntilSettled()
				m.collectGarbage()
			})
		})
	}
}

func TestRestoreDoesNotWaitForADestroyedSourceOfAHydration(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		backup := b.createBackup()
		a.crashNodes()
		m.clusters = []*testCluster{b}
		b.crashAndRestore(backup)
		require.ErrorContains(m.t, b.Pairing.AbandonMoves(m.ctx, "a"), "delete and purge it")
		m.waitUntil("the volume is confirmed", func() bool { return m.getOnlyCopy().record.Leaving == 0 })
		m.purgeVolume(b)
		require.NoError(m.t, b.Pairing.AbandonMoves(m.ctx, "a"))
		require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
		m.waitUntilSettled()
		m.collectGarbage()
	})
}
