package migration

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// listOpenFeeds returns "SOURCE>STANDBY" for each grant and standby of c that has not ended.
func (c *testCluster) listOpenFeeds() (feeds []string) {
	for _, info := range c.listStandbys() {
		if info.StandbyCluster != c.name || info.State != standby.Promoted && info.State != standby.Switched {
			feeds = append(feeds, info.SourceCluster+">"+info.StandbyCluster)
		}
	}
	return feeds
}

func TestRestoreRevivesNoFeedThatAHandoverHasEnded(t *testing.T) {
	for name, continuation := range map[string]func(m *volumeModel, a, b, c *testCluster){
		"promotion": func(m *volumeModel, a, _, _ *testCluster) {
			m.waitForStandby(a)
			a.promoteStandby(false)
		},
		"purge": func(m *volumeModel, a, b, _ *testCluster) {
			require.NoError(m.t, a.Standbys.Delete(m.ctx, volumeName))
			m.purgeVolume(b)
		},
		"third cluster": func(m *volumeModel, a, b, c *testCluster) {
			require.NoError(m.t, a.Standbys.Delete(m.ctx, volumeName))
			m.moveAndSettle(b, c.name)
		},
		"return through a third cluster": func(m *volumeModel, a, b, c *testCluster) {
			require.NoError(m.t, a.Standbys.Delete(m.ctx, volumeName))
			m.moveAndSettle(b, c.name)
			m.moveAndSettle(c, a.name)
			m.createStandby(a, b)
		},
		"fail-back": func(m *volumeModel, a, b, _ *testCluster) {
			m.waitForStandby(a)
			a.promoteStandby(false)
			time.Sleep(10 * time.Second)
			m.createStandby(a, b)
			m.moveAndSettle(a, b.name)
			require.NoError(m.t, a.Standbys.Delete(m.ctx, volumeName))
		},
	} {
		for _, isBackupEarly := range []bool{true, false} {
			t.Run(fmt.Sprint(name, isBackupEarly), func(t *testing.T) {
				runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
					c := m.startCluster(&testCluster{name: "c"})
					m.pairClusters(a, c)
					m.pairClusters(b, c)
					m.createStandby(a, b)
					backups := []catalog.Backup{a.createBackup(), b.createBackup()}
					m.moveAndSettle(a, b.name)
					continuation(m, a, b, c)
					time.Sleep(10 * time.Second)
					if !isBackupEarly {
						backups = []catalog.Backup{a.createBackup(), b.createBackup()}
					}
					for index, restored := range []*testCluster{a, b} {
						expected := restored.listOpenFeeds()
						restored.crashAndRestore(backups[index])
						m.waitUntilSettled()
						time.Sleep(10 * time.Second)
						require.Equal(m.t, expected, restored.listOpenFeeds(), "cluster %s", restored.name)
					}
				})
			})
		}
	}
}

func TestMoveUnderTheNameOfAnotherVolumesStandbyIsRefused(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		c := m.startCluster(&testCluster{name: "c"})
		m.pairClusters(b, c)
		_, err := c.Volumes.Create(m.ctx, volume.CreateRequest{Name: volumeName, SizeBytes: 1})
		require.NoError(m.t, err)
		moves, err := c.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: b.name})
		require.NoError(m.t, err)
		m.gate.closeAt(transition{registry.Outgoing, registry.Leaving, false})
		go func() { // Only the import can notice this standby.
			defer m.gate.open()
			m.waitUntil("the source fences", m.gate.hasSuspendedMoves)
			require.NoError(m.t, a.Standbys.Create(m.ctx, volumeName, b.name))
		}()
		_, err = c.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
		require.ErrorContains(m.t, err, "needs the name")
		m.waitUntilSettled()
		_, err = c.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: b.name})
		require.ErrorContains(m.t, err, "needs the name")
		m.waitForStandby(b)
		b.promoteStandby(false)
	})
}

func TestOrdinaryMoveEndsTheStoppedStandbyOfItsVolume(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		require.NoError(m.t, a.Standbys.StopFeed(m.ctx, volumeName))
		m.writeBlock(a)
		m.moveAndSettle(a, b.name)
		require.Equal(m.t, standby.Switched, b.listStandbys()[0].State)
		m.moveAndSettle(b, a.name)
		m.createStandby(a, b)
		m.collectGarbage()
		m.cloneStandby(b, 1)
		m.cloneStandby(b, 2)
	})
}

func TestRetentionThatWouldBlockAStandbyIsRefused(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		const day = 24 * time.Hour
		setRetention := func(retention time.Duration) error {
			err := a.Standbys.CheckRetention(m.ctx, volumeName, retention)
			if err == nil {
				_, err = a.Volumes.SetRetention(m.ctx, volumeName, retention, true)
			}
			return err
		}
		require.NoError(m.t, setRetention(28*day))
		m.createStandby(a, b)
		require.ErrorContains(m.t, setRetention(day), "at least 2d")
		require.NoError(m.t, setRetention(2*day))
		m.waitForStandby(b)
		require.ErrorContains(m.t, setRetention(day), "at least 2d")

		b.crashNodes()
		require.ErrorIs(m.t, setRetention(day), standby.ErrPeerUnavailable)
		require.NoError(m.t, setRetention(3*day))
		b.startNodes()

		require.NoError(m.t, a.Standbys.StopFeed(m.ctx, volumeName))
		require.NoError(m.t, setRetention(day))
		require.ErrorContains(m.t, a.Standbys.Create(m.ctx, volumeName, b.name), "at least 2d")
		require.NoError(m.t, b.Standbys.Delete(m.ctx, volumeName))
		m.createStandby(a, b)
	})
}
