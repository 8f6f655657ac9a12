package timeindex

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
)

const (
	// maxProbeCount limits the writes of one Change and class that are looked up in the cache.
	maxProbeCount = 64
	// One probe for every writesPerColdProbe writes may fetch pages, and at most maxColdProbeCount in one Change.
	writesPerColdProbe = 512
	maxColdProbeCount  = 4
	// coldProbeTimeout limits the delay that a statistic can add to a publish.
	coldProbeTimeout = 50 * time.Millisecond
)

// overwriteSampler estimates which writes replace non-zero data. A probe that
// the cache cannot answer takes the result of the nearest earlier probe that
// fetched pages, so frequently written blocks do not bias the estimate. Compressible and
// incompressible writes are separate classes, so that neither takes the results of the other.
type overwriteSampler struct {
	// writeCredit is the number of writes not yet spent on cold probes.
	writeCredit int
	// lastColdResults has one element for compressible writes, and one for incompressible writes.
	lastColdResults [2]bool
	firstClass      int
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
	var writesByClass [len(s.lastColdResults)][]int
	for i := range records {
		if records[i].kind == recordWrite {
			class := encodeBool(records[i].storedSize >= block.Size)
			writesByClass[class] = append(writesByClass[class], i)
		}
	}
	var probes, coldProbes [len(writesByClass)][]*probe
	for class, writes := range writesByClass {
		s.writeCredit = min(s.writeCredit+len(writes), maxColdProbeCount*writesPerColdProbe)
		splitEvenly(writes, len(writes)/maxProbeCount+1, func(group []int) {
			p := newProbe(view, records, group)
			if probes[class] = append(probes[class], p); p.isCold {
				coldProbes[class] = append(coldProbes[class], p)
			}
		})
	}
	// The first probe always runs, so the classes alternate in that position. Incompressible writes begin.
	if len(coldProbes[1]) == 0 {
		s.firstClass = 0
	} else if s.writeCredit >= writesPerColdProbe {
		s.firstClass = 1 - s.firstClass
	}
	s.runColdProbes(ctx, view, slices.Concat(coldProbes[s.firstClass], coldProbes[1-s.firstClass]))
	for class := range probes {
		for _, p := range probes[class] {
			if p.isCold && p.isAnswered {
				s.lastColdResults[class] = p.isOverwrite
			}
			if p.isOverwrite || !p.isAnswered && s.lastColdResults[class] {
				for _, i := range p.group {
					records[i].kind = recordOverwrite
				}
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
