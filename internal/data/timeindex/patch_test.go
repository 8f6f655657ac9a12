package timeindex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

func TestPatchesMatchModel(t *testing.T) {
	const blockCount = 24
	type state struct{ data, patches [blockCount]block.Hash }
	f := newFixture(t, smallGeometry, noCache)
	first, states := f.now, []state{{}}
	markRanges := func(marks *[blockCount]bool) func(block.Index, uint64) bool {
		return func(first block.Index, count uint64) bool {
			require.NotContains(t, marks[max(first, 1)-1:], true, "ranges must be ordered and maximal")
			copy(marks[first:], slices.Repeat([]bool{true}, int(count)))
			return true
		}
	}
	for round := range 150 {
		entries := f.makeRandomWrites(1+f.random.IntN(8), blockCount)
		for i := range entries {
			entry, next := &entries[i], states[len(states)-1]
			if kind := f.random.IntN(4); kind < 2 {
				next.patches[entry.Block], entry.Block = entry.Hash, GetPatchIndex(entry.Block)
			} else {
				if kind == 2 {
					entry.Hash, entry.Count = block.Hash{}, 1+f.random.Uint64N(blockCount-uint64(entry.Block))
				}
				applyEntries(next.data[:], *entry)
				applyEntries(next.patches[:], Entry{Block: entry.Block, Count: entry.Count})
			}
			states = append(states, next)
		}
		if f.publishChange(Change{Entries: entries}); round%3 == 0 {
			f.finishMerges()
		}

		position := f.random.IntN(len(states))
		past, live, view := states[position], states[len(states)-1], f.getViewAt(first+clock.Timestamp(position))
		var actual state
		require.NoError(t, view.Lookup(f.ctx, 0, actual.data[:]))
		require.NoError(t, view.Lookup(f.ctx, GetPatchIndex(0), actual.patches[:]))
		require.Equal(t, past, actual)
		var isAllocated, isDifferent [blockCount]bool
		require.NoError(t, view.ListExtents(f.ctx, 0, blockCount, func(first block.Index, count uint64, allocated bool) bool {
			return !allocated || markRanges(&isAllocated)(first, count)
		}))
		require.NoError(t, Diff(f.ctx, view, f.index.GetView(), markRanges(&isDifferent)))
		retained := hashSet{{}: true}
		require.NoError(t, f.store.NewWalker(f.blocks, func(block.Hash) {}, retained.addHash).WalkLive(f.ctx, f.index.GetRoot()))
		for i := range blockCount {
			require.Equal(t, !past.data[i].IsZero() || !past.patches[i].IsZero(), isAllocated[i])
			require.Equal(t, past.data[i] != live.data[i] || past.patches[i] != live.patches[i], isDifferent[i])
			require.True(t, retained[live.data[i]] && retained[live.patches[i]])
		}
	}

	f.publishChange(Change{Entries: []Entry{{Time: f.now, Count: blockCount}}, TrimBefore: f.now})
	f.finishMerges()
	require.False(t, f.index.GetView().MayHavePatches())
}
