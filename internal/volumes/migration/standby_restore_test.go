package migration

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// createStandby returns once the standby has every write so far.
func (m *volumeModel) createStandby(source, target *testCluster) {
	m.t.Helper()
	require.NoError(m.t, source.Standbys.Create(m.ctx, volumeName, target.name))
	m.waitForStandby(target)
}

func (m *volumeModel) waitForStandby(c *testCluster) {
	m.t.Helper()
	now := c.readTime()
	m.waitUntil("the standby has the present", func() bool {
		infos := c.listStandbys()
		return len(infos) == 1 && infos[0].State == standby.Following && infos[0].Watermark > now && infos[0].StandbyCluster == c.name
	})
}

func (c *testCluster) listStandbys() []standby.Info {
	infos, err := c.Standbys.List(c.fleet.ctx, "")
	require.NoError(c.fleet.t, err)
	return infos
}

func (c *testCluster) promoteStandby(isSourceStopped bool) {
	c.fleet.t.Helper()
	_, err := c.Standbys.Promote(c.fleet.ctx, standby.PromoteRequest{Names: []string{volumeName}, IsSourceStopped: isSourceStopped})
	require.NoError(c.fleet.t, err)
}

// requireOwner requires that only c has the volume under its name, with the writes through lastWriteNumber at their instants.
func (m *volumeModel) requireOwner(c *testCluster, lastWriteNumber int) {
	m.t.Helper()
	for _, other := range m.clusters {
		if _, err := other.Catalog.GetVolumeByName(m.ctx, volumeName); other != c {
			require.ErrorIs(m.t, err, catalog.ErrNotFound, "cluster %s", other.name)
		}
	}
	owner := volumeCopy{cluster: c, record: catalog.Volume{Name: volumeName}}
	actual, err := m.readWriteNumber(owner, volume.Instant{})
	require.NoError(m.t, err)
	require.Equal(m.t, lastWriteNumber, actual)
	for expected, instant := range m.instants[:lastWriteNumber+1] {
		actual, err := m.readWriteNumber(owner, volume.Instant{Time: instant})
		require.NoError(m.t, err, "instant of write %d", expected)
		require.Equal(m.t, expected, actual)
	}
}

// waitUntilSuperseded returns the only volume of c.
func (c *testCluster) waitUntilSuperseded() (superseded catalog.Volume) {
	c.fleet.t.Helper()
	c.fleet.waitUntil("cluster "+c.name+" has superseded its volume", func() bool {
		volumes, err := c.Catalog.ListVolumes(c.fleet.ctx)
		require.NoError(c.fleet.t, err)
		require.Len(c.fleet.t, volumes, 1)
		superseded = volumes[0]
		return superseded.Name == volume.FormatSupersededName(volumeName, superseded.ID) && superseded.Hold && superseded.Attachment == nil && superseded.Leaving == 0
	})
	return superseded
}

func TestRestoreRecoversAPromotedVolumeAndFencesItsSource(t *testing.T) {
	for name, hasStandbyInBackup := range map[string]bool{"standby in the backup": true, "standby after the backup": false} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
				if hasStandbyInBackup {
					m.createStandby(a, b)
				}
				backup := b.createBackup()
				m.writeBlock(a)
				m.createStandby(a, b)
				a.crashNodes()
				b.promoteStandby(true)
				m.writeBlock(b)
				for range 2 {
					m.purgeVolume(b)
					_, err := b.collector.Collect(m.ctx, "")
					require.NoError(m.t, err)
					b.crashAndRestore(backup)
					a.startNodes()
					a.disks = nil
					m.waitUntilSettled()
					a.waitUntilSuperseded()
					m.requireOwner(b, 2)
					_, err = m.readWriteNumber(volumeCopy{b, catalog.Volume{Name: volumeName}}, volume.Instant{Time: m.instants[3]})
					require.ErrorIs(m.t, err, volume.ErrTimeOutOfRange)
					require.Empty(m.t, b.describeRecovery())
				}
			})
		})
	}
}

func TestRestoreReportsAPromotedVolumeWhoseBlocksAreGone(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.createStandby(a, b)
		b.promoteStandby(false)
		m.purgeVolume(b)
		require.NoError(m.t, b.Standbys.Delete(m.ctx, volumeName))
		_, err := b.Catalog.ReleaseBackups(m.ctx, b.readTime())
		require.NoError(m.t, err)
		m.collectGarbage()
		b.crashAndRestore(backup)
		m.waitUntilSettled()
		require.Contains(m.t, b.describeRecovery(), `could not recover 1 volumes`)
		require.Empty(m.t, b.listStandbys())
	})
}

func TestRestoredSourceRemembersItsFenceWithoutTheStandbyCluster(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := a.createBackup()
		m.createStandby(a, b)
		b.promoteStandby(false)
		b.crashNodes()
		a.crashAndRestore(backup)
		_, err := a.Recovery.ClaimVolumes(m.ctx, []string{volumeName})
		require.ErrorContains(m.t, err, `has moved to cluster "b"`)
		require.NoError(m.t, a.Pairing.RemovePeer(m.ctx, "b"))
		a.waitUntilSuperseded()
	})
}

func TestRestoredSourceGetsItsGrantBackAndCanBeFenced(t *testing.T) {
	for name, hasArrived := range map[string]bool{"volume in the backup": false, "volume arrived after the backup": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, false, func(m *volumeModel, source, target *testCluster) {
				if hasArrived {
					source, target = target, source
				}
				backup := source.createBackup()
				if hasArrived {
					m.moveAndSettle(target, source.name)
				}
				m.createStandby(source, target)
				source.crashAndRestore(backup)
				m.waitUntilSettled()
				m.waitForStandby(target)
				target.promoteStandby(false)
				source.waitUntilSuperseded()
			})
		})
	}
}

func TestRestoreReportsALostStandbyAndCopiesItAgain(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.createStandby(a, b)
		_, err := a.Volumes.Create(m.ctx, volume.CreateRequest{Name: "other", SizeBytes: 1})
		require.NoError(m.t, err)
		require.NoError(m.t, a.Standbys.Create(m.ctx, "other", b.name))
		require.NoError(m.t, b.Standbys.Delete(m.ctx, "other"))
		a.crashNodes()
		b.crashAndRestore(backup)
		time.Sleep(time.Minute)
		infos := b.listStandbys()
		require.Len(m.t, infos, 1)
		require.Contains(m.t, infos[0].Problem, "a catalog restore has lost its data")
		a.startNodes()
		m.waitForStandby(b)
		require.Empty(m.t, b.listStandbys()[0].Problem)
	})
}

func TestOnlyTheRecordsOfDeletedStandbysExpire(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		listEventIDs := func() (eventIDs []id.Move) {
			events, err := catalog.NewCollection[struct{ ID id.Move }](b.Catalog, "standby-event").List(m.ctx, "")
			require.NoError(m.t, err)
			for _, event := range events {
				eventIDs = append(eventIDs, event.Value.ID)
			}
			return eventIDs
		}
		m.createStandby(a, b)
		standbyIDs := listEventIDs()
		b.promoteStandby(false)
		allIDs := listEventIDs()
		require.Len(m.t, allIDs, 2)
		expired, err := b.expirer.selectExpiredMoves(m.ctx, allIDs)
		require.NoError(m.t, err)
		require.Empty(m.t, expired)
		require.NoError(m.t, b.Standbys.Delete(m.ctx, volumeName))
		expired, err = b.expirer.selectExpiredMoves(m.ctx, allIDs)
		require.NoError(m.t, err)
		require.Equal(m.t, standbyIDs, expired)
	})
}

func TestPromotedVolumeIsUnusableUntilThreeNodesHaveItsRecord(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		ctx, cancel := context.WithCancel(m.ctx)
		b.database.SetBeforeCommit(func(_ context.Context, writes []catalog.Write) {
			if writesCollection(writes, "standby-event") {
				b.database.SetBeforeCommit(func(context.Context, []catalog.Write) { cancel() })
			}
		})
		_, err := b.Standbys.Promote(ctx, standby.PromoteRequest{Names: []string{volumeName}})
		require.ErrorIs(m.t, err, context.Canceled)
		_, err = b.Volumes.Attach(m.ctx, volume.AttachRequest{Name: volumeName})
		require.ErrorContains(m.t, err, "have recorded its promotion")
		m.waitUntil("the follower completes the promotion", func() bool {
			_, err = b.Volumes.Attach(m.ctx, volume.AttachRequest{Name: volumeName})
			return err == nil
		})
	})
}

func TestRestoreReplacesARetiredStandbyByTheOneThatASwitchOverHasCreated(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.createStandby(a, b)
		b.promoteStandby(false)
		a.waitUntilSuperseded()
		m.writeBlock(b)
		require.NoError(m.t, b.Standbys.Create(m.ctx, volumeName, a.name))
		m.waitForStandby(a)
		backup := b.createBackup()
		m.moveAndSettle(b, a.name)
		m.writeBlock(a)
		b.crashAndRestore(backup)
		m.waitUntilSettled()
		m.waitForStandby(b)
		m.collectGarbage()
		for writeNumber := range 4 {
			m.cloneStandby(b, writeNumber)
		}
	})
}

func TestInterruptedPromotionCompletesAfterARestoreOfItsSource(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		backup := b.createBackup()
		m.createStandby(a, b)
		m.moveAndSettle(a, b.name)
		m.writeBlock(b)
		m.waitForStandby(a)
		ctx, cancel := context.WithCancel(m.ctx)
		b.database.SetBeforeCommit(func(_ context.Context, writes []catalog.Write) {
			if writesCollection(writes, "standby-event") {
				time.AfterFunc(time.Millisecond, cancel)
			}
		})
		_, err := a.Standbys.Promote(ctx, standby.PromoteRequest{Names: []string{volumeName}})
		require.ErrorIs(m.t, err, context.Canceled)
		time.Sleep(time.Second)
		b.crashAndRestore(backup) // The replayed arrival has another ID than the grant.
		m.waitUntilSettled()
		a.promoteStandby(false)
		m.requireOwner(a, 2)
	})
}

func TestRestoredGrantServesNoFormerCopyOfAVolumeThatHasLeft(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		c := m.startCluster(&testCluster{name: "c"})
		m.pairClusters(a, c)
		m.createStandby(a, b)
		backup := a.createBackup()
		require.NoError(m.t, a.Standbys.StopFeed(m.ctx, volumeName))
		m.moveAndSettle(a, c.name)
		departureTime := a.readTime()
		m.writeBlock(c)
		require.NoError(m.t, c.Standbys.Create(m.ctx, volumeName, a.name))
		m.waitForStandby(a)
		a.promoteStandby(false)
		a.crashAndRestore(backup) // The former copy stays, under another name.
		m.waitUntilSettled()
		time.Sleep(time.Minute)

		infos := b.listStandbys()
		require.Len(m.t, infos, 1)
		require.Less(m.t, infos[0].Watermark, departureTime, "the standby lacks the write in cluster c")
		require.Equal(m.t, standby.Stopped, infos[0].State)
		_, err := b.Standbys.Promote(m.ctx, standby.PromoteRequest{Names: []string{volumeName}})
		require.ErrorIs(m.t, err, standby.ErrSourceNotFenced)
		m.requireOwner(a, 2)
	})
}

func TestStandbyIsRefusedForAVolumeThatIsRenamedDuringTheCommand(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		record, err := a.Catalog.GetVolumeByName(m.ctx, volumeName)
		require.NoError(m.t, err)
		a.database.SetBeforeCommit(func(_ context.Context, writes []catalog.Write) {
			if writesCollection(writes, "standby-grant") {
				a.database.SetBeforeCommit(func(context.Context, []catalog.Write) {})
				_, err := a.Catalog.UpdateVolume(m.ctx, record, func(current *catalog.Volume) error {
					current.StartLineage()
					current.Name = "renamed"
					return nil
				})
				require.NoError(m.t, err)
			}
		})
		require.ErrorIs(m.t, a.Standbys.Create(m.ctx, volumeName, b.name), standby.ErrRefused)
		require.Empty(m.t, b.listStandbys())
	})
}
