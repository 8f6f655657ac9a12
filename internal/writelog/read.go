package writelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/logstore"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/transport"
)

const readHedgeDelay = 50 * time.Millisecond

var errNotHeld = errors.New("member does not hold the record")

// ReadRecords visits, in order, the records from sequence from to GetEnd(volume).
// visit may retain the payloads. The call waits for unreachable members while a
// record is on no other one. It returns ErrPublished if a record has been freed.
func (c *Client) ReadRecords(ctx context.Context, volume catalog.Volume, from id.Sequence, visit func(Record) error) error {
	if from <= volume.PublishedSequence {
		return fmt.Errorf("%w: from is %d, published through %d", ErrPublished, from, volume.PublishedSequence)
	}
	for _, segment := range volume.Segments {
		reader := c.newSegmentReader(segment)
		for from < segment.End {
			batches, err := reader.waitForBatches(ctx, volume, from, segment.End)
			if err != nil {
				return fmt.Errorf("read log of volume %s at sequence %d: %w", volume.Name, from, err)
			}
			for _, batch := range batches {
				if err := visitRecords(batch, from, visit); err != nil {
					return err
				}
				from = batch.GetEnd()
			}
		}
	}
	return nil
}

func visitRecords(batch logstore.Batch, from id.Sequence, visit func(Record) error) error {
	if from < batch.First || from >= batch.GetEnd() {
		return fmt.Errorf("%w: batch [%d, %d) lacks sequence %d", errMalformed, batch.First, batch.GetEnd(), from)
	}
	records, err := decodeRecords(batch)
	if err != nil {
		return err
	}
	for _, record := range records[from-batch.First:] {
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

// readOutcome is the result of the last read from a member. Lower values are asked first.
type readOutcome int

const (
	readHit readOutcome = iota - 1
	readNotSent
	readMiss
	readUnanswered
)

// segmentReader reads one segment from whichever members hold each part.
type segmentReader struct {
	client  *Client
	segment catalog.Segment
	nodes   []id.Node

	mutex    sync.Mutex
	outcomes map[id.Node]readOutcome
}

func (c *Client) newSegmentReader(segment catalog.Segment) *segmentReader {
	reader := &segmentReader{client: c, segment: segment, outcomes: make(map[id.Node]readOutcome)}
	reader.addNodes(segment.Members)
	return reader
}

func (r *segmentReader) addNodes(members []catalog.Member) {
	for _, member := range members {
		if !slices.Contains(r.nodes, member.Node) {
			r.nodes = append(r.nodes, member.Node)
		}
	}
}

// waitForBatches repeats fetchBatches until it succeeds or every remaining member lacks from.
func (r *segmentReader) waitForBatches(
	ctx context.Context, volume catalog.Volume, from, end id.Sequence,
) (batches []logstore.Batch, err error) {
	waits := &r.client.waits
	wait := waits.addWait(volume)
	defer waits.removeWait(wait)
	waits.setNodes(wait, r.nodes)
	isPublished := func(latest catalog.Volume) bool {
		// A purge frees a segment without a publish.
		isListed := slices.ContainsFunc(latest.Segments, func(segment catalog.Segment) bool { return segment.ID == r.segment.ID })
		return latest.PublishedSequence >= from || !isListed
	}
	ctx, cancel := r.client.watchVolume(ctx, volume.ID, ErrPublished, isPublished)
	defer cancel()
	var misses sync.Map // By process, because the next one of a node may have another disk.
	noteMiss := func(process catalog.Member) {
		misses.Store(process, nil)
		waits.removeNode(wait, process.Node)
	}
	mayHold := func(node id.Node) bool {
		_, hasMissed := misses.Load(r.client.getRegisteredMember(node))
		return !hasMissed && !r.client.isDestroyed(node)
	}
	err = retry.UntilSuccess(ctx, func() (err error) {
		if batches, err = r.fetchBatches(ctx, from, end, mayHold, noteMiss); err == nil || slices.ContainsFunc(r.nodes, mayHold) {
			return err
		}
		latest, err := r.client.catalog.GetVolume(ctx, volume.ID)
		if err != nil {
			return retry.Permanent(cmp.Or(context.Cause(ctx), err))
		}
		if isPublished(latest) {
			return retry.Permanent(ErrPublished)
		}
		holders, unsearched, err := r.client.resolveMembers(ctx, r.segment)
		if err != nil {
			return err
		}
		r.addNodes(holders)
		if slices.ContainsFunc(r.nodes, mayHold) {
			waits.setNodes(wait, slices.DeleteFunc(slices.Clone(r.nodes), func(node id.Node) bool { return !mayHold(node) }))
			return errNotHeld
		}
		if len(unsearched) > 0 {
			return r.client.reportUnsearchedNodes(wait, unsearched)
		}
		return retry.Permanent(fmt.Errorf("%w: no copy on members %v", ErrDataLost, r.nodes))
	})
	return batches, err
}

// fetchBatches returns consecutive batches that start with the one containing from. It asks
// the members that satisfy mayHold, and calls noteMiss, concurrently, for those that lack it.
func (r *segmentReader) fetchBatches(
	ctx context.Context, from, end id.Sequence, mayHold func(id.Node) bool, noteMiss func(catalog.Member),
) ([]logstore.Batch, error) {
	nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(node id.Node) bool { return !mayHold(node) })
	r.mutex.Lock()
	slices.SortStableFunc(nodes, func(a, b id.Node) int { return cmp.Compare(r.outcomes[a], r.outcomes[b]) })
	r.mutex.Unlock()

	request := readRequest{Segment: r.segment.ID, From: from, End: end}
	policy := callPolicy{targetCount: 1, minCount: 1, hedgeDelay: readHedgeDelay}
	results, err := callHedged(ctx, nodes, policy, func(ctx context.Context, node id.Node) ([]logstore.Batch, error) {
		r.setOutcome(node, readUnanswered)
		process := r.client.getRegisteredMember(node)
		batches, err := transport.CallTyped[readRequest, []logstore.Batch](ctx, r.client.endpoint, node, readMethod, request)
		if err != nil {
			return nil, err
		}
		if len(batches) == 0 {
			r.setOutcome(node, readMiss)
			noteMiss(process)
			return nil, errNotHeld
		}
		r.setOutcome(node, readHit)
		return batches, nil
	})
	for _, batches := range results {
		return batches, nil
	}
	return nil, err
}

func (r *segmentReader) setOutcome(node id.Node, outcome readOutcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outcomes[node] = outcome
}
