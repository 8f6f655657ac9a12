package writelog_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
)

func TestAvoidLocalCopyRanksWriterNodeLast(t *testing.T) {
	const notMember = -1
	for _, test := range []struct {
		nodeCount      int
		avoidLocalCopy bool
		expectedIndex  int
	}{{6, false, 0}, {6, true, notMember}, {5, true, 4}, {3, true, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			config := writelogtest.Config{NodeCount: test.nodeCount, Policy: writelog.SendPolicy{AvoidLocalCopy: test.avoidLocalCopy}}
			runWithConfig(t, config, func(t *testing.T, f *fixture) {
				f.openWriter("node0").writeEach("a", "b")
				members := f.listMembers()
				require.Len(t, members, min(test.nodeCount, 5))
				require.Equal(t, test.expectedIndex, slices.Index(members, "node0"))
				require.Equal(t, []string{"a", "b"}, f.takeOver("node1"))
			})
		})
	}
}

func TestUniformlySlowCandidatesCauseNoFurtherOpens(t *testing.T) {
	runWithNodes(t, 8, func(t *testing.T, f *fixture) {
		writers := f.openWriters(1)
		f.setRoundTrip(150 * time.Millisecond)
		runCommits(writers, 500, 10*time.Millisecond)
		f.openWriter("node0")
		members := f.listMembers()
		require.Len(t, members, 5)
		for _, node := range f.Names {
			require.Equal(t, slices.Contains(members, node), len(f.GetNode(node).Store.ListSegments()) > 0, "segments on %s", node)
		}
	})
}

func TestHungCandidateIsReplacedWhileAllAreSlow(t *testing.T) {
	runWithNodes(t, 8, func(t *testing.T, f *fixture) {
		writers := f.openWriters(1)
		f.setRoundTrip(80 * time.Millisecond)
		runCommits(writers, 500, 10*time.Millisecond)
		f.Network.Isolate(writers[0].GetVolume().Segments[0].Members[1].Node)
		f.openWriter("node0")
		require.Len(t, f.listMembers(), 5)
	})
}

func TestAvoidLocalCopyKeepsWriterNodeThatTheZonesNeed(t *testing.T) {
	config := writelogtest.Config{NodeCount: 7, Policy: writelog.SendPolicy{AvoidLocalCopy: true}}
	runWithConfig(t, config, func(t *testing.T, f *fixture) {
		for index, name := range f.Names { // The zones have one, three and three nodes.
			f.Members.UpdateNode(name, func(node *membership.Node) { node.Zone = fmt.Sprint("zone", (index+2)/3) })
		}
		f.openWriter("node0").writeEach("a")
		time.Sleep(time.Minute)
		memberCounts := make([]int, 3)
		for _, name := range f.listMembers() {
			memberCounts[(slices.Index(f.Names, name)+2)/3]++
		}
		require.Equal(t, []int{1, 2, 2}, memberCounts)
		require.Equal(t, 4, slices.Index(f.listMembers(), "node0"))
	})
}
