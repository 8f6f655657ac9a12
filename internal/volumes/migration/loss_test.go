package migration

import (
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
)

// runWithPair runs test on two paired clusters, of which a has a volume with one write.
func runWithPair(t *testing.T, isHydrationDisabled bool, test func(model *volumeModel, a, b *testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		a, b := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b", isHydrationDisabled: isHydrationDisabled})
		f.pairClusters(a, b)
		model := f.createVolume(a)
		model.writeAndSnapshot(a)
		test(model, a, b)
	})
}

func (m *volumeModel) getOnlyCopy() volumeCopy {
	owners, renamed := m.listCopies()
	require.Equal(m.t, 1, len(owners)+len(renamed))
	return append(owners, renamed...)[0]
}

func TestNodesReportAPeerThatTheRestoreOmits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		a, b, former := f.startCluster(&testCluster{name: "a"}), f.startCluster(&testCluster{name: "b"}), f.startCluster(&testCluster{name: "former"})
		f.pairClusters(a, former)
		model := f.createVolume(a)
		model.writeAndSnapshot(a)
		require.NoError(t, a.Pairing.RemovePeer(f.ctx, "former"))
		backup := a.createBackup()
		f.pairClusters(a, b)
		require.NoError(t, moveVolume(f.ctx, a.Service, "b"))
		f.waitUntilSettled()
		require.NoError(t, a.Pairing.RemovePeer(f.ctx, "b"))
		a.crashAndRestore(backup)

		time.Sleep(time.Minute)
		_, err := a.Volumes.Attach(f.ctx, volume.AttachRequest{Name: volumeName})
		require.ErrorIs(t, err, volume.ErrMoving)
		description := a.describeRecovery()
		require.Contains(t, description, `["b"]`)

		f.pairClusters(a, b)
		f.waitUntilSettled()
		owners, renamed := model.listCopies()
		require.Equal(t, []int{1, 0}, []int{len(owners), len(renamed)})
		require.Equal(t, "b", owners[0].cluster.name)
	})
}

func TestSourceRefusesTheInstantsOfADestroyedDestination(t *testing.T) {
	for name, knowsOutcome := range map[string]bool{"leaving": false, "hydrating": true} {
		t.Run(name, func(t *testing.T) {
			runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
				m.gate.closeAt(transition{registry.Outgoing, registry.Hydrating, true})
				go func() { _ = moveVolume(m.ctx, a.Service, "b") }() // The test observes the move itself.
				m.waitUntil("b has imported the volume", m.gate.hasSuspendedMoves)
				m.writeBlock(b)
				for _, at := range []volume.Instant{{}, {Time: m.instants[2]}} {
					_, err := a.Volumes.Clone(m.ctx, volume.CloneRequest{Source: volumeName, Name: "clone", At: at})
					require.ErrorIs(m.t, err, volume.ErrMoving)
				}

				b.crashNodes()
				if knowsOutcome {
					m.gate.open()
				} else {
					m.gate.closeAt(transition{}) // The suspended commit stays suspended.
				}
				require.NoError(m.t, a.Pairing.AbandonMoves(m.ctx, "b"))
				records, err := a.Catalog.ListVolumes(m.ctx)
				require.NoError(m.t, err)
				m.requireExactHistory(volumeCopy{a, records[0]}, 1)
			})
		})
	}
}

func TestLostInstantsStayRefusedAfterAMove(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		backup := a.createBackup()
		m.writeBlock(a)
		a.crashAndRestore(backup)
		m.waitUntilSettled()
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		m.requireExactHistory(m.getOnlyCopy(), 1)
	})
}

func TestRestoredHydrationEndsWithoutItsSource(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.gate.closeAt(transition{registry.Incoming, registry.Releasing, true})
		go func() { _ = moveVolume(m.ctx, a.Service, "b") }() // The test observes the move itself.
		m.waitUntil("b has hydrated the volume", m.gate.hasSuspendedMoves)
		backup := b.createBackup()
		m.gate.open()
		m.waitUntilSettled()
		a.crashNodes()
		b.crashAndRestore(backup)

		m.waitUntil("a can be unpaired", func() bool { return b.Pairing.RemovePeer(m.ctx, "a") == nil })
		m.waitUntilSettled()
		m.requireExactHistory(m.getOnlyCopy(), 1)
	})
}

func TestBackupOfAnAbandonedHydrationStopsNoCollection(t *testing.T) {
	runWithPair(t, true, func(m *volumeModel, a, b *testCluster) {
		b.createBackup()
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		b.createBackup()
		a.crashNodes()
		m.purgeVolume(b)
		_, err := b.Volumes.LockCluster(m.ctx, time.Minute)
		require.NoError(m.t, err)
		require.ErrorIs(m.t, b.Pairing.AbandonMoves(m.ctx, "a"), volume.ErrLocked, "the source may only be unreachable")
		_, err = b.Volumes.UnlockCluster(m.ctx)
		require.NoError(m.t, err)
		time.Sleep(2 * time.Minute)
		require.NoError(m.t, b.Pairing.AbandonMoves(m.ctx, "a"))
		_, err = b.collector.Collect(m.ctx, "")
		require.NoError(m.t, err)
	})
}

func TestOutcomeExpiresOnlyWhenNoBackupNeedsIt(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		a.createBackup()
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		m.waitUntilSettled()
		expireAndList := func(c *testCluster) []registry.Move {
			require.NoError(m.t, c.expirer.expireOutcomes(m.ctx, 0))
			moves, err := c.Registry.ListMoves(m.ctx, true)
			require.NoError(m.t, err)
			return moves
		}
		require.Len(m.t, expireAndList(a), 1)
		closed := expireAndList(b)
		require.Len(m.t, closed, 1)

		_, err := a.Catalog.ReleaseBackups(m.ctx, math.MaxInt64)
		require.NoError(m.t, err)
		for _, c := range m.clusters {
			require.Empty(m.t, expireAndList(c))
			page, err := c.database.List(m.ctx, catalog.ListRequest{Prefix: "move-manifest/"})
			require.NoError(m.t, err)
			require.Empty(m.t, page.Entries)
		}
		_, err = callPeer[outcome](m.ctx, a.core, "b", prepareMethod, closed[0].Proposal)
		require.ErrorIs(m.t, err, registry.ErrUnknownMove, "a delayed duplicate must not open the move again")
		require.NoError(m.t, moveVolume(m.ctx, b.Service, "a"))
	})
}

func TestSalvagedWriterResumesOnlyAfterThePeerHasAnswered(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		writer, err := a.Volumes.Attach(m.ctx, volume.AttachRequest{Name: volumeName})
		require.NoError(m.t, err)
		view, err := a.Volumes.AttachAt(m.ctx, volume.AttachAtRequest{Name: volumeName})
		require.NoError(m.t, err)
		replica, err := a.database.List(m.ctx, catalog.ListRequest{})
		require.NoError(m.t, err)
		b.crashNodes()
		a.crashAndRestore(catalog.Backup{Entries: replica.Entries})

		time.Sleep(time.Minute)
		restored, err := a.Catalog.GetVolumeByName(m.ctx, volumeName)
		require.NoError(m.t, err)
		require.Nil(m.t, a.exporter.GetBackend(writer.ID))
		require.Nil(m.t, a.exporter.GetBackend(restored.Attachment.ID))
		b.startNodes()
		m.waitUntil("the writer resumes", func() bool { return a.exporter.GetBackend(restored.Attachment.ID) != nil })
		require.True(m.t, a.exporter.GetBackend(writer.ID) == nil, "the replica may lack writes of the previous client")
		require.Nil(m.t, a.exporter.GetBackend(view.ID), "the view may have been detached since")
	})
}

func TestMoveCarriesAnAmbiguityOfTheWholeCluster(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		skipped := m.instants[1]
		a.crashNodes()
		_, err := catalog.NewCollection[retention.State](a.Catalog, "retention").Update(m.ctx, "current", func(state *retention.State, _ bool) error {
			state.Steps = []retention.Step{{Before: m.instants[0], After: skipped, Size: skipped.Sub(m.instants[0])}}
			return nil
		})
		require.NoError(m.t, err)
		a.startNodes()
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
		_, err = b.Volumes.Map(m.ctx, volumeName, 0, volume.Instant{Time: skipped})
		require.ErrorIs(m.t, err, volume.ErrTimeOutOfRange)
	})
}

func TestRestoreReleasesAMoveWhosePinsTheBackupMissed(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, b *testCluster) {
		m.gate.closeAt(transition{registry.Incoming, registry.Releasing, true})
		go func() { _ = moveVolume(m.ctx, a.Service, "b") }() // The test observes the move itself.
		m.waitUntil("b has hydrated the volume", m.gate.hasSuspendedMoves)
		hydrating, err := b.database.List(m.ctx, catalog.ListRequest{Prefix: "move/"})
		require.NoError(m.t, err)
		m.gate.open()
		m.waitUntilSettled()
		backup := b.createBackup()
		isOutcome := func(entry catalog.Entry) bool { return strings.HasPrefix(entry.Key, "move-outcome/") }
		backup.Entries = append(slices.DeleteFunc(backup.Entries, isOutcome), hydrating.Entries...)
		m.collectGarbage()

		b.crashAndRestore(backup)
		m.waitUntilSettled()
		m.collectGarbage()
		m.requireExactHistory(m.getOnlyCopy(), 1)
	})
}

func TestVolumeOfAnUnfinishedRestoreDoesNotMove(t *testing.T) {
	runWithPair(t, false, func(_ *volumeModel, a, _ *testCluster) {
		f := a.fleet
		_, err := a.Volumes.Create(f.ctx, volume.CreateRequest{Name: "other", SizeBytes: 1 << 20})
		require.NoError(f.t, err)
		restoreVolume := func(name string, to volume.Instant) {
			_, err := a.Volumes.Restore(f.ctx, volume.RestoreRequest{Name: name, To: to, Force: true})
			require.NoError(f.t, err)
		}
		restoreVolume(volumeName, volume.Instant{Time: a.readTime()}) // This detaches it.
		time.Sleep(time.Second)
		to := volume.Instant{Time: a.readTime()}
		_, _, err = a.Volumes.BeginRestorePlan(f.ctx, volume.RestorePlan{Names: []string{volumeName, "other"}, To: to.Time})
		require.NoError(f.t, err)
		restoreVolume("other", to)
		require.ErrorIs(f.t, moveVolume(f.ctx, a.Service, "b"), volume.ErrRestoreUnfinished)
		restoreVolume(volumeName, to)
		require.NoError(f.t, moveVolume(f.ctx, a.Service, "b"))
	})
}

func TestAttachedOrPreparedVolumeOfARestorePlanDoesNotMove(t *testing.T) {
	runWithPair(t, false, func(m *volumeModel, a, _ *testCluster) {
		m.gate.closeAt(transition{registry.Outgoing, registry.Leaving, false})
		moveResult := make(chan error, 1)
		go func() { moveResult <- moveVolume(m.ctx, a.Service, "b") }()
		m.waitUntil("the move has passed its checks", m.gate.hasSuspendedMoves)
		plan, _, err := a.Volumes.BeginRestorePlan(m.ctx, volume.RestorePlan{Names: []string{volumeName}, To: m.instants[0]})
		require.NoError(m.t, err)
		m.gate.open()
		require.ErrorIs(m.t, <-moveResult, volume.ErrRestoreUnfinished)
		require.NoError(m.t, a.Commands.Abort(m.ctx, volumeName))
		require.ErrorIs(m.t, moveVolume(m.ctx, a.Service, "b"), volume.ErrRestoreUnfinished)
		require.NoError(m.t, a.Volumes.EndRestorePlan(m.ctx, plan.ID, 0))
		require.NoError(m.t, moveVolume(m.ctx, a.Service, "b"))
	})
}
