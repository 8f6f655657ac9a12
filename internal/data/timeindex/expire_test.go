package timeindex

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
)

func TestExpireCostDoesNotGrowWithTheRange(t *testing.T) {
	t.Parallel()
	for _, checkpointCount := range []int{2, 12} {
		f := newFixture(t, defaultGeometry, noCache)
		from := f.now + 100
		for range checkpointCount {
			f.publishChange(Change{Entries: f.makeRandomWrites(int(defaultGeometry.checkpointInterval), 1<<12)})
		}
		operationCount := 0
		f.setHooks(func(context.Context) error {
			operationCount++
			return nil
		})
		f.publishChange(Change{Expire: clock.OpenInterval{From: from, To: f.now - 100}})
		t.Logf("result: %d page reads and put requests for %d entries", operationCount, f.now-100-from)
		require.Less(t, operationCount, 130, "one replay has 80 leaves, and level 0 has 16")
	}
}
