package volume_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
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
		require.NoError(t, f.manager.EndRestorePlan(f.ctx, plan.ID, 0))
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

func TestUnfinishedRestoreKeepsItsInstantAndItsSnapshot(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("restored", volumeBytes)
	_, instant := f.createOverwrittenDisk("pending")
	_, err := f.manager.CreateSnapshot(f.ctx, "pending", "target", instant)
	require.NoError(t, err)
	plan := f.beginRestorePlan(instant, "restored", "pending")
	_, err = f.restoreForPlan("restored", plan)
	require.NoError(t, err)

	f.expireHistory(3 * time.Hour)
	require.Greater(t, f.getRecord("restored").EarliestTime, instant.Time)
	_, err = f.manager.Map(f.ctx, "pending", 0, instant)
	require.NoError(t, err)
	require.ErrorIs(t, f.manager.DeleteSnapshot(f.ctx, "pending", "target"), volume.ErrRestoreUnfinished)
	_, err = f.restoreForPlan("pending", plan)
	require.NoError(t, err)
	f.attachVolume("pending", 0).requireData(0, generateBlock(1))

	require.NoError(t, f.manager.DeleteSnapshot(f.ctx, "pending", "target"))
	f.expireHistory(time.Minute)
	require.Greater(t, f.getRecord("pending").EarliestTime, instant.Time)
}

func TestRestorePlansOfOneRoleBlockNoOtherRole(t *testing.T) {
	const maxPlanCount = 1000
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	instant := f.readTime()
	beginPlan := func(role, name string) error {
		_, _, err := f.manager.BeginRestorePlan(f.ctx, volume.RestorePlan{Names: []string{name}, To: f.readTime(), Role: role})
		return err
	}
	storePlans := func(role, name string) {
		records := catalog.NewCollection[volume.RestorePlan](f.Catalog, "restore-plan")
		for index := range maxPlanCount {
			key := fmt.Sprint(role, index)
			_, err := f.Catalog.Transact(f.ctx, records.PutRecord(key, volume.RestorePlan{ID: key, Names: []string{name}, To: instant, StartedAt: instant, Role: role}))
			require.NoError(t, err)
		}
	}
	require.ErrorIs(t, beginPlan("csi", "Not A Name"), volume.ErrInvalidArgument)
	storePlans("csi", "data")
	require.ErrorIs(t, beginPlan("csi", "data"), volume.ErrRestoreUnfinished)
	require.NoError(t, beginPlan("administrator", "data"))
	storePlans("operator", "absent")
	require.NoError(t, beginPlan("operator", "data"), "obsolete plans do not count")
}

func TestInterruptedRestoreResumesOnlyAfterItsOwnFence(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	_, instant := f.createOverwrittenDisk("data")
	f.detachVolume("data")
	otherInstant, errInterrupted := f.readInstant(), errors.New("the attempt is interrupted")
	interruptRestore := func(request volume.RestoreRequest) {
		f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(context.Context, []block.Block, pool.PutOptions) error { return errInterrupted }})
		defer f.Pool.SetHooks(pooltest.Hooks{})
		_, err := f.manager.Restore(f.ctx, request)
		require.ErrorIs(t, err, errInterrupted)
	}
	newRequest := func() volume.RestoreRequest {
		record := f.getRecord("data")
		return volume.RestoreRequest{Name: "data", To: instant, Precondition: volume.Precondition{Volume: record.ID, Epoch: record.Epoch}}
	}
	requireRefusal := func(request volume.RestoreRequest) {
		t.Helper()
		_, err := f.manager.Restore(f.ctx, request)
		require.ErrorIs(t, err, volume.ErrPreconditionFailed)
	}

	request := newRequest()
	interruptRestore(request)
	interruptRestore(request)
	requireRefusal(volume.RestoreRequest{Name: "data", To: otherInstant, Precondition: request.Precondition})
	first, err := f.manager.Restore(f.ctx, request)
	require.NoError(t, err)
	epoch := f.getRecord("data").Epoch
	second, err := f.manager.Restore(f.ctx, request)
	require.NoError(t, err)
	require.Equal(t, first, second)
	require.Equal(t, epoch, f.getRecord("data").Epoch)

	request = newRequest()
	f.restoreVolume("data", otherInstant)
	requireRefusal(request)

	request = newRequest()
	interruptRestore(request)
	f.attachVolume("data", 0).writeData(0, generateBlock(3))
	f.detachVolume("data")
	requireRefusal(request)
}

func TestLateRepetitionKeepsTheWritersOfACompletedRestorePlan(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	f.createVolume("other", volumeBytes)
	instant := f.readInstant()
	request := volume.RestorePlan{Names: []string{"data"}, To: instant.Time, Age: time.Second}
	plan, _, err := f.manager.BeginRestorePlan(f.ctx, request)
	require.NoError(t, err)
	require.NoError(t, getError(f.restoreForPlan("data", plan))) // The command is interrupted before it prints this result.
	f.Clock.Advance(2 * volume.RepetitionWindow)
	target := f.attachVolume("data", 0)
	target.writeData(0, generateBlock(1))
	f.beginRestorePlan(f.readInstant(), "other")

	repetition := volume.RestorePlan{Names: request.Names, To: instant.Time}
	_, _, err = f.manager.BeginRestorePlan(f.ctx, repetition)
	require.ErrorIs(t, err, volume.ErrRestoreUnfinished)
	repetition.MustResume = true
	_, isFound, err := f.manager.FindRepeatedPlan(f.ctx, repetition)
	require.NoError(t, err)
	repeated, _, err := f.manager.BeginRestorePlan(f.ctx, repetition)
	require.NoError(t, err)
	require.Equal(t, plan.ID, repeated.ID)
	require.True(t, isFound)
	result, err := f.restoreForPlan("data", repeated)
	require.NoError(t, err)
	require.True(t, result.IsAlreadyRestored)
	target.requireData(0, generateBlock(1))

	request.To = f.readTime()
	_, isResumed, err := f.manager.BeginRestorePlan(f.ctx, request)
	require.NoError(t, err)
	require.False(t, isResumed, "the same age is a new command after RepetitionWindow")
}

func TestLateRepetitionOfAPartialRestoreIsAmbiguousAfterLaterWrites(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.createVolume("data", volumeBytes)
	f.createVolume("pending", volumeBytes)
	instant := f.readInstant()
	plan := f.beginRestorePlan(instant, "data", "pending")
	require.NoError(t, getError(f.restoreForPlan("data", plan)))
	f.attachVolume("data", 0).writeData(0, generateBlock(1))
	require.Equal(t, plan.ID, f.beginRestorePlan(instant, "data", "pending").ID)

	f.Clock.Advance(2 * volume.RepetitionWindow)
	_, _, err := f.manager.BeginRestorePlan(f.ctx, volume.RestorePlan{Names: plan.Names, To: instant.Time})
	require.ErrorContains(t, err, "--resume")
}
