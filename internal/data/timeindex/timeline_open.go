package timeindex

import (
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

// Timeline is the write activity of one root, without its block map. It is safe for concurrent use.
type Timeline struct{ index Index }

// OpenTimeline reads only the root page.
func (s *Store) OpenTimeline(ctx context.Context, reader Reader, root block.Hash) (*Timeline, error) {
	pages := s.newPageReader(reader)
	page, err := pages.readRootPage(ctx, root)
	if err != nil {
		return nil, fmt.Errorf("open timeline %s: %w", root, err)
	}
	timeline := &Timeline{}
	timeline.index.state.Store(&indexState{hash: root, root: page, view: &View{pages: pages}})
	return timeline, nil
}

// GetLastTime returns the time of the last record or event, or zero.
func (t *Timeline) GetLastTime() clock.Timestamp {
	root := t.index.state.Load().root
	return max(root.timeline.summarize().lastTime, root.events.summarize().lastTime)
}

// ReadHistory is Index.ReadHistory.
func (t *Timeline) ReadHistory(ctx context.Context, from, to clock.Timestamp, bucketWidth time.Duration) (History, error) {
	return t.index.ReadHistory(ctx, from, to, bucketWidth)
}
