package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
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

func TestBurstOfAmbiguousTimesRefusesNoEarlierInstant(t *testing.T) {
	const retainedInstant, burstStart = 1000, 2000
	var volume Volume
	volume.AddAmbiguousTimes(clock.Interval{Earliest: 1, Latest: 2})
	for start := clock.Timestamp(burstStart); start < burstStart+20*maxAmbiguousRangeCount; start += 10 {
		volume.AddAmbiguousTimes(clock.Interval{Earliest: start, Latest: start + 1})
	}
	require.False(t, slices.ContainsFunc(volume.AmbiguousTimes, func(instants clock.Interval) bool { return instants.Contains(retainedInstant) }))
}

func TestOnlySurvivingWritesShrinkALostTail(t *testing.T) {
	publishThrough := func(volume *Volume, last id.Sequence) {
		volume.PublishedSequence = last
		volume.ShrinkLostTail(func(end id.Sequence) clock.Timestamp { return 100 + 10*clock.Timestamp(min(last, end-1)) })
	}
	newVolume := func() *Volume {
		volume := &Volume{Epoch: 2, PublishedTime: 100, Segments: []Segment{{Epoch: 1, Closed: true, End: 3}}}
		volume.MarkLostWrites(200)
		volume.Segments = append(volume.Segments, Segment{Epoch: 2, Closed: true, End: 6})
		return volume
	}
	volume := newVolume()
	publishThrough(volume, 1)
	require.Equal(t, []clock.Interval{{Earliest: 111, Latest: 200}}, volume.AmbiguousTimes)
	publishThrough(volume, 5)
	require.Equal(t, []clock.Interval{{Earliest: 121, Latest: 200}}, volume.AmbiguousTimes, "writes of the new epoch prove nothing")
	require.Nil(t, volume.LostTail)

	volume = newVolume()
	volume.AddAmbiguousTimes(clock.Interval{Earliest: 103, Latest: 105})
	publishThrough(volume, 2)
	require.Equal(t, []clock.Interval{{Earliest: 101, Latest: 200}}, volume.AmbiguousTimes, "a step of cluster time stays ambiguous")
}
