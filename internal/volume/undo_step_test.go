package volume_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/testenv"
	"github.com/varve-storage/varve/internal/volume"
	"github.com/varve-storage/varve/internal/volume/volumetest"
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

func TestKnownIssueEarlierUndoTimeIsRefusedAfterAClockStep(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	undo := f.restoreAfterCorrectedStep()
	f.restoreVolume("data", undo)
	_, err := f.manager.Map(f.ctx, "data", 0, undo)
	if err != nil {
		require.ErrorIs(t, err, volume.ErrTimeOutOfRange)
	}
	testenv.ExpectFailure(t, err)
}
