package timeindex

import (
	"context"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/block"
)

const (
	// maxProbeCount limits the writes of one Change that are looked up in the cache.
	maxProbeCount = 64
	// One probe for every writesPerColdProbe writes may fetch pages, and at most maxColdProbeCount in one Change.
	writesPerColdProbe = 512
	maxColdProbeCount  = 4
	// coldProbeTimeout limits the delay that a statistic can add to a publish.
	coldProbeTimeout = 50 * time.Millisecond
)

// overwriteSampler estimates which writes replace non-zero data. A probe that
// the cache cannot answer takes the result of the nearest earlier probe that
// fetched pages, so frequently written blocks do not bias the estimate.
type overwriteSampler struct {
	// writeCredit is the number of writes not yet spent on cold probes.
	writeCredit    int
	lastColdResult bool
}

// probe is the lookup of one write, whose result stands for all writes of its group.
type probe struct {
	group       []int
	block       block.Index
	isCold      bool
	isAnswered  bool
	isOverwrite bool
}

func newOverwriteSampler() overwriteSampler {
	return overwriteSampler{writeCredit: maxColdProbeCount * writesPerColdProbe}
}

// markOverwrites changes the kind of the estimated overwrites among records, which follow view.
func (s *overwriteSampler) markOverwrites(ctx context.Context, view *View, records []record) {
	writes := make([]int, 0, len(records))
	for i := range records {
		if records[i].kind == recordWrite {
			writes = append(writes, i)
		}
	}
	s.writeCredit = min(s.writeCredit+len(writes), maxColdProbeCount*writesPerColdProbe)
	var probes, coldProbes []*probe
	splitEvenly(writes, len(writes)/maxProbeCount+1, func(group []int) {
		p := newProbe(view, records, group)
		if probes = append(probes, p); p.isCold {
			coldProbes = append(coldProbes, p)
		}
	})
	s.runColdProbes(ctx, view, coldProbes)
	for _, p := range probes {
		if p.isCold && p.isAnswered {
			s.lastColdResult = p.isOverwrite
		}
		if p.isOverwrite || !p.isAnswered && s.lastColdResult {
			for _, i := range p.group {
				records[i].kind = recordOverwrite
			}
		}
	}
}

// newProbe answers from the earlier records and the cache if it can. Content
// selects the probed write, so that periodic traffic does not alias with the groups.
func newProbe(view *View, records []record, group []int) *probe {
	position := group[int(records[group[0]].extent.hash[0])%len(group)]
	target := records[position].extent.span
	p := &probe{group: group, block: target.first, isAnswered: true}
	for i := position - 1; i >= 0; i-- {
		if records[i].extent.contains(target) {
			p.isOverwrite = records[i].kind != recordZero
			return p
		}
	}
	var hashes [1]block.Hash
	if missing := view.lookupCached(p.block, hashes[:], nil); len(missing) > 0 {
		p.isCold, p.isAnswered = true, false
	} else {
		p.isOverwrite = !hashes[0].IsZero()
	}
	return p
}

// runColdProbes answers as many evenly spaced probes as the credit allows. One that fails stays unanswered.
func (s *overwriteSampler) runColdProbes(ctx context.Context, view *View, probes []*probe) {
	count := min(len(probes), s.writeCredit/writesPerColdProbe)
	if count == 0 {
		return
	}
	s.writeCredit -= count * writesPerColdProbe
	ctx, cancel := context.WithTimeout(ctx, coldProbeTimeout)
	defer cancel()
	var lookups sync.WaitGroup
	for i := range count {
		p := probes[i*len(probes)/count]
		lookups.Go(func() {
			var hashes [1]block.Hash
			p.isAnswered = view.Lookup(ctx, p.block, hashes[:]) == nil
			p.isOverwrite = p.isAnswered && !hashes[0].IsZero()
		})
	}
	lookups.Wait()
}
