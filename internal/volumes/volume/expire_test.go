package volume_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func (f *fixture) tryExpire(name string, from, to clock.Timestamp) error {
	_, err := f.manager.Expire(f.ctx, volume.ExpireRequest{Name: name, Expiry: catalog.VolumeExpiry{Times: clock.OpenInterval{From: from, To: to}}})
	return err
}

// writeVersions writes generateBlock(i) to block 0 for each i below count, and returns an instant of each state.
func (d disk) writeVersions(count int) (instants []clock.Timestamp) {
	for seed := range count {
		d.writeData(0, generateBlock(seed))
		instants = append(instants, d.fixture.readTime())
	}
	return instants
}

func (f *fixture) requireFirstBlock(name string, at volume.Instant, seed int) {
	requireSameBytes(f.t, generateBlock(seed), f.readAt(name, at)[:block.Size])
}

func (f *fixture) requireExpired(name string, instant clock.Timestamp) {
	at := volume.Instant{Time: instant}
	_, restoreErr := f.manager.Restore(f.ctx, volume.RestoreRequest{Name: name, To: at, Force: true})
	_, cloneErr := f.manager.Clone(f.ctx, volume.CloneRequest{Source: name, Name: "refused", At: at})
	_, snapshotErr := f.manager.CreateSnapshot(f.ctx, name, "refused", at)
	_, viewErr := f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: name, At: at})
	_, mapErr := f.manager.Map(f.ctx, name, 0, at)
	diffErr := f.manager.Diff(f.ctx, name, at, volume.Instant{}, 0, func(volume.Range) bool { return true })
	for _, err := range []error{restoreErr, cloneErr, snapshotErr, viewErr, mapErr, diffErr} {
		require.ErrorIs(f.t, err, volume.ErrTimeOutOfRange)
		require.ErrorContains(f.t, err, "is expired")
	}
}

func TestExpireFreesOnlyTheDataOfItsRange(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"attached": func(*fixture) {},
		"detached": func(f *fixture) { f.detachVolume("db") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			instants := f.createDisk("db").writeVersions(6)
			_, err := f.manager.CreateSnapshot(f.ctx, "db", "kept", volume.Instant{Time: instants[3]})
			require.NoError(t, err)
			prepare(f)
			epoch := f.getRecord("db").Epoch
			for range 2 {
				require.NoError(t, f.tryExpire("db", instants[1], instants[4]))
			}
			require.Equal(t, epoch, f.getRecord("db").Epoch, "an expiry fences nobody")
			_, err = f.manager.Salvage(f.ctx, "db", true)
			require.NoError(t, err)
			f.requireExpired("db", instants[1]+1)
			f.requireExpired("db", instants[4]-1)
			f.collectGarbage()
			require.False(t, f.hasBlock(generateBlock(2)))
			for _, seed := range []int{0, 1, 4, 5} {
				f.requireFirstBlock("db", volume.Instant{Time: instants[seed]}, seed)
			}
			f.requireFirstBlock("db", volume.Instant{Snapshot: "kept"}, 3)
		})
	}
}

func TestExpireJoinsOverlappingRanges(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	instants := f.createDisk("db").writeVersions(8)
	for _, bounds := range [][2]int{{2, 4}, {3, 5}, {1, 3}, {5, 7}, {2, 4}} {
		require.NoError(t, f.tryExpire("db", instants[bounds[0]], instants[bounds[1]]))
	}
	require.Equal(t, []clock.OpenInterval{{From: instants[1], To: instants[5]}, {From: instants[5], To: instants[7]}}, f.getRecord("db").ExpiredTimes)
	f.collectGarbage()
	for _, seed := range []int{2, 3, 4, 6} {
		require.False(t, f.hasBlock(generateBlock(seed)), "version %d", seed)
	}
	for _, seed := range []int{0, 1, 5, 7} {
		f.requireFirstBlock("db", volume.Instant{Time: instants[seed]}, seed)
	}
}

func TestRepeatedRestoreReturnsNoExpiredUndoTime(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	good := volume.Instant{Time: f.createDisk("db").writeVersions(2)[0]}
	f.restoreVolume("db", good)
	require.NoError(t, f.tryExpire("db", good.Time, f.readTime()))
	f.collectGarbage()
	require.False(t, f.hasBlock(generateBlock(1)))
	f.requireFirstBlock("db", volume.Instant{Time: f.restoreVolume("db", good).UndoTime}, 0)
}

func TestRefusedExpireChangesNothing(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	instants := f.createDisk("db").writeVersions(3)
	from, to := instants[0], instants[2]
	require.ErrorIs(t, f.tryExpire("db", to, from), volume.ErrInvalidArgument)
	require.ErrorIs(t, f.tryExpire("db", 0, to), volume.ErrInvalidArgument)
	require.ErrorIs(t, f.tryExpire("db", from.Add(-time.Hour), to), volume.ErrTimeOutOfRange)
	require.ErrorIs(t, f.tryExpire("db", from, to.Add(time.Hour)), volume.ErrTimeOutOfRange)
	_, err := f.manager.Expire(f.ctx, volume.ExpireRequest{Name: "db", Expiry: catalog.VolumeExpiry{Times: clock.OpenInterval{From: from, To: to}}, DryRun: true})
	require.NoError(t, err)
	require.NoError(t, f.manager.SetClusterHold(f.ctx, true))
	require.ErrorIs(t, f.tryExpire("db", from, to), volume.ErrHeld)
	require.NoError(t, f.manager.SetClusterHold(f.ctx, false))
	_, err = f.manager.SetHold(f.ctx, "db", true)
	require.NoError(t, err)
	require.ErrorIs(t, f.tryExpire("db", from, to), volume.ErrHeld)
	f.collectGarbage()
	f.requireFirstBlock("db", volume.Instant{Time: instants[1]}, 1)
}

func TestExpiredRangesAreBounded(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	start := f.createVolume("db", volumeBytes).EarliestTime
	end := start + 2*volume.MaxExpiredRangeCount
	for from := start; from < end; from += 2 {
		require.NoError(t, f.tryExpire("db", from, from+2))
	}
	require.ErrorIs(t, f.tryExpire("db", end, end+2), volume.ErrInvalidArgument)
	require.NoError(t, f.tryExpire("db", start+1, end+2))
	require.Equal(t, []clock.OpenInterval{{From: start, To: end + 2}}, f.getRecord("db").ExpiredTimes)
}

func TestExpireWorksWhileAFullPoolRefusesTheLog(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createStableDisk("db")
	instants := target.writeVersions(3)
	f.publishVolume("db")
	f.interceptPuts(generateBlock(3), func(context.Context, pool.PutOptions) error { return pool.ErrFull })
	target.writeData(0, generateBlock(3))
	to := f.readTime()
	require.NoError(t, f.tryExpire("db", instants[0], to))
	f.collectGarbage()
	require.False(t, f.hasBlock(generateBlock(1)))
	f.Pool.SetHooks(pooltest.Hooks{})
	f.waitUntil("the log is published", func() bool { return f.getRecord("db").PublishedSequence == 4 })
	f.requireFirstBlock("db", volume.Instant{Time: to}, 3)
	f.requireExpired("db", to-1)
}

func TestRestorePlanThatBeginsDuringAnExpiryRefusesIt(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createStableDisk("db")
	instants := target.writeVersions(3)
	f.interceptPuts(generateBlock(3), func(ctx context.Context, _ pool.PutOptions) error {
		_, _, err := f.manager.BeginRestorePlan(ctx, volume.RestorePlan{Names: []string{"db"}, To: instants[1]})
		return err
	})
	target.writeData(0, generateBlock(3)) // The barrier of the expiry puts it.
	require.ErrorContains(t, f.tryExpire("db", instants[0], instants[2]), volume.ErrRestoreUnfinished.Error())
	f.requireFirstBlock("db", volume.Instant{Time: instants[1]}, 1)
}

func TestSnapshotOfAnExpiredInstantCanBeRepeated(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	instants := f.createDisk("db").writeVersions(3)
	for range 2 {
		snapshot, err := f.manager.CreateSnapshot(f.ctx, "db", "kept", volume.Instant{Time: instants[1]})
		require.NoError(t, err)
		require.Equal(t, instants[1], snapshot.Time)
		require.NoError(t, f.tryExpire("db", instants[0], instants[2]))
	}
	_, err := f.manager.CreateSnapshot(f.ctx, "db", "kept", volume.Instant{Time: instants[1] + 1})
	require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
}

func TestViewKeepsOnlyItsOwnStateOfAnExpiredRange(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	instants := f.createDisk("db").writeVersions(4)
	for _, instant := range instants[:2] {
		_, err := f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "db", At: volume.Instant{Time: instant}})
		require.NoError(t, err)
	}
	require.NoError(t, f.tryExpire("db", instants[0], instants[3]))
	f.collectGarbage()
	require.False(t, f.hasBlock(generateBlock(2)))
	require.True(t, f.hasBlock(generateBlock(1)))
}

func TestExpiredWritesOfARefusedLogAreFreedAfterItsPublish(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createStableDisk("db")
	f.interceptPuts(generateBlock(0), func(context.Context, pool.PutOptions) error { return pool.ErrFull })
	instants := target.writeVersions(6)
	require.NoError(t, f.tryExpire("db", instants[0], instants[2]))
	require.NoError(t, f.tryExpire("db", instants[3], instants[5]))
	f.Pool.SetHooks(pooltest.Hooks{})
	f.waitUntil("the log is published", func() bool { return f.getRecord("db").PublishedSequence == 6 })
	f.collectGarbage()
	for _, seed := range []int{1, 4} {
		require.False(t, f.hasBlock(generateBlock(seed)), "version %d", seed)
	}
	for _, seed := range []int{0, 2, 3, 5} {
		f.requireFirstBlock("db", volume.Instant{Time: instants[seed]}, seed)
	}
}

func TestCollectionDuringThePublishOfARefusedLogRevivesNoExpiredWrite(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createStableDisk("db")
	f.interceptPuts(generateBlock(0), func(context.Context, pool.PutOptions) error { return pool.ErrFull })
	instants := target.writeVersions(3)
	require.NoError(t, f.tryExpire("db", instants[0], instants[2]))

	// The publish takes one transaction for the expired range, and one for the rest.
	var hasStarted atomic.Bool
	collected, volumeID := make(chan error, 1), f.getRecord("db").ID
	for _, node := range f.Nodes {
		node.CatalogStore.SetBeforeCommit(func(context.Context, []catalog.Write) {
			record, err := f.Catalog.GetVolume(f.ctx, volumeID)
			if err == nil && record.PublishedSequence == 3 && hasStarted.CompareAndSwap(false, true) {
				collected <- f.CollectGarbage(f.ctx)
			}
		})
	}
	f.Pool.SetHooks(pooltest.Hooks{})
	f.waitUntil("the log is published", func() bool { return f.getRecord("db").PublishedSequence == 3 })
	f.publishVolume("db")
	require.NoError(t, f.waitForResult(collected))
	require.False(t, f.hasBlock(generateBlock(1)))
	f.requireFirstBlock("db", volume.Instant{Time: instants[2]}, 2)
}
