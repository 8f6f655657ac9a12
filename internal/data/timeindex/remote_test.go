package timeindex

import (
	"context"
	"slices"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// splitReader has the pages that isLocal selects, and those that one finished plan has added.
type splitReader struct {
	*model
	isLocal   func(block.Hash) bool
	received  hashSet
	planCount int
	data      hashSet
}

func (r *splitReader) GetMany(ctx context.Context, hashes []block.Hash, options pool.GetOptions, deliver func(int, []byte)) error {
	for _, hash := range hashes {
		require.True(r.t, r.isLocal(hash) || r.received[hash], "page %s needs a second round trip", hash)
	}
	return r.blocks.GetMany(ctx, hashes, options, deliver)
}

func (r *splitReader) PrefetchLookup(ctx context.Context, plan LookupPlan, _ pool.GetOptions) bool {
	r.planCount++
	plan, err := plan.Advance(func(page block.Hash) ([]byte, error) {
		if !r.isLocal(page) {
			return nil, nil
		}
		return r.blocks.Get(ctx, page, pool.GetOptions{})
	})
	require.NoError(r.t, err)
	plan, err = plan.Advance(func(page block.Hash) ([]byte, error) {
		r.received[page] = true
		return r.blocks.Get(ctx, page, pool.GetOptions{})
	})
	require.NoError(r.t, err)
	for _, step := range plan.Steps {
		if require.False(r.t, step.IsPage); !step.Hash.IsZero() {
			r.data[step.Hash] = true
		}
	}
	return true
}

func (m *model) checkRemoteLookup(t *rapid.T) {
	localShare := rapid.Byte().Draw(t, "localShare")
	reader := &splitReader{model: m, received: hashSet{}, data: hashSet{}, isLocal: func(page block.Hash) bool { return page[0] < localShare }}
	view := *m.index.GetView()
	view.pages.source, view.pages.cache = reader, newPageCache(noCache)
	first := m.random.IntN(m.blockCount)
	hashes := make([]block.Hash, min(1+m.random.IntN(10), m.blockCount-first))
	require.NoError(t, view.Lookup(m.ctx, block.Index(first), hashes))

	image, _ := m.getState(m.now)
	requireEqualImages(t, image[first:][:len(hashes)], hashes)
	if require.LessOrEqual(t, reader.planCount, 1); reader.planCount == 1 {
		require.Equal(t, collectHashes(hashes), reader.data)
	}

	ranges := []Range{{block.Index(first), block.Index(first + len(hashes))}, {0, 2}}
	listed, err := m.index.GetView().ListHashes(m.ctx, ranges)
	require.NoError(t, err)
	require.Equal(t, slices.DeleteFunc(slices.Concat(hashes, image[:2]), block.Hash.IsZero), listed)
}
