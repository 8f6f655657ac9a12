package verify

import "slices"

// regionHistory holds the states of one region in one session. A state is identified by
// its prefix length: the number of writes that have been applied to base.
type regionHistory struct {
	base   image
	writes []*Operation
	// writeIndexes lists, for each sector, the indexes of the writes that cover it.
	writeIndexes map[int][]int
	// acknowledgedAt[i] is when write i or a later one was first acknowledged. visibleAt[i] also
	// counts the reads that returned such a write. Both are sorted.
	acknowledgedAt, visibleAt []Time
	sentAt                    []Time
	// retainedCount bounds the prefix that outlived the session.
	retainedCount int
}

// prefixRange is a range of prefix lengths that includes both ends.
type prefixRange struct{ shortest, longest int }

// mismatch is the difference between an image and the most similar permitted state.
type mismatch struct {
	sectorCount int
	// The remaining fields describe the first sector that differs.
	sector           int
	actual, expected Token
	// expectedFrom is the write of expected, or nil if the session did not write the sector.
	expectedFrom *Operation
}

func (r *regionHistory) addWrite(write *Operation) {
	if r.writeIndexes == nil {
		r.writeIndexes = map[int][]int{}
	}
	for sector := write.Sector; sector < write.Sector+write.SectorCount; sector++ {
		r.writeIndexes[sector] = append(r.writeIndexes[sector], len(r.writes))
	}
	r.writes, r.sentAt = append(r.writes, write), append(r.sentAt, write.SentAt)
	r.acknowledgedAt, r.visibleAt = append(r.acknowledgedAt, never), append(r.visibleAt, never)
	r.retainedCount = len(r.writes)
	if write.isSuccessful() {
		capTimes(r.acknowledgedAt, write.ReceivedAt)
		capTimes(r.visibleAt, write.ReceivedAt)
	}
}

// capTimes lowers the elements of sortedTimes that exceed limit.
func capTimes(sortedTimes []Time, limit Time) {
	for index := len(sortedTimes) - 1; index >= 0 && sortedTimes[index] > limit; index-- {
		sortedTimes[index] = limit
	}
}

func countBefore(sortedTimes []Time, limit Time) int {
	count, _ := slices.BinarySearch(sortedTimes, limit)
	return count
}

// getReadableRange returns the states that read may return.
func (r *regionHistory) getReadableRange(read *Operation) prefixRange {
	return prefixRange{countBefore(r.visibleAt, read.SentAt), countBefore(r.sentAt, read.ReceivedAt+1)}
}

// getFinalRange returns the states in which the session may have ended.
func (r *regionHistory) getFinalRange() prefixRange {
	return prefixRange{countBefore(r.visibleAt, never), r.retainedCount}
}

// getRestorableRange returns the states that the history may have at an instant in window.
func (r *regionHistory) getRestorableRange(window interval) prefixRange {
	return prefixRange{countBefore(r.acknowledgedAt, window.first), min(countBefore(r.sentAt, window.last+1), r.retainedCount)}
}

// getValidity returns the instants at which the history may have the state prefixLength.
func (r *regionHistory) getValidity(prefixLength int) interval {
	validity := interval{0, never}
	if prefixLength > 0 {
		validity.first = r.sentAt[prefixLength-1]
	}
	if prefixLength < len(r.writes) {
		validity.last = r.acknowledgedAt[prefixLength]
	}
	return validity
}

// getToken returns the content of sector in one state, and its write, which is nil for the base.
func (r *regionHistory) getToken(sector, prefixLength int) (Token, *Operation) {
	indexes := r.writeIndexes[sector]
	if count, _ := slices.BinarySearch(indexes, prefixLength); count > 0 {
		write := r.writes[indexes[count-1]]
		return write.Token, write
	}
	return r.base.tokens[sector-r.base.firstSector], nil
}

// compareState stops after limit differing sectors.
func (r *regionHistory) compareState(part image, prefixLength, limit int) (difference mismatch) {
	for index := 0; index < len(part.tokens) && difference.sectorCount < limit; index++ {
		sector := part.firstSector + index
		if expected, write := r.getToken(sector, prefixLength); expected != part.tokens[index] {
			if difference.sectorCount == 0 {
				difference = mismatch{sector: sector, actual: part.tokens[index], expected: expected, expectedFrom: write}
			}
			difference.sectorCount++
		}
	}
	return difference
}

// matchStates returns the permitted states that equal part, in ascending order. If there is none, it returns a mismatch.
func (r *regionHistory) matchStates(part image, permitted prefixRange) ([]int, *mismatch) {
	var prefixLengths []int
	for length := permitted.shortest; length <= permitted.longest; length++ {
		if r.compareState(part, length, 1).sectorCount == 0 {
			prefixLengths = append(prefixLengths, length)
		}
	}
	if len(prefixLengths) > 0 {
		return prefixLengths, nil
	}
	closest := r.compareState(part, permitted.shortest, len(part.tokens))
	for length := permitted.shortest + 1; length <= permitted.longest; length++ {
		if difference := r.compareState(part, length, closest.sectorCount); difference.sectorCount < closest.sectorCount {
			closest = difference
		}
	}
	return nil, &closest
}
