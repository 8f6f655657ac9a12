package timeindex

import (
	"context"
	"slices"
)

// appendTimeline returns timeline followed by records. The last records stay in
// the returned node while they take less than inlineBytes. Whenever
// timelineFanout subtrees have equal height they get a parent, so an append
// never rewrites a page.
func (e editor) appendTimeline(ctx context.Context, timeline timelineNode, records []record, inlineBytes int) timelineNode {
	if len(records) == 0 {
		return timeline
	}
	if len(timeline.records) > 0 {
		records = slices.Concat(timeline.records, records)
	}
	leaves, records := e.writeTimelineLeaves(ctx, records, inlineBytes)
	return timelineNode{e.appendSubtrees(ctx, timeline.children, leaves), append([]record(nil), records...)}
}

// writeTimelineLeaves stores records in leaves, except a remainder that takes less than inlineBytes.
func (e editor) writeTimelineLeaves(ctx context.Context, records []record, inlineBytes int) (leaves []timelineRef, remainder []record) {
	var page []byte
	for len(records) > 0 {
		var count int
		page = appendTimelineRefs(appendHeader(page[:0], pageKindTimeline), nil)
		if page, count = appendRecords(page, records, e.store.geometry.timelineLeafBytes); len(page) < inlineBytes {
			break
		}
		leaves = append(leaves, timelineNode{records: records[:count]}.makeRef(e.writer.writePage(ctx, page)))
		records = records[count:]
	}
	return leaves, records
}

// appendSubtrees returns the children of a root page followed by added.
func (e editor) appendSubtrees(ctx context.Context, children, added []timelineRef) []timelineRef {
	children, fanout := slices.Clip(children), e.store.geometry.timelineFanout
	for _, ref := range added {
		children = append(children, ref)
		for first := len(children) - fanout; first >= 0 && children[first].height == children[len(children)-1].height; first -= fanout - 1 {
			children = append(children[:first], e.writeTimelinePage(ctx, timelineNode{children: children[first:]}))
		}
	}
	return children
}

// dropRecords returns timeline without its first count records.
func (e editor) dropRecords(ctx context.Context, timeline timelineNode, count uint64) (timelineNode, error) {
	if count == 0 {
		return timeline, nil
	}
	return e.replaceRecords(ctx, timeline, 0, count, nil)
}

// replaceRecords returns timeline with replacement instead of the records at the positions
// [start, end), which must not be empty. It reads at most two pages of each height.
func (e editor) replaceRecords(ctx context.Context, timeline timelineNode, start, end uint64, replacement []record) (timelineNode, error) {
	node, err := e.spliceNode(ctx, timeline, start, end, replacement)
	if err != nil {
		return timelineNode{}, err
	}
	subtrees := timelineNode{children: e.appendSubtrees(ctx, nil, node.children)}
	return e.appendTimeline(ctx, subtrees, node.records, e.store.geometry.inlineRecordBytes), nil
}

// spliceNode is replaceRecords for any node. Every subtree keeps its height.
func (e editor) spliceNode(ctx context.Context, node timelineNode, start, end uint64, replacement []record) (result timelineNode, err error) {
	for _, child := range node.children {
		switch count := child.recordCount; {
		case end == 0 || start >= count:
			result.children = append(result.children, child)
		case start > 0 || end < count || len(replacement) > 0:
			refs, err := e.spliceSubtree(ctx, child, start, min(end, count), replacement)
			if err != nil {
				return timelineNode{}, err
			}
			result.children, replacement = append(result.children, refs...), nil
		}
		start, end = start-min(start, child.recordCount), end-min(end, child.recordCount)
	}
	result.records = slices.Concat(node.records[:start], replacement, node.records[end:])
	return result, nil
}

// spliceSubtree returns several subtrees if a leaf has grown beyond its size.
func (e editor) spliceSubtree(ctx context.Context, ref timelineRef, start, end uint64, replacement []record) ([]timelineRef, error) {
	nodes, err := e.readTimelinePages(ctx, ref)
	if err != nil {
		return nil, err
	}
	node, err := e.spliceNode(ctx, nodes[0], start, end, replacement)
	if err != nil {
		return nil, err
	}
	if ref.height > 0 {
		return []timelineRef{e.writeTimelinePage(ctx, node)}, nil
	}
	leaves, _ := e.writeTimelineLeaves(ctx, node.records, 0)
	return leaves, nil
}

func (e editor) writeTimelinePage(ctx context.Context, node timelineNode) timelineRef {
	return node.makeRef(e.writer.writePage(ctx, appendTimelineNode(appendHeader(nil, pageKindTimeline), node)))
}
