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
	children, fanout := slices.Clip(timeline.children), e.store.geometry.timelineFanout
	var page []byte
	for len(records) > 0 {
		var count int
		page = appendTimelineRefs(appendHeader(page[:0], pageKindTimeline), nil)
		if page, count = appendRecords(page, records, e.store.geometry.timelineLeafBytes); len(page) < inlineBytes {
			break
		}
		children = append(children, timelineNode{records: records[:count]}.makeRef(e.writer.writePage(ctx, page)))
		records = records[count:]
		for first := len(children) - fanout; first >= 0 && children[first].height == children[len(children)-1].height; first -= fanout - 1 {
			children = append(children[:first], e.writeTimelinePage(ctx, timelineNode{children: children[first:]}))
		}
	}
	return timelineNode{children, append([]record(nil), records...)}
}

// dropRecords returns node without its first count records. It rewrites at most one page of each height.
func (e editor) dropRecords(ctx context.Context, node timelineNode, count uint64) (timelineNode, error) {
	for len(node.children) > 0 && node.children[0].recordCount <= count {
		count -= node.children[0].recordCount
		node.children = node.children[1:]
	}
	if len(node.children) == 0 {
		return timelineNode{records: node.records[count:]}, nil
	}
	if count == 0 {
		return node, nil
	}
	nodes, err := e.readTimelinePages(ctx, node.children[0])
	if err != nil {
		return timelineNode{}, err
	}
	remainder, err := e.dropRecords(ctx, nodes[0], count)
	if err != nil {
		return timelineNode{}, err
	}
	node.children = append([]timelineRef{e.writeTimelinePage(ctx, remainder)}, node.children[1:]...)
	return node, nil
}

func (e editor) writeTimelinePage(ctx context.Context, node timelineNode) timelineRef {
	return node.makeRef(e.writer.writePage(ctx, appendTimelineNode(appendHeader(nil, pageKindTimeline), node)))
}
