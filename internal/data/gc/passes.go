package gc

import (
	"fmt"
	"math"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

// noHashes is the range of a node that has swept all hashes in earlier passes.
var noHashes = blockstore.HashRange{First: 1}

// passPlan has the progress of a cycle in which a node had no space for all its marks. Such a node keeps
// the marks of a hash range of its own choice and sweeps that, and the cycle repeats its steps for the rest.
// Workers send all marks in every pass, so a node of a release that ignores the range sweeps safely.
type passPlan struct {
	// ranges has each node's range in the current pass. It is nil in the first, which offers all hashes to every node.
	ranges map[id.Node]blockstore.HashRange
	// nextRanges has the nodes that need another pass.
	nextRanges map[id.Node]blockstore.HashRange
	// excludedNodes have missed a pass.
	excludedNodes map[id.Node]bool
}

func (p *passPlan) isFirstPass() bool { return p.ranges == nil }

func (p *passPlan) isLastPass() bool { return len(p.nextRanges) == 0 }

func (p *passPlan) getRange(node id.Node) blockstore.HashRange {
	if p.isFirstPass() {
		return blockstore.AllHashes
	}
	if hashRange, isUnfinished := p.ranges[node]; isUnfinished {
		return hashRange
	}
	return noHashes
}

// recordSweep plans the node's next range: twice as wide after a complete one, and half as wide after a narrowed one.
func (p *passPlan) recordSweep(node id.Node, swept blockstore.HashRange) {
	if swept.Last == math.MaxUint64 || swept == noHashes {
		return
	}
	offered, first := p.getRange(node), swept.Last+1
	width := (offered.Last - offered.First) / 2
	if swept == offered {
		width = min(offered.Last-offered.First, math.MaxUint64/2) * 2
	}
	if p.nextRanges == nil {
		p.nextRanges = map[id.Node]blockstore.HashRange{}
	}
	// A mark stands for two prefixes, so a range ends at an odd one.
	p.nextRanges[node] = blockstore.HashRange{First: first, Last: (first + min(width, math.MaxUint64-first)) | 1}
}

func (p *passPlan) excludeNode(node id.Node) {
	if p.excludedNodes == nil {
		p.excludedNodes = map[id.Node]bool{}
	}
	p.excludedNodes[node] = true
	delete(p.nextRanges, node)
}

// startNextPass returns false if every node has swept all hashes or is excluded.
func (c *cycle) startNextPass() bool {
	if c.passes.isLastPass() {
		return false
	}
	if c.passes.isFirstPass() && len(c.erasure.requests) > 0 {
		// Repair can copy a block back from a node that sweeps its range in a later pass.
		c.erasure.mustRepeat = true
		c.addProblem(fmt.Sprintf("%d nodes had no space for their marks and swept in several passes, so purged data may remain; run `varve cluster gc` again", len(c.passes.nextRanges)))
	}
	c.passes.ranges, c.passes.nextRanges = c.passes.nextRanges, nil
	return true
}
