package timeindex

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
)

// Hourly backups retain such a series of roots.
func TestWalkOfSuccessiveRootsVisitsSharedHistoryOnce(t *testing.T) {
	t.Parallel()
	const rootCount, writesPerRoot, retainedWriteCount = 60, 50, 1500
	f := newFixture(t, smallGeometry, 1<<20)
	var roots []block.Hash
	for range rootCount {
		f.publishChange(Change{Entries: f.makeRandomWrites(writesPerRoot, 20), TrimBefore: max(0, f.now-retainedWriteCount)})
		roots = append(roots, f.index.GetRoot())
	}
	slices.Reverse(roots)
	walkInGroups := func(groupSize int) (visited hashSet, visitCount int) {
		visited = hashSet{}
		visit := func(hash block.Hash) { visited[hash], visitCount = true, visitCount+1 }
		for group := range slices.Chunk(roots, groupSize) {
			walker := f.store.NewWalker(f.blocks, visit, visit)
			for _, root := range group {
				require.NoError(t, walker.Walk(f.ctx, root))
			}
		}
		return visited, visitCount
	}
	expected, separateCount := walkInGroups(1)
	actual, sharedCount := walkInGroups(rootCount)
	require.Equal(t, expected, actual)
	require.Less(t, sharedCount, separateCount/5)
	t.Logf("%d hashes took %d visits in one walker and %d in separate ones", len(expected), sharedCount, separateCount)

	f.random.Shuffle(rootCount, func(i, j int) { roots[i], roots[j] = roots[j], roots[i] })
	actual, _ = walkInGroups(rootCount)
	require.Equal(t, expected, actual)
}
