package verify

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// interval is a range of time that includes both ends.
type interval struct{ first, last Time }

func (i interval) isEmpty() bool { return i.first > i.last }

func (i interval) intersect(other interval) interval {
	return interval{max(i.first, other.first), min(i.last, other.last)}
}

func (i interval) addMargin(margin time.Duration) interval {
	return interval{i.first.add(-margin), i.last.add(margin)}
}

func (i interval) String() string {
	if i.first == i.last {
		return i.first.String()
	}
	return fmt.Sprintf("an instant from %s to %s", i.first, i.last)
}

// intersectIntervals returns the instants that are in an interval of a and in one of b. It sorts its arguments.
func intersectIntervals(a, b []interval) (common []interval) {
	compareStarts := func(x, y interval) int { return cmp.Compare(x.first, y.first) }
	slices.SortFunc(a, compareStarts)
	slices.SortFunc(b, compareStarts)
	for len(a) > 0 && len(b) > 0 {
		if overlap := a[0].intersect(b[0]); !overlap.isEmpty() {
			common = append(common, overlap)
		}
		if a[0].last < b[0].last {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return common
}
