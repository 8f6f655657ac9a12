package gc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
)

func TestShardsHaveEqualSizesAndEveryRootOnce(t *testing.T) {
	const volumeCount, workerCount = 12_000, 400
	var groups [][]root
	var totalCount int64
	blockCounts := map[id.Volume]int64{}
	for volume := range id.Volume(volumeCount) {
		groups = append(groups, []root{{Hash: block.Hash{1}, Volume: volume}, {Hash: block.Hash{2}, Volume: volume}})
		if blockCounts[volume] = 12e6; volume%workerCount == 0 { // Dealing them in turn would give all large volumes to one worker.
			blockCounts[volume] = 50e6
		}
		totalCount += blockCounts[volume]
	}
	shards, rootCount := splitIntoShards(groups, blockCounts, workerCount), 0
	require.Len(t, shards, workerCount*maxShardsPerWorker)
	for _, shard := range shards {
		var blockCount int64
		for index := 0; index < len(shard); index += 2 {
			require.Equal(t, groups[shard[index].Volume], shard[index:index+2])
			blockCount += blockCounts[shard[index].Volume]
		}
		require.Less(t, float64(blockCount), 1.2*float64(totalCount)/float64(len(shards)))
		rootCount += len(shard)
	}
	require.Equal(t, 2*volumeCount, rootCount)
}
