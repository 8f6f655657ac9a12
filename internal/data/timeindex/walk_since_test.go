package timeindex

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
)

func (f *fixture) walkSince(base, root block.Hash) hashSet {
	visited := hashSet{}
	require.NoError(f.t, f.store.NewWalker(f.blocks, visited.addHash, visited.addHash).WalkSince(f.ctx, base, root))
	return visited
}

// checkWalkSince uses the root of its previous call as the base, unless a collection has followed that.
func (m *model) checkWalkSince(t *rapid.T) {
	if root := m.index.GetRoot(); m.baseFloor == m.floor {
		for _, roots := range [][2]block.Hash{{m.baseRoot, root}, {root, m.baseRoot}} {
			actual, expected := m.walkSince(roots[0], roots[1]), m.walkSince(block.Hash{}, roots[1])
			for hash := range actual {
				require.True(t, expected[hash], "the root does not reach %s", hash)
			}
			maps.Copy(actual, m.walkSince(block.Hash{}, roots[0]))
			for hash := range expected {
				require.True(t, actual[hash], "neither walk has visited %s", hash)
			}
		}
	}
	m.baseRoot, m.baseFloor = m.index.GetRoot(), m.floor
}

func TestWalkSinceOmitsWhatHasNotChanged(t *testing.T) {
	t.Parallel()
	const retainedCount = 2400
	f := newFixture(t, smallGeometry, 1<<20)
	write := func(count int) {
		f.publishChange(Change{Entries: f.makeRandomWrites(count, retainedCount/4), TrimBefore: max(0, f.now-retainedCount)})
	}
	for range 12 {
		write(retainedCount / 10)
	}
	f.finishMerges()
	base := f.index.GetRoot()
	write(20)
	require.Less(t, len(f.walkSince(base, f.index.GetRoot())), len(f.walkSince(block.Hash{}, f.index.GetRoot()))/20)
}
