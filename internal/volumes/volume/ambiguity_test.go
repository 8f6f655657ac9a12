package volume_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// sampleClocks makes every node sample cluster time, as it does each second outside a simulation.
func (f *fixture) sampleClocks() {
	for _, node := range f.Nodes {
		_, err := node.Manager.GetHealth(f.ctx)
		require.NoError(f.t, err)
	}
}

// stepAndAdvance steps cluster time, and then lets a minute pass.
func (f *fixture) stepAndAdvance(step time.Duration) {
	f.Clock.StepWall(step)
	f.sampleClocks()
	f.Clock.Advance(time.Minute)
	f.sampleClocks()
}

// waitUntilAmbiguityIsRecorded asks every node, because each stores the ambiguity of a step at its own time.
func (f *fixture) waitUntilAmbiguityIsRecorded(name string) {
	f.waitUntil("the volume record has the ambiguity, and no node has a pending one", func() bool {
		for _, node := range f.Nodes {
			isPending, err := node.Manager.HasPendingAmbiguity(f.ctx)
			require.NoError(f.t, err)
			if isPending {
				return false
			}
		}
		return len(f.getRecord(name).AmbiguousTimes) > 0
	})
}

func (f *fixture) requireRefused(name string, instants ...volume.Instant) {
	for index, instant := range instants {
		_, err := f.manager.Restore(f.ctx, volume.RestoreRequest{Name: name, To: instant, Force: true})
		require.ErrorIs(f.t, err, volume.ErrTimeOutOfRange, "instant %d", index)
		require.ErrorContains(f.t, err, "ambiguous", "instant %d", index)
	}
}

func TestInstantsAroundCorrectedForwardStepAreRefused(t *testing.T) {
	for _, state := range []string{"attached", "detached"} {
		t.Run(state, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			target, beforeStep := f.createOverwrittenDisk("data")
			f.stepAndAdvance(0)
			f.stepAndAdvance(10 * time.Minute)
			target.writeData(0, generateBlock(3))
			if state == "detached" {
				f.detachVolume("data")
			}
			duringStep := volume.Instant{Time: f.readTime().Add(-10 * time.Minute)}
			f.requireRefused("data", duringStep)

			f.stepAndAdvance(-10 * time.Minute)
			afterCorrection := f.readInstant()
			f.requireRefused("data", duringStep, afterCorrection)
			f.waitUntilAmbiguityIsRecorded("data")

			f.Clock.Advance(10 * time.Minute)
			afterLastTimestamp := f.readInstant()
			f.attachVolume("data", 1).writeData(0, generateBlock(4))
			f.requireRefused("data", duringStep, afterCorrection)
			requireSameBytes(t, generateBlock(1), f.readAt("data", beforeStep)[:block.Size])
			requireSameBytes(t, generateBlock(3), f.readAt("data", afterLastTimestamp)[:block.Size])
		})
	}
}

func TestSalvageRecoversPublishedHistoryAfterLogLoss(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target, published := f.createOverwrittenDisk("data")
	_, err := f.manager.Salvage(f.ctx, "data", false)
	require.NoError(t, err)
	target.writeData(0, generateBlock(3)) // A salvage of a complete log fences nothing.
	afterLostWrite := f.readInstant()
	for index := range f.Nodes {
		f.IsolateNode(index)
	}
	for index, node := range f.Nodes {
		f.CrashNode(index)
		node.Disk = vfs.NewCrashableMem()
	}
	f.Heal()
	for index := range f.Nodes {
		f.StartNode(index)
	}
	f.manager = f.Nodes[4].Manager
	_, err = f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[1].Name, Force: true})
	require.ErrorIs(t, err, volume.ErrDataLost)

	_, err = f.manager.Salvage(f.ctx, "data", false)
	require.NoError(t, err)
	target = f.attachVolume("data", 2)
	target.requireData(0, generateBlock(2))
	target.writeData(0, generateBlock(4))
	requireSameBytes(t, generateBlock(1), f.readAt("data", published)[:block.Size])
	f.requireRefused("data", afterLostWrite)

	_, err = f.manager.Salvage(f.ctx, "data", true)
	require.NoError(t, err)
	requireSameBytes(t, generateBlock(2), f.readAt("data", afterLostWrite)[:block.Size])
}

// The write precedes the window of the step back, so its writer has nothing to record.
func TestInstantsThatASmallStepBackRepeatsAreRefused(t *testing.T) {
	for _, hasCrash := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const step = 1900 * time.Millisecond
			f := newVirtualTimeFixture(t, volumetest.Options{Limits: smallLimits})
			target := f.createStableDisk("data")
			target.writeData(0, generateBlock(1))
			beforeSteps := f.readInstant()
			time.Sleep(20 * time.Second)
			f.Clock.StepWall(step)
			time.Sleep(200 * time.Millisecond)
			target.writeData(0, generateBlock(2))
			time.Sleep(time.Second)
			f.Clock.StepWall(-step)
			afterWrite := f.readInstant()
			time.Sleep(10 * time.Second)
			afterSteps := f.readInstant()
			time.Sleep(time.Second)
			target.writeData(0, generateBlock(3))
			if time.Sleep(time.Second); hasCrash {
				f.CrashNode(0)
			}
			f.publishVolume("data")
			f.requireRefused("data", afterWrite)
			for seed, instant := range []volume.Instant{beforeSteps, afterSteps} {
				attachment, err := f.manager.AttachAt(f.ctx, volume.AttachAtRequest{Name: "data", At: instant})
				require.NoError(t, err)
				f.openDisk(attachment, nil).requireData(0, generateBlock(seed+1))
			}
		})
	}
}
