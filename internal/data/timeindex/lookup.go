package timeindex

import (
	"context"

	"github.com/varve-storage/varve/internal/base/block"
)

// Lookup sets hashes[i] to the hash of block first+i, or to zero if that block
// reads as zeros. With cached pages it takes no lock but those of the cache.
// Otherwise it descends all runs together, with one request for each height.
func (v *View) Lookup(ctx context.Context, first block.Index, hashes []block.Hash) error {
	var fetched map[block.Hash]runPage
	isPlanned := false
	for {
		missing := v.lookupCached(first, hashes, fetched)
		if len(missing) == 0 {
			return nil
		}
		if remote, isRemote := v.pages.source.(RemoteReader); isRemote && fetched == nil {
			isPlanned = remote.PrefetchLookup(ctx, v.newLookupPlan(span{first, first + block.Index(len(hashes))}), v.pages.getOptions)
		}
		if isPlanned {
			missing = missing[:1] // The other pages may be shadowed, and then they are still remote.
		}
		reader := v.pages
		reader.cachesLeaves = true
		pages, err := reader.readRunPages(ctx, missing)
		if err != nil {
			return err
		}
		if fetched == nil {
			fetched = map[block.Hash]runPage{}
		}
		for i, page := range pages {
			fetched[missing[i].hash] = page
		}
	}
}

// TryLookup is a Lookup that uses only cached pages. hashes are correct only if it returns true.
func (v *View) TryLookup(first block.Index, hashes []block.Hash) bool {
	return len(v.lookupCached(first, hashes, nil)) == 0
}

// lookupCached searches the cache and fetched, which guarantees progress when
// the cache evicts. hashes are correct only if it returns no missing page.
func (v *View) lookupCached(first block.Index, hashes []block.Hash, fetched map[block.Hash]runPage) (missing []runRef) {
	clear(hashes)
	search := lookup{
		bounds:          span{first, first + block.Index(len(hashes))},
		hashes:          hashes,
		isResolved:      make([]bool, len(hashes)),
		unresolvedCount: len(hashes),
	}
	for _, layer := range [...][]extent{v.recent, v.older} {
		for _, e := range selectOverlapping(layer, search.bounds) {
			search.resolveSpan(e.span, e.hash)
		}
	}
	for level := 0; level < levelCount && search.unresolvedCount > 0; level++ {
		missing = search.searchRun(v.pages.cache, fetched, v.levels[level], missing)
	}
	return missing
}

// lookup resolves each block of bounds to the first extent that is found for it.
type lookup struct {
	bounds          span
	hashes          []block.Hash
	isResolved      []bool
	unresolvedCount int
}

func (l *lookup) resolveSpan(s span, hash block.Hash) {
	for s = s.intersect(l.bounds); s.first < s.end; s.first++ {
		if i := s.first - l.bounds.first; !l.isResolved[i] {
			l.hashes[i], l.isResolved[i] = hash, true
			l.unresolvedCount--
		}
	}
}

func (l *lookup) hasUnresolved(s span) bool {
	for s = s.intersect(l.bounds); s.first < s.end; s.first++ {
		if !l.isResolved[s.first-l.bounds.first] {
			return true
		}
	}
	return false
}

// searchRun resolves blocks from the available pages under ref, and appends the other pages that it needs to missing.
func (l *lookup) searchRun(cache *pageCache, fetched map[block.Hash]runPage, ref runRef, missing []runRef) []runRef {
	if !l.hasUnresolved(ref.span) {
		return missing
	}
	page := cache.getPage(&ref.hash)
	if page == nil {
		page = fetched[ref.hash]
	}
	if page == nil || page.getHeight() != ref.height {
		return append(missing, ref) // readRunPages reports a wrong height.
	}
	slot := page.findSlot(l.bounds.first, ref.guessSlot(l.bounds.first))
	for ; slot < page.getSlotCount() && page.getFirst(slot) < l.bounds.end; slot++ {
		if ref.height > 0 {
			missing = l.searchRun(cache, fetched, page.getChild(slot), missing)
		} else if s := page.getSlotSpan(slot); s.end > l.bounds.first {
			l.resolveSpan(s, page.getLeafHash(slot))
		}
	}
	return missing
}
