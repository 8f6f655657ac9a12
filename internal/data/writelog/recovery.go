package writelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
)

const (
	// The catalog reads of a recovery that waits for members are minCheckInterval to maxCheckInterval apart.
	minCheckInterval, maxCheckInterval = 125 * time.Millisecond, time.Second
)

// Recover seals and closes the open segments of volume, and returns its record with
// no open segment. The log then contains every acknowledged request, and its writer
// can no longer commit to those segments or confirm a read with them.
//
// Recover does not change the epoch. It returns ErrFenced if another node has, and
// ErrDataLost if three members have lost their storage. While too few members
// answer, it waits; ListWaits names them.
func (c *Client) Recover(ctx context.Context, volume catalog.Volume) (catalog.Volume, error) {
	return c.recoverLog(ctx, volume, nil)
}

// recoverLog tolerates lost records if recordLoss is not nil.
func (c *Client) recoverLog(ctx context.Context, volume catalog.Volume, recordLoss func(*catalog.Volume)) (catalog.Volume, error) {
	wait := c.waits.addWait(volume)
	defer c.waits.removeWait(wait)
	err := retry.UntilSuccess(ctx, func() error {
		recovered, attemptErr := c.recoverFromHolders(ctx, volume, wait, recordLoss)
		if attemptErr == nil {
			volume = recovered
			return nil
		}
		latest, err := c.catalog.GetVolume(ctx, volume.ID)
		switch {
		case ctx.Err() != nil:
			return attemptErr
		case err != nil:
			return retry.Permanent(err)
		case latest.Epoch != volume.Epoch:
			return retry.Permanent(fmt.Errorf("%w: epoch %d, expected %d", ErrFenced, latest.Epoch, volume.Epoch))
		case latest.Revision == volume.Revision && errors.Is(attemptErr, ErrDataLost):
			return retry.Permanent(attemptErr)
		}
		volume = latest
		return attemptErr
	})
	if err != nil {
		return catalog.Volume{}, fmt.Errorf("recover log of volume %s: %w", volume.Name, err)
	}
	return volume, nil
}

// recoverRevision succeeds only if the record still has volume.Revision. After any other
// change, the writer may have added a segment or members may have freed records.
func (c *Client) recoverRevision(ctx context.Context, volume catalog.Volume, wait *Wait, recordLoss func(*catalog.Volume)) (catalog.Volume, error) {
	var segments []*sealedSegment
	for _, segment := range listOpenSegments(volume) {
		segments = append(segments, &sealedSegment{
			Segment: segment, acceptsLoss: recordLoss != nil,
			replies: map[id.Node]logstore.SealState{}, integrities: map[catalog.Member]logstore.Integrity{},
		})
	}
	if len(segments) == 0 {
		return volume, nil
	}
	memberContext, cancel := c.watchVolume(ctx, volume.ID, catalog.ErrConflict, func(latest catalog.Volume) bool {
		return latest.Revision != volume.Revision
	})
	defer cancel()
	if err := c.sealSegments(memberContext, segments, wait); err != nil {
		return volume, err
	}
	if err := c.storeStaleTimes(ctx, volume, segments); err != nil {
		return volume, err
	}
	if err := assignRanges(segments, volume.PublishedSequence); err != nil {
		return volume, err
	}
	for _, segment := range segments {
		c.waits.setNodes(wait, segment.listUnansweredMembers())
		if err := c.replicateTail(memberContext, volume.ID, segment, segments); err != nil {
			return volume, err
		}
	}
	recovered, err := c.catalog.UpdateVolume(ctx, volume, func(latest *catalog.Volume) error {
		if latest.Revision != volume.Revision {
			return catalog.ErrConflict
		}
		for _, segment := range segments {
			*findOpenSegment(latest, segment.ID) = segment.Segment
		}
		DropPublishedSegments(latest)
		if recordLoss != nil {
			recordLoss(latest)
		}
		return nil
	})
	if err == nil {
		c.metrics.recoveries.Inc()
		c.FreeRecords(volume, recovered)
	}
	return recovered, err
}

type sealReply struct {
	segment *sealedSegment
	// member is as the segment lists it, and process is the one that was asked.
	member, process catalog.Member
	state           logstore.SealState
}

// sealSegments collects seal replies until they prove which records are absent.
func (c *Client) sealSegments(ctx context.Context, segments []*sealedSegment, wait *Wait) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan sealReply)
	for _, segment := range segments {
		for _, member := range segment.Members {
			go c.sealMember(ctx, segment, member, replies)
		}
	}
	var incomplete []sealReply
	for {
		membersChanged := c.members.Changed()
		incomplete = c.repeatOutdatedSeals(ctx, incomplete, replies)
		var awaited []id.Node
		for _, segment := range segments {
			nodes, err := segment.listAwaitedMembers(c.isDestroyed)
			if err != nil {
				return err
			}
			awaited = append(awaited, nodes...)
		}
		c.waits.setNodes(wait, awaited)
		if len(awaited) == 0 {
			return nil
		}
		select {
		case reply := <-replies:
			reply.segment.addReply(reply.member, reply.state)
			if reply.state.Integrity != logstore.IntegrityComplete {
				incomplete = append(incomplete, reply)
			}
		case <-membersChanged:
		case <-ctx.Done():
			return fmt.Errorf("waiting for members %v: %w", awaited, context.Cause(ctx))
		}
	}
}

// repeatOutdatedSeals withdraws the incomplete replies of replaced processes and asks their
// successors, which may have the disk that was missing. It returns the other replies.
func (c *Client) repeatOutdatedSeals(ctx context.Context, incomplete []sealReply, replies chan<- sealReply) (current []sealReply) {
	for _, reply := range incomplete {
		if c.getRegisteredMember(reply.member.Node) == reply.process {
			current = append(current, reply)
		} else {
			reply.segment.withdrawReply(reply.member)
			go c.sealMember(ctx, reply.segment, reply.member, replies)
		}
	}
	return current
}

func (c *Client) sealMember(ctx context.Context, segment *sealedSegment, member catalog.Member, replies chan<- sealReply) {
	request := sealRequest{Segment: segment.ID, Boot: member.Boot, IsSalvage: segment.acceptsLoss}
	reply := sealReply{segment: segment, member: member}
	err := retry.UntilSuccess(ctx, func() (err error) {
		reply.process = c.getRegisteredMember(member.Node)
		reply.state, err = transport.CallTyped[sealRequest, logstore.SealState](ctx, c.endpoint, member.Node, sealMethod, request)
		return err
	})
	if err == nil {
		select {
		case replies <- reply:
		case <-ctx.Done():
		}
	}
}

// watchVolume returns a context that ends with cause once the volume's record satisfies isSuperseded.
// If another node publishes the log, the running members free it, and only that ends the wait for one that is down.
func (c *Client) watchVolume(
	ctx context.Context, volume id.Volume, cause error, isSuperseded func(catalog.Volume) bool,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for interval := minCheckInterval; retry.Sleep(ctx, interval) == nil; interval = min(2*interval, maxCheckInterval) {
			if latest, err := c.catalog.GetVolume(ctx, volume); err != nil || isSuperseded(latest) {
				cancel(cmp.Or(err, cause))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// replicateTail gives three copies to each record of target that may never have had
// them. Nodes that receive a copy join target.Members.
func (c *Client) replicateTail(ctx context.Context, volume id.Volume, target *sealedSegment, sources []*sealedSegment) error {
	from := target.findUnderReplicated(max(target.First, target.getAcknowledged()+1))
	for from < target.End {
		batches, err := c.fetchReportedBatches(ctx, sources, from, target.End)
		if target.acceptsLoss && errors.Is(err, logstore.ErrUnreadable) {
			return nil // Salvage cuts the log at this record, unless some member can read it.
		}
		if err != nil {
			return fmt.Errorf("read tail at sequence %d: %w", from, err)
		}
		if err := c.copyBatches(ctx, target, copyRequest{volume, target.ID, batches}); err != nil {
			return fmt.Errorf("copy tail at sequence %d: %w", from, err)
		}
		from = target.findUnderReplicated(batches[len(batches)-1].GetEnd())
	}
	return nil
}

func (c *Client) fetchReportedBatches(
	ctx context.Context, sources []*sealedSegment, from, end id.Sequence,
) (_ []logstore.Batch, failures error) {
	for _, source := range sources {
		isHolder := func(node id.Node) bool { return source.findMissing(node, from) > from }
		read := c.newReader(readMethod).newSegmentRead(from, end, source.Segment)
		batches, err := read.fetchBatches(ctx, isHolder, func(catalog.Member) {})
		if err == nil {
			return batches, nil
		}
		failures = errors.Join(failures, err)
	}
	return nil, failures
}

func (c *Client) copyBatches(ctx context.Context, target *sealedSegment, request copyRequest) error {
	first, end := request.Batches[0].First, request.Batches[len(request.Batches)-1].GetEnd()
	missingCount := quorumSize
	var nodes []id.Node
	for _, node := range slices.Sorted(maps.Keys(target.replies)) {
		if target.findMissing(node, first) >= end {
			missingCount--
		} else {
			nodes = append(nodes, node)
		}
	}
	for _, node := range rankCandidates(c.members.GetSnapshot(), c.endpoint.GetSelf()) {
		if _, hasReplied := target.replies[node]; !hasReplied {
			nodes = append(nodes, node)
		}
	}
	policy := callPolicy{targetCount: missingCount, minCount: missingCount, hedgeDelay: c.getCallHedgeDelay()}
	boots, err := callHedged(ctx, nodes, policy, func(ctx context.Context, node id.Node) (id.Boot, error) {
		return transport.CallTyped[copyRequest, id.Boot](ctx, c.endpoint, node, copyMethod, request)
	})
	for node, boot := range boots {
		if !slices.ContainsFunc(target.Members, func(member catalog.Member) bool { return member.Node == node }) {
			target.Members = append(slices.Clip(target.Members), catalog.Member{Node: node, Boot: boot})
		}
	}
	return err
}
