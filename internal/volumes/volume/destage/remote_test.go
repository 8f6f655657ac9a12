package destage

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

type planCounter struct {
	pool.Reader
	planCount int
}

func (c *planCounter) PrefetchLookup(context.Context, timeindex.LookupPlan, pool.GetOptions) bool {
	c.planCount++
	return true
}

func TestLookupsOfImportedRootReachRemoteReader(t *testing.T) {
	blocks := pooltest.NewMemory()
	reader := &planCounter{Reader: blocks}
	service := NewService(Config{
		Pool: blocks, Index: timeindex.NewStore(timeindex.Config{CacheBytes: 1}), OpenReader: func([]id.Move) pool.Reader { return reader },
	})
	change := timeindex.Change{SizeBytes: 1 << 30}
	for index := range block.Index(1 << 16) {
		change.Entries = append(change.Entries, timeindex.Entry{Block: index, Hash: block.Hash{1}})
	}
	require.NoError(t, service.CreateRoot(t.Context(), nil, change, func(root block.Hash, _ catalog.Option) error {
		index, err := service.OpenIndex(t.Context(), root, []id.Move{1}, pool.GetOptions{})
		require.NoError(t, err)
		return index.GetView().Lookup(t.Context(), 0, make([]block.Hash, 1))
	}))
	require.Equal(t, 1, reader.planCount)
}
