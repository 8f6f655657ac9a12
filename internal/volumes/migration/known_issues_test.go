package migration

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/testenv"
)

func (m *volumeModel) checkOneOwner() error {
	if owners, _ := m.listCopies(); len(owners) > 1 {
		return fmt.Errorf("volume %q has %d owners", volumeName, len(owners))
	}
	return nil
}

func TestKnownIssueRestoreWithoutAnyRecordOfAPeerGivesTwoOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"})
		model := f.createVolume(a)
		backup := a.createBackup()
		f.pairClusters(a, b)
		model.moveAndSettle(a, "b")
		a.crashNodes()
		for _, disk := range a.disks {
			require.NoError(t, disk.RemoveAll("/membership")) // Release 0.1.0 writes no such records.
		}
		a.restoreCatalog(backup)
		a.startNodes()
		f.waitUntilSettled()
		testenv.ExpectFailure(t, model.checkOneOwner())
	})
}

func TestKnownIssueUnrecordedDepartureToAReplacedPeerGivesTwoOwners(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := a.createBackup()
		m.moveAndSettle(a, "b")
		require.NoError(m.t, b.RemovePeer(m.ctx, "a"))
		a.crashNodes()
		for _, disk := range a.disks {
			require.NoError(m.t, disk.RemoveAll("/membership/moves")) // Release 0.2.0 writes no such records.
		}
		a.restoreCatalog(backup)
		a.startNodes()
		m.pairClusters(a, m.startCluster(&testCluster{name: "b"}))
		m.waitUntilSettled()
		testenv.ExpectFailure(m.t, m.checkOneOwner())
	})
}
