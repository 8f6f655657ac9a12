package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

// LostTail is an element of Volume.AmbiguousTimes that is ambiguous only because writes were lost.
type LostTail struct {
	Times clock.Interval
	// Epoch exceeds the epochs of the segments that were written before the loss.
	Epoch id.Epoch
}

// maxAmbiguousRangeCount bounds the record of a volume whose voters' clocks keep stepping.
const maxAmbiguousRangeCount = 256

// AddAmbiguousTimes records a range and returns its union with those that it overlaps. It drops expired
// ranges. Beyond maxAmbiguousRangeCount, it also joins the two closest, which refuses the instants between them.
// So a burst of new ranges, which an administrator can cause in a locked cluster too, refuses no long part of the history.
func (v *Volume) AddAmbiguousTimes(added clock.Interval) clock.Interval {
	if v.LostTail != nil && v.LostTail.Times.Overlaps(added) {
		v.LostTail = nil
	}
	v.AmbiguousTimes = slices.DeleteFunc(v.AmbiguousTimes, func(other clock.Interval) bool {
		overlaps := other.Overlaps(added)
		if overlaps {
			added = clock.Interval{Earliest: min(added.Earliest, other.Earliest), Latest: max(added.Latest, other.Latest)}
		}
		return overlaps || other.Latest < v.EarliestTime
	})
	v.AmbiguousTimes = append(v.AmbiguousTimes, added)
	if ranges := v.AmbiguousTimes; len(ranges) > maxAmbiguousRangeCount {
		slices.SortFunc(ranges, func(a, b clock.Interval) int { return cmp.Compare(a.Earliest, b.Earliest) })
		closest := 1
		for index := 2; index < len(ranges); index++ {
			if ranges[index].Earliest-ranges[index-1].Latest < ranges[closest].Earliest-ranges[closest-1].Latest {
				closest = index
			}
		}
		ranges[closest-1].Latest = ranges[closest].Latest
		v.AmbiguousTimes = slices.Delete(ranges, closest, closest+1)
	}
	return added
}

// MarkLostWrites records that any write or restore after PublishedTime and through end may be missing.
// v.Epoch must exceed the epochs of v.Segments.
func (v *Volume) MarkLostWrites(end clock.Timestamp) {
	lost := clock.Interval{Earliest: v.PublishedTime + 1, Latest: max(end, v.PublishedTime+1)}
	hasOtherCause := slices.ContainsFunc(v.AmbiguousTimes, func(other clock.Interval) bool {
		return other.Overlaps(lost) && (v.LostTail == nil || other != v.LostTail.Times)
	})
	if lost = v.AddAmbiguousTimes(lost); !hasOtherCause && len(v.Segments) > 0 {
		v.LostTail = &LostTail{Times: lost, Epoch: v.Epoch}
	}
}

// ShrinkLostTail makes the instants through the last surviving write exact again. A publish calls it before
// it drops segments. findLastTimestamp returns the timestamp of the last published write before end, or zero.
func (v *Volume) ShrinkLostTail(findLastTimestamp func(end id.Sequence) clock.Timestamp) {
	if v.LostTail == nil {
		return
	}
	var end id.Sequence
	hasOpenSegment := false
	for _, segment := range v.Segments {
		if segment.Epoch < v.LostTail.Epoch {
			end, hasOpenSegment = max(end, segment.End), hasOpenSegment || !segment.Closed
		}
	}
	if index, timestamp := slices.Index(v.AmbiguousTimes, v.LostTail.Times), findLastTimestamp(end); index >= 0 && v.LostTail.Times.Contains(timestamp+1) {
		v.AmbiguousTimes[index].Earliest, v.LostTail.Times.Earliest = timestamp+1, timestamp+1
	}
	if !hasOpenSegment && v.PublishedSequence+1 >= end {
		v.LostTail = nil
	}
}

// findOpenLoss returns the index of the range that ends at the time of a catalog restore, or -1.
// The epoch of a restored volume is that time, until a fence that does not call ExtendOpenLoss.
func (v *Volume) findOpenLoss() int {
	return slices.IndexFunc(v.AmbiguousTimes, func(lost clock.Interval) bool { return Restore{Time: lost.Latest}.GetEpoch() == v.Epoch })
}

// HasOpenLoss reports whether CloseLoss would change v.
func (v *Volume) HasOpenLoss() bool { return v.findOpenLoss() >= 0 }

// SkipOpenLossEpochs raises an epoch that equals the end of a closed range, which would otherwise count as open.
func (v *Volume) SkipOpenLossEpochs() {
	for v.HasOpenLoss() {
		v.Epoch++
	}
}

// CloseLoss extends the range that a catalog restore has lost through end, once. A node that was not stopped for
// the restore acknowledges writes after Restore.Time, until it reaches the restored catalog.
func (v *Volume) CloseLoss(end clock.Timestamp) {
	index := v.findOpenLoss()
	if index < 0 {
		return
	}
	lost := v.AmbiguousTimes[index]
	extended := clock.Interval{Earliest: lost.Earliest, Latest: max(end, lost.Latest.Add(time.Millisecond))}
	if v.LostTail != nil && v.LostTail.Times == lost {
		v.LostTail = &LostTail{Times: extended, Epoch: v.LostTail.Epoch}
	}
	v.AmbiguousTimes = slices.Clone(v.AmbiguousTimes)
	v.AmbiguousTimes[index] = extended
}

// ExtendOpenLoss is CloseLoss, but also raises v.Epoch so that the range stays open. HasOpenLoss must be true.
func (v *Volume) ExtendOpenLoss(end clock.Timestamp) {
	index := v.findOpenLoss()
	v.CloseLoss(end)
	v.Epoch = Restore{Time: v.AmbiguousTimes[index].Latest}.GetEpoch()
}

// advanceIdleTime raises PublishedTime to an instant that preceded the read of v, unless a log or another cluster may have writes.
func (v *Volume) advanceIdleTime(instant clock.Timestamp) {
	if len(v.Segments) == 0 && v.Leaving == 0 {
		v.CloseLoss(instant)
		v.PublishedTime = max(v.PublishedTime, instant)
	}
}
