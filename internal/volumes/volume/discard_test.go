package volume_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// startDiscard zeroes the whole volume. isSkipped is true if that succeeded before its dispatch.
func (d disk) startDiscard() (result chan error, isSkipped bool) {
	result = make(chan error, 1)
	d.StartZero(nil, 0, volumeBytes, func(err error) { result <- err })
	defer d.Dispatch()
	select {
	case err := <-result:
		result <- err
		return result, err == nil
	default:
		return result, false
	}
}

// discardUntilSkipped repeats, because a slow check falls back to a commit.
func (d disk) discardUntilSkipped() {
	d.fixture.waitUntil("a discard is skipped", func() bool {
		result, isSkipped := d.startDiscard()
		require.NoError(d.fixture.t, d.fixture.waitForResult(result))
		return isSkipped
	})
}

func TestDiscardIsSkippedOnlyIfItChangesNothing(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target, zeros := f.createDisk("data"), make([]byte, volumeBytes)
	for round := range 20 {
		for _, length := range []int{1, block.Size, 16 * block.Size} { // The longest is a direct write.
			for _, isPipelined := range []bool{false, true} {
				target.discardUntilSkipped()
				written := target.startWrite(block.Offset(round%2*(volumeBytes-length)), generateData(round, length))
				if !isPipelined {
					require.NoError(t, f.waitForResult(written))
				}
				target.writeZeros(0, volumeBytes)
				if isPipelined {
					require.NoError(t, f.waitForResult(written))
				}
				target.requireData(0, zeros)
			}
		}
	}
	requireSameBytes(t, zeros, f.readAt("data", f.readInstant()))
}

func TestFencedWriterSkipsNoDiscard(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	stale := f.createDisk("data")
	stale.discardUntilSkipped()
	f.IsolateNode(0)
	f.attachVolume("data", 1).writeData(0, generateBlock(1))
	result, isSkipped := stale.startDiscard()
	require.False(t, isSkipped)
	f.Heal()
	require.Error(t, f.waitForResult(result))
}
