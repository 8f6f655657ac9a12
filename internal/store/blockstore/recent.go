package blockstore

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// A group keeps between one and two times max(minRecentCount, its blocks / recentShareDivisor) changes.
// A comparison that needs more scans at most recentShareDivisor entries for each.
const (
	minRecentCount     = 512
	recentShareDivisor = 512
)

// recentChanges has, for each group of the summaries, the hashes that were last stored or got a higher stamp, oldest first.
// It is a hint: only equal summaries prove that nothing else differs.
type recentChanges struct {
	groups [groupCount][]block.Hash
	// keptCounts is the length to which each group was last cut.
	keptCounts [groupCount]int
}

// recordChange requires stateMutex.
func (e *engine) recordChange(hash block.Hash) {
	index, r := GetPrefix(hash)>>groupShift, &e.recent
	if len(r.groups[index]) >= 2*max(r.keptCounts[index], minRecentCount) {
		r.keptCounts[index] = max(minRecentCount, int(e.summaries.countBlocks(index)/recentShareDivisor))
		r.groups[index] = slices.Delete(r.groups[index], 0, max(len(r.groups[index])-r.keptCounts[index], 0))
	}
	r.groups[index] = append(r.groups[index], hash)
}

func (r HashRange) contains(hash block.Hash) bool {
	return r.First <= GetPrefix(hash) && GetPrefix(hash) <= r.Last
}

// ListRecent returns about count of the hashes in hashRange that were last stored or got a higher
// stamp, without disk I/O. They may repeat. hasMore means that a greater count would return more.
func (s *Store) ListRecent(hashRange HashRange, count int) (hashes []block.Hash, hasMore bool, err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return nil, false, err
	}
	defer e.release()
	if hashRange.First > hashRange.Last {
		return nil, false, nil
	}
	e.stateMutex.Lock()
	defer e.stateMutex.Unlock()
	groups := e.recent.groups[hashRange.First>>groupShift : hashRange.Last>>groupShift+1]
	for _, group := range groups {
		limit := len(hashes) + (count+len(groups)-1)/len(groups)
		for _, hash := range slices.Backward(group) {
			if !hashRange.contains(hash) {
				continue
			}
			if len(hashes) >= limit {
				hasMore = true
				break
			}
			hashes = append(hashes, hash)
		}
	}
	return hashes, hasMore, nil
}

// SummarizeWithout returns the stored entries of hashes in hashRange, in hash order, and the summary of
// all other blocks in that range. Both describe one state of those entries. It reorders hashes.
func (s *Store) SummarizeWithout(hashRange HashRange, hashes []block.Hash) (others Summary, entries []Entry, err error) {
	if _, err := s.Summarize(hashRange); err != nil { // Any scan that loads the summaries precedes the locks.
		return Summary{}, nil, err
	}
	e, err := s.acquireEngine()
	if err != nil {
		return Summary{}, nil, err
	}
	defer e.release()
	slices.SortFunc(hashes, block.Hash.Compare)
	hashes = slices.DeleteFunc(slices.Compact(slices.Clone(hashes)), func(hash block.Hash) bool { return !hashRange.contains(hash) })
	defer e.hashLocks.lock(hashes)()
	found, err := e.findEntries(hashes)
	if err != nil {
		return Summary{}, nil, err
	}
	// This engine is the store's until it is released, so the summary is its own or an error.
	others, err = s.Summarize(hashRange)
	for i := range found {
		if e.isPresent(&found[i]) {
			others.Add(SummarizeEntry(found[i].Entry).negate())
			entries = append(entries, found[i].Entry)
		}
	}
	return others, entries, err
}
