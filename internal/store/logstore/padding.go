package logstore

import (
	"slices"
	"time"
)

const (
	// paddingSampleCount is the number of small groups that are timed with each padding.
	paddingSampleCount = 128
	// Sectors are slow if the median commit with them takes more than 1+1/paddingToleranceDivisor times as long.
	paddingToleranceDivisor = 4
)

// paddingSelector decides whether the write of a group ends at a sector or fills its last page. Pages are faster, and sectors save
// nearly half of the bytes of a lone 4 KiB commit. So only a congested node uses sectors, unless they were slow in its first
// commits, which alternate: a disk with larger internal sectors may first have to read the page. See journal/log-files.md.
type paddingSelector struct {
	sectorDurations, pageDurations []time.Duration
	// usesPages applies to the timed commits, and then to a congested node.
	usesPages, isDecided bool
}

// selectPages reports whether the next group, of length bytes, fills its last page.
func (p *paddingSelector) selectPages(length int, isCongested bool) bool {
	if !p.isDecided && length <= MaxSmallBodySize {
		p.usesPages = !p.usesPages
	}
	return p.usesPages || p.isDecided && !isCongested
}

// recordCommit takes the length and result of selectPages, and the duration of that write and its sync.
func (p *paddingSelector) recordCommit(length int, usedPages bool, duration time.Duration) {
	switch {
	case p.isDecided || length > MaxSmallBodySize:
		return
	case usedPages:
		p.pageDurations = append(p.pageDurations, duration)
	default:
		p.sectorDurations = append(p.sectorDurations, duration)
	}
	if p.isDecided = min(len(p.pageDurations), len(p.sectorDurations)) >= paddingSampleCount; p.isDecided {
		withPages := computeMedian(p.pageDurations)
		p.usesPages = computeMedian(p.sectorDurations) > withPages+withPages/paddingToleranceDivisor
	}
}

func computeMedian(durations []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)/2]
}
