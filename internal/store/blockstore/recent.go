package blockstore

import (
	"fmt"
	"maps"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// A group keeps max(minRecentCount, its blocks / recentShareDivisor) changes, and up to a quarter more.
// That is ten minutes of a week's history, and 0.06 bytes per copy.
const (
	minRecentCount     = 1024
	recentShareDivisor = 1024
	recentSlackDivisor = 4
)

// recentChanges has, for each group of the summaries, the results of the last puts, stamp raises and drops, oldest first.
// The result of a drop has only its hash. It is a hint: only equal summaries prove that nothing else differs.
type recentChanges [groupCount][]Entry

// recordChange requires stateMutex.
func (x *blockIndex) recordChange(result Entry) {
	index := GetPrefix(result.Hash) >> groupShift
	group := x.recent[index]
	if len(group) == cap(group) && len(group) >= minRecentCount {
		keptCount := max(minRecentCount, int(x.summaries.countBlocks(index)/recentShareDivisor))
		group = append(make([]Entry, 0, keptCount+keptCount/recentSlackDivisor), group[max(len(group)-keptCount, 0):]...)
	}
	x.recent[index] = append(group, result)
}

// removeHashes forgets all changes of the hashes of deletions, which are in hash order.
func (r *recentChanges) removeHashes(deletions []indexChange) {
	span := HashRange{GetPrefix(deletions[0].before.Hash), GetPrefix(deletions[len(deletions)-1].before.Hash)}
	for index := span.First >> groupShift; index <= span.Last>>groupShift; index++ {
		r[index] = slices.DeleteFunc(r[index], func(change Entry) (isDeleted bool) {
			if span.contains(change.Hash) {
				_, isDeleted = slices.BinarySearchFunc(deletions, change.Hash, func(c indexChange, hash block.Hash) int { return c.before.Hash.Compare(hash) })
			}
			return isDeleted
		})
	}
}

func (r HashRange) contains(hash block.Hash) bool {
	return r.First <= GetPrefix(hash) && GetPrefix(hash) <= r.Last
}

// collectNewest returns the current state of the hashes of about the last count changes in hashRange, and of those of requested that have an older one.
func (r *recentChanges) collectNewest(hashRange HashRange, count int, requested map[block.Hash]bool) (newest map[block.Hash]Entry, hasMore bool) {
	newest = map[block.Hash]Entry{}
	groups := r[hashRange.First>>groupShift : hashRange.Last>>groupShift+1]
	for _, group := range groups {
		limit := len(newest) + (count+len(groups)-1)/len(groups)
		for _, change := range slices.Backward(group) {
			if !hashRange.contains(change.Hash) {
				continue
			}
			if len(newest) >= limit {
				if hasMore = true; len(requested) == 0 {
					break
				}
				if !requested[change.Hash] {
					continue
				}
			}
			if _, isSuperseded := newest[change.Hash]; !isSuperseded {
				newest[change.Hash] = change
			}
		}
	}
	return newest, hasMore
}

// Window describes a range by the entries of some of its hashes, and a summary of the rest.
type Window struct {
	// Entries has a StoredSize of zero for an absent block.
	Entries map[block.Hash]Entry
	Others  Summary
	// HasMore means that the store remembers older changes.
	HasMore bool
}

// ReadWindow returns the Window of the last changeCount changes in hashRange and of hashes. Only the
// present blocks of hashes that have no remembered change cost disk I/O. hashRange must consist of whole buckets.
func (s *Store) ReadWindow(hashRange HashRange, changeCount int, hashes []block.Hash) (window Window, err error) {
	if !hashRange.hasWholeBuckets() {
		return window, fmt.Errorf("range %#x to %#x is not aligned to the top 16 bits", hashRange.First, hashRange.Last)
	}
	e, err := s.acquireEngine()
	if err != nil {
		return window, err
	}
	defer e.release()
	requested := make(map[block.Hash]bool, len(hashes))
	for _, hash := range hashes {
		requested[hash] = true
	}
	readChanges := func() {
		window.Entries, window.HasMore = e.index.recent.collectNewest(hashRange, changeCount, requested)
	}
	if window.Others, err = e.index.summarizeBuckets(hashRange, readChanges); err != nil {
		return window, err
	}
	older := slices.DeleteFunc(slices.Clone(hashes), func(hash block.Hash) bool {
		_, isRecent := window.Entries[hash]
		return isRecent || !hashRange.contains(hash)
	})
	if len(older) > 0 {
		found, err := e.index.findEntries(older)
		if err != nil {
			return window, err
		}
		known := window.Entries
		for i := range found {
			if e.packs.isPresent(&found[i]) {
				known[older[i]] = found[i].Entry
			}
		}
		// The changes during the lookups are the newest ones, and replace their results.
		if window.Others, err = e.index.summarizeBuckets(hashRange, readChanges); err != nil {
			return window, err
		}
		maps.Copy(known, window.Entries)
		window.Entries = known
	}
	for _, entry := range window.Entries {
		if entry.StoredSize != 0 {
			window.Others.Add(SummarizeEntry(entry).negate())
		}
	}
	return window, nil
}

// ScanRecentFirst is Scan without disk I/O if all blocks of hashRange are among the recent changes, as they usually are in a
// partition of which the node is a spare. The index still has every copy that was dropped there since its last merge.
func (s *Store) ScanRecentFirst(hashRange HashRange, visit func(Entry) error) error {
	if !hashRange.hasWholeBuckets() {
		return s.Scan(hashRange, visit)
	}
	window, err := s.ReadWindow(hashRange, 0, nil)
	if err == nil && window.Others.Count > 0 && window.Others.Count <= minRecentCount {
		window, err = s.ReadWindow(hashRange, minRecentCount, nil)
	}
	if err != nil {
		return err
	}
	if window.Others != (Summary{}) {
		return s.Scan(hashRange, visit)
	}
	for _, hash := range slices.SortedFunc(maps.Keys(window.Entries), block.Hash.Compare) {
		if entry := window.Entries[hash]; entry.StoredSize != 0 {
			if err := visit(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r HashRange) hasWholeBuckets() bool {
	return r.First <= r.Last && r.First&bucketMask == 0 && r.Last&bucketMask == bucketMask
}
