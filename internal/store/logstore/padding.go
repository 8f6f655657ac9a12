package logstore

import (
	"slices"
	"time"
)

const (
	// paddingSampleCount is the number of small groups that are timed with each padding.
	paddingSampleCount = 128
	// Pages are used if the median commit with sectors takes more than 1+1/paddingToleranceDivisor times as long.
	paddingToleranceDivisor = 4
)

// paddingSelector decides whether the write of a group ends at a sector or fills its last page. A sector saves
// nearly half of the bytes of a lone 4 KiB commit, but a disk with larger internal sectors may first have to read the page.
// So the first commits alternate, and their durations decide. The current commit owns the selector.
type paddingSelector struct {
	sectorDurations, pageDurations []time.Duration
	usesPages                      bool
}

// computeWriteLength pads the length of a group.
func (p *paddingSelector) computeWriteLength(length, sectorSize int) int {
	if p.usesPages {
		return alignUp(length)
	}
	return (length + sectorSize - 1) / sectorSize * sectorSize
}

// recordCommit takes the argument of the last computeWriteLength, and the duration of that write and its sync.
func (p *paddingSelector) recordCommit(length int, duration time.Duration) {
	switch {
	case len(p.pageDurations) == paddingSampleCount || length > MaxSmallBodySize:
	case !p.usesPages:
		p.sectorDurations, p.usesPages = append(p.sectorDurations, duration), true
	default:
		p.pageDurations, p.usesPages = append(p.pageDurations, duration), false
		if len(p.pageDurations) == paddingSampleCount {
			withPages := computeMedian(p.pageDurations)
			p.usesPages = computeMedian(p.sectorDurations) > withPages+withPages/paddingToleranceDivisor
		}
	}
}

func computeMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}
