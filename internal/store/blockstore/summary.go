package blockstore

import (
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

type summaryGroup [bucketsPerGroup]Summary

// summaryTable has a summary per bucket, 2 MiB in all. A group is computed
// from the index at its first use, and from then on updated with every change.
type summaryTable struct {
	// loadMutex is held while a group is read, so no caller sees one that is partly loaded.
	loadMutex sync.Mutex
	// groups is guarded by blockIndex.stateMutex.
	groups [groupCount]*summaryGroup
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
		group[getBucketIndex(prefix)].Add(delta)
	}
}

func (t *summaryTable) addEntry(entry Entry) {
	t.addDelta(GetPrefix(entry.Hash), SummarizeEntry(entry))
}

func (t *summaryTable) subtractEntry(entry Entry) {
	s := SummarizeEntry(entry)
	t.addDelta(GetPrefix(entry.Hash), Summary{-s.Count, -s.ContentBytes, -s.HashDigest, -s.StampDigest})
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
			// Extend to the last whole bucket of the range in this group.
			last = (min(first|groupMask, hashRange.Last) - bucketMask) | bucketMask
			err = e.index.addBucketSummaries(&summary, HashRange{first, last})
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

// addBucketSummaries requires that buckets consists of whole buckets of one group.
func (x *blockIndex) addBucketSummaries(summary *Summary, buckets HashRange) error {
	x.summaries.loadMutex.Lock()
	defer x.summaries.loadMutex.Unlock()
	x.stateMutex.Lock()
	defer x.stateMutex.Unlock()
	groupIndex := buckets.First >> groupShift
	if x.summaries.groups[groupIndex] == nil {
		if err := x.loadSummaryGroup(groupIndex); err != nil {
			x.summaries.groups[groupIndex] = nil
			return err
		}
	}
	for _, bucket := range x.summaries.groups[groupIndex][getBucketIndex(buckets.First) : getBucketIndex(buckets.Last)+1] {
		summary.Add(bucket)
	}
	return nil
}

// loadSummaryGroup is called with stateMutex held, and releases it during the
// scan. The group collects the changes that follow the cursor's snapshot.
func (x *blockIndex) loadSummaryGroup(groupIndex uint64) error {
	first := groupIndex << groupShift
	cursor, err := x.openCursor(HashRange{first, first | groupMask})
	if err != nil {
		return err
	}
	group, scanned := new(summaryGroup), new(summaryGroup)
	x.summaries.groups[groupIndex] = group
	x.stateMutex.Unlock()
	err = x.consumeCursor(cursor, func(entry indexEntry) bool {
		if x.packs.isPresent(&entry) {
			scanned[getBucketIndex(GetPrefix(entry.Hash))].Add(SummarizeEntry(entry.Entry))
		}
		return true
	})
	x.stateMutex.Lock()
	for i := range group {
		group[i].Add(scanned[i])
	}
	return err
}
