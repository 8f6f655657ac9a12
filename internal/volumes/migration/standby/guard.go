package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/timeindex"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	maxGuardCount = 16
	// maxClockSkew is how far a watermark may be ahead of this cluster's time.
	maxClockSkew = 2 * time.Second
	// retentionMargin keeps the minimum retention below the source's, whose trims would otherwise make guards.
	retentionMargin = time.Minute
)

var errTooManyGuards = errors.New("the source keeps changing its history")

func computeMinRetention(head volume.Head) time.Duration {
	return head.Retention - min(head.Retention/2, retentionMargin)
}

// getLongestRetention is the inverse of computeMinRetention.
func (p progress) getLongestRetention() time.Duration {
	return p.MinRetention + min(p.MinRetention, retentionMargin)
}

// planProgress returns current with head, and the steps that create and delete the pins of guards.
func (f *follower) planProgress(ctx context.Context, reader timeindex.Reader, current progress, head volume.Head) (next progress, steps []catalog.Option, _ error) {
	next = progress{Head: head, MinRetention: max(current.MinRetention, computeMinRetention(head))}
	if current.Head.Root.IsZero() {
		next.Guards = current.Guards
		return next, nil, nil
	}
	horizon, isHeld, err := f.Volumes.GetHorizon(ctx, current.MinRetention)
	if err != nil {
		return next, nil, err
	}
	for _, guarded := range current.Guards {
		if guarded.CreatedAt < horizon {
			steps = append(steps, catalog.DeletePin(guarded.Pin))
		} else {
			next.Guards = append(next.Guards, guarded)
		}
	}
	now := f.readTime()
	protectedFrom := now.Add(-current.MinRetention)
	if isHeld {
		protectedFrom = 0
	}
	if count := len(next.Guards); count > 0 { // So a shorter retention at the source makes one guard in each of its periods, and not one for each trim.
		protectedFrom = max(protectedFrom, next.Guards[count-1].Head.Watermark+1)
	}
	reason := f.checkExtension(ctx, reader, current.Head, head, protectedFrom)
	if !errors.Is(reason, timeindex.ErrNotExtension) {
		return next, steps, reason
	}
	if len(next.Guards) == maxGuardCount {
		remedy := "it continues when one expires"
		if computeMinRetention(head) < current.MinRetention {
			remedy = fmt.Sprintf("raise the volume's retention to %s again, or delete and create the standby", current.getLongestRetention())
		}
		return next, nil, fmt.Errorf("%w, and the standby has %d guards, which is the limit; %s", errTooManyGuards, maxGuardCount, remedy)
	}
	added := guard{Head: current.Head, Pin: id.NewRandom[id.Pin](), CreatedAt: now, Reason: reason.Error()}
	next.Guards = append(next.Guards, added)
	return next, append(steps, catalog.AddPin(f.newPin(added.Pin, added.Head))), nil
}

func (f *follower) newPin(pinID id.Pin, head volume.Head) catalog.Pin {
	return catalog.Pin{ID: pinID, Root: head.Root, Volume: f.standby.Volume, Purpose: catalog.PinStandby, Feed: f.standby.ID}
}

// checkExtension returns timeindex.ErrNotExtension if head refuses or changes an instant from protectedFrom on that
// previous has. The watermark of previous is always protected, so that a long outage does not let the source replace everything.
func (f *follower) checkExtension(ctx context.Context, reader timeindex.Reader, previous, head volume.Head, protectedFrom clock.Timestamp) error {
	protected := clock.Interval{Earliest: max(min(protectedFrom, previous.Watermark), previous.EarliestTime), Latest: previous.Watermark}
	if head.EarliestTime > protected.Earliest {
		return fmt.Errorf("%w: it starts at %s instead of %s", timeindex.ErrNotExtension, head.EarliestTime, previous.EarliestTime)
	}
	if head.Has512ByteSectors != previous.Has512ByteSectors {
		return fmt.Errorf("%w: it has another sector size", timeindex.ErrNotExtension)
	}
	for _, refused := range head.RefusedTimes {
		overlap := clock.Interval{Earliest: max(refused.Earliest, protected.Earliest), Latest: min(refused.Latest, protected.Latest)}
		containsOverlap := func(other clock.Interval) bool {
			return other.Contains(overlap.Earliest) && other.Contains(overlap.Latest)
		}
		if overlap.Earliest <= overlap.Latest && !slices.ContainsFunc(previous.RefusedTimes, containsOverlap) {
			return fmt.Errorf("%w: it lacks the instants from %s to %s", timeindex.ErrNotExtension, overlap.Earliest, overlap.Latest)
		}
	}
	if head.Root == previous.Root {
		return nil
	}
	return f.Index.CheckExtension(ctx, reader, previous.Root, head.Root, protected)
}
