package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

// VolumeExpiry is a request to drop a range of a volume's history.
type VolumeExpiry struct {
	Times clock.OpenInterval
	// FromAge and ToAge are positive if a client computed that bound from them.
	FromAge, ToAge time.Duration `cbor:",omitempty"`
	// SelectionHash identifies the names or the selector of the client's command.
	SelectionHash uint32 `cbor:",omitempty"`
}

// FindExpiredTimes returns the element of v.ExpiredTimes that contains instant, or the zero value.
func (v *Volume) FindExpiredTimes(instant clock.Timestamp) clock.OpenInterval {
	for _, expired := range v.ExpiredTimes {
		if expired.Contains(instant) {
			return expired
		}
	}
	return clock.OpenInterval{}
}

// JoinExpiredTimes returns the union of added and the expired ranges that contain its bounds.
func (v *Volume) JoinExpiredTimes(added clock.OpenInterval) clock.OpenInterval {
	return clock.OpenInterval{
		From: cmp.Or(v.FindExpiredTimes(added.From).From, added.From),
		To:   cmp.Or(v.FindExpiredTimes(added.To).To, added.To),
	}
}

// UpdateExpiredTimes records added unless it is zero, and removes the ranges that precede v.EarliestTime.
func (v *Volume) UpdateExpiredTimes(added clock.OpenInterval) {
	ranges := slices.Clone(v.ExpiredTimes)
	if !added.IsZero() {
		added = v.JoinExpiredTimes(added)
		ranges = slices.DeleteFunc(ranges, func(other clock.OpenInterval) bool { return added.From <= other.From && other.To <= added.To })
		ranges = append(ranges, added)
		slices.SortFunc(ranges, func(a, b clock.OpenInterval) int { return cmp.Compare(a.From, b.From) })
	}
	v.ExpiredTimes = slices.DeleteFunc(ranges, func(expired clock.OpenInterval) bool { return expired.To <= v.EarliestTime })
}
