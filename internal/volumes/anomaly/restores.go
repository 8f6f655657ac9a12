package anomaly

import (
	"context"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/data/timeindex"
)

// maxRestoreCount bounds the requests, because each restore divides a read. Earlier restores are ignored.
const maxRestoreCount = 1024

// restore replaced the state of a volume, at time, with the state at target.
type restore struct{ time, target clock.Timestamp }

// newSeriesReader returns a reader that knows the expiries and the last restores in [from, to).
func newSeriesReader(ctx context.Context, timeline Timeline, from, to clock.Timestamp) (seriesReader, error) {
	history, err := timeline.ReadHistory(ctx, from, to, to.Sub(from))
	var restores []restore
	for _, event := range history.Events {
		if event.Kind != timeindex.EventRestore {
			continue
		}
		// The detail is "to TIME; undo with TIME".
		text, _, _ := strings.Cut(strings.TrimPrefix(event.Detail, "to "), ";")
		if target, err := time.Parse(time.RFC3339Nano, text); err == nil {
			restores = append(restores, restore{event.Time, clock.FromTime(target)})
		}
	}
	return seriesReader{timeline, restores[max(len(restores)-maxRestoreCount, 0):], parseExpiries(history.Events)}, err
}

func (reader seriesReader) countRestoresThrough(instant clock.Timestamp) int {
	return sort.Search(len(reader.restores), func(index int) bool { return reader.restores[index].time > instant })
}

func (reader seriesReader) getLastRestoreTime() clock.Timestamp {
	if len(reader.restores) == 0 {
		return 0
	}
	return reader.restores[len(reader.restores)-1].time
}

func (reader seriesReader) hasRestoreTargetIn(b bucket) bool {
	return slices.ContainsFunc(reader.restores[b.restoreCount:], func(r restore) bool { return b.start <= r.target && r.target < b.end })
}

// findRevertingRestore returns the time of the restore that has removed all writes of r from the
// present state, or zero. A restore that a later one has undone does not count.
func (reader seriesReader) findRevertingRestore(r run) clock.Timestamp {
	ancestorTime := reader.getLastRestoreTime()
	for _, candidate := range slices.Backward(reader.restores[r.restoreCount:]) {
		if candidate.time > ancestorTime {
			continue
		}
		if ancestorTime = candidate.target; ancestorTime < r.start.Add(onsetResolution) {
			return candidate.time
		}
	}
	return 0
}
