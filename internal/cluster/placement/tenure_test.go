package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

func TestTenureEndsWhenANodeIsNoOwnerInOneTable(t *testing.T) {
	nodes := []Node{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}
	first := buildTable(1, nodes, [][]id.Node{{"a", "b", "c", "d"}})
	second := buildTable(2, nodes, [][]id.Node{{"b", "d", "c", "a"}})
	third := buildTable(3, nodes, [][]id.Node{{"a", "d", "b", "c"}})
	ofSecond := tenures{}.extendTo(first, second)
	require.Equal(t, []id.TableVersion{3, 2, 1}, ofSecond.extendTo(second, third).FirstVersions)

	// An earlier release has published the third table, so nothing before it is known.
	fourth := buildTable(4, nodes, [][]id.Node{{"c", "d", "b", "a"}})
	require.Equal(t, []id.TableVersion{4, 3, 3}, ofSecond.extendTo(third, fourth).FirstVersions)
}
