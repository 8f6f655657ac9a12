package writelog_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/writelog"
	"github.com/varve-storage/varve/internal/writelog/writelogtest"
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
