package retention

import (
	"cmp"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// GetVolumeHorizon is GetHorizon for one volume, to which the gaps of the clusters that it has left apply too.
func (s State) GetVolumeHorizon(volume catalog.Volume) clock.Timestamp {
	return s.addVolumeGaps(volume).GetHorizon(volume.Retention)
}

// ListVolumeGaps returns the catalog.Volume.RetentionGaps with which volume leaves this cluster.
func (s State) ListVolumeGaps(volume catalog.Volume) (gaps []clock.Interval) {
	oldestRetained := max(volume.CreatedAt, min(volume.EarliestTime, s.GetVolumeHorizon(volume)))
	for _, gap := range s.addVolumeGaps(volume).Gaps {
		if gap.End > oldestRetained {
			gaps = append(gaps, clock.Interval{Earliest: gap.Start, Latest: gap.End})
		}
	}
	return gaps
}

// addVolumeGaps returns s with the union of its gaps and volume.RetentionGaps.
func (s State) addVolumeGaps(volume catalog.Volume) State {
	if len(volume.RetentionGaps) == 0 {
		return s
	}
	gaps := slices.Clone(s.Gaps)
	for _, gap := range volume.RetentionGaps {
		if gap.Earliest < s.ConfirmedTime {
			gaps = append(gaps, Gap{Start: gap.Earliest, End: min(gap.Latest, s.ConfirmedTime)})
		}
	}
	slices.SortFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.Start, b.Start) })
	s.Gaps = nil
	for _, gap := range gaps {
		if last := len(s.Gaps) - 1; last >= 0 && gap.Start <= s.Gaps[last].End {
			s.Gaps[last].End = max(s.Gaps[last].End, gap.End)
		} else {
			s.Gaps = append(s.Gaps, gap)
		}
	}
	for len(s.Gaps) > maxGapCount {
		s.mergeClosestGaps()
	}
	return s
}
