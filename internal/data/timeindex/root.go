package timeindex

import (
	"context"
	"math"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// rootPage is the page that a root hash names. The zero value is the empty index.
type rootPage struct {
	hasHeldData bool
	// earliestTime is the horizon: the first restorable instant.
	earliestTime clock.Timestamp
	// nextExpiry is the time of the first record that the last trim found unexpired, or 0.
	nextExpiry clock.Timestamp
	// origin is the state before the first record of timeline.
	origin checkpoint
	// live is the state before the last tailCount records of timeline, with the newest size.
	live      checkpoint
	tailCount uint64
	// replayCount is the number of records after the last checkpoint.
	replayCount uint64
	// cursors[level] is the block at which the next merge step out of that level starts.
	cursors [baseLevel]block.Index
	// timeline holds the records that determine the state, and events the annotations.
	timeline, events timelineNode
}

// getTailStart returns the position of the first record that the levels of live do not include.
func (r *rootPage) getTailStart() uint64 { return r.timeline.summarize().recordCount - r.tailCount }

func encodeRootPage(r *rootPage) []byte {
	page := appendHeader(make([]byte, 0, block.Size), pageKindRoot)
	page = appendUvarints(page, encodeBool(r.hasHeldData), uint64(r.earliestTime), uint64(r.nextExpiry))
	page = appendCheckpoint(appendCheckpoint(page, &r.origin), &r.live)
	page = appendTimelineNode(appendTimelineNode(page, r.timeline), r.events)
	page = appendUvarints(page, r.replayCount, r.tailCount)
	for _, cursor := range r.cursors {
		page = appendUvarints(page, uint64(cursor))
	}
	return page
}

func parseRootPage(content []byte) (*rootPage, error) {
	d := newDecoder(content, pageKindRoot)
	r := &rootPage{
		hasHeldData:  d.readBool(),
		earliestTime: clock.Timestamp(d.readBounded("earliest time", math.MaxInt64)),
		nextExpiry:   clock.Timestamp(d.readBounded("next expiry", math.MaxInt64)),
		origin:       d.readCheckpoint(),
		live:         d.readCheckpoint(),
		timeline:     d.readTimelineNode(),
		events:       d.readTimelineNode(),
	}
	r.replayCount = d.readBounded("replay count", r.timeline.summarize().recordCount)
	r.tailCount = d.readBounded("tail count", r.replayCount)
	for level := range r.cursors {
		r.cursors[level] = block.Index(d.readBounded("merge cursor", uint64(maxBlockIndex-1)))
	}
	return r, d.finish()
}

func (r pageReader) readRootPage(ctx context.Context, hash block.Hash) (*rootPage, error) {
	if hash.IsZero() {
		return &rootPage{}, nil
	}
	roots, err := fetchPages(ctx, r, []block.Hash{hash}, parseRootPage)
	if err != nil {
		return nil, err
	}
	return roots[0], nil
}
