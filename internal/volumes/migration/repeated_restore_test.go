package migration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func (m *volumeModel) restoreWithoutPeer(c *testCluster, backup catalog.Backup, peer string) {
	c.crashAndRestore(backup)
	require.NoError(m.t, c.Pairing.RemovePeer(m.ctx, peer))
	m.waitUntilSettled()
}

func TestRepeatedRestoreKeepsTheOrderOfMoves(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.moveAndSettle(a, "b")
		m.writeAndSnapshot(b)
		m.moveAndSettle(b, "a")
		require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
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
		require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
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

func TestSimultaneousRestoresKeepAChainOfUnhydratedMoves(t *testing.T) {
	for _, test := range []struct {
		route, restoredNames string
		isVolumeInBackup     bool
	}{
		{"bc", "abc", true}, {"bc", "abc", false}, {"bc", "bc", true}, {"ba", "ab", true}, {"bab", "ab", false}, {"bcba", "abc", true},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				r := &scenarioRun{backups: map[*testCluster]catalog.Backup{}}
				for _, name := range []string{"a", "b", "c"} {
					f.startCluster(&testCluster{name: name, isHydrationDisabled: true})
				}
				f.pairClusters(f.clusters[0], f.clusters[1])
				f.pairClusters(f.clusters[1], f.clusters[2])
				for _, c := range f.clusters {
					r.backups[c] = c.createBackup()
				}
				r.owner, r.volumeModel = f.clusters[0], f.createVolume(f.clusters[0])
				if r.writeAndSnapshot(r.owner); test.isVolumeInBackup {
					r.backups[r.owner] = r.owner.createBackup()
				}
				for _, name := range test.route {
					r.writeAndSnapshot(r.owner)
					require.NoError(t, moveVolume(f.ctx, r.owner.Service, string(name)))
					r.owner = r.getCluster(name)
				}
				for _, c := range f.clusters {
					c.isHydrationDisabled = false
				}
				r.restartClusters(test.restoredNames)
				f.waitUntilSettled()
				for _, c := range f.clusters {
					warning := c.describeRecovery()
					require.Empty(t, warning, "cluster %s", c.name)
				}
				r.requireNoLeftovers()
				require.Equal(t, []string{r.owner.name, volumeName}, []string{r.getOnlyCopy().cluster.name, r.getOnlyCopy().record.Name})
				r.requireExactHistory(r.getOnlyCopy(), r.getLastWriteNumber())
			})
		})
	}
}

func TestSimultaneousRestoresKeepTheNameOfAVolumeThatLeftWithoutAPeerIdentity(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		r := &scenarioRun{volumeModel: m, backups: map[*testCluster]catalog.Backup{a: a.createBackup(), b: b.createBackup()}}
		m.moveWithoutPeerIdentity(a, "b")
		r.restartClusters("ab")
		m.waitUntilSettled()
		require.Equal(m.t, []string{"b", volumeName}, []string{m.getOnlyCopy().cluster.name, m.getOnlyCopy().record.Name})
	})
}

func (m *volumeModel) moveWithoutPeerIdentity(source *testCluster, destination string) {
	moves, err := source.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: destination})
	require.NoError(m.t, err)
	_, err = source.Registry.UpdateMove(m.ctx, moves[0].ID, func(move *registry.Move) error {
		move.PeerIdentity = nil // An earlier release writes none.
		return nil
	})
	require.NoError(m.t, err)
	_, err = source.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
	require.NoError(m.t, err)
	m.waitUntilSettled()
}

func TestArrivalOfAnotherVolumeWithTheSameNameHidesNoDeparture(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.pairClusters(b, m.startCluster(&testCluster{name: "c"}))
		backup := a.createBackup()
		m.moveAndSettle(a, "b")
		m.moveAndSettle(b, "c")
		successor := m.createVolume(b)
		m.moveAndSettle(b, "a")
		require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
		m.restoreWithoutPeer(a, backup, "b")
		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
		require.Equal(m.t, "c", owners[0].cluster.name)
		require.Equal(m.t, volumeName, successor.getOnlyCopy().record.Name)
	})
}

func TestLaterRestoreDoesNotRepeatAReopenedMove(t *testing.T) {
	for _, restoredNames := range []string{"b", "ab"} {
		t.Run(restoredNames, func(t *testing.T) {
			runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
				r := &scenarioRun{volumeModel: m, backups: map[*testCluster]catalog.Backup{a: a.createBackup(), b: b.createBackup()}}
				require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
				b.isHydrationDisabled = false
				r.restartClusters("ab")
				m.waitUntilSettled()
				m.purgeVolume(b)

				r.backups = map[*testCluster]catalog.Backup{a: a.createBackup(), b: b.createBackup()}
				r.restartClusters(restoredNames)
				m.waitUntilSettled()
				owners, renamed := m.listCopies()
				require.Zero(m.t, len(owners)+len(renamed))
				warning := b.describeRecovery()
				require.Empty(m.t, warning)
			})
		})
	}
}

func TestRepeatedMergeOfAChainOpensNoFurtherMove(t *testing.T) {
	for name, isRestoredAgain := range map[string]bool{"same restore": false, "later restore": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				for _, name := range []string{"a", "b", "c"} {
					f.startCluster(&testCluster{name: name, isHydrationDisabled: true})
				}
				a, b, c := f.clusters[0], f.clusters[1], f.clusters[2]
				f.pairClusters(a, b)
				f.pairClusters(b, c)
				r := &scenarioRun{volumeModel: f.createVolume(c)}
				createBackups := func() {
					r.backups = map[*testCluster]catalog.Backup{a: a.createBackup(), b: b.createBackup(), c: c.createBackup()}
				}
				r.writeAndSnapshot(c)
				createBackups()
				f.pairClusters(b, f.startCluster(&testCluster{name: "absent"})) // The backup lacks it, so b repeats its merge until the unpair.
				require.NoError(t, moveVolume(f.ctx, c.Service, "b"))
				r.writeAndSnapshot(b)
				require.NoError(t, moveVolume(f.ctx, b.Service, "a"))
				r.restartClusters("abc")
				time.Sleep(time.Minute)
				require.NoError(t, b.Pairing.RemovePeer(f.ctx, "absent"))
				time.Sleep(time.Minute)
				if isRestoredAgain {
					createBackups()
					r.restartClusters("abc")
					time.Sleep(time.Minute)
				}

				moves, err := a.Registry.ListMoves(f.ctx, true)
				require.NoError(t, err)
				require.Equal(t, 1, len(moves))
				a.isHydrationDisabled, b.isHydrationDisabled = false, false
				r.restartClusters("")
				f.waitUntilSettled()
				r.requireNoLeftovers()
				require.Same(t, a, r.getOnlyCopy().cluster)
				r.requireExactHistory(r.getOnlyCopy(), 2)
			})
		})
	}
}

// restoreHydrationTwice restores both ends of an open hydration, and then restoredNames again from the same backups.
// Those lack writeCount writes.
func (m *volumeModel) restoreHydrationTwice(a, b *testCluster, restoredNames string, writeCount int) {
	r := &scenarioRun{volumeModel: m, backups: map[*testCluster]catalog.Backup{a: a.createBackup(), b: b.createBackup()}}
	for range writeCount {
		m.writeAndSnapshot(a)
	}
	require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
	for _, names := range []string{"ab", restoredNames} {
		time.Sleep(time.Minute)
		r.restartClusters(names)
	}
	time.Sleep(time.Minute)
	b.isHydrationDisabled = false
	r.restartClusters("")
	m.waitUntilSettled()
}

func TestRepeatedRestoreReportsNoLossOfAReplacedMove(t *testing.T) {
	for writeCount := range 2 {
		t.Run(fmt.Sprint(writeCount), func(t *testing.T) {
			runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
				m.restoreHydrationTwice(a, b, "b", writeCount)
				m.requireExactHistory(m.getOnlyCopy(), m.getLastWriteNumber())
				warning := b.describeRecovery()
				require.Empty(m.t, warning)
			})
		})
	}
}

func TestRepeatedRestoreIgnoresTheManifestOfARestoredSource(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		r := &scenarioRun{volumeModel: m, backups: map[*testCluster]catalog.Backup{a: a.createBackup(), b: b.createBackup()}}
		recordInBackup := m.getOnlyCopy().record
		m.writeAndSnapshot(a)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		time.Sleep(time.Minute)
		r.restartClusters("ab")
		time.Sleep(time.Minute)
		moves, err := a.Registry.ListMoves(m.ctx, false)
		require.NoError(m.t, err)
		// The source has this state if its merge ends before the destination's.
		require.NoError(m.t, catalog.NewCollection[*registry.Manifest](a.Catalog, "move-manifest").Delete(m.ctx, moves[0].ID.String()))
		_, err = a.Registry.UpdateMove(m.ctx, moves[0].ID, func(move *registry.Move) error {
			move.Departed = &recordInBackup
			return nil
		})
		require.NoError(m.t, err)

		b.isHydrationDisabled = false
		r.restartClusters("b")
		m.waitUntilSettled()
		m.requireExactHistory(m.getOnlyCopy(), 2)
	})
}

func TestRepeatedSimultaneousRestoreLeavesNoDuplicate(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		m.restoreHydrationTwice(a, b, "ab", 0)
		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 0}, []int{len(owners), len(renamed)})
		m.requireExactHistory(owners[0], 1)
	})
}

func TestRestoreDoesNotReuseARecoveredNameThatHasMovedAway(t *testing.T) {
	for _, restoredNames := range []string{"a", "ac"} {
		t.Run(restoredNames, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				c := m.startCluster(&testCluster{name: "c"})
				m.pairClusters(a, c)
				r := &scenarioRun{volumeModel: m, backups: map[*testCluster]catalog.Backup{a: a.createBackup(), c: c.createBackup()}}
				m.moveAndSettle(a, "b")
				require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
				m.restoreWithoutPeer(a, r.backups[a], "b")
				for departureCount := 1; departureCount <= 2; departureCount++ {
					_, renamed := m.listCopies()
					moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{renamed[0].record.Name}, Peer: "c"})
					require.NoError(m.t, err)
					_, err = a.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
					require.NoError(m.t, err)
					m.waitUntilSettled()
					r.restartClusters(restoredNames)
					require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
					m.waitUntilSettled()

					_, renamed = m.listCopies()
					require.Equal(m.t, departureCount+1, len(renamed))
					clusterByName := map[string]string{}
					for _, target := range renamed {
						require.NotContains(m.t, clusterByName, target.record.Name)
						clusterByName[target.record.Name] = target.cluster.name
						m.requireExactHistory(target, 1)
					}
					require.Equal(m.t, "c", clusterByName[moves[0].Name])
				}
			})
		})
	}
}

func TestRepeatedRestoreDoesNotReviveAnArrivalThatLeftUnderAnotherName(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := a.createBackup()
		m.purgeVolume(a)
		arrival := m.createVolume(b)
		arrival.writeAndSnapshot(b)
		arrival.moveAndSettle(b, "a")
		a.crashAndRestore(backup)
		m.waitUntilSettled()
		moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{arrival.getOnlyCopy().record.Name}, Peer: "b"})
		require.NoError(m.t, err)
		_, err = a.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
		require.NoError(m.t, err)
		m.waitUntilSettled()
		a.crashAndRestore(backup)
		m.waitUntilSettled()
		require.Same(m.t, b, arrival.getOnlyCopy().cluster)
		arrival.requireExactHistory(arrival.getOnlyCopy(), 1)
	})
}
