package timeindex

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// maxRecordCount keeps the positions in a forged timeline from overflowing.
const maxRecordCount = 1 << 48

// summary holds the totals of consecutive records.
type summary struct {
	firstTime, lastTime          clock.Timestamp
	recordCount, checkpointCount uint64
	writeCount, overwriteCount   uint64
	storedBytes, zeroedBlocks    uint64
	// incompressibleCount is the number of writes whose block is stored uncompressed.
	incompressibleCount uint64
}

// timelineRef names a subtree of a timeline.
type timelineRef struct {
	summary
	hash block.Hash
	// height is 0 for a leaf.
	height uint8
}

// timelineNode is a sequence of subtrees followed by records. A leaf page has
// only records, an inner page only children, and the root page's nodes have both.
type timelineNode struct {
	children []timelineRef
	records  []record
}

// addSummary adds the totals of the records that follow those of s.
func (s *summary) addSummary(next summary) {
	if s.recordCount == 0 {
		s.firstTime = next.firstTime
	}
	s.lastTime = next.lastTime
	s.recordCount += next.recordCount
	s.checkpointCount += next.checkpointCount
	s.writeCount += next.writeCount
	s.overwriteCount += next.overwriteCount
	s.incompressibleCount += next.incompressibleCount
	s.storedBytes += next.storedBytes
	s.zeroedBlocks += next.zeroedBlocks
}

func (r *record) summarize() summary {
	s := summary{firstTime: r.time, lastTime: r.time, recordCount: 1, checkpointCount: encodeBool(r.isCheckpoint())}
	if r.kind == recordZero {
		s.zeroedBlocks = r.extent.getLength() * encodeBool(!r.isPatch())
	} else if r.isEntry() {
		s.writeCount, s.overwriteCount, s.storedBytes = 1, encodeBool(r.kind == recordOverwrite), uint64(r.storedSize)
		s.incompressibleCount = encodeBool(r.storedSize >= block.Size)
	}
	return s
}

func (n timelineNode) summarize() (total summary) {
	for i := range n.children {
		total.addSummary(n.children[i].summary)
	}
	for i := range n.records {
		total.addSummary(n.records[i].summarize())
	}
	return total
}

// makeRef returns the reference to the page with the given hash that holds n.
func (n timelineNode) makeRef(hash block.Hash) timelineRef {
	ref := timelineRef{summary: n.summarize(), hash: hash}
	if len(n.children) > 0 {
		ref.height = n.children[0].height + 1
	}
	return ref
}

func appendTimelineRefs(output []byte, refs []timelineRef) []byte {
	output = appendUvarints(output, uint64(len(refs)))
	var previous clock.Timestamp
	for _, ref := range refs {
		output = appendUvarints(output, uint64(ref.firstTime-previous), uint64(ref.lastTime-ref.firstTime), ref.recordCount,
			ref.checkpointCount, ref.writeCount, ref.overwriteCount, ref.incompressibleCount, ref.storedBytes, ref.zeroedBlocks, uint64(ref.height))
		output, previous = append(output, ref.hash[:]...), ref.lastTime
	}
	return output
}

func appendTimelineNode(output []byte, node timelineNode) []byte {
	output, _ = appendRecords(appendTimelineRefs(output, node.children), node.records, math.MaxInt)
	return output
}

func (d *decoder) readTimelineNode() timelineNode {
	children := make([]timelineRef, d.readBounded("child count", uint64(len(d.remaining)/block.HashSize)))
	var instant clock.Timestamp
	readTime := func() clock.Timestamp {
		instant += clock.Timestamp(d.readBounded("time delta", uint64(math.MaxInt64-instant)))
		return instant
	}
	for i := range children {
		children[i] = timelineRef{
			summary: summary{
				firstTime: readTime(), lastTime: readTime(),
				recordCount: d.readBounded("record count", maxRecordCount), checkpointCount: d.readUvarint(),
				writeCount: d.readUvarint(), overwriteCount: d.readUvarint(), incompressibleCount: d.readUvarint(),
				storedBytes: d.readUvarint(), zeroedBlocks: d.readUvarint(),
			},
			height: uint8(d.readBounded("timeline height", math.MaxUint8-1)),
			hash:   d.readHash(),
		}
	}
	return timelineNode{children, d.readRecords()}
}

func parseTimelinePage(content []byte) (timelineNode, error) {
	d := newDecoder(content, pageKindTimeline)
	node := d.readTimelineNode()
	if (len(node.children) == 0) == (len(node.records) == 0) {
		d.failf("timeline page has %d children and %d records", len(node.children), len(node.records))
	}
	// Otherwise the height would not bound the depth of a traversal.
	if slices.ContainsFunc(node.children, func(child timelineRef) bool { return child.height != node.children[0].height }) {
		d.failf("timeline page has children of height %d and of another height", node.children[0].height)
	}
	return node, d.finish()
}

// readTimelinePages fetches the pages of refs in one request, and checks each against the totals of its ref.
func (r pageReader) readTimelinePages(ctx context.Context, refs ...timelineRef) ([]timelineNode, error) {
	hashes := make([]block.Hash, len(refs))
	for i := range refs {
		hashes[i] = refs[i].hash
	}
	nodes, err := fetchPages(ctx, r, hashes, parseTimelinePage)
	for i, node := range nodes {
		if actual := node.makeRef(hashes[i]); actual != refs[i] {
			return nil, fmt.Errorf("%w: page %s has height %d and totals %+v, its parent states %d and %+v",
				ErrCorruptPage, hashes[i], actual.height, actual.summary, refs[i].height, refs[i].summary)
		}
	}
	return nodes, err
}
