package volume_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/retention"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func (f *fixture) waitUntilStepIsStored() {
	f.waitUntil("the catalog has the step, and no pending ambiguity", func() bool {
		record, err := catalog.NewCollection[retention.State](f.Catalog, "retention").Get(f.ctx, "current")
		return err == nil && len(record.Value.RecentSteps) > 0 && record.Value.Pending == retention.Ambiguity{}
	})
}

func TestInstantsOfAWriterThatMissedAStepAreRefused(t *testing.T) {
	for outcome, publishTail := range map[string]func(*fixture){
		"publishes": func(f *fixture) { f.publishVolume("data") },
		"detaches":  func(f *fixture) { f.detachVolume("data") },
		"crashes": func(f *fixture) {
			f.CrashNode(0)
			f.publishVolume("data")
		},
		"is replaced by a new process": func(f *fixture) {
			f.CrashNode(0)
			f.StartNode(0)
			f.manager = f.Nodes[0].Manager
			f.attachVolume("data", 0)
		},
	} {
		for _, step := range []time.Duration{-10 * time.Second, 500 * time.Millisecond, 10 * time.Second} {
			t.Run(fmt.Sprintf("%s/%s", outcome, step), func(t *testing.T) {
				f := newFixture(t, volumetest.Options{Limits: smallLimits})
				target := f.createStableDisk("data")
				target.writeData(0, generateBlock(1))
				early := f.readInstant()
				f.Clock.Advance(time.Minute)
				f.cutWriterFromVoters()
				f.Clock.StepWall(step)
				f.waitUntilStepIsStored()
				f.Clock.Advance(time.Minute)

				// The timestamp is on the wrong side of misordered.
				misordered := f.readInstant()
				if target.writeData(0, generateBlock(2)); step < 0 {
					misordered = f.readInstant()
				}
				f.Clock.Advance(time.Minute)
				late := f.readInstant()
				f.Nodes[0].Clock.IsCutOff.Store(false)
				publishTail(f)
				f.requireRefused("data", misordered)
				requireSameBytes(t, generateBlock(1), f.readAt("data", early)[:block.Size])
				requireSameBytes(t, generateBlock(2), f.readAt("data", late)[:block.Size])
			})
		}
	}
}

// The writer follows the step, and crashes before any publish.
func TestRecoveryKeepsTheInstantsOfAWriterThatFollowedAStep(t *testing.T) {
	for _, step := range []time.Duration{-time.Second, 500 * time.Millisecond, 10 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			f := newFixture(t, volumetest.Options{Limits: smallLimits})
			target := f.createStableDisk("data")
			f.Clock.Advance(time.Minute)
			f.Clock.StepWall(step)
			f.waitUntilStepIsStored()
			f.Clock.Advance(time.Minute)
			f.writeConfirmedBlock(target, generateBlock(0))
			var instants []volume.Instant
			for seed := range 3 {
				f.Clock.Advance(time.Second)
				instants = append(instants, f.readInstant())
				f.Clock.Advance(time.Second)
				target.writeData(0, generateBlock(seed+1))
			}
			f.CrashNode(0)
			f.publishVolume("data")
			for seed, instant := range instants {
				requireSameBytes(t, generateBlock(seed), f.readAt("data", instant)[:block.Size])
			}
		})
	}
}

func TestRecoveryRefusesTheInstantsOfAWriterThatFollowedOnlyAnEarlierStep(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target := f.createStableDisk("data")
	f.Clock.StepWall(time.Second)
	f.waitUntilStepIsStored()
	f.Clock.Advance(time.Minute)
	f.writeConfirmedBlock(target, generateBlock(1))
	early := f.readInstant()
	f.Clock.Advance(time.Minute)
	f.cutWriterFromVoters()
	f.Clock.StepWall(time.Second)
	f.Clock.Advance(time.Minute)
	misordered := f.readInstant()
	target.writeData(0, generateBlock(2))
	f.CrashNode(0)
	f.publishVolume("data")
	f.requireRefused("data", misordered)
	requireSameBytes(t, generateBlock(1), f.readAt("data", early)[:block.Size])
}

// writeConfirmedBlock must be the first write after a step.
func (f *fixture) writeConfirmedBlock(target disk, content []byte) {
	target.writeData(0, content)
	f.waitUntil("the writer has confirmed the timestamp", func() bool { return f.getRecord("data").ConfirmedTimestamp != 0 })
}

func TestRestoreByANodeThatMissedAStepHasAnExactTime(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	_, first := f.createOverwrittenDisk("data")
	f.detachVolume("data")
	f.Nodes[4].Clock.StartLagging()
	f.Clock.StepWall(time.Minute)
	f.Clock.Advance(5 * time.Minute)
	beforeRestore := f.readInstant()
	result := f.restoreVolume("data", first)
	for _, instant := range []volume.Instant{beforeRestore, {Time: result.UndoTime}} {
		requireSameBytes(t, generateBlock(2), f.readAt("data", instant)[:block.Size])
	}
}

func TestEachRecoveryRefusesTheInstantsOfAWriterThatStillMissesAStep(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target := f.createStableDisk("data")
	f.cutWriterFromVoters()
	f.Clock.StepWall(10 * time.Second)
	f.waitUntilStepIsStored()
	for seed := range 2 {
		f.Clock.Advance(time.Minute)
		misordered, published := f.readInstant(), f.getRecord("data").PublishedSequence
		target.writeData(0, generateBlock(seed))
		f.Clock.Advance(time.Minute)
		f.Log.Members.SetUp(f.Nodes[0].Name, false)
		f.waitUntil("another node has published the write", func() bool { return f.getRecord("data").PublishedSequence > published })
		f.Log.Members.SetUp(f.Nodes[0].Name, true)
		isRefused := slices.ContainsFunc(f.getRecord("data").AmbiguousTimes, func(refused clock.Interval) bool { return refused.Contains(misordered.Time) })
		require.True(t, isRefused, "the instant before write %d", seed)
	}
}

// cutWriterFromVoters makes node 0 miss all steps. From cluster version 3, the log's members refuse its
// writes unless they have missed the steps too, which has the same effect on the timestamps as version 2.
func (f *fixture) cutWriterFromVoters() {
	f.Log.Members.SetClusterVersion(version.Cluster2)
	f.Nodes[0].Clock.IsCutOff.Store(true)
	f.Nodes[0].Clock.StartLagging()
}
