package kernel

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentAllocationsNeverRepeatAnIndex(t *testing.T) {
	counterPath, indexes := filepath.Join(t.TempDir(), "counter"), make([]uint32, 1000)
	var group errgroup.Group
	group.SetLimit(8)
	for position := range indexes {
		group.Go(func() error {
			device, err := AllocateDevice(counterPath, DriverLoop, "label")
			indexes[position] = device.Index
			return err
		})
	}
	require.NoError(t, group.Wait())
	slices.Sort(indexes)
	require.GreaterOrEqual(t, indexes[0], uint32(firstIndex))
	require.Len(t, slices.Compact(indexes), len(indexes))
}
