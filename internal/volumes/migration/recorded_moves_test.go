package migration

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func (m *volumeModel) moveAndSettle(source *testCluster, destination string) {
	require.NoError(m.t, moveVolume(m.ctx, source.Service, destination))
	m.waitUntilSettled()
	time.Sleep(time.Second) // The nodes record the move in the background.
}

func TestRestoreRecoversAnArrivalThatItsSourceCannotDescribe(t *testing.T) {
	for name, isUnpaired := range map[string]bool{"release-0.1.0": false, "unpaired": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				backup := b.createBackup()
				m.moveAndSettle(a, "b")
				a.crashNodes()
				b.crashAndRestore(backup)
				if isUnpaired {
					require.NoError(m.t, b.RemovePeer(m.ctx, "a"))
				}
				a.hasOnlyBaseMethods = true
				a.startNodes()
				m.waitUntilSettled()
				m.collectGarbage()
				require.Equal(m.t, volumeName, m.getOnlyCopy().record.Name)
				m.requireExactHistory(m.getOnlyCopy(), 1)
			})
		})
	}
}

func TestRestoreRenamesAVolumeThatMovedToAFormerPeer(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := a.createBackup()
		m.moveAndSettle(a, "b")
		require.NoError(m.t, b.RemovePeer(m.ctx, "a"))
		a.crashAndRestore(backup)
		require.NoError(m.t, a.RemovePeer(m.ctx, "b"))
		m.waitUntilSettled()
		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
		require.Equal(m.t, "b", owners[0].cluster.name)
	})
}

func TestRestoreKeepsACopyThatIsNewerThanTheOwner(t *testing.T) {
	for name, movesOlderCopy := range map[string]bool{"stays": false, "moves-on": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				m.pairClusters(a, m.startCluster(&testCluster{name: "c"}))
				olderBackup := a.createBackup()
				m.moveAndSettle(a, "b")
				m.writeAndSnapshot(b)
				newerBackup := b.createBackup()
				m.purgeVolume(b)
				a.crashAndRestore(olderBackup)
				m.waitUntilSettled()
				if movesOlderCopy {
					m.moveAndSettle(a, "c")
				}
				b.crashAndRestore(newerBackup)
				m.waitUntilSettled()
				owners, renamed := m.listCopies()
				require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
				m.requireExactHistory(renamed[0], 2)
			})
		})
	}
}

func TestRestoreNamesTheNodeWhoseMissingDiskItWaitsFor(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.moveAndSettle(a, "b")
		moves, err := b.Registry.ListMoves(m.ctx, true)
		require.NoError(m.t, err)
		for _, node := range b.nodes.ListNodes() {
			entry, getErr := node.Store.GetEntry(moves[0].Root)
			_, dropErr := node.Store.DropIfStampAtMost([]blockstore.Entry{entry})
			require.NoError(m.t, errors.Join(getErr, dropErr, node.Store.EraseGarbage(m.ctx)))
		}
		b.hasStrays.Store(true) // Delays the merge, because a restart resets HasUnreadableDisk.
		b.crashAndRestore(backup)
		holder := b.nodes.GetNode("n1")
		holder.HasUnreadableDisk.Store(true)
		b.hasStrays.Store(false)
		time.Sleep(time.Minute)
		warning, err := b.DescribeRestoreWait(m.ctx)
		require.NoError(m.t, err)
		require.Contains(m.t, warning, `the nodes ["n1"] have such a disk`)

		holder.HasUnreadableDisk.Store(false)
		m.waitUntilSettled()
		warning, err = b.DescribeRestoreWait(m.ctx)
		require.NoError(m.t, err)
		require.Contains(m.t, warning, "could not recover 1 volumes")
	})
}

func TestRestoreDecidesOnAnAbsentRootOnlyWithoutStrays(t *testing.T) {
	for name, isRootReturned := range map[string]bool{"returned": true, "lost": false} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				backup := b.createBackup()
				m.moveAndSettle(a, "b")
				moves, err := b.Registry.ListMoves(m.ctx, true)
				require.NoError(m.t, err)
				rootPage, err := b.Pool.Get(m.ctx, moves[0].Root, pool.GetOptions{})
				require.NoError(m.t, err)
				for _, node := range b.nodes.ListNodes() {
					entry, getErr := node.Store.GetEntry(moves[0].Root)
					_, dropErr := node.Store.DropIfStampAtMost([]blockstore.Entry{entry})
					require.NoError(m.t, errors.Join(getErr, dropErr, node.Store.EraseGarbage(m.ctx)))
				}
				b.hasStrays.Store(true)
				b.crashAndRestore(backup)
				time.Sleep(time.Minute)
				if isRootReturned {
					_, err = b.Pool.Put(m.ctx, []block.Block{block.New(bytes.Clone(rootPage))}, pool.PutOptions{})
					require.NoError(m.t, err)
				}
				b.hasStrays.Store(false)
				m.waitUntilSettled()

				warning, err := b.DescribeRestoreWait(m.ctx)
				require.NoError(m.t, err)
				if isRootReturned {
					require.Empty(m.t, warning)
					m.requireExactHistory(m.getOnlyCopy(), 1)
				} else {
					require.Contains(m.t, warning, `["db"]`)
				}
			})
		})
	}
}

func TestPossibleDepartureCountsOnlyIfItsPeerIsReplaced(t *testing.T) {
	for name, isReplaced := range map[string]bool{"paired": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
				backup := a.createBackup()
				time.Sleep(time.Second)
				a.crashNodes()
				known, err := registry.OpenKnownPeers(catalog.CacheFile{FS: a.disks["n2"], Path: knownPeersPath}, a.Logger)
				departure := registry.Move{Proposal: registry.Proposal{ID: 7, Name: volumeName}, Peer: "b", ImportedAt: a.readTime()}
				require.NoError(m.t, errors.Join(err, known.AddPossibleDepartures(backup, 1<<40, []registry.Move{departure})))
				a.restoreCatalog(backup)
				if isReplaced {
					replacement := m.startCluster(&testCluster{name: "b"})
					a.startNodes()
					m.pairClusters(a, replacement)
				} else {
					a.startNodes()
				}
				m.waitUntilSettled()
				require.Equal(m.t, isReplaced, m.getOnlyCopy().record.Name != volumeName)
			})
		})
	}
}

func TestAuditedDepartureCountsWithoutItsPeerInTheBackup(t *testing.T) {
	for name, test := range map[string]struct {
		peer, unpairedPeer string
		state              registry.State
		isRenamed          bool
	}{
		"unknown peer, unpaired":      {"", "b", registry.Completed, true},
		"unknown peer, paired":        {"", "", registry.Completed, false},
		"later peer":                  {"c", "", registry.Completed, true},
		"later peer, unknown outcome": {"c", "", "", false},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				backup := a.createBackup()
				time.Sleep(time.Second)
				a.crashNodes()
				b.crashNodes()
				known, err := registry.OpenKnownPeers(catalog.CacheFile{FS: a.disks["n2"], Path: knownPeersPath}, a.Logger)
				departure := registry.Move{Proposal: registry.Proposal{ID: 7, Name: volumeName}, Peer: test.peer, State: test.state, ImportedAt: a.readTime()}
				require.NoError(m.t, errors.Join(err, known.AddPossibleDepartures(backup, 1<<40, []registry.Move{departure})))
				a.restoreCatalog(backup)
				a.startNodes()
				if test.unpairedPeer != "" {
					require.NoError(m.t, a.RemovePeer(m.ctx, test.unpairedPeer))
				}
				b.startNodes()
				m.waitUntilSettled()
				require.Equal(m.t, test.isRenamed, m.getOnlyCopy().record.Name != volumeName)
			})
		})
	}
}
