package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// snapshotAfterCorrectedStep writes "data" during a forward step of 10 minutes, and returns the instant of a snapshot of its present after the correction.
func (f *fixture) snapshotAfterCorrectedStep() volume.Instant {
	target, _ := f.createOverwrittenDisk("data")
	f.stepAndAdvance(0)
	f.stepAndAdvance(10 * time.Minute)
	target.writeData(0, generateBlock(3))
	f.stepAndAdvance(-10 * time.Minute)
	snapshot, err := f.manager.CreateSnapshot(f.ctx, "data", "nightly", volume.Instant{})
	require.NoError(f.t, err)
	target.writeData(0, generateBlock(4))
	return volume.Instant{Time: snapshot.Time}
}

func TestSnapshotAfterACorrectedStepDoesNotCountAsItsInstant(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	instant := f.snapshotAfterCorrectedStep()
	for _, reason := range []string{"in the future", "ambiguous"} {
		_, err := f.manager.CreateSnapshot(f.ctx, "data", "nightly", instant)
		require.ErrorContains(t, err, reason)
		f.Clock.Advance(10 * time.Minute)
	}
}

func TestGroupSnapshotAfterACorrectedStepCoversNoVolume(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDisk("wal")
	f.snapshotAfterCorrectedStep()
	f.createDisk("added")
	_, err := f.snapshotAllVolumes(f.ctx)
	require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
	require.Zero(t, f.countGroupSnapshots())
	f.requireNoStagedSnapshot()
}
