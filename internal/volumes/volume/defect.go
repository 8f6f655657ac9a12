package volume

import (
	"context"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// getViewBeforeLastWrite implements defect.RestoreOffByOne. It bisects [earliest, instant]
// for the last state that differs from the one at instant.
func getViewBeforeLastWrite(ctx context.Context, index *timeindex.Index, earliest, instant clock.Timestamp) (*timeindex.View, error) {
	exact, err := index.GetViewAt(ctx, instant)
	if err != nil {
		return nil, err
	}
	low, high := earliest, instant
	for high-low > 1 {
		middle := low + (high-low)/2
		view, err := index.GetViewAt(ctx, middle)
		if err != nil {
			return nil, err
		}
		switch changedBytes, err := countChangedBytes(ctx, view, exact); {
		case err != nil:
			return nil, err
		case changedBytes > 0:
			low = middle
		default:
			high = middle
		}
	}
	return index.GetViewAt(ctx, low)
}
