package writelog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
)

func TestRecordsSurviveCloseAndReopen(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 5, 8} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			runWithNodes(t, nodeCount, func(t *testing.T, f *fixture) {
				large := strings.Repeat("x", writelog.MaxRecordSize)
				writer := f.openWriter("node0")
				require.Len(t, f.listMembers(), min(nodeCount, 5))
				require.False(t, f.getVolume().LeaseOutstanding)
				writer.writeEach("a")
				require.EqualValues(t, 5, writer.startRequest(large, large, "", "b"))
				require.NoError(t, writer.Close(f.ctx))
				require.EqualValues(t, 5, writer.getDurable())
				require.ErrorIs(t, writer.confirmRead(time.Second), writelog.ErrClosed)

				f.openWriter("node1").writeEach("c")
				require.Equal(t, []string{"a", large, large, "", "b", "c"}, f.takeOver("node2"))
			})
		})
	}
}

func TestOpenWriterRefusesOpenSegment(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		f.openWriter("node0")
		_, err := f.GetNode("node1").Client.OpenWriter(f.ctx, f.raiseEpoch(), writelog.Callbacks{})
		require.ErrorIs(t, err, writelog.ErrNotRecovered)
	})
}

func TestTwoCopiesAreNotAcknowledged(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		for _, node := range f.Names[2:] {
			f.Network.Isolate(node)
		}
		sequence := writer.startRequest("a")
		time.Sleep(time.Minute)
		require.Zero(t, writer.getDurable())
		f.Network.Heal()
		writer.waitUntilDurable(sequence)
	})
}

func TestTwoPausedMembersCostOneHedgeWithoutCatalog(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		f.GetNode("node0").CatalogStore.SetUnavailable(true)
		for _, node := range f.listMembers()[1:3] {
			f.Network.Isolate(node)
		}
		var delays []time.Duration
		for range 300 {
			start := time.Now()
			writer.writeEach("a")
			if delay := time.Since(start); delay > 0 {
				delays = append(delays, delay)
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.Len(t, delays, 1)
		require.Less(t, delays[0], 5*time.Millisecond)
	})
}

func TestSlowMemberIsDemoted(t *testing.T) {
	policy := writelog.SendPolicy{SmallSendCount: 3}
	runWithConfig(t, writelogtest.Config{NodeCount: 5, Policy: policy}, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		members := f.listMembers()
		for _, node := range members[2:] {
			f.Network.SetDelay("node0", node, time.Millisecond)
		}
		f.Network.SetDelay("node0", members[1], 20*time.Millisecond)
		writer.writeEach(slices.Repeat([]string{"a"}, 10)...)
		start := time.Now()
		writer.writeEach("a", "b", "c")
		require.Less(t, time.Since(start), 20*time.Millisecond)
	})
}

func TestIdleWriterReplacesSegment(t *testing.T) {
	faults := map[string]func(*fixture, id.Node){
		"restart": func(f *fixture, node id.Node) { f.RestartNode(node) },
		"death":   func(f *fixture, node id.Node) { f.CrashNode(node); f.Members.SetUp(node, false) },
		"drain":   func(f *fixture, node id.Node) { f.Members.SetState(node, membership.Draining) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithNodes(t, 6, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				writer.writeEach("a")
				affected := f.getVolume().Segments[0].Members[1]
				injectFault(f, affected.Node)
				f.waitUntil("a destage is requested", func() bool { return writer.destageCount.Load() > 0 })

				volume := f.publishThrough(1)
				require.Len(t, volume.Segments, 1)
				require.Len(t, volume.Segments[0].Members, 5)
				require.NotContains(t, volume.Segments[0].Members, affected)
				require.Empty(t, writelog.ListDegradedMembers(volume, f.Members.GetSnapshot()))
				time.Sleep(time.Minute)
				require.Equal(t, volume.Revision, f.getVolume().Revision, "an idle writer must not update the catalog")
			})
		})
	}
}

func TestSegmentShrinksAndGrowsWithReachableNodes(t *testing.T) {
	runWithNodes(t, 5, func(_ *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		for _, node := range f.listMembers()[1:3] {
			f.Network.Isolate(node)
		}
		f.waitUntil("the segment has three members", func() bool {
			writer.writeEach("a")
			return len(f.listMembers()) == 3
		})
		f.Network.Heal()
		f.waitUntil("the segment has five members", func() bool { return len(f.listMembers()) == 5 })
	})
}

func TestMembersAreSpreadOverZones(t *testing.T) {
	runWithNodes(t, 9, func(t *testing.T, f *fixture) {
		zones := make(map[id.Node]string)
		for index, name := range f.Names {
			zones[name] = fmt.Sprint("zone", max(0, index-3)/2)
			f.Members.UpdateNode(name, func(node *membership.Node) { node.Zone = zones[name] })
		}
		f.openWriter("node2")
		memberCounts := make(map[string]int)
		for _, name := range f.listMembers() {
			memberCounts[zones[name]]++
			require.LessOrEqual(t, memberCounts[zones[name]], 2)
		}
		require.EqualValues(t, "node2", f.listMembers()[0])
	})
}

func TestWriterSurvivesThreeEmptyDisks(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		lost := f.listMembers()[1:4]
		for _, node := range lost {
			f.CrashNode(node)
		}
		sequence := writer.startRequest("b")
		for _, node := range lost {
			f.StartNode(node, vfs.NewCrashableMem())
		}
		writer.waitUntilDurable(sequence)
		f.waitUntil("a destage is requested", func() bool { return writer.destageCount.Load() > 0 })
		require.NotEmpty(t, writelog.ListDegradedMembers(f.getVolume(), f.Members.GetSnapshot()))
		require.Equal(t, []string{"a", "b"}, f.takeOver("node1"))
	})
}

func TestLostCatalogRepliesAreHarmless(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		f.GetNode("node0").CatalogStore.LoseReplies(3)
		writer := f.openWriter("node0")
		writer.writeEach("a")
		f.GetNode("node0").CatalogStore.LoseReplies(3)
		f.RestartNode("node1")
		f.waitUntil("the segment is replaced", func() bool { return writer.destageCount.Load() > 0 })
		writer.writeEach("b")
		require.Len(t, f.getVolume().Segments, 2)
		f.GetNode("node2").CatalogStore.LoseReplies(3)
		require.Equal(t, []string{"a", "b"}, f.takeOver("node2"))
	})
}

func TestFullMembersDelayWritesUntilPublish(t *testing.T) {
	runWithConfig(t, writelogtest.Config{NodeCount: 3, MaxLiveBytes: 1000}, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach(strings.Repeat("a", 1000))
		sequence := writer.startRequest("b")
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 1, writer.getDurable())
		require.Positive(t, writer.destageCount.Load())
		writer.NotePublished(f.publishThrough(1))
		writer.waitUntilDurable(sequence)
		require.Equal(t, []string{"b"}, f.takeOver("node1"))
	})
}

func TestMembersFreeSegmentsOfDeadWriter(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		writer.writeEach("a")
		writer.Abort()
		stale := f.recoverLog("node1", f.getVolume())
		f.publishThrough(1)
		for _, node := range f.Names {
			f.waitUntil("the segment is dropped", func() bool { return f.GetNode(node).Store.GetUsage().SegmentCount == 0 })
		}
		err := f.GetNode("node1").Client.ReadRecords(f.ctx, stale, 1, func(writelog.Record) error { return nil })
		require.ErrorIs(t, err, writelog.ErrPublished)
	})
}

func TestMembersAreSpreadAgainAfterAZoneOutage(t *testing.T) {
	runWithNodes(t, 9, func(t *testing.T, f *fixture) {
		for index, name := range f.Names {
			f.Members.UpdateNode(name, func(node *membership.Node) { node.Zone, node.Up = fmt.Sprint("zone", index%3), index%3 != 1 })
		}
		countLargestZone := func() (largestCount int) {
			counts := map[int]int{}
			for _, name := range f.listMembers() {
				zone := slices.Index(f.Names, name) % 3
				counts[zone]++
				largestCount = max(largestCount, counts[zone])
			}
			return largestCount
		}
		f.openWriter("node0").writeEach("a")
		require.Equal(t, 3, countLargestZone())
		revision := f.getVolume().Revision
		for index := 1; index < len(f.Names); index += 3 {
			f.Network.Isolate(f.Names[index])
			f.Members.SetUp(f.Names[index], true)
		}
		time.Sleep(time.Minute)
		require.Equal(t, revision, f.getVolume().Revision, "an equally concentrated segment is no gain")
		f.Network.Heal()
		f.waitUntil("no zone has a quorum", func() bool { return countLargestZone() == 2 })
		require.Len(t, f.listMembers(), 5)
		require.Equal(t, []string{"a"}, f.takeOver("node1"))
	})
}

func TestLargeRequestCompletesWhileSegmentsKeepSwitching(t *testing.T) {
	runWithNodes(t, 7, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		f.setRoundTrip(100 * time.Millisecond)
		sequence := writer.startRequest(slices.Repeat([]string{strings.Repeat("a", writelog.MaxRecordSize)}, 32<<20/writelog.MaxRecordSize)...)
		var drained id.Node
		for start := time.Now(); writer.getDurable() < sequence; time.Sleep(10 * time.Millisecond) {
			require.Less(t, time.Since(start), 10*time.Second, "the request starves")
			if members := f.listMembers(); !slices.Contains(members, drained) {
				if drained != "" {
					f.Members.SetState(drained, membership.Active)
				}
				drained = members[len(members)-1]
				f.Members.SetState(drained, membership.Draining)
			}
		}
	})
}
