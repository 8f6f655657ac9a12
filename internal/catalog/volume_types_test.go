package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/clock"
)

func TestAmbiguousTimesAreBoundedAndKeepEveryInstant(t *testing.T) {
	const end = 30 * maxAmbiguousRangeCount
	var volume Volume
	isAmbiguous := func(instant clock.Timestamp) bool {
		return slices.ContainsFunc(volume.AmbiguousTimes, func(instants clock.Interval) bool { return instants.Contains(instant) })
	}
	for start := clock.Timestamp(10); start <= end; start += 10 {
		volume.AddAmbiguousTimes(clock.Interval{Earliest: start, Latest: start + 1})
	}
	require.Len(t, volume.AmbiguousTimes, maxAmbiguousRangeCount)
	for start := clock.Timestamp(10); start <= end; start += 10 {
		require.True(t, isAmbiguous(start) && isAmbiguous(start+1), "start %d", start)
	}
	require.False(t, isAmbiguous(end-5), "the newest ranges stay separate")
}
