package migration

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const mebibyte = 1 << 20

// writeRandomBytes writes after the model's block, and grows the volume as needed.
func (m *volumeModel) writeRandomBytes(c *testCluster, length int) []byte {
	content := make([]byte, length)
	_, _ = rand.Read(content) // It never fails.
	info, err := c.Volumes.Get(m.ctx, volumeName)
	require.NoError(m.t, err)
	if sizeBytes := uint64(length + block.Size); info.SizeBytes < sizeBytes {
		_, err = c.Volumes.Resize(m.ctx, volumeName, sizeBytes)
		require.NoError(m.t, err)
	}
	backend, result := c.attachVolume(volumeName), make(chan error, 1)
	backend.StartWrite(nil, block.Size, bytes.Clone(content), func(err error) { result <- err })
	backend.Dispatch()
	require.NoError(m.t, <-result)
	return content
}

func (c *testCluster) attachVolume(name string) volume.Backend {
	attachment, err := c.Volumes.Attach(c.fleet.ctx, volume.AttachRequest{Name: name})
	require.NoError(c.fleet.t, err)
	return c.exporter.GetBackend(attachment.ID)
}

func (c *testCluster) requireRandomBytes(name string, expected []byte) {
	actual := make([]byte, len(expected))
	require.NoError(c.fleet.t, blockio.Read(c.fleet.ctx, c.attachVolume(name), block.Size, actual))
	require.True(c.fleet.t, bytes.Equal(expected, actual), "content of %s", name)
}

// requireStandby waits until both clusters list only a standby in target that follows, and has no guard.
func (m *volumeModel) requireStandby(source, target *testCluster) {
	m.t.Helper()
	m.waitForStandby(target)
	infos := source.listStandbys()
	require.Len(m.t, infos, 1)
	require.Equal(m.t, []any{source.name, target.name, standby.Following, 0}, []any{infos[0].SourceCluster, infos[0].StandbyCluster, infos[0].State, infos[0].GuardCount})
}

func (m *volumeModel) cloneStandby(c *testCluster, writeNumber int) {
	m.t.Helper()
	info, err := c.Standbys.Clone(m.ctx, volumeName, "clone-"+id.NewRandom[id.Volume]().String(), m.instants[writeNumber])
	require.NoError(m.t, err)
	actual, err := m.readWriteNumber(volumeCopy{c, catalog.Volume{Name: info.Name}}, volume.Instant{})
	require.NoError(m.t, err)
	require.Equal(m.t, writeNumber, actual)
}

func TestSwitchOverNeedsNoSourceAfterwards(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		m.writeRandomBytes(a, 4*mebibyte)
		m.createStandby(a, b)
		b.availableBytes = mebibyte / 2
		moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: b.name})
		require.NoError(m.t, err)
		m.gate.closeAt(transition{registry.Outgoing, registry.Leaving, false})
		var content []byte
		go func() { // These writes follow the last head that the source sends before its fence.
			defer m.gate.open()
			m.waitUntil("the source fences", m.gate.hasSuspendedMoves)
			content = m.writeRandomBytes(a, 4*mebibyte)
			m.writeBlock(a)
		}()
		_, err = a.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
		require.NoError(m.t, err)
		a.crashNodes()
		m.clusters = m.clusters[1:]
		b.requireRandomBytes(volumeName, content)
		m.requireOwner(b, 2)
	})
}

func TestSwitchOverReversesTheStandbyWithoutACopy(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, source, target *testCluster) {
		content := m.writeRandomBytes(source, 4*mebibyte)
		m.createStandby(source, target)
		m.linkBytes.Store(0)
		for range 3 {
			m.writeAndSnapshot(source)
			m.moveAndSettle(source, target.name)
			source, target = target, source
			m.writeBlock(source)
			m.requireStandby(source, target)
			m.collectGarbage()
			m.requireExactHistory(m.getOnlyCopy(), m.getLastWriteNumber())
			m.cloneStandby(target, 1)
			m.cloneStandby(target, m.getLastWriteNumber())
		}
		require.Less(m.t, m.linkBytes.Load(), int64(mebibyte))
		source.requireRandomBytes(volumeName, content)
		moves, err := source.Registry.ListMoves(m.ctx, true)
		require.NoError(m.t, err)
		for _, move := range moves {
			require.Equal(m.t, move.Direction == registry.Incoming, move.HasLocalRoot)
		}
	})
}

func TestSwitchOverPullsASnapshotThatTheHistoryLacks(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.writeBlock(a)
		_, err := a.Volumes.Expire(m.ctx, volume.ExpireRequest{Name: volumeName, Expiry: catalog.VolumeExpiry{Times: clock.OpenInterval{From: m.instants[0], To: m.instants[2]}}})
		require.NoError(m.t, err)
		m.createStandby(a, b)
		m.moveAndSettle(a, b.name)
		m.collectGarbage()
		a.crashNodes()
		actual, err := m.readWriteNumber(volumeCopy{b, catalog.Volume{Name: volumeName}}, volume.Instant{Snapshot: "1"})
		require.NoError(m.t, err)
		require.Equal(m.t, 1, actual)
	})
}

// addRangeEndingAtEpoch adds a refused range before the volume's history. It is an open loss while the volume has epoch.
func addRangeEndingAtEpoch(record *catalog.Volume, epoch id.Epoch) {
	record.AmbiguousTimes = []clock.Interval{{Earliest: 1, Latest: clock.FromTime(time.UnixMilli(int64(epoch)))}}
}

func TestAttachesDoNotReopenAClosedLoss(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		require.NoError(m.t, a.Volumes.Detach(m.ctx, volume.DetachRequest{Name: volumeName}))
		_, err := a.Catalog.UpdateVolume(m.ctx, a.getVolume(), func(record *catalog.Volume) error {
			addRangeEndingAtEpoch(record, record.Epoch+2)
			return nil
		})
		require.NoError(m.t, err)
		a.crashNodes() // An open range grows to the last start of a node.
		a.startNodes()
		time.Sleep(time.Second)
		for range 4 {
			a.attachVolume(volumeName)
			require.NoError(m.t, a.Volumes.Detach(m.ctx, volume.DetachRequest{Name: volumeName}))
		}
		m.requireOwner(a, 1)
	})
}

func TestForgedSwitchOverDoesNotShortenTheStandby(t *testing.T) {
	for name, forge := range map[string]func(record *catalog.Volume, emptyRoot block.Hash){
		"root":          func(record *catalog.Volume, emptyRoot block.Hash) { record.Root = emptyRoot },
		"earliest time": func(record *catalog.Volume, _ block.Hash) { record.EarliestTime = record.PublishedTime },
		"refused times": func(record *catalog.Volume, _ block.Hash) {
			record.AmbiguousTimes = []clock.Interval{{Earliest: 1, Latest: record.PublishedTime - 1}}
		},
		"retention": func(record *catalog.Volume, _ block.Hash) { record.Retention = time.Second },
		"deletion":  func(record *catalog.Volume, _ block.Hash) { record.DeletedAt = 1 },
		"overflowing gap": func(record *catalog.Volume, _ block.Hash) {
			record.RetentionGaps = []clock.Interval{{Earliest: math.MinInt64, Latest: record.PublishedTime}}
		},
		"open loss": func(record *catalog.Volume, _ block.Hash) { addRangeEndingAtEpoch(record, record.Epoch) },
		"invalid labels": func(record *catalog.Volume, emptyRoot block.Hash) {
			record.Root, record.Labels = emptyRoot, map[string]string{"": ""}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				m.writeBlock(a)
				m.createStandby(a, b)
				_, err := a.Volumes.Create(m.ctx, volume.CreateRequest{Name: "empty", SizeBytes: block.Size})
				require.NoError(m.t, err)
				empty, err := a.Catalog.GetVolumeByName(m.ctx, "empty")
				require.NoError(m.t, err)
				m.gate.closeAt(transition{registry.Outgoing, registry.Leaving, true})
				go func() { // The seal conflicts with this change, and is repeated.
					defer m.gate.open()
					m.waitUntil("the source seals", m.gate.hasSuspendedMoves)
					record, _ := a.Catalog.GetVolumeByName(m.ctx, volumeName) // The update fails too.
					_, err := a.Catalog.UpdateVolume(m.ctx, record, func(record *catalog.Volume) error {
						forge(record, empty.Root)
						return nil
					})
					require.NoError(m.t, err)
				}()
				m.moveAndSettle(a, b.name)
				m.collectGarbage()
				require.Contains(m.t, fmt.Sprint(b.listStandbys()), "db a b switched")
				m.cloneStandby(b, 1)

				if record, err := b.Catalog.GetVolumeByName(m.ctx, volumeName); err == nil && volume.CheckMovable(record) == nil {
					m.moveAndSettle(b, a.name) // The former standby becomes a guard of the new one.
					m.collectGarbage()
					m.cloneStandby(b, 1)
				}
			})
		})
	}
}

func TestProtectedVolumeMovesOnlyToItsStandby(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		c := m.startCluster(&testCluster{name: "c"})
		m.pairClusters(a, c)
		moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: c.name})
		require.NoError(m.t, err)
		m.createStandby(a, b)
		_, err = a.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
		require.ErrorContains(m.t, err, "varve standby delete db")
		require.NoError(m.t, a.Commands.Abort(m.ctx, volumeName))
		require.ErrorContains(m.t, moveVolume(m.ctx, a.Service, c.name), "varve standby delete db")
		require.NoError(m.t, a.Standbys.StopFeed(m.ctx, volumeName))
		m.moveAndSettle(a, c.name)
	})
}

func TestImportIsRefusedAfterAPromotion(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		m.gate.closeAt(transition{registry.Outgoing, registry.Leaving, true})
		go func() {
			defer m.gate.open()
			m.waitUntil("the source seals", m.gate.hasSuspendedMoves)
			b.promoteStandby(true)
			m.purgeVolume(b) // So only the promotion, and not the name, refuses the import.
		}()
		require.ErrorContains(m.t, moveVolume(m.ctx, a.Service, b.name), "was promoted")
		a.waitUntilSuperseded()
	})
}

func TestFailBackSendsOnlyTheDifferenceAndProtectsTheVolumeAgain(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		const differenceBytes = 2 * mebibyte
		m.writeRandomBytes(a, 16*mebibyte)
		m.createStandby(a, b)
		b.crashNodes()
		late := m.writeRandomBytes(a, mebibyte)
		a.crashNodes()
		b.startNodes()
		b.promoteStandby(true)
		content := m.writeRandomBytes(b, differenceBytes)
		m.writeBlock(b)
		a.startNodes()
		superseded := a.waitUntilSuperseded()
		m.linkBytes.Store(0)
		require.NoError(m.t, b.Standbys.Create(m.ctx, volumeName, a.name))
		m.waitForStandby(a)
		m.moveAndSettle(b, a.name)
		m.requireStandby(a, b)
		require.Less(m.t, float64(m.linkBytes.Load()), 1.2*differenceBytes)
		m.collectGarbage()
		m.requireOwner(a, 2)
		a.requireRandomBytes(volumeName, content)
		a.requireRandomBytes(superseded.Name, late)
	})
}

func TestRestoresAfterASwitchOverKeepOneOwnerAndItsStandby(t *testing.T) {
	for _, restoredNames := range []string{"a", "b", "ab"} {
		for _, moveCount := range []int{1, 2} {
			for _, hasStandbyInBackup := range []bool{false, true} {
				t.Run(fmt.Sprint(restoredNames, moveCount, hasStandbyInBackup), func(t *testing.T) {
					runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
						if hasStandbyInBackup {
							m.createStandby(a, b)
						}
						m.switchOverAndRestore(a, b, moveCount, restoredNames)
					})
				})
			}
		}
	}
}

func (m *volumeModel) switchOverAndRestore(source, target *testCluster, moveCount int, restoredNames string) {
	backups := map[*testCluster]catalog.Backup{}
	for _, c := range m.clusters {
		if strings.Contains(restoredNames, c.name) {
			backups[c] = c.createBackup()
		}
	}
	m.createStandby(source, target)
	for range moveCount {
		m.writeAndSnapshot(source)
		m.moveAndSettle(source, target.name)
		source, target = target, source
	}
	m.collectGarbage()
	for c, backup := range backups {
		c.crashAndRestore(backup)
	}
	m.waitUntilSettled()
	m.requireOwner(source, m.getLastWriteNumber())
	m.waitForStandby(target)
	m.collectGarbage()
	m.cloneStandby(target, m.getLastWriteNumber())
}

func TestReplayedImportOfASwitchOverReversesTheStandby(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		backup := b.createBackup()
		m.moveUntil(a, transition{registry.Incoming, registry.Hydrating, true})
		b.crashNodes()
		m.gate.open()
		b.restoreCatalog(backup)
		time.Sleep(time.Second)
		b.startNodes()
		m.waitUntilSettled()
		m.writeBlock(b)
		m.waitForStandby(a)
		m.cloneStandby(a, 2)
	})
}

func TestPromotionDuringTheHydrationOfASwitchOverLosesNothing(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		require.NoError(m.t, moveVolume(m.ctx, a.Service, b.name))
		m.writeBlock(b)
		m.waitForStandby(a)
		m.collectGarbage()
		m.writeBlock(b)
		a.promoteStandby(false)
		m.requireOwner(a, 3)
	})
}
