package timeindex

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
)

const (
	// MaxBucketCount is the limit on the buckets of one ReadHistory call.
	MaxBucketCount = 100_000
	// MaxEventCount is the limit on the events that one ReadHistory call returns.
	MaxEventCount = 10_000
)

// ErrInvalidInterval reports arguments of ReadHistory that are reversed or give too many buckets.
var ErrInvalidInterval = errors.New("invalid history interval")

// Bucket is the write activity of one interval.
type Bucket struct {
	Start clock.Timestamp
	// WriteCount is the number of non-zero blocks written. WrittenBytes is
	// their size, and StoredBytes their size after compression.
	WriteCount, WrittenBytes, StoredBytes uint64
	// IncompressibleBytes is the part of WrittenBytes that is stored uncompressed and has high entropy.
	IncompressibleBytes uint64
	// ZeroedBytes is the size of the zeroed and discarded ranges.
	ZeroedBytes uint64
	// OverwrittenShare estimates the fraction of WriteCount that replaced non-zero data.
	OverwrittenShare float64
}

// History is the activity of a volume over time.
type History struct {
	// Buckets are consecutive, and include those without activity.
	Buckets []Bucket
	// Events are the last MaxEventCount of the interval, in order.
	Events []Event
	// OmittedEventCount is the number of earlier events in the interval.
	OmittedEventCount int
}

// ReadHistory summarizes the retained history in [from, to), in buckets of
// bucketWidth that start at from. It reads only the timeline pages that span a
// boundary between buckets.
func (x *Index) ReadHistory(ctx context.Context, from, to clock.Timestamp, bucketWidth time.Duration) (History, error) {
	duration := to.Sub(from)
	if to < from || duration < 0 || bucketWidth <= 0 || (duration-1)/bucketWidth >= MaxBucketCount {
		return History{}, fmt.Errorf("%w: from %s to %s with bucket width %s is not 0 to %d buckets",
			ErrInvalidInterval, from, to, bucketWidth, MaxBucketCount)
	}
	if duration == 0 {
		return History{}, nil
	}
	state := x.state.Load()
	first := max(from, state.root.earliestTime+1) // Entries at the horizon are part of its state.
	totals := make([]summary, (duration-1)/bucketWidth+1)
	err := state.view.pages.aggregateTimeline(ctx, state.root.timeline, func(s summary) (split bool) {
		if s.lastTime < first || s.firstTime >= to {
			return false
		}
		bucket := s.firstTime.Sub(from) / bucketWidth
		if s.firstTime < first || s.lastTime >= to || s.lastTime.Sub(from)/bucketWidth != bucket {
			return true
		}
		totals[bucket].addSummary(s)
		return false
	})
	if err != nil {
		return History{}, err
	}
	history := History{Buckets: make([]Bucket, len(totals))}
	for i, total := range totals {
		history.Buckets[i] = Bucket{
			Start:               from.Add(time.Duration(i) * bucketWidth),
			WriteCount:          total.writeCount,
			WrittenBytes:        total.writeCount * block.Size,
			StoredBytes:         total.storedBytes,
			IncompressibleBytes: total.incompressibleCount * block.Size,
			ZeroedBytes:         total.zeroedBlocks * block.Size,
			OverwrittenShare:    float64(total.overwriteCount) / float64(max(total.writeCount, 1)),
		}
	}
	err = history.readEvents(ctx, state, max(from, state.root.earliestTime), to)
	return history, err
}

// HasEventAfter reports whether isMatch accepts an event after instant.
func (x *Index) HasEventAfter(ctx context.Context, instant clock.Timestamp, isMatch func(Event) bool) (isFound bool, err error) {
	state := x.state.Load()
	err = state.view.pages.traverseTimeline(ctx, state.root.events, timelineVisitor{
		selectSubtree: func(ref *timelineRef, _ uint64) bool { return !isFound && ref.lastTime > instant },
		visitRecord: func(r *record, _ uint64) error {
			isFound = isFound || r.kind == recordEvent && r.time > instant && isMatch(*r.event)
			return nil
		},
	})
	return isFound, err
}

func (h *History) readEvents(ctx context.Context, state *indexState, from, to clock.Timestamp) error {
	return state.view.pages.traverseTimeline(ctx, state.root.events, timelineVisitor{
		selectSubtree: func(ref *timelineRef, _ uint64) bool { return ref.lastTime >= from && ref.firstTime < to },
		visitRecord: func(r *record, _ uint64) error {
			if r.kind != recordEvent || r.time < from || r.time >= to {
				return nil
			}
			if h.Events = append(h.Events, *r.event); len(h.Events) > MaxEventCount {
				h.Events = h.Events[1:]
				h.OmittedEventCount++
			}
			return nil
		},
	})
}
