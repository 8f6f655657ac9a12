package writelog_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

const pauseDuration = time.Minute

// pauseMachines returns an instant within the pause. The machines do not notice it before reachVoters.
func (f *fixture) pauseMachines(nodes ...id.Node) (duringPause clock.Timestamp) {
	for _, node := range nodes {
		f.getClock(node).IsCutOff.Store(true)
	}
	time.Sleep(pauseDuration)
	for _, node := range nodes {
		f.getClock(node).StandStill(pauseDuration)
	}
	return clock.FromTime(time.Now()).Add(-pauseDuration / 2)
}

func (f *fixture) reachVoters() {
	for _, node := range f.Names {
		f.getClock(node).IsCutOff.Store(false)
	}
}

func (f *fixture) isStale(instant clock.Timestamp) bool {
	var staleTimes []clock.Interval
	for _, segment := range f.getVolume().Segments {
		staleTimes = append(staleTimes, segment.StaleTimes...)
	}
	return slices.ContainsFunc(staleTimes, func(instants clock.Interval) bool { return instants.Contains(instant) })
}

func TestRecoveryMarksAPauseUnlessTheTimestampsAreVerified(t *testing.T) {
	// The indexes are those of the segment's members, of which the first is the writer's node.
	for name, test := range map[string]struct {
		paused, crashed, restarted []int
		// hasNoticed means that the paused machines hear the voters before the restarts.
		hasNoticed      bool
		isKept, isStale bool
	}{
		"writer and two members":                        {paused: []int{0, 1, 2}, crashed: []int{0}, isKept: true, isStale: true},
		"writer and two members, of which one crashes":  {paused: []int{0, 1, 2}, crashed: []int{0, 1}, isKept: true, isStale: true},
		"writer and two members, which restart later":   {paused: []int{0, 1, 2}, hasNoticed: true, restarted: []int{0, 1, 2}, isKept: true, isStale: true},
		"writer and one member":                         {paused: []int{0, 1}, crashed: []int{0, 4}, isKept: true, isStale: true},
		"writer and one member, which crashes":          {paused: []int{0, 1}, restarted: []int{0, 1}},
		"writer, with two members down":                 {paused: []int{0}, crashed: []int{1, 2}, isKept: true, isStale: true},
		"writer, which crashes":                         {paused: []int{0}, restarted: []int{0}},
		"writer, which restarts later with two members": {paused: []int{0}, hasNoticed: true, restarted: []int{0, 1, 2}, isKept: true, isStale: true},
		"one member":  {paused: []int{1}, crashed: []int{0}, isKept: true},
		"two members": {paused: []int{1, 2}, crashed: []int{0}, isKept: true},
		"power loss":  {restarted: []int{0, 1, 2, 3, 4}, isKept: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithNodeClocks(t, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				writer.writeEach("a")
				writer.isCheckFailing.Store(true)
				members := f.listMembers()
				var paused []id.Node
				for _, index := range test.paused {
					paused = append(paused, members[index])
				}
				duringPause := f.pauseMachines(paused...)
				writer.startRequest("b")
				time.Sleep(10 * time.Millisecond)
				writer.Abort()
				if test.hasNoticed {
					f.reachVoters()
					for _, node := range paused {
						require.NoError(t, f.getClock(node).ConfirmThrough(f.ctx, 0))
					}
					time.Sleep(time.Second)
				}
				for _, index := range test.crashed {
					f.CrashNode(members[index])
				}
				for _, index := range test.restarted {
					f.RestartNode(members[index])
				}
				f.reachVoters()
				// The replies of the first three members arrive first.
				f.Network.SetDelay(members[3], members[2], 50*time.Millisecond)
				f.Network.SetDelay(members[4], members[2], 100*time.Millisecond)
				recoverer := members[2]
				if slices.Contains(test.crashed, 2) {
					recoverer = members[3]
				}
				require.Equal(t, test.isKept, slices.Contains(f.takeOver(recoverer), "b"))
				require.Equal(t, test.isStale, f.isStale(duringPause))
			})
		})
	}
}

func TestRecoveryWaitsForAMemberThatCanVerifyTheTimestamps(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		members := f.listMembers()
		time.Sleep(time.Second)
		writer.writeEach("a", "b", "c", "d") // The spare members get the first two as probes.
		duringPause := f.pauseMachines(members[1])
		writer.Abort()
		f.CrashNode(members[0])
		f.reachVoters()
		f.Network.SetDelay(members[2], members[3], 500*time.Millisecond)
		require.Len(t, f.takeOver(members[3]), 4)
		require.False(t, f.isStale(duringPause))
	})
}

func TestCopyOfAnInterruptedRecoveryVerifiesNoTimestamp(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		members := f.listMembers()
		duringPause := f.pauseMachines(members[:3]...)
		writer.writeEach("backdated")
		writer.Abort()
		f.CrashNode(members[0])
		f.CrashNode(members[1])
		f.reachVoters()
		for _, node := range members[2:4] {
			f.Network.SetDelay(node, members[4], time.Second)
		}
		ctx, cancel := context.WithCancel(f.ctx)
		go func() { _, _ = f.GetNode(members[4]).Client.Recover(ctx, f.raiseEpoch()) }()
		f.waitUntil("a member without a pause has a copy", func() bool { return f.GetNode(members[3]).Store.ListSegments()[0].Oldest != 0 })
		cancel()
		require.False(t, f.getVolume().Segments[0].Closed)
		require.Equal(t, []string{"backdated"}, f.takeOver(members[3]))
		require.True(t, f.isStale(duringPause))
	})
}

func TestPauseOfMembersCoversAnOlderTimestampThatTheyAccept(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		members := f.listMembers()
		duringWriterPause := f.pauseMachines(members[0])
		sequence := writer.startRequest("backdated")
		time.Sleep(pauseDuration)
		for _, node := range members[1:] {
			f.getClock(node).IsCutOff.Store(true)
			f.getClock(node).StandStill(pauseDuration)
		}
		writer.waitUntilDurable(sequence)
		writer.Abort()
		f.CrashNode(members[0])
		f.reachVoters()
		require.Equal(t, []string{"backdated"}, f.takeOver(members[1]))
		require.True(t, f.isStale(duringWriterPause))
	})
}

func TestWriterChecksItsTimestampsBeforeItClosesASegment(t *testing.T) {
	for name, closeSegment := range map[string]func(*fixture, *testWriter){
		"close":  func(f *fixture, writer *testWriter) { _ = writer.Close(f.ctx) },
		"switch": func(f *fixture, _ *testWriter) { f.Members.SetUp(f.listMembers()[4], false) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithNodeClocks(t, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				f.pauseMachines(f.Names...)
				writer.writeEach("backdated")
				go closeSegment(f, writer)
				time.Sleep(10 * time.Second)
				require.False(t, f.getVolume().Segments[0].Closed)
				f.reachVoters()
				f.waitUntil("the segment is closed", func() bool { return f.getVolume().Segments[0].Closed })
				require.Positive(t, writer.checkCount.Load())
			})
		})
	}
}
