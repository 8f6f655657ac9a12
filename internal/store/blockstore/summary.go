package blockstore

import (
	"cmp"
	"encoding/binary"
	"sync"
)

// A bucket is the hashes that share their top 16 bits, and a group is the
// buckets that share their top 8 bits.
const (
	bucketShift     = 48
	bucketMask      = 1<<bucketShift - 1
	groupShift      = 56
	groupMask       = 1<<groupShift - 1
	groupCount      = 1 << (64 - groupShift)
	bucketsPerGroup = 1 << (groupShift - bucketShift)
)

type summaryGroup struct {
	total   Summary
	buckets [bucketsPerGroup]Summary
}

func (g *summaryGroup) addDelta(bucketIndex uint64, delta Summary) {
	g.total.Add(delta)
	g.buckets[bucketIndex].Add(delta)
}

// summaryTable has a summary per bucket, 2 MiB in all. A group comes from the checkpoint, or is computed
// from the index at its first use, and from then on updated with every change.
type summaryTable struct {
	// loadMutex is held while a group is read, so no caller sees one that is partly loaded.
	loadMutex sync.Mutex
	// verifyMutex keeps two scrubs from applying one correction.
	verifyMutex sync.Mutex
	// blockIndex.stateMutex guards groups and loadingGroup, the one that is incomplete.
	groups       [groupCount]*summaryGroup
	loadingGroup *summaryGroup
}

// SummarizeEntry returns the summary of one (hash, stamp) pair. Nodes exchange
// summaries, so the function is part of the wire format.
func SummarizeEntry(entry Entry) Summary {
	// The odd factor makes every change of one stamp change the sum.
	factor := binary.LittleEndian.Uint64(entry.Hash[16:]) | 1
	return Summary{
		Count: 1, ContentBytes: uint64(entry.ContentSize),
		HashDigest: binary.LittleEndian.Uint64(entry.Hash[8:]), StampDigest: factor * uint64(entry.Stamp+1),
	}
}

// Add makes s the summary of its union with a disjoint set.
func (s *Summary) Add(other Summary) {
	s.Count += other.Count
	s.ContentBytes += other.ContentBytes
	s.HashDigest += other.HashDigest
	s.StampDigest += other.StampDigest
}

func getBucketIndex(prefix uint64) uint64 { return prefix >> bucketShift % bucketsPerGroup }

func (t *summaryTable) addDelta(prefix uint64, delta Summary) {
	if group := t.groups[prefix>>groupShift]; group != nil {
		group.addDelta(getBucketIndex(prefix), delta)
	}
}

func (t *summaryTable) addEntry(entry Entry) {
	t.addDelta(GetPrefix(entry.Hash), SummarizeEntry(entry))
}

func (t *summaryTable) subtractEntry(entry Entry) {
	t.addDelta(GetPrefix(entry.Hash), SummarizeEntry(entry).negate())
}

func (s Summary) negate() Summary {
	return Summary{-s.Count, -s.ContentBytes, -s.HashDigest, -s.StampDigest}
}

// countBlocks returns zero for a group that is not loaded.
func (t *summaryTable) countBlocks(groupIndex uint64) uint64 {
	if group := t.groups[groupIndex]; group != nil && group != t.loadingGroup {
		return group.total.Count
	}
	return 0
}

// Summarize returns the summary of hashRange. It reads memory for the part of
// the range that is aligned to the top 16 bits of the hash, and the index for the rest.
func (s *Store) Summarize(hashRange HashRange) (summary Summary, err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return Summary{}, err
	}
	defer e.release()
	for first := hashRange.First; first <= hashRange.Last; {
		last := min(first|bucketMask, hashRange.Last)
		if last-first == bucketMask {
			var buckets Summary
			last = (hashRange.Last - bucketMask) | bucketMask // The end of the last whole bucket.
			buckets, err = e.index.summarizeBuckets(HashRange{first, last}, func() {})
			summary.Add(buckets)
		} else {
			err = s.Scan(HashRange{first, last}, func(entry Entry) error {
				summary.Add(SummarizeEntry(entry))
				return nil
			})
		}
		if err != nil || last == hashRange.Last {
			break
		}
		first = last + 1
	}
	return summary, err
}

// summarizeBuckets requires that buckets consists of whole buckets. It calls observe in the state that it summarizes, with stateMutex held.
func (x *blockIndex) summarizeBuckets(buckets HashRange, observe func()) (summary Summary, _ error) {
	x.summaries.loadMutex.Lock()
	defer x.summaries.loadMutex.Unlock()
	x.stateMutex.Lock()
	defer x.stateMutex.Unlock()
	for index := buckets.First >> groupShift; index <= buckets.Last>>groupShift; index++ {
		if x.summaries.groups[index] != nil {
			continue
		}
		if err := x.loadSummaryGroup(index); err != nil {
			x.summaries.groups[index] = nil
			return Summary{}, err
		}
	}
	for index := buckets.First >> groupShift; index <= buckets.Last>>groupShift; index++ {
		group, first, last := x.summaries.groups[index], max(buckets.First, index<<groupShift), min(buckets.Last, index<<groupShift|groupMask)
		if last-first == groupMask {
			summary.Add(group.total)
			continue
		}
		for _, bucket := range group.buckets[getBucketIndex(first) : getBucketIndex(last)+1] {
			summary.Add(bucket)
		}
	}
	observe()
	return summary, nil
}

// loadSummaryGroup is called with stateMutex held, and releases it during the scan.
func (x *blockIndex) loadSummaryGroup(groupIndex uint64) error {
	group := new(summaryGroup)
	x.summaries.groups[groupIndex], x.summaries.loadingGroup = group, group
	defer func() { x.summaries.loadingGroup = nil }()
	_, err := x.correctSummaryGroup(groupIndex, func() error { return nil })
	return err
}

// correctSummaryGroup makes a group equal to the index, and reports whether it differed. It is called with
// stateMutex held, and releases it during the scan. The group collects the changes that follow the cursor's snapshot.
func (x *blockIndex) correctSummaryGroup(groupIndex uint64, yield func() error) (hasDiffered bool, err error) {
	cursor, err := x.openCursor(getGroupRange(groupIndex))
	if err != nil {
		return false, err
	}
	group := x.summaries.groups[groupIndex]
	before, scanned := new(*group), new(summaryGroup)
	x.stateMutex.Unlock()
	var yieldErr error
	err = x.consumeCursor(cursor, func(entry indexEntry) bool {
		if x.packs.isPresent(&entry) {
			if scanned.addDelta(getBucketIndex(GetPrefix(entry.Hash)), SummarizeEntry(entry.Entry)); scanned.total.Count%scanPageCount == 0 {
				yieldErr = yield()
			}
		}
		return yieldErr == nil
	})
	x.stateMutex.Lock()
	if err = cmp.Or(err, yieldErr); err != nil || *scanned == *before {
		return false, err
	}
	for i := range uint64(bucketsPerGroup) {
		group.addDelta(i, scanned.buckets[i])
		group.addDelta(i, before.buckets[i].negate())
	}
	return true, nil
}

func getGroupRange(groupIndex uint64) HashRange {
	return HashRange{groupIndex << groupShift, groupIndex<<groupShift | groupMask}
}

// verifySummaries compares the summaries with the index. They outlive the process, and repair
// takes equal summaries for equal contents, so nothing else would notice an error in them.
func (x *blockIndex) verifySummaries(task *backgroundTask) error {
	x.summaries.verifyMutex.Lock()
	defer x.summaries.verifyMutex.Unlock()
	for index := range uint64(groupCount) {
		var hasDiffered bool
		var err error
		x.stateMutex.Lock()
		if group := x.summaries.groups[index]; group != nil && group != x.summaries.loadingGroup {
			hasDiffered, err = x.correctSummaryGroup(index, task.yield)
		}
		if hasDiffered {
			x.recent[index] = nil
		}
		x.stateMutex.Unlock()
		if err != nil {
			return err
		}
		if hasDiffered {
			x.config.Logger.Error("corrected summaries that differed from the hash index", "first_byte", index)
			x.config.OnLoss(getGroupRange(index))
		}
	}
	return nil
}
