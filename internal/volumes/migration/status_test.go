package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/volumes/migration/registry"
)

func TestCompletionCountsTheHotSetAfterTheCutOver(t *testing.T) {
	for _, test := range []struct {
		warmedCount, hydratedCount uint64
		fraction                   float64
		remaining                  time.Duration
	}{
		{0, 0, 0, 101 * time.Second},
		{400, 0, 0.4, 61 * time.Second},
		{800, 0, 0.8, 21 * time.Second},
		{800, 500, 0.9, 51 * time.Second},
		{800, 1000, maxEstimatedFraction, 0},
	} {
		status := Status{Move: registry.Move{Proposal: registry.Proposal{BlockCount: 1000}, State: registry.Hydrating}}
		status.Progress = registry.Progress{
			HotBlockCount: 1600, WarmedBlockCount: 2 * test.warmedCount, WarmedDataCount: test.warmedCount, HydratedBlockCount: test.hydratedCount, BlocksPerSecond: 10,
		}
		fraction, remaining := status.EstimateCompletion()
		require.InDelta(t, test.fraction, fraction, 1e-9, "%+v", test)
		require.Equal(t, test.remaining, remaining, "%+v", test)
	}
}
