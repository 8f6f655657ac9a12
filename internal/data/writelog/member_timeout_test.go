package writelog_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritesProgressWhenAllNodesExceedTheMemberTimeout(t *testing.T) {
	runWithNodes(t, 5, func(t *testing.T, f *fixture) {
		writer := f.openWriter("node0")
		for _, node := range f.listMembers()[1:] {
			f.Network.SetDelay("node0", node, 1500*time.Millisecond)
		}
		writer.writeEach(slices.Repeat([]string{"a"}, 100)...)
		require.Less(t, writer.destageCount.Load(), int64(25), "segment switches")
	})
}
