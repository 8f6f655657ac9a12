package writelog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// verifierTimeout bounds the wait for members that a recovery needs only to verify timestamps.
const verifierTimeout = 2 * time.Second

// readPauses returns, by member of segments, the pauses that ended after the last publish of volume.
func (c *Client) readPauses(ctx context.Context, volume catalog.Volume, segments []*sealedSegment) (map[id.Node]pauseList, error) {
	var names []id.Node
	for _, segment := range segments {
		for _, member := range segment.Members {
			names = append(names, member.Node)
		}
	}
	slices.Sort(names)
	pauses := map[id.Node]pauseList{}
	var mutex sync.Mutex
	var reads errgroup.Group
	for _, name := range slices.Compact(names) {
		reads.Go(func() error {
			record, err := c.pauses.Get(ctx, string(name))
			if errors.Is(err, catalog.ErrNotFound) {
				return nil
			}
			if recent := slices.DeleteFunc(record.Value, func(pause clock.Interval) bool { return pause.Latest <= volume.PublishedTime }); len(recent) > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				pauses[name] = recent
			}
			return err
		})
	}
	return pauses, reads.Wait()
}

// findStaleTimes returns the instants that the sealed records may misorder. It may add replies to segments.
func (c *Client) findStaleTimes(ctx context.Context, volume catalog.Volume, segments []*sealedSegment) (staleTimes []clock.Interval, err error) {
	start := getRecoveryStart(segments, volume.PublishedSequence)
	if findPrefixEnd(segments, start) == start {
		return nil, nil
	}
	pauses, err := c.readPauses(ctx, volume, segments)
	if err != nil || areTimestampsVerified(segments, start, pauses) {
		return nil, err
	}
	c.sealRemainingMembers(ctx, segments)
	if pauses, err = c.readPauses(ctx, volume, segments); err != nil || areTimestampsVerified(segments, start, pauses) {
		return nil, err
	}
	for _, list := range pauses {
		staleTimes = append(staleTimes, list...)
	}
	return staleTimes, nil
}

// areTimestampsVerified is also true without any pause, because a power loss leaves no complete reply.
func areTimestampsVerified(segments []*sealedSegment, start id.Sequence, pauses map[id.Node]pauseList) bool {
	var runs []logstore.Run
	for _, segment := range segments {
		for node, reply := range segment.replies {
			if reply.Integrity == logstore.IntegrityComplete && len(pauses[node]) == 0 {
				runs = append(runs, reply.Runs...)
			}
		}
	}
	return len(pauses) == 0 || findRequestEnd(runs, start) >= findPrefixEnd(segments, start)
}

// sealRemainingMembers adds the complete replies of the running members that the recovery has not waited for.
func (c *Client) sealRemainingMembers(ctx context.Context, segments []*sealedSegment) {
	ctx, cancel := context.WithTimeout(ctx, verifierTimeout)
	defer cancel()
	replies, pendingCount := make(chan sealReply), 0
	for _, segment := range segments {
		for _, member := range segment.Members {
			node, _ := c.members.GetSnapshot().GetNode(member.Node)
			if _, hasReplied := segment.integrities[member]; !hasReplied && node.Up && node.Boot == member.Boot {
				pendingCount++
				go c.sealMember(ctx, segment, member, replies)
			}
		}
	}
	for range pendingCount {
		select {
		case reply := <-replies:
			if reply.state.Integrity == logstore.IntegrityComplete {
				reply.segment.addReply(reply.member, reply.state)
			}
		case <-ctx.Done():
			return
		}
	}
}

// errStaleTimesStored makes the recovery start again from the new record.
var errStaleTimesStored = errors.New("the recovery has stored stale times")

// storeStaleTimes must precede any copy of the records, which a later recovery would take for a verification.
// It returns nil only if volume has them already.
func (c *Client) storeStaleTimes(ctx context.Context, volume catalog.Volume, segments []*sealedSegment) error {
	staleTimes, err := c.findStaleTimes(ctx, volume, segments)
	isMissing := func(segment *sealedSegment) bool {
		return slices.ContainsFunc(staleTimes, func(instants clock.Interval) bool { return !slices.Contains(segment.StaleTimes, instants) })
	}
	if err != nil || !slices.ContainsFunc(segments, isMissing) {
		return err
	}
	_, err = c.catalog.UpdateVolume(ctx, volume, func(latest *catalog.Volume) error {
		if latest.Revision != volume.Revision {
			return catalog.ErrConflict
		}
		for _, sealed := range segments {
			segment := findOpenSegment(latest, sealed.ID)
			for _, instants := range staleTimes {
				if !slices.Contains(segment.StaleTimes, instants) {
					segment.StaleTimes = append(segment.StaleTimes, instants)
				}
			}
		}
		return nil
	})
	return cmp.Or(err, errStaleTimesStored)
}
