package hydration

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestPipelineCommitsOnlyPrefixBeforeFailure(t *testing.T) {
	const failingIndex = 70
	failure := errors.New("injected failure")
	var committed []int
	require.ErrorIs(t, runPipeline(t.Context(), func(p *pipeline) error {
		for index := range 100 {
			p.startBatch(func(context.Context) error {
				time.Sleep(rand.N(time.Millisecond))
				if index == failingIndex {
					return failure
				}
				return nil
			}, func() { committed = append(committed, index) })
		}
		return nil
	}), failure)
	require.GreaterOrEqual(t, len(committed), failingIndex-batchCount)
	require.LessOrEqual(t, len(committed), failingIndex)
	for expected, index := range committed {
		require.Equal(t, expected, index)
	}
}

func TestResumedWalkDetectsOtherOrder(t *testing.T) {
	first, second := block.Hash{1}, block.Hash{2}
	resumed := registry.Progress{VisitCount: 2, VisitDigest: xxhash.Sum64(append(first[:], second[:]...))}
	for order, expected := range map[[2]block.Hash]error{{first, second}: nil, {second, first}: errWalkChanged} {
		var cause error
		w := &walk{resumed: resumed, digest: xxhash.New(), cancel: func(err error) { cause = err }}
		w.visitHash(order[0])
		w.visitHash(order[1])
		require.ErrorIs(t, cause, expected)
		require.Empty(t, w.batch)
	}
}
