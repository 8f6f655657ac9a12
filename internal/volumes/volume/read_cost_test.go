package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// The count includes the members, which run in this process. The race detector adds to it, because it empties pools at random.
func TestCachedReadsShareTheAllocationsOfTheirConfirmation(t *testing.T) {
	const depth, maxAllocationsPerRead = 256, 7
	f := newSerialFixture(t, volumetest.Options{})
	target, expected := f.createDisk("data"), generateBlock(1)
	target.writeData(0, expected)
	f.publishVolume("data")
	buffers, results := make([]byte, depth*block.Size), make(chan error, depth)
	done := func(err error) { results <- err }
	allocationCount := testing.AllocsPerRun(50, func() {
		for index := range depth {
			target.StartRead(f.ctx, 0, buffers[index*block.Size:][:block.Size], done)
		}
		for range depth {
			require.NoError(t, <-results)
		}
	})
	require.Equal(t, expected, buffers[:block.Size])
	require.LessOrEqual(t, allocationCount/depth, float64(maxAllocationsPerRead))
}
