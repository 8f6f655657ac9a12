package migration

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/volumes/migration/ownership"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// requireUnconfirmed waits a minute, and returns the warning of the status.
func (c *testCluster) requireUnconfirmed(name string) string {
	f := c.fleet
	f.t.Helper()
	time.Sleep(time.Minute)
	_, err := c.Volumes.Attach(f.ctx, volume.AttachRequest{Name: name})
	require.ErrorIs(f.t, err, volume.ErrMoving)
	_, err = c.collector.Collect(f.ctx, "")
	require.ErrorContains(f.t, err, catalog.ErrOwnershipUnconfirmed.Error())
	warning := c.describeRecovery()
	return warning
}

func TestBackupOfAnEarlierReleaseConfirmsNoVolumeWithoutAClaim(t *testing.T) {
	for name, isPeerReplaced := range map[string]bool{"peer is unknown": false, "peer is replaced": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				a, b := f.startCluster(&testCluster{name: "a", clusterVersion: version.Cluster2}), f.startCluster(&testCluster{name: "b"})
				model := f.createVolume(a)
				_, err := a.Volumes.Create(f.ctx, volume.CreateRequest{Name: "local", SizeBytes: 1 << 20})
				require.NoError(t, err)
				if isPeerReplaced {
					f.pairClusters(a, b)
				}
				backup := a.createBackup()
				_, err = a.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))
				require.NoError(t, err)
				f.pairClusters(a, b)
				model.moveAndSettle(a, "b")
				require.NoError(t, b.Pairing.RemovePeer(f.ctx, "a"))
				a.crashNodes()
				a.deleteRecordFiles() // An earlier release may write none.
				a.restoreCatalog(backup)
				a.startNodes()
				if isPeerReplaced {
					f.pairClusters(a, f.startCluster(&testCluster{name: "b"}))
				}
				require.Contains(t, a.requireUnconfirmed(volumeName), "varve cluster claim")

				_, err = a.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))
				require.NoError(t, err)
				a.crashAndRestore(a.createBackup()) // A backup of unconfirmed volumes proves nothing either.
				a.requireUnconfirmed("local")
				_, err = a.Recovery.ClaimVolumes(f.ctx, []string{"local", "absent"})
				require.ErrorIs(t, err, volume.ErrNotFound)
				claimedNames, err := a.Recovery.ClaimVolumes(f.ctx, []string{"local"})
				require.NoError(t, err)
				require.Equal(t, []string{"local"}, claimedNames)
				_, err = a.Volumes.Attach(f.ctx, volume.AttachRequest{Name: "local"})
				require.NoError(t, err)
				a.requireUnconfirmed(volumeName)

				claimedNames, err = a.Recovery.ClaimVolumes(f.ctx, nil)
				require.NoError(t, err)
				require.Equal(t, []string{volumeName}, claimedNames)
				f.waitUntilSettled()
				f.collectGarbage()
			})
		})
	}
}

func TestPairingBeforeTheClaimRecoversTheMovesWithThatPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b", clusterVersion: version.Cluster2})
		_, err := b.Volumes.Create(f.ctx, volume.CreateRequest{Name: "local", SizeBytes: 1 << 20})
		require.NoError(t, err)
		model, backup := f.createVolume(a), b.createBackup()
		_, err = b.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))
		require.NoError(t, err)
		f.pairClusters(a, b)
		model.writeAndSnapshot(a)
		model.moveAndSettle(a, "b")
		b.crashNodes()
		b.deleteRecordFiles()
		b.restoreCatalog(backup)
		b.startNodes()
		b.requireUnconfirmed("local")

		f.pairClusters(a, b)
		time.Sleep(time.Minute)
		claimedNames, err := b.Recovery.ClaimVolumes(f.ctx, nil)
		require.NoError(t, err)
		require.ElementsMatch(t, []string{"local", volumeName}, claimedNames)
		f.collectGarbage()
		model.requireExactHistory(model.getOnlyCopy(), 1)
	})
}

// claimFalsely restores a, whose volume has moved since, without any trace of that move.
func (m *volumeModel) claimFalsely(a *testCluster, backup catalog.Backup, peer *testCluster) {
	require.NoError(m.t, peer.Pairing.RemovePeer(m.ctx, a.name))
	a.crashNodes()
	a.deleteRecordFiles()
	a.restoreCatalog(backup)
	a.startNodes()
	_, err := a.Recovery.ClaimVolumes(m.ctx, []string{volumeName})
	require.NoError(m.t, err)
}

func TestFalseClaimFencesTheOwnerAtTheFirstContact(t *testing.T) {
	for name, hasMovedOn := range map[string]bool{"at the peer": false, "behind the peer": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				backup, owner := a.createBackup(), b
				m.moveAndSettle(a, b.name)
				if hasMovedOn {
					owner = m.startCluster(&testCluster{name: "c"})
					m.pairClusters(b, owner)
					m.moveAndSettle(b, owner.name)
				}
				ownerBackup := owner.createBackup()
				m.claimFalsely(a, backup, b)
				m.writeBlock(owner)
				writer := owner.attachVolume(volumeName)
				m.pairClusters(a, b)
				superseded := owner.waitUntilSuperseded()
				time.Sleep(time.Second)
				require.Error(m.t, blockio.Read(m.ctx, writer, 0, make([]byte, block.Size)))
				late, err := m.readWriteNumber(volumeCopy{owner, superseded}, volume.Instant{})
				require.NoError(m.t, err)
				require.Equal(m.t, 2, late)

				// Both clusters remember the claim, and it does not fence the claimed volume after a move.
				m.waitUntilSettled()
				owner.crashAndRestore(ownerBackup)
				a.crashAndRestore(backup)
				m.waitUntilSettled()
				m.requireOwner(a, 1)
				m.moveAndSettle(a, b.name)
				a.crashNodes()
				a.startNodes()
				time.Sleep(10 * time.Second)
				m.requireOwner(b, 1)
			})
		})
	}
}

func TestPromotionOverrulesAFalseClaim(t *testing.T) {
	for name, hasMoved := range map[string]bool{"of its source": false, "of an earlier owner": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				backup, source, target := a.createBackup(), a, b
				if hasMoved {
					source, target = b, m.startCluster(&testCluster{name: "c"})
					m.pairClusters(source, target)
					m.moveAndSettle(a, b.name)
				}
				m.createStandby(source, target)
				target.promoteStandby(false)
				time.Sleep(time.Minute)
				require.NoError(m.t, target.Standbys.Delete(m.ctx, volumeName))
				m.claimFalsely(a, backup, b)
				m.pairClusters(a, b)
				a.waitUntilSuperseded()
				m.requireOwner(target, 1)

				time.Sleep(3 * claimRepetitionInterval)
				for _, c := range m.clusters {
					claims, err := c.claimLog.listClaims(m.ctx, false)
					require.NoError(m.t, err)
					require.LessOrEqual(m.t, len(claims), 2, "cluster %s", c.name)
				}
			})
		})
	}
}

func TestPeerCannotClaimAVolumeThatHasNeverMoved(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		record, err := a.Catalog.GetVolumeByName(m.ctx, volumeName)
		require.NoError(m.t, err)
		claim := ownership.Claim{Cluster: b.name, Name: volumeName, Lineage: record.GetLineage(), Epoch: ownership.GetClaimEpoch(b.readTime())}
		_, err = callPeer[struct{}](m.ctx, b.core, a.name, claimMethod, []ownership.Claim{claim})
		require.NoError(m.t, err)
		m.requireOwner(a, 1)
		claims, err := a.claimLog.listClaims(m.ctx, false)
		require.NoError(m.t, err)
		require.Empty(m.t, claims)
	})
}
