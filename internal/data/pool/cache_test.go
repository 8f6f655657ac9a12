package pool

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
)

func TestCacheIsBoundedCorrectAndKeepsHotContent(t *testing.T) {
	const capacity = 4 * shardCount * cacheSegmentBytes
	cache, source := newContentCache(capacity), rand.NewChaCha8([32]byte{})
	var hashes []block.Hash
	for range 10_000 {
		content := make([]byte, []int{16, block.Size, block.Size, block.Size, block.MaxPageSize}[source.Uint64()%5])
		_, _ = source.Read(content[:16])
		hashes = append(hashes, block.ComputeHash(content))
		cache.addContent(hashes[len(hashes)-1], content)
		_, isCached := cache.appendContent(nil, hashes[0])
		require.True(t, isCached)
	}
	cachedBytes := 0
	for _, hash := range hashes {
		if location, isCached := cache.shards[getShardIndex(hash)].locations[hash]; isCached {
			cachedBytes += int(location.length)
		}
	}
	require.LessOrEqual(t, cachedBytes, capacity)
	require.Greater(t, cachedBytes, capacity/2)
	for _, hash := range hashes {
		if content, isCached := cache.appendContent(nil, hash); isCached {
			require.Equal(t, hash, block.ComputeHash(content))
		}
	}
}
