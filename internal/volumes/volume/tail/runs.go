package tail

import (
	"slices"
	"sort"

	"github.com/varve-storage/varve/internal/base/block"
)

// run is the range of blocks [first, end) that one write zeroed.
type run struct {
	first, end block.Index
	write      writeIndex
}

// runSet is a sorted list of disjoint runs.
type runSet []run

// insertRun adds a run, replacing the parts of other runs that it overlaps.
func (s *runSet) insertRun(added run) {
	runs := *s
	low := runs.findFirstEndingAfter(added.first)
	high := sort.Search(len(runs), func(index int) bool { return runs[index].first >= added.end })
	replacement := make([]run, 0, 3)
	if low < high && runs[low].first < added.first {
		replacement = append(replacement, run{first: runs[low].first, end: added.first, write: runs[low].write})
	}
	replacement = append(replacement, added)
	if low < high && runs[high-1].end > added.end {
		replacement = append(replacement, run{first: added.end, end: runs[high-1].end, write: runs[high-1].write})
	}
	*s = slices.Replace(runs, low, high, replacement...)
}

// findWrite returns the newest run that contains target, or noWrite.
func (s runSet) findWrite(target block.Index) writeIndex {
	if index := s.findFirstEndingAfter(target); index < len(s) && s[index].first <= target {
		return s[index].write
	}
	return noWrite
}

func (s runSet) findFirstEndingAfter(target block.Index) int {
	return sort.Search(len(s), func(index int) bool { return s[index].end > target })
}
