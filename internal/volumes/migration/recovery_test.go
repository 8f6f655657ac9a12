package migration

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

func (m *volumeModel) moveAndSettle(source *testCluster, destination string) {
	require.NoError(m.t, moveVolume(m.ctx, source.Service, destination))
	m.waitUntilSettled()
}

func TestRestoreRecoversAnArrivalFromAnUnpairedSource(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.moveAndSettle(a, "b")
		a.crashNodes()
		b.crashAndRestore(backup)
		require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
		a.startNodes()
		m.waitUntilSettled()
		m.collectGarbage()
		require.Equal(m.t, volumeName, m.getOnlyCopy().record.Name)
		m.requireExactHistory(m.getOnlyCopy(), 1)
	})
}

func TestRestoreRenamesAVolumeThatMovedToAFormerPeer(t *testing.T) {
	for name, test := range map[string]struct {
		move       func(*volumeModel, *testCluster, string)
		isReplaced bool
	}{
		"unpaired":                          {(*volumeModel).moveAndSettle, false},
		"replaced":                          {(*volumeModel).moveAndSettle, true},
		"replaced, without a peer identity": {(*volumeModel).moveWithoutPeerIdentity, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				backup := a.createBackup()
				test.move(m, a, "b")
				require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
				if a.crashAndRestore(backup); test.isReplaced {
					m.pairClusters(a, m.startCluster(&testCluster{name: "b"}))
				} else {
					require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
				}
				m.waitUntilSettled()
				owners, renamed := m.listCopies()
				require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
				require.Same(m.t, b, owners[0].cluster)
				m.requireExactHistory(renamed[0], 1)
			})
		})
	}
}

func TestOlderCopyNeverReplacesAPurgedOwner(t *testing.T) {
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
					moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{m.getOnlyCopy().record.Name}, Peer: "c"})
					require.NoError(m.t, err)
					_, err = a.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
					require.NoError(m.t, err)
				}
				b.crashAndRestore(newerBackup)
				m.waitUntilSettled()
				owners, renamed := m.listCopies()
				require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
				m.requireExactHistory(owners[0], 2)
				m.requireExactHistory(renamed[0], 1)
			})
		})
	}
}

func TestRestoreKeepsACopyWithWritesThatTheOwnerLacks(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		olderBackup := a.createBackup()
		m.writeAndSnapshot(a)
		newerBackup := a.createBackup()
		a.crashAndRestore(olderBackup)
		m.waitUntilSettled()
		m.moveAndSettle(a, "b")
		a.crashAndRestore(newerBackup)
		m.waitUntilSettled()
		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
		require.Same(m.t, b, owners[0].cluster)
		m.requireExactHistory(renamed[0], 2)
	})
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
		warning := b.describeRecovery()
		require.Contains(m.t, warning, `the nodes ["n1"] have such a disk`)

		holder.HasUnreadableDisk.Store(false)
		m.waitUntilSettled()
		warning = b.describeRecovery()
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

				warning := b.describeRecovery()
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
