package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// expireHistory lets duration pass, applies retention and collects garbage.
func (f *fixture) expireHistory(duration time.Duration) {
	f.Clock.Advance(duration)
	require.NoError(f.t, f.manager.ApplyRetention(f.ctx))
	f.collectGarbage()
}

// createOverwrittenDisk writes the blocks of seeds 1 and 2 to offset 0, and returns an instant between them.
func (f *fixture) createOverwrittenDisk(name string) (disk, volume.Instant) {
	target := f.createDisk(name)
	target.writeData(0, generateBlock(1))
	instant := f.readInstant()
	target.writeData(0, generateBlock(2))
	return target, instant
}

func TestTrimKeepsTheWholeWindow(t *testing.T) {
	for _, state := range []string{"attached", "detached"} {
		t.Run(state, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			target, expired := f.createOverwrittenDisk("data")
			f.expireHistory(50 * time.Minute)
			require.True(t, f.hasBlock(generateBlock(1)))
			target.writeData(0, generateBlock(3))
			if state == "detached" {
				f.detachVolume("data")
			}
			f.Clock.Advance(30 * time.Minute)
			f.waitUntil("the volume is trimmed without a command", func() bool { return f.getRecord("data").EarliestTime > expired.Time })
			f.collectGarbage()

			require.False(t, f.hasBlock(generateBlock(1)))
			earliest := f.getRecord("data").EarliestTime
			require.GreaterOrEqual(t, f.readTime().Sub(earliest), time.Hour)
			_, err := f.manager.Map(f.ctx, "data", 0, volume.Instant{Time: earliest - 1})
			require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
			require.ErrorContains(t, err, earliest.String())
			f.restoreVolume("data", volume.Instant{Time: earliest})
			f.attachVolume("data", 1).requireData(0, generateBlock(2))
		})
	}
}

func TestForwardStepOfClusterTimeExpiresNothing(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	_, instant := f.createOverwrittenDisk("data")
	f.createVolume("deleted", volumeBytes)
	require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "deleted"}))
	f.Clock.StepWall(365 * 24 * time.Hour)
	f.expireHistory(0)
	f.expireHistory(50 * time.Minute)
	requireSameBytes(t, generateBlock(1), f.readAt("data", instant)[:block.Size])
	_, err := f.manager.Undelete(f.ctx, "deleted")
	require.NoError(t, err)
	f.expireHistory(20 * time.Minute)
	require.False(t, f.hasBlock(generateBlock(1)))
}

func TestHoldSuspendsExpiry(t *testing.T) {
	for scope, setHold := range map[string]func(*fixture, bool) error{
		"cluster": func(f *fixture, hold bool) error { return f.manager.SetClusterHold(f.ctx, hold) },
		"volume": func(f *fixture, hold bool) error {
			_, err := f.manager.SetHold(f.ctx, "data", hold)
			return err
		},
	} {
		t.Run(scope, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			_, instant := f.createOverwrittenDisk("data")
			require.NoError(t, setHold(f, true))
			f.expireHistory(2 * time.Hour)
			requireSameBytes(t, generateBlock(1), f.readAt("data", instant)[:block.Size])
			require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "data", Force: true}))
			f.expireHistory(2 * time.Hour)
			require.ErrorIs(t, getError(f.manager.Purge(f.ctx, "data")), volume.ErrHeld)
			require.True(t, f.hasBlock(generateBlock(1)))

			require.NoError(t, setHold(f, false))
			f.expireHistory(0)
			require.Empty(t, f.Pool.ListHashes())
		})
	}
}

func TestDeletedVolumeIsRecoverableForItsRetention(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target, _ := f.createOverwrittenDisk("data")
	request := volume.DeleteRequest{Name: "data", Force: true}
	require.NoError(t, f.manager.Delete(f.ctx, request))
	target.requireFenced()
	_, err := f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data"})
	require.ErrorIs(t, err, volume.ErrDeleted)
	listed, err := f.manager.List(f.ctx, volume.ListRequest{})
	require.NoError(t, err)
	require.Empty(t, listed)

	f.expireHistory(50 * time.Minute)
	_, err = f.manager.Undelete(f.ctx, "data")
	require.NoError(t, err)
	f.attachVolume("data", 1).requireData(0, generateBlock(2))

	require.NoError(t, f.manager.Delete(f.ctx, request))
	f.expireHistory(61 * time.Minute)
	_, err = f.manager.Undelete(f.ctx, "data")
	require.ErrorIs(t, err, volume.ErrNotFound)
	f.createDisk("data").requireData(0, make([]byte, block.Size))
}

func TestSnapshotOutlivesRetentionAndItsVolume(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	_, instant := f.createOverwrittenDisk("data")
	_, err := f.manager.CreateSnapshot(f.ctx, "data", "first", instant)
	require.NoError(t, err)
	snapshot := volume.Instant{Snapshot: "first"}
	f.expireHistory(2 * time.Hour)
	require.Equal(t, instant.Time, f.restoreVolume("data", snapshot).RestoredTo)
	f.attachVolume("data", 0).requireData(0, generateBlock(1))

	require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "data", Force: true}))
	f.expireHistory(2 * time.Hour)
	require.False(t, f.hasBlock(generateBlock(2)))
	_, err = f.manager.Undelete(f.ctx, "data")
	require.ErrorIs(t, err, volume.ErrDeleted)
	_, err = f.manager.Clone(f.ctx, volume.CloneRequest{Source: "data", Name: "copy", At: snapshot})
	require.NoError(t, err)
	require.NoError(t, f.manager.DeleteSnapshot(f.ctx, "data", "first"))
	_, err = f.manager.Get(f.ctx, "data")
	require.ErrorIs(t, err, volume.ErrNotFound)
	f.collectGarbage()
	f.attachVolume("copy", 0).requireData(0, generateBlock(1))
}
