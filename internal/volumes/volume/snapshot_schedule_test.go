package volume_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// The bubble's clock starts at midnight, so the instants of these schedules are whole minutes.
func runScheduleTest(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newVirtualTimeFixture(t, volumetest.Options{})
		f.ctx = t.Context()
		test(f)
	})
}

// passTime advances the monotonic clock too, which virtual time does not, and lets the maintainer run.
func (f *fixture) passTime(duration time.Duration) {
	f.Clock.Advance(duration)
	time.Sleep(time.Second)
}

func (f *fixture) setSchedule(schedule volume.Schedule) {
	schedule.Name = "auto"
	require.NoError(f.t, getError(f.manager.SetSchedule(f.ctx, schedule)))
}

// listSnapshotNames first lets the expired snapshots go.
func (f *fixture) listSnapshotNames(volumeName string) (names []string) {
	require.NoError(f.t, f.manager.ApplyRetention(f.ctx))
	snapshots, err := f.manager.ListSnapshots(f.ctx, volumeName)
	require.NoError(f.t, err)
	for _, snapshot := range snapshots {
		names = append(names, snapshot.Name)
	}
	return names
}

func TestScheduleKeepsTheExactInstantsThroughAnOutage(t *testing.T) {
	runScheduleTest(t, func(f *fixture) {
		disk := f.createDisk("data")
		f.createVolume("excluded", volumeBytes)
		require.NoError(f.t, getError(f.manager.SetLabels(f.ctx, "excluded", map[string]string{"tier": "scratch"}, nil)))
		require.NoError(f.t, getError(f.manager.CreateSnapshot(f.ctx, "data", "manual", volume.Instant{})))
		f.setSchedule(volume.Schedule{Selector: "tier!=scratch", Interval: time.Minute, KeepCount: 3})
		for minute := range 2 {
			disk.writeData(0, generateBlock(minute))
			f.passTime(time.Minute)
		}
		disk.writeData(0, generateBlock(2))
		for index := range f.Nodes {
			f.CrashNode(index)
		}
		f.passTime(90 * time.Second)
		for index := range f.Nodes {
			f.StartNode(index)
		}
		f.manager = f.Nodes[4].Manager
		f.passTime(20 * time.Second)
		expected := []string{"auto-20000101-000100", "auto-20000101-000200", "auto-20000101-000300"}
		require.Equal(f.t, slices.Concat([]string{"manual"}, expected), f.listSnapshotNames("data"))
		for minute, name := range expected {
			require.Equal(f.t, generateBlock(minute), f.readAt("data", volume.Instant{Snapshot: name})[:4096])
		}
		require.Empty(f.t, f.listSnapshotNames("excluded"))

		f.passTime(6*time.Minute + 40*time.Second)
		require.Equal(f.t, []string{"manual", "auto-20000101-000800", "auto-20000101-000900", "auto-20000101-001000"}, f.listSnapshotNames("data"))
		require.NoError(f.t, f.manager.DeleteSchedule(f.ctx, "auto"))
		f.passTime(10 * time.Minute)
		require.Len(f.t, f.listSnapshotNames("data"), 4)
	})
}

func TestChangedScheduleDestroysNoSnapshotEarly(t *testing.T) {
	for name, original := range map[string]volume.Schedule{"count": {KeepCount: 5}, "age": {KeepAge: 5 * time.Minute}} {
		t.Run(name, func(t *testing.T) {
			runScheduleTest(t, func(f *fixture) {
				f.createVolume("data", volumeBytes)
				original.Interval = time.Minute
				f.setSchedule(original)
				f.passTime(90 * time.Second)
				f.setSchedule(volume.Schedule{Interval: 10 * time.Second, KeepAge: time.Minute})
				f.passTime(4 * time.Minute)
				require.Contains(f.t, f.listSnapshotNames("data"), "auto-20000101-000100")
				require.NoError(f.t, getError(f.manager.SetHold(f.ctx, "data", true)))
				f.passTime(time.Minute)
				require.Contains(f.t, f.listSnapshotNames("data"), "auto-20000101-000100")
				require.NoError(f.t, getError(f.manager.SetHold(f.ctx, "data", false)))
				require.NotContains(f.t, f.listSnapshotNames("data"), "auto-20000101-000100")
			})
		})
	}
}

func TestScheduledSnapshotsExpireInAClusterThatIsYoungerThanItsUnlockDelay(t *testing.T) {
	runScheduleTest(t, func(f *fixture) {
		f.createVolume("data", volumeBytes)
		require.NoError(f.t, getError(f.Catalog.Transact(f.ctx, catalog.RaiseClusterVersion(version.Cluster3))))
		require.NoError(f.t, getError(f.manager.LockCluster(f.ctx, 24*time.Hour)))
		f.setSchedule(volume.Schedule{Interval: time.Minute, KeepCount: 1})
		for range 3 {
			f.passTime(65 * time.Second)
		}
		require.Equal(f.t, []string{"auto-20000101-000300"}, f.listSnapshotNames("data"))
	})
}

func TestFailedScheduledSnapshotIsReportedAndSparesTheOthers(t *testing.T) {
	runScheduleTest(t, func(f *fixture) {
		const name = "auto-20000101-000100"
		getFailure := func() string {
			health, err := f.manager.GetHealth(f.ctx)
			require.NoError(f.t, err)
			return health.Schedules[0].Failure
		}
		f.createVolume("data", volumeBytes)
		f.createVolume("wal", volumeBytes)
		require.NoError(f.t, getError(f.manager.CreateSnapshot(f.ctx, "data", name, volume.Instant{})))
		f.setSchedule(volume.Schedule{Interval: time.Minute, KeepCount: 3})
		f.passTime(80 * time.Second)
		require.Contains(f.t, getFailure(), `of volume "data"`)
		require.Equal(f.t, []string{name}, f.listSnapshotNames("wal"))
		require.NoError(f.t, f.manager.DeleteSnapshot(f.ctx, "data", name))
		f.passTime(20 * time.Second)
		require.Empty(f.t, getFailure())
		require.Equal(f.t, []string{name}, f.listSnapshotNames("data"))
	})
}
