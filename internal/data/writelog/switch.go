package writelog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// isFatal reports whether err must stop the Writer.
func isFatal(err error) bool {
	return errors.Is(err, ErrFenced) || errors.Is(err, ErrNotRecovered) || errors.Is(err, ErrDataLost)
}

func markIfFatal(err error) error {
	if isFatal(err) {
		return retry.Permanent(err)
	}
	return err
}

// replaceSegment continues the log in a new segment that meets goal.
// A destage then restores three copies of the records in the old one.
func (w *Writer) replaceSegment(ctx context.Context, goal segmentGoal) error {
	if err := w.switchSegment(ctx, goal); err != nil {
		return err
	}
	w.Dispatch()
	w.reportDurable()
	if err := w.checkTimestampsBeforeClose(ctx); err != nil {
		return err
	}
	if _, err := w.updateSegments(ctx, func(*catalog.Volume) error { return nil }); err != nil {
		return err
	}
	w.callbacks.OnDestageNeeded()
	return nil
}

// switchSegment lists a new segment in the catalog and makes it the active one.
//
// The old segment takes appends until the transaction has committed, however long that
// takes, so the switch point is unknown in it. The next update records that point.
func (w *Writer) switchSegment(ctx context.Context, goal segmentGoal) error {
	snapshot := w.client.members.GetSnapshot()
	added, err := w.client.prepareSegment(ctx, snapshot, w.volumeID, goal)
	if err != nil {
		return err
	}
	isWithdrawn := w.withdrawTimeout(ctx)
	if isWithdrawn {
		w.client.notifyMembers(added.Members, dropMethod, position{segment: added.ID})
		return errMemberReturned
	}
	added.Epoch = w.epoch
	w.ownSegments = append(w.ownSegments, added.ID)
	volume, err := w.updateSegments(ctx, func(volume *catalog.Volume) (err error) {
		if findOpenSegment(volume, added.ID) == nil {
			added.First, err = w.findFirstSequence(volume)
			volume.Segments = append(volume.Segments, added)
			// A node of cluster version 2 completes an interrupted fence only if it finds this flag.
			volume.LeaseOutstanding = snapshot.GetClusterVersion() < version.Cluster3
		}
		if err == nil && w.callbacks.CheckNewSegment != nil {
			err = w.callbacks.CheckNewSegment(*volume)
		}
		return err
	})
	if err != nil {
		w.client.notifyMembers(added.Members, dropMethod, position{segment: added.ID})
		return err
	}
	w.client.metrics.openedSegments.Inc()
	w.client.logger.Debug("opened log segment", "volume", w.volumeID, "segment", added.ID, "members", added.Members)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	// A recovery may have made more records durable than this Writer has counted.
	first := max(findOpenSegment(&volume, added.ID).First, w.queue.durable+1)
	w.ownSegments = []id.Segment{w.segment.id, added.ID}
	if w.segment.hasTimedOut {
		w.timeoutCount++
	}
	w.abandonTransmissionsLocked()
	w.segment = w.client.newActiveSegment(added, first, snapshot)
	w.queue.restartAfter(first - 1)
	return nil
}

// findFirstSequence returns the start of a segment added to volume. While the active
// segment is open, that is a lower bound. Otherwise it is the end that a recovery fixed.
func (w *Writer) findFirstSequence(volume *catalog.Volume) (id.Sequence, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch end := GetEnd(*volume); {
	case findOpenSegment(volume, w.segment.id) != nil:
		return w.queue.durable + 1, nil
	case end <= w.queue.durable:
		return 0, fmt.Errorf("%w: acknowledged through %d, but the log ends at %d", ErrDataLost, w.queue.durable, end-1)
	case end > w.queue.next:
		return 0, fmt.Errorf("%w: appended through %d, but the log ends at %d", ErrFenced, w.queue.next-1, end-1)
	default:
		return end, nil
	}
}

// updateSegments commits mutate under the Writer's epoch, together with the end of
// the previous segment. It fails only if ctx ends or the error is fatal.
func (w *Writer) updateSegments(ctx context.Context, mutate func(*catalog.Volume) error) (catalog.Volume, error) {
	var updated catalog.Volume
	err := retry.UntilSuccess(ctx, func() (err error) {
		updated, err = w.client.catalog.UpdateVolume(ctx, w.GetVolume(), func(volume *catalog.Volume) error {
			if err := w.checkOwnership(volume); err != nil {
				return err
			}
			w.recordSwitchPoint(volume)
			err := mutate(volume)
			DropPublishedSegments(volume)
			return err
		})
		if errors.Is(err, catalog.ErrNotFound) {
			err = fmt.Errorf("%w: %w", ErrFenced, err)
		}
		return markIfFatal(err)
	})
	if err == nil {
		w.NotePublished(updated)
	}
	return updated, err
}

func (w *Writer) checkOwnership(volume *catalog.Volume) error {
	if volume.Epoch != w.epoch {
		return fmt.Errorf("%w: epoch %d, expected %d", ErrFenced, volume.Epoch, w.epoch)
	}
	for _, segment := range listOpenSegments(*volume) {
		if !slices.Contains(w.ownSegments, segment.ID) {
			return fmt.Errorf("%w: %s of epoch %d", ErrNotRecovered, segment.ID, segment.Epoch)
		}
	}
	return nil
}

// recordSwitchPoint closes the segment before the active one, unless a recovery has closed both.
func (w *Writer) recordSwitchPoint(volume *catalog.Volume) {
	previous, active := findOpenSegment(volume, w.ownSegments[0]), findOpenSegment(volume, w.segment.id)
	if previous != nil && active != nil {
		previous.Closed, previous.End, active.First = true, w.segment.first, w.segment.first
	}
}
