package hashindex

import (
	"errors"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
)

// probe is the search for one hash in one run.
type probe struct {
	hash    *block.Hash
	segment *segment
	// position is that of the hash's index in pending.
	position, pageIndex int
	// loaded receives the loads whose purpose is to fill the CPU's cache. Go has no prefetch instruction.
	loaded uint64
}

// findEntries sets entries[i] for each i of pending whose hash it has, and returns the other
// indexes, except those with a pending page. probes is empty scratch space.
func (r *run) findEntries(hashes []block.Hash, entries []Entry, pending []int, probes []probe, read readFunc) ([]int, error) {
	const resolved = -1
	for position, i := range pending {
		prefix := getPrefix(&hashes[i])
		if segments := r.skipSegments(prefix); len(segments) > 0 && prefix >= max(r.firstPrefix, segments[0].Bounds.First) {
			s := segments[0]
			estimate := s.directory.interpolatePage(0, float64(prefix-s.Bounds.First))
			probes = append(probes, probe{hash: &hashes[i], segment: s, position: position, pageIndex: estimate})
		}
	}
	for _, p := range filterProbes(probes) {
		found, err := p.segment.findEntry(p.hash, p.pageIndex, &entries[pending[p.position]], read)
		if found || errors.Is(err, errPagePending) {
			pending[p.position] = resolved
		} else if err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(pending, func(i int) bool { return i == resolved }), nil
}

// filterProbes moves each probe from its estimate to the first page that accepts its hash,
// and drops those without one. The steps of one probe are dependent cache misses,
// so each step is a short loop over all probes, in which the misses overlap.
func filterProbes(probes []probe) (accepted []probe) {
	loadFences := func() {
		for i := range probes {
			probes[i].loaded = probes[i].segment.directory.getFence(probes[i].pageIndex)
		}
	}
	loadFences()
	for i := range probes {
		p := &probes[i]
		p.pageIndex = p.segment.directory.interpolatePage(p.pageIndex+1, float64(int64(getPrefix(p.hash)-p.loaded)))
	}
	loadFences()
	for i := range probes {
		p := &probes[i]
		p.pageIndex = p.segment.directory.findPage(getPrefix(p.hash), p.pageIndex)
	}
	for i := range probes {
		filter := probes[i].segment.directory.getFilter(probes[i].pageIndex)
		probes[i].loaded = uint64(filter[0] | filter[filterSize-1])
	}
	accepted = probes[:0]
	for _, p := range probes {
		var found bool
		if p.pageIndex, found = p.segment.findAcceptingPage(p.hash, p.pageIndex); found {
			accepted = append(accepted, p)
		}
	}
	return accepted
}
