package anomaly

import (
	"context"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
)

// minIdleTime is twice ext4's default commit interval, so a file system that is being changed never pauses this long.
const minIdleTime = 10 * time.Second

// findFirstChange returns the start of the metadata writes that precede the data of r.
//
// A journal commits the deletion of a file while its encrypted copy is still in the page
// cache. Those commits are recognizable only as a few writes that follow an idle period.
// If there are none, or the volume was busy, the result is r.start.
func (reader seriesReader) findFirstChange(ctx context.Context, r run, earliestTime clock.Timestamp) (clock.Timestamp, error) {
	if r.kind == KindWriteBurst {
		return r.start, nil
	}
	series, err := reader.readInterval(ctx, max(r.start.Add(-maxRunGap), earliestTime), r.start, subdivisionCount)
	if err != nil {
		return 0, err
	}
	firstChange, remainingBytes := r.start, r.WrittenBytes/2
	for _, b := range slices.Backward(series) {
		if remainingBytes -= b.WrittenBytes; remainingBytes < 0 || b.restoreCount != r.restoreCount {
			break
		}
		if b.WrittenBytes > 0 {
			firstChange = b.start
		} else if firstChange.Sub(b.start) >= minIdleTime {
			return firstChange, nil
		}
	}
	return r.start, nil
}
