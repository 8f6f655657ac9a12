package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volume"
	"github.com/varve-storage/varve/internal/volume/volumetest"
)

func (f *fixture) beginRestorePlan(to volume.Instant, names ...string) volume.RestorePlan {
	plan, _, err := f.manager.BeginRestorePlan(f.ctx, volume.RestorePlan{Names: names, To: to.Time})
	require.NoError(f.t, err)
	return plan
}

func (f *fixture) restoreForPlan(name string, plan volume.RestorePlan) (volume.RestoreResult, error) {
	return f.manager.Restore(f.ctx, volume.RestoreRequest{Name: name, To: volume.Instant{Time: plan.To}, Force: true, PlanID: plan.ID})
}

func TestRepeatedRestoreRequestReturnsItsFirstResult(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDisk("data")
	record := f.getRecord("data")
	request := volume.RestoreRequest{Name: "data", To: f.readInstant(), Force: true, Precondition: volume.Precondition{Volume: record.ID, Epoch: record.Epoch}}
	first, err := f.manager.Restore(f.ctx, request)
	require.NoError(t, err)
	target := f.attachVolume("data", 1)
	target.writeData(0, generateBlock(1))

	second, err := f.manager.Restore(f.ctx, request)
	require.NoError(t, err)
	require.Equal(t, first, second)
	request.To = f.readInstant()
	_, err = f.manager.Restore(f.ctx, request)
	require.ErrorIs(t, err, volume.ErrPreconditionFailed)
	target.requireData(0, generateBlock(1))
}

func TestRestorePlanRestoresEachVolumeOnceAndNoneAfterItsEnd(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createDisk("restored")
	pending := f.createDisk("pending")
	plan := f.beginRestorePlan(f.readInstant(), "restored", "pending")
	first, err := f.restoreForPlan("restored", plan)
	require.NoError(t, err)
	restored := f.attachVolume("restored", 1)
	restored.writeData(0, generateBlock(1))
	pending.writeData(0, generateBlock(2))

	first.IsAlreadyRestored = true
	for range 2 {
		repeated, err := f.restoreForPlan("restored", plan)
		require.NoError(t, err)
		require.Equal(t, first, repeated)
		require.NoError(t, f.manager.EndRestorePlan(f.ctx, plan.ID))
	}
	_, err = f.restoreForPlan("pending", plan)
	require.ErrorIs(t, err, volume.ErrRestoreSuperseded)
	restored.requireData(0, generateBlock(1))
	pending.requireData(0, generateBlock(2))
}

func TestLaterRestoreCommandSupersedesAnEarlierOne(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("a", volumeBytes)
	f.createVolume("b", volumeBytes)
	earlier := f.beginRestorePlan(f.readInstant(), "a", "b")
	later := f.beginRestorePlan(f.readInstant(), "a", "b")
	requireOutcome := func(expected error, name string, plan volume.RestorePlan) {
		t.Helper()
		result, err := f.restoreForPlan(name, plan)
		require.ErrorIs(t, err, expected)
		require.False(t, result.IsAlreadyRestored)
	}
	requireOutcome(nil, "a", later)
	requireOutcome(volume.ErrRestoreSuperseded, "a", earlier)

	repeated := f.beginRestorePlan(volume.Instant{Time: earlier.To}, "a", "b")
	requireOutcome(nil, "a", repeated)
	requireOutcome(nil, "b", later)
	requireOutcome(nil, "b", repeated)
}

func TestRestorePlanCountsAVolumeThatWasAtItsInstantBefore(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("a", volumeBytes)
	f.createVolume("b", volumeBytes)
	instant := f.readInstant()
	trial := f.restoreVolume("a", instant)
	plan := f.beginRestorePlan(instant, "a", "b")
	f.restoreVolume("a", instant)
	f.attachVolume("a", 0).writeData(0, generateBlock(1))

	undoTimes, err := f.manager.ListUndoTimes(f.ctx, plan)
	require.NoError(t, err)
	require.Len(t, undoTimes, 1)
	require.Equal(t, trial.UndoTime, undoTimes["a"])
}
