package writelog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/clock/clocktest"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

func runWithNodeClocks(t *testing.T, test func(*testing.T, *fixture)) {
	runWithConfig(t, writelogtest.Config{
		NodeCount: 5, NewClock: func(id.Node) clock.Tracker { return clocktest.NewNodeClock(new(clocktest.Shifted), 0) },
	}, test)
}

func (f *fixture) getClock(node id.Node) *clocktest.NodeClock {
	return f.GetNode(node).Clock.(*clocktest.NodeClock)
}

func TestWriterWithAWrongClockIsCheckedBeforeItsAcknowledgement(t *testing.T) {
	for _, lag := range []time.Duration{150 * time.Millisecond, time.Hour, -time.Hour} {
		runWithNodeClocks(t, func(t *testing.T, f *fixture) {
			writer := f.openWriter("node0")
			writer.writeEach("a")
			f.getClock("node0").IsCutOff.Store(true)
			f.getClock("node0").StandStill(lag)
			sequence := writer.startRequest("b")
			time.Sleep(10 * time.Second)
			require.EqualValues(t, 1, writer.getDurable(), "lag %s", lag)
			f.getClock("node0").IsCutOff.Store(false)
			writer.waitUntilDurable(sequence)
			require.Positive(t, writer.checkCount.Load())
		})
	}
}

func TestTimestampOfMachinesThatWerePausedTogetherIsChecked(t *testing.T) {
	for _, corrected := range [][]id.Node{{"node0"}, {"node1", "node2", "node3"}} {
		runWithNodeClocks(t, func(t *testing.T, f *fixture) {
			const writerNode = "node0"
			writer := f.openWriter(writerNode)
			writer.writeEach("a")
			for _, node := range []id.Node{writerNode, "node1", "node2", "node3", "node4"} {
				f.getClock(node).StandStill(time.Minute)
			}
			for _, node := range corrected {
				f.getClock(node).HasWallJumped.Store(true)
			}
			writer.writeEach("b")
			require.Positive(t, writer.checkCount.Load(), "corrected wall clocks: %v", corrected)
		})
	}
}

func TestTimestampThatPrecededACorrectionIsChecked(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		f.getClock("node0").StandStill(time.Minute)
		require.NoError(t, f.getClock("node0").ConfirmThrough(f.ctx, 0))
		sequence := writer.AppendTimestamped(scheduling.ClassForeground, writelog.ClockReading{}, []byte("a"))
		writer.Dispatch()
		writer.waitUntilDurable(sequence)
		require.Positive(t, writer.checkCount.Load())
	})
}

func TestStallsAndOneWrongMemberNeedNoVoter(t *testing.T) {
	for name, injectFault := range map[string]func(*fixture){
		"partition": func(f *fixture) {
			f.Network.Isolate("node0")
			time.AfterFunc(700*time.Millisecond, f.Network.Heal)
		},
		"slow network": func(f *fixture) {
			for _, node := range f.Names[1:] {
				f.Network.SetDelay("node0", node, 300*time.Millisecond)
			}
		},
		"member that is ahead":  func(f *fixture) { f.getClock(f.listMembers()[1]).StandStill(-time.Hour) },
		"member that is behind": func(f *fixture) { f.getClock(f.listMembers()[1]).StandStill(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithNodeClocks(t, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				writer.writeEach("a")
				f.getClock("node0").IsCutOff.Store(true)
				injectFault(f)
				writer.writeEach("b", "c")
				require.Zero(t, writer.checkCount.Load())
			})
		})
	}
}

func TestShortPauseIsCheckedWithoutDelayingAWrite(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		f.getClock("node0").IsCutOff.Store(true)
		f.getClock("node0").StandStill(5 * time.Millisecond)
		writer.writeEach("b")
		f.getClock("node0").IsCutOff.Store(false)
		time.Sleep(10 * time.Second)
		require.Positive(t, writer.checkCount.Load())
	})
}

func TestEachOfTwoShortPausesIsCheckedAtOnce(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		for count := range 2 {
			f.getClock("node0").StandStill(60 * time.Millisecond)
			writer.writeEach("a")
			time.Sleep(200 * time.Millisecond)
			require.Len(t, f.getClock("node0").ListSteps(0), count+1)
		}
	})
}

func TestPauseThatNoReplyHasShownIsCheckedOnceItIsListed(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		time.Sleep(time.Second)
		f.getClock("node0").StandStill(5 * time.Millisecond)
		require.NoError(t, f.getClock("node0").ConfirmThrough(f.ctx, 0))
		time.Sleep(time.Millisecond)
		require.EqualValues(t, 1, writer.checkCount.Load())
	})
}

func TestMemberWithASmallClockErrorCausesOneCheckPerSecond(t *testing.T) {
	runWithNodeClocks(t, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		for _, node := range f.Names[1:] {
			f.getClock(node).StandStill(-20 * time.Millisecond)
		}
		for start := time.Now(); time.Since(start) < 2500*time.Millisecond; time.Sleep(20 * time.Millisecond) {
			writer.writeEach("a")
		}
		require.EqualValues(t, 3, writer.checkCount.Load())
	})
}
