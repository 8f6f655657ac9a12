package migration

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func writesCollection(writes []catalog.Write, collection string) bool {
	return slices.ContainsFunc(writes, func(write catalog.Write) bool { return strings.HasPrefix(write.Key, collection+"/") })
}

// interruptPromotion returns once source has superseded its volume, and the standby in target has its last write.
func (m *volumeModel) interruptPromotion(source, target *testCluster) catalog.Volume {
	ctx, cancel := context.WithCancel(m.ctx)
	source.database.SetBeforeCommit(func(_ context.Context, writes []catalog.Write) {
		if writesCollection(writes, "standby-event") {
			time.AfterFunc(time.Millisecond, cancel)
		}
	})
	_, err := target.Standbys.Promote(ctx, standby.PromoteRequest{Names: []string{volumeName}})
	require.ErrorIs(m.t, err, context.Canceled)
	superseded := source.waitUntilSuperseded()
	m.waitForStandby(target)
	return superseded
}

func TestInterruptedPromotionIgnoresChangesOfTheSupersededVolume(t *testing.T) {
	for name, change := range map[string]func(*volumeModel, *testCluster, catalog.Volume, catalog.Backup){
		"catalog restore": func(m *volumeModel, a *testCluster, _ catalog.Volume, backup catalog.Backup) {
			a.crashAndRestore(backup)
			m.waitUntilSettled()
		},
		"rollback": func(m *volumeModel, a *testCluster, superseded catalog.Volume, _ catalog.Backup) {
			_, err := a.Volumes.Restore(m.ctx, volume.RestoreRequest{Name: superseded.Name, To: volume.Instant{Time: m.instants[1]}})
			require.NoError(m.t, err)
		},
		"write": func(m *volumeModel, a *testCluster, superseded catalog.Volume, _ catalog.Backup) {
			m.writeNumber(a, superseded.Name, 99)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				m.createStandby(a, b)
				backup := a.createBackup()
				m.writeBlock(a)
				_, err := a.Volumes.CreateSnapshot(m.ctx, volumeName, "published", volume.Instant{})
				require.NoError(m.t, err)
				change(m, a, m.interruptPromotion(a, b), backup)
				time.Sleep(time.Minute)
				b.promoteStandby(false)
				m.requireOwner(b, 2)
			})
		})
	}
}

func TestEndOfARestoreKeepsTheGrantOfAPromotionInProgress(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		m.interruptPromotion(a, b)
		require.NoError(m.t, a.Recovery.reconcileFeeds(m.ctx))
		time.Sleep(time.Second)
		m.waitForStandby(b)
	})
}

func TestDelayedOfferOfAnAbortedSwitchOverLeavesTheStandbyUnchanged(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		moves, err := a.Commands.Prepare(m.ctx, PrepareRequest{Names: []string{volumeName}, Peer: b.name})
		require.NoError(m.t, err)
		warming, err := b.Registry.GetMove(m.ctx, moves[0].ID)
		require.NoError(m.t, err)
		sealed, err := a.Catalog.GetVolumeByName(m.ctx, volumeName)
		require.NoError(m.t, err)
		require.NoError(m.t, a.Commands.Abort(m.ctx, volumeName))
		m.waitUntilSettled()
		m.writeBlock(a)
		m.waitForStandby(b)

		_ = b.Pairing.destination.importVolume(m.ctx, warming, offer{Move: warming.ID, State: registry.Leaving, Volume: &sealed, IsSwitchOver: true})
		m.requireStandby(a, b)
		m.requireOwner(a, 2)
	})
}

func TestPromotionFencesAVolumeThatARestoreHasLeftUnderAnotherName(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		record, err := a.Catalog.GetVolumeByName(m.ctx, volumeName)
		require.NoError(m.t, err)
		_, err = a.Catalog.UpdateVolume(m.ctx, record, func(current *catalog.Volume) error {
			current.Lineage, current.Name = current.GetLineage(), formatRecoveredName(volumeName, id.Move(current.ID))
			return nil
		})
		require.NoError(m.t, err)
		b.promoteStandby(false)
		a.waitUntilSuperseded()
	})
}

func TestFenceWithoutAGrantIsRecordedBeforeItIsConfirmed(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		backup := a.createBackup()
		var hasCrashed atomic.Bool
		a.database.SetBeforeCommit(func(ctx context.Context, writes []catalog.Write) {
			if !writesCollection(writes, "standby-event") && a.isSuperseded() && !hasCrashed.Load() {
				<-ctx.Done()
			}
		})
		ctx, cancel := context.WithTimeout(m.ctx, time.Second)
		defer cancel()
		_, err := b.Standbys.Promote(ctx, standby.PromoteRequest{Names: []string{volumeName}})
		require.ErrorIs(m.t, err, standby.ErrSourceNotFenced)
		a.crashNodes()
		hasCrashed.Store(true)
		a.startNodes()
		require.NoError(m.t, a.Standbys.StopFeed(m.ctx, volumeName))
		b.promoteStandby(false)

		b.crashNodes()
		a.crashAndRestore(backup)
		require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, b.name))
		a.waitUntilSuperseded()
	})
}

func (c *testCluster) isSuperseded() bool {
	_, err := c.Catalog.GetVolumeByName(c.fleet.ctx, volumeName)
	return err != nil
}
