package volume_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// pauseMachine lets a minute pass in which the clocks of a node stand still.
func (f *fixture) pauseMachine(nodeIndex int) {
	f.Nodes[nodeIndex].Clock.IsCutOff.Store(true)
	f.Clock.Advance(time.Minute)
	f.Nodes[nodeIndex].Clock.StandStill(time.Minute)
}

func TestFencedWriterAnswersNothingHoweverLittleTimeItSeesPass(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	deposed := f.createDisk("data")
	deposed.writeData(0, generateBlock(1))
	deposed.requireData(0, generateBlock(1))
	f.IsolateNode(0)
	f.attachVolume("data", 1).writeData(0, generateBlock(2))

	zeroed := make(chan error, 1)
	deposed.StartZero(nil, 1<<20, 1<<20, func(err error) { zeroed <- err })
	ctx, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
	defer cancel()
	require.Error(t, deposed.Read(ctx, 0, make([]byte, block.Size)))
	require.Error(t, deposed.ListExtents(ctx, 0, block.Size, func(uint64, bool) bool { return true }))
	f.Heal()
	require.Error(t, f.waitForResult(zeroed))
	deposed.requireFenced()
}

func TestTakeoverWaitsOutTheLeaseOfClusterVersion2(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.Log.Members.SetClusterVersion(version.Cluster2)
	f.createDisk("data")
	require.True(t, f.getRecord("data").LeaseOutstanding)
	f.IsolateNode(0)
	f.Log.Members.SetClusterVersion(version.Cluster3)
	start := time.Now()
	f.attachVolume("data", 1)
	require.GreaterOrEqual(t, time.Since(start), writelog.LeaseWait)
	require.False(t, f.getRecord("data").LeaseOutstanding)
}

func TestWriteAfterAPauseIsInNoEarlierRestore(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createStableDisk("data")
	target.writeData(0, generateBlock(1))
	f.Clock.Advance(time.Second)
	beforePause := f.readInstant()
	f.Clock.Advance(time.Second)
	f.pauseMachine(0)
	duringPause := f.readInstant()
	result := target.startWrite(0, generateBlock(2))
	f.Nodes[0].Clock.IsCutOff.Store(false)
	require.NoError(t, f.waitForResult(result))
	f.CrashNode(0)
	f.Clock.Advance(time.Second)
	afterWrite := f.readInstant()
	f.requireRefused("data", duringPause)
	requireSameBytes(t, generateBlock(2), f.readAt("data", afterWrite)[:block.Size])
	requireSameBytes(t, generateBlock(1), f.readAt("data", beforePause)[:block.Size])
}

func TestPauseWithoutAStaleTimestampLeavesAllInstantsRestorable(t *testing.T) {
	for name, pausedIndex := range map[string]int{"writer": 0, "other node": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			target := f.createStableDisk("data")
			target.writeData(0, generateBlock(1))
			f.Clock.Advance(2 * time.Second) // The clock has been confirmed since that write.
			f.pauseMachine(pausedIndex)
			duringPause := f.readInstant()
			duringPause.Time = duringPause.Time.Add(-30 * time.Second)
			if pausedIndex != 0 {
				target.writeData(0, generateBlock(2))
			}
			paused := f.Nodes[pausedIndex]
			paused.Clock.IsCutOff.Store(false)
			require.NoError(t, paused.Clock.ConfirmThrough(f.ctx, 0))
			_, err := paused.Manager.GetHealth(f.ctx) // It makes the retention clock look at the step.
			require.NoError(t, err)
			target.writeData(0, generateBlock(3))
			for _, reader := range []*volumetest.Node{paused, f.Nodes[4]} {
				f.manager = reader.Manager
				requireSameBytes(t, generateBlock(1), f.readAt("data", duringPause)[:block.Size])
			}
		})
	}
}

func TestWriteAfterAPauseOfTheWriterAndItsMembersIsInNoEarlierRestore(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createStableDisk("data")
	target.writeData(0, generateBlock(1))
	f.Clock.Advance(time.Minute)
	duringPause := f.readInstant()
	f.Clock.Advance(time.Second)
	for _, node := range f.Nodes {
		node.Clock.IsCutOff.Store(true)
		node.Clock.StandStill(30 * time.Second)
	}
	target.writeData(0, generateBlock(2))
	for _, node := range f.Nodes {
		node.Clock.IsCutOff.Store(false)
	}
	f.requireRefused("data", duringPause)
}

func TestCommandsAfterAPauseRecordTheTrueTime(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	resumeAfterPause := func() clock.Timestamp {
		f.pauseMachine(4)
		f.Nodes[4].Clock.IsCutOff.Store(false)
		return f.readTime()
	}
	start := resumeAfterPause()
	require.GreaterOrEqual(t, f.createVolume("data", volumeBytes).CreatedAt, start)
	start = resumeAfterPause()
	require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "data"}))
	require.GreaterOrEqual(t, f.getRecord("data").DeletedAt, start, "the volume stays recoverable for its whole retention")
}
