package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestLostRangeLastsUntilNodesReachTheRestoredCatalog(t *testing.T) {
	runWithPair(t, false, func(_ *volumeModel, a, _ *testCluster) {
		f, backup := a.fleet, a.createBackup()
		a.crashNodes()
		a.restoreCatalog(backup)
		time.Sleep(time.Minute)
		beforeRejoin := a.readTime()
		time.Sleep(time.Minute)
		a.startNodes()
		time.Sleep(time.Minute)
		afterRejoin := a.readTime()
		f.waitUntilSettled()
		a.crashNodes()
		time.Sleep(time.Minute)
		a.startNodes()
		f.waitUntilSettled()

		_, err := a.Volumes.Restore(f.ctx, volume.RestoreRequest{Name: volumeName, To: volume.Instant{Time: beforeRejoin}})
		require.ErrorIs(f.t, err, volume.ErrTimeOutOfRange)
		_, err = a.Volumes.Restore(f.ctx, volume.RestoreRequest{Name: volumeName, To: volume.Instant{Time: afterRejoin}})
		require.NoError(f.t, err)
	})
}

func TestLostRangeHasNoTimeout(t *testing.T) {
	for name, downNodes := range map[string][]id.Node{"one node": {"x0"}, "log quorum": {"x0", "x1", "x2"}} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
				m.ctx = m.t.Context()
				checkInstant := func(index int) error {
					_, err := a.Volumes.Map(m.ctx, volumeName, 0, volume.Instant{Time: m.instants[index]})
					return err
				}
				backup := a.createBackup()
				for _, name := range downNodes {
					a.nodes.Members.SetNode(membership.Node{Name: name})
				}
				a.crashAndRestore(backup)
				time.Sleep(15 * time.Minute)
				m.recordInstant()
				require.ErrorIs(m.t, checkInstant(2), volume.ErrTimeOutOfRange)
				health, err := a.Volumes.GetHealth(m.ctx)
				require.NoError(m.t, err)
				require.Len(m.t, health.UnfinishedRestores, 1)

				_, err = a.Recovery.ClaimVolumes(m.ctx, nil) // The nodes that are down may have handover records.
				require.NoError(m.t, err)
				m.writeBlock(a)
				for _, name := range downNodes {
					a.nodes.Members.SetState(name, membership.Destroyed)
				}
				time.Sleep(time.Minute)
				m.recordInstant()
				require.ErrorIs(m.t, checkInstant(2), volume.ErrTimeOutOfRange)
				require.Equal(m.t, name == "log quorum", checkInstant(3) != nil, "the instant after an attach is refused")
				require.NoError(m.t, checkInstant(4))
			})
		})
	}
}

func TestMembersThatReachARestoredCatalogAcknowledgeNoOldWriter(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		backup := a.createBackup()
		m.writeBlock(a)
		attachment, err := a.Volumes.Attach(m.ctx, volume.AttachRequest{Name: volumeName})
		require.NoError(m.t, err)
		backend := a.exporter.GetBackend(attachment.ID)
		a.database.SetUnavailable(true)
		a.restoreCatalog(backup)
		time.Sleep(time.Millisecond)

		acknowledgements := make(chan struct{}, 1)
		backend.StartWrite(nil, 0, make([]byte, block.Size), func(err error) {
			if err == nil {
				acknowledgements <- struct{}{}
			}
		})
		backend.Dispatch()
		time.Sleep(time.Minute)
		a.database.SetUnavailable(false)
		require.Empty(m.t, acknowledgements)
	})
}
