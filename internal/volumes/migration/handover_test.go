package migration

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// moveUntil starts a move to b, and returns just before a transition.
func (m *volumeModel) moveUntil(source *testCluster, next transition) {
	m.gate.closeAt(next)
	ctx, interruptCommand := context.WithCancel(m.ctx)
	defer interruptCommand()
	service := source.Service
	go func() { _ = moveVolume(ctx, service, "b") }() // The test observes the move itself.
	m.waitUntil("the move reaches the transition", m.gate.hasSuspendedMoves)
}

func (c *testCluster) getVolume() catalog.Volume {
	record, err := c.Catalog.GetVolumeByName(c.fleet.ctx, volumeName)
	require.NoError(c.fleet.t, err)
	return record
}

func TestEachCutOverAndAbortRaisesTheEpochOfOneLineage(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		lineage, backup := a.getVolume().GetLineage(), a.createBackup()
		requireEpoch := func(c *testCluster, expected id.OwnershipEpoch) {
			m.t.Helper()
			m.waitUntilSettled()
			require.Equal(m.t, []any{lineage, expected}, []any{c.getVolume().GetLineage(), c.getVolume().OwnershipEpoch})
		}
		m.moveUntil(a, transition{registry.Incoming, registry.Hydrating, true})
		conflicting := m.createVolume(b)
		m.gate.open()
		requireEpoch(a, 2)
		conflicting.purgeVolume(b)
		a.crashAndRestore(backup)
		requireEpoch(a, 2)
		m.moveAndSettle(a, "b")
		requireEpoch(b, 3)
		m.moveAndSettle(b, "a")
		requireEpoch(a, 4)
	})
}

func TestUndecidedDepartureToAnUnpairedPeerNeedsAClaim(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		_, err := a.Volumes.Create(m.ctx, volume.CreateRequest{Name: "local", SizeBytes: 1 << 20})
		require.NoError(m.t, err)
		backup := a.createBackup()
		m.moveUntil(a, transition{registry.Outgoing, registry.Hydrating, true})
		a.crashNodes()
		b.crashNodes()
		m.gate.open()
		restoreWithoutPeer := func() {
			a.restoreCatalog(backup)
			a.startNodes()
			require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
		}
		for range 2 {
			restoreWithoutPeer()
			require.Contains(m.t, a.requireUnconfirmed(volumeName), `1 volumes are unconfirmed, including ["db"]`)
			_, err = a.Volumes.Attach(m.ctx, volume.AttachRequest{Name: "local"})
			require.NoError(m.t, err)
			a.crashNodes()
		}
		a.startNodes()
		_, err = a.Recovery.ClaimVolumes(m.ctx, []string{volumeName})
		require.NoError(m.t, err)
		require.Empty(m.t, a.describeRecovery())
		claimedEpoch := a.getVolume().OwnershipEpoch
		require.Greater(m.t, claimedEpoch, id.OwnershipEpoch(1), "a claim must exceed the offered epoch")
		m.requireExactHistory(volumeCopy{a, a.getVolume()}, 1)

		a.crashNodes()
		restoreWithoutPeer()
		m.waitUntil("the recorded claim confirms the volume", func() bool { return a.describeRecovery() == "" })
		require.Equal(m.t, claimedEpoch, a.getVolume().OwnershipEpoch)
		m.requireExactHistory(volumeCopy{a, a.getVolume()}, 1)
	})
}

func TestRestoreWaitsForTheRecordsOfEveryNode(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
		backup := a.createBackup()
		m.pairClusters(a, b)
		m.moveAndSettle(a, "b")
		a.crashNodes()
		lastDisk := a.disks["n2"]
		delete(a.disks, "n2")
		a.nodes.Members.UpdateNode("n2", func(node *membership.Node) { node.Up = false })
		a.deleteRecordFiles()
		a.restoreCatalog(backup)
		a.startNodes()
		time.Sleep(time.Minute)
		require.Equal(m.t, catalog.UnconfirmedMove, a.getVolume().Leaving)
		status, err := a.GetRecoveryStatus(m.ctx)
		require.NoError(m.t, err)
		require.True(m.t, status.IsProblem)
		require.Contains(m.t, status.Description, `the nodes ["n2"]`)

		a.nodes.StartNode("n2", lastDisk)
		require.Contains(m.t, a.requireUnconfirmed(volumeName), `the clusters ["b"]`)
		_, err = a.Recovery.ClaimVolumes(m.ctx, []string{volumeName})
		require.ErrorContains(m.t, err, `has moved to cluster "b"`)
		claimedNames, err := a.Recovery.ClaimVolumes(m.ctx, nil)
		require.NoError(m.t, err)
		require.Empty(m.t, claimedNames)
	})
}

func TestClaimReplacesTheAnswerOfASilentPeer(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := a.createBackup()
		b.crashNodes()
		a.crashNodes()
		a.restoreCatalog(backup)
		time.Sleep(time.Second)
		a.startNodes()
		a.requireUnconfirmed(volumeName)
		_, err := a.Recovery.ClaimVolumes(m.ctx, nil)
		require.NoError(m.t, err)
		m.writeAndSnapshot(a)
		b.startNodes()
		m.waitUntilSettled()
		m.moveAndSettle(a, "b")
		m.requireExactHistory(m.getOnlyCopy(), 2)
	})
}

func TestNoVolumeIsOfferedOrImportedBeforeThreeNodesHaveItsRecord(t *testing.T) {
	for index, side := range []string{"source", "destination"} {
		t.Run(side, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				disk := m.clusters[index].nodes.GetNode("n1").Disk
				require.NoError(m.t, disk.MkdirAll(recordDirectory, 0o700))
				obstacle, err := disk.Create(recordDirectory+"/handovers", "") // The node cannot create its directory.
				require.NoError(m.t, err)
				require.NoError(m.t, obstacle.Close())
				result := make(chan error, 1)
				go func() { result <- moveVolume(m.ctx, a.Service, "b") }()
				time.Sleep(time.Minute)
				_, err = b.Catalog.GetVolumeByName(m.ctx, volumeName)
				require.ErrorIs(m.t, err, catalog.ErrNotFound)

				require.NoError(m.t, disk.Remove(recordDirectory+"/handovers"))
				require.NoError(m.t, <-result)
				m.requireExactHistory(m.getOnlyCopy(), 1)
			})
		})
	}
}

func TestDestroyedPeerCostsARestoredClusterNoCutOver(t *testing.T) {
	t.Run("departure", func(t *testing.T) {
		runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
			backup := a.createBackup()
			m.writeAndSnapshot(a)
			require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
			time.Sleep(time.Second) // The source records the outcome after the command has returned.
			b.crashNodes()
			a.crashAndRestore(backup)
			require.NoError(m.t, a.Pairing.AbandonMoves(m.ctx, "b"))
			require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
			m.clusters = m.clusters[:1]
			m.waitUntilSettled()
			m.collectGarbage()
			owners, renamed := m.listCopies()
			require.Equal(m.t, []int{0, 2}, []int{len(owners), len(renamed)})
			if renamed[0].record.PublishedTime < renamed[1].record.PublishedTime {
				renamed[0] = renamed[1]
			}
			m.requireExactHistory(renamed[0], 2)
		})
	})
	t.Run("arrival that is warming in the backup", func(t *testing.T) {
		runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
			m.moveUntil(a, transition{registry.Incoming, registry.Hydrating, true})
			backup := b.createBackup()
			m.gate.open()
			m.waitUntilSettled()
			a.crashNodes()
			b.crashAndRestore(backup)
			require.NoError(m.t, b.Pairing.AbandonMoves(m.ctx, "a"))
			require.NoError(m.t, b.Pairing.RemovePeer(m.ctx, "a"))
			m.waitUntilSettled()
			m.requireExactHistory(volumeCopy{b, b.getVolume()}, 1)
		})
	})
}

func TestWordOfAPeerRemovesNoRestoredVolume(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup, forged := a.createBackup(), newDetachedCopy(a.getVolume(), 1, "forged")
		forged.Lineage, forged.OwnershipEpoch, forged.ImportedTime = a.getVolume().GetLineage(), 9, a.readTime().Add(time.Hour)
		_, err := b.Catalog.CreateVolume(m.ctx, forged)
		require.NoError(m.t, err)
		_, err = b.Registry.UpdateMove(m.ctx, 1, func(move *registry.Move) error {
			*move = b.driver.destination.newIncomingMove("a", registry.Proposal{Name: volumeName, SourceVolume: a.getVolume().ID})
			move.State, move.ImportedAt, move.Root, move.Lineage, move.Epoch = registry.Completed, b.readTime(), forged.Root, forged.Lineage, 1
			return nil
		})
		require.NoError(m.t, err)
		for range 2 {
			a.crashAndRestore(backup)
			m.waitUntilSettled()
			m.requireExactHistory(m.getOnlyCopy(), 1)
		}
	})
}

func TestRestoreKeepsTheCopyOfAMoveWithThePairingsCredential(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		backup := a.createBackup()
		moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: "b", KeepsCopy: true})
		require.NoError(m.t, err)
		_, err = a.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
		require.NoError(m.t, err)
		m.waitUntilSettled()
		a.crashAndRestore(backup)
		m.waitUntilSettled()
		owners, renamed := m.listCopies()
		require.Equal(m.t, []int{1, 1}, []int{len(owners), len(renamed)})
		m.requireExactHistory(renamed[0], 1)
	})
}

func TestDestinationWithoutRecordsRefusesNoVolumeThatItHasPassedOn(t *testing.T) {
	runWithThreeClusters(t, func(r *scenarioRun) {
		a, b := r.getCluster('a'), r.getCluster('b')
		suspendRemoval := func(ctx context.Context, writes []catalog.Write) {
			if slices.ContainsFunc(writes, func(write catalog.Write) bool { return write.Value == nil && strings.HasPrefix(write.Key, "volume/") }) {
				<-ctx.Done()
			}
		}
		for _, node := range a.nodes.ListNodes() { // Cluster a does not apply the outcome.
			node.CatalogStore.SetBeforeCommit(suspendRemoval)
		}
		ctx, interruptCommand := context.WithTimeout(r.ctx, 10*time.Second)
		defer interruptCommand()
		require.Error(r.t, moveVolume(ctx, a.Service, "b"))
		require.NoError(r.t, moveVolume(r.ctx, b.Service, "c"))
		r.losingCluster = "b"
		r.restoreGroups("b")
		owners, _ := r.listCopies()
		require.Len(r.t, owners, 1)
		require.Equal(r.t, "c", owners[0].cluster.name)
	})
}

func TestVolumeWithTheNameOfAKeptCopyBlocksNoRelease(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: "b", KeepsCopy: true})
		require.NoError(m.t, err)
		_, err = a.Volumes.Create(m.ctx, volume.CreateRequest{Name: formatRecoveredName(volumeName, moves[0].ID), SizeBytes: 1 << 20})
		require.NoError(m.t, err)
		_, err = a.Commands.Commit(m.ctx, []id.Move{moves[0].ID})
		require.NoError(m.t, err)
		m.waitUntilSettled()
		_, renamed := m.listCopies()
		require.Len(m.t, renamed, 1)
		m.requireExactHistory(renamed[0], 1)
	})
}
