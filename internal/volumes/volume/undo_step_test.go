package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// restoreAfterCorrectedStep restores the volume "data" from generateBlock(3) to generateBlock(1), and returns the undo time.
func (f *fixture) restoreAfterCorrectedStep() volume.Instant {
	target, beforeStep := f.createOverwrittenDisk("data")
	f.stepAndAdvance(0)
	f.stepAndAdvance(10 * time.Minute)
	target.writeData(0, generateBlock(3))
	f.detachVolume("data")
	f.stepAndAdvance(-10 * time.Minute)
	undoTime := f.restoreVolume("data", beforeStep).UndoTime
	require.Greater(f.t, undoTime, f.readTime())
	return volume.Instant{Time: undoTime}
}

func TestRestoreIsUndoneAfterACorrectedClockStep(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	undo := f.restoreAfterCorrectedStep()
	for _, seed := range []int{3, 1, 3} {
		undo.Time = f.restoreVolume("data", undo).UndoTime
		requireSameBytes(t, generateBlock(seed), f.readAt("data", volume.Instant{})[:block.Size])
	}
}

func TestEarlierUndoTimeIsAcceptedAfterAClockStep(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	undo := f.restoreAfterCorrectedStep()
	f.restoreVolume("data", undo)
	_, err := f.manager.Map(f.ctx, "data", 0, undo)
	require.NoError(t, err)

	f.attachVolume("data", 1).writeData(0, generateBlock(4))
	for _, reason := range []string{"in the future", "ambiguous"} {
		requireSameBytes(t, generateBlock(3), f.readAt("data", undo)[:block.Size])
		_, err = f.manager.Map(f.ctx, "data", 0, volume.Instant{Time: undo.Time - 1})
		require.ErrorContains(t, err, reason)
		f.Clock.Advance(20 * time.Minute)
	}
}
