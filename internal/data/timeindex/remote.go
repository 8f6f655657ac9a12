package timeindex

import (
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
)

// maxPlanBlockCount bounds the range of a LookupPlan. It exceeds the longest read.
const maxPlanBlockCount = 1 << 14

// RemoteReader is a Reader whose pages may be a long round trip away.
type RemoteReader interface {
	// PrefetchLookup tries to obtain in one round trip all that plan needs, before Lookup reads it page by page.
	// It returns false if it does not use plans.
	PrefetchLookup(ctx context.Context, plan LookupPlan, options pool.GetOptions) bool
}

// CombineBlocks returns Blocks that are a RemoteReader if reader is one.
func CombineBlocks(reader Reader, writer pool.Writer) Blocks {
	if remote, isRemote := reader.(RemoteReader); isRemote {
		return struct {
			Reader
			RemoteReader
			pool.Writer
		}{reader, remote, writer}
	}
	return struct {
		Reader
		pool.Writer
	}{reader, writer}
}

// Range is the blocks from First up to, but not including, End.
type Range struct {
	First, End block.Index
}

// LookupPlan is an unfinished lookup, which another cluster can continue without
// the root, the tail or the pages that it has already passed.
type LookupPlan struct {
	Range
	// Steps are ordered newest first: the first extent that covers a block resolves it.
	Steps []LookupStep
}

// LookupStep is a subtree of a run or, without IsPage, one extent.
type LookupStep struct {
	Range
	Hash   block.Hash
	IsPage bool `cbor:",omitempty"`
}

func (v *View) newLookupPlan(bounds span) LookupPlan {
	plan := LookupPlan{Range: Range{bounds.first, bounds.end}}
	for _, layer := range [...][]extent{v.recent, v.older} {
		for _, e := range selectOverlapping(layer, bounds) {
			plan.Steps = append(plan.Steps, LookupStep{Range: Range{e.first, e.end}, Hash: e.hash})
		}
	}
	for _, run := range &v.levels {
		if !run.isEmpty() {
			plan.Steps = append(plan.Steps, LookupStep{Range: Range{run.first, run.end}, Hash: run.hash, IsPage: true})
		}
	}
	return plan
}

// GetCachedPage returns a page of a run from the cache, or nil. The caller must not modify it.
func (s *Store) GetCachedPage(hash block.Hash) []byte { return s.cache.getPage(&hash) }

// Advance replaces each page for which getPage returns content with its slots, and
// drops the steps that cannot affect the result. If no page is left, the non-zero
// hashes of the result are exactly the data blocks of the range.
func (p LookupPlan) Advance(getPage func(block.Hash) ([]byte, error)) (LookupPlan, error) {
	if p.End <= p.First || p.End-p.First > maxPlanBlockCount {
		return LookupPlan{}, fmt.Errorf("lookup of blocks %d to %d is empty or longer than %d blocks", p.First, p.End, maxPlanBlockCount)
	}
	count := int(p.End - p.First)
	e := planExpander{getPage: getPage, lookup: lookup{
		bounds: span{p.First, p.End}, hashes: make([]block.Hash, count), isResolved: make([]bool, count), unresolvedCount: count,
	}}
	for _, step := range p.Steps {
		if err := e.expandStep(step); err != nil {
			return LookupPlan{}, err
		}
	}
	return LookupPlan{Range: p.Range, Steps: e.remaining}, nil
}

type planExpander struct {
	lookup
	getPage   func(block.Hash) ([]byte, error)
	remaining []LookupStep
}

func (e *planExpander) expandStep(step LookupStep) (err error) {
	covered := span{step.First, step.End}
	var content []byte
	switch {
	case !e.hasUnresolved(covered):
		return nil
	case step.IsPage:
		content, err = e.getPage(step.Hash)
	default:
		e.resolveSpan(covered, step.Hash)
	}
	if err != nil || content == nil {
		e.remaining = append(e.remaining, step)
		return err
	}
	page, err := parseRunPage(content)
	if err != nil {
		return err
	}
	for slot := page.findSlot(e.bounds.first, 0); err == nil && slot < page.getSlotCount() && page.getFirst(slot) < e.bounds.end; slot++ {
		if page.getHeight() > 0 {
			child := page.getChild(slot)
			err = e.expandStep(LookupStep{Range: Range{child.first, child.end}, Hash: child.hash, IsPage: true})
		} else {
			s := page.getSlotSpan(slot)
			err = e.expandStep(LookupStep{Range: Range{s.first, s.end}, Hash: page.getLeafHash(slot)})
		}
	}
	return err
}
