package hashindex

import (
	"sort"

	"github.com/varve-storage/varve/internal/base/bufferpool"
)

// maxReadPageCount bounds one read of an iterator. Reads start at one page and double.
const maxReadPageCount = 32

// run is a sorted sequence of entries, in segments with disjoint bounds.
type run struct {
	segments []*segment
	// firstPrefix hides the lower prefixes, which a merge in progress has moved to its output.
	firstPrefix uint64
	// inputCount is positive in the output of a merge in progress. Its inputs are the next older runs.
	inputCount int
}

func countEntries(runs []run) (count uint64) {
	for s := range listSegments(runs) {
		count += uint64(s.EntryCount)
	}
	return count
}

// skipSegments returns the segments that end at or after prefix.
func (r *run) skipSegments(prefix uint64) []*segment {
	return r.segments[sort.Search(len(r.segments), func(i int) bool { return r.segments[i].Bounds.Last >= prefix }):]
}

type runIterator struct {
	bounds Range
	// The next read starts at page nextPage of segments[0].
	segments                []*segment
	nextPage, readPageCount int

	buffer *bufferpool.Buffer
	// The next entry is at entryIndex in the first page of unread.
	unread     []byte
	entryIndex int
}

func (r *run) newIterator(bounds Range) *runIterator {
	bounds.First = max(bounds.First, r.firstPrefix)
	it := &runIterator{bounds: bounds, segments: r.skipSegments(bounds.First), readPageCount: 1}
	if len(it.segments) > 0 && it.segments[0].Bounds.contains(bounds.First) {
		it.nextPage = it.segments[0].directory.findPage(bounds.First, 0)
	}
	return it
}

func (it *runIterator) readNext(entry *Entry) (bool, error) {
	for {
		if len(it.unread) == 0 {
			if len(it.segments) == 0 || max(it.segments[0].Bounds.First, it.bounds.First) > it.bounds.Last {
				return false, nil
			}
			if err := it.readPages(); err != nil {
				return false, err
			}
		}
		p := (*page)(it.unread)
		p.decodeEntry(it.entryIndex, entry)
		if it.entryIndex++; it.entryIndex == p.getCount() {
			it.unread, it.entryIndex = it.unread[pageSize:], 0
		}
		if prefix := getPrefix(&entry.Hash); prefix >= it.bounds.First {
			return prefix <= it.bounds.Last, nil
		}
	}
}

func (it *runIterator) readPages() error {
	s := it.segments[0]
	pageCount := min(it.readPageCount, s.getPageCount()-it.nextPage)
	it.close()
	it.buffer = bufferpool.Get(pageCount * pageSize)
	if err := s.readPages(it.buffer.Bytes, it.nextPage, (*segment).readAt); err != nil {
		return err
	}
	it.unread, it.readPageCount = it.buffer.Bytes, min(2*it.readPageCount, maxReadPageCount)
	if it.nextPage += pageCount; it.nextPage == s.getPageCount() {
		it.segments, it.nextPage = it.segments[1:], 0
	}
	return nil
}

func (it *runIterator) close() {
	if it.buffer != nil {
		it.buffer.Release()
		it.buffer, it.unread = nil, nil
	}
}
