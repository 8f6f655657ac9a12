package writelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// readOutcomeLifetime is how long a reply or its absence affects the order in which members are asked.
const readOutcomeLifetime = 10 * time.Second

var readHedgePolicy = peerlatency.Policy{Factor: 4, MinDelay: 50 * time.Millisecond, MaxDelay: 2 * time.Second}

var errNotHeld = errors.New("member does not hold the record")

// readOutcome is the result of the last read from a member. Lower values are asked first.
type readOutcome int

const (
	readLocally readOutcome = iota - 2
	readHit
	readNotSent
	readMiss
	readUnanswered
)

// Reader reads durable records, from this node's copy if it has one. It remembers which
// members have answered, so one Reader should serve one log. It is safe for concurrent use.
type Reader struct {
	client    *Client
	method    transport.Method
	latencies *peerlatency.Tracker
	// skipsUnreadable counts logstore.ErrUnreadable as a miss. Only a salvage may, because the error can still pass.
	skipsUnreadable bool
	// acceptsParts is false for a recovery, which copies whole batches.
	acceptsParts bool

	mutex         sync.Mutex
	outcomes      map[id.Node]readOutcome
	outcomeExpiry time.Time
}

// NewReader returns a Reader whose requests use lane.
func (c *Client) NewReader(lane transport.Lane) *Reader {
	method := readMethod
	method.Lane = lane
	reader := c.newReader(method)
	reader.acceptsParts = true
	return reader
}

func (c *Client) newReader(method transport.Method) *Reader {
	return &Reader{client: c, method: method, latencies: peerlatency.NewTracker(readHedgePolicy)}
}

// ReadRange visits, in order, the records [from, end), which must be durable. They may be in open
// segments. visit may retain the payloads. The call waits for unreachable members while a
// record is on no other one. It returns ErrPublished if a record has been freed.
func (r *Reader) ReadRange(ctx context.Context, volume catalog.Volume, from, end id.Sequence, visit func(Record) error) error {
	return r.readBatches(ctx, volume, from, end, func(batch logstore.Batch, next id.Sequence) error {
		return visitRecords(batch, func(record Record) error {
			if record.Sequence < next || record.Sequence >= end {
				return nil
			}
			return visit(record)
		})
	})
}

// readBatches visits batches that cover [from, end), each with its first sequence that is in that range and in no earlier batch.
func (r *Reader) readBatches(ctx context.Context, volume catalog.Volume, from, end id.Sequence, visit func(logstore.Batch, id.Sequence) error) error {
	if from <= volume.PublishedSequence {
		return fmt.Errorf("%w: from is %d, published through %d", ErrPublished, from, volume.PublishedSequence)
	}
	for from < end {
		batches, err := r.planRead(volume, from, end).waitForBatches(ctx, volume)
		if err != nil {
			return fmt.Errorf("read log of volume %s at sequence %d: %w", volume.Name, from, err)
		}
		for _, batch := range batches {
			if from < batch.First || from >= batch.GetEnd() {
				return fmt.Errorf("%w: batch [%d, %d) lacks sequence %d", errMalformed, batch.First, batch.GetEnd(), from)
			}
			if err := visit(batch, from); err != nil {
				return err
			}
			from = batch.GetEnd()
		}
	}
	return nil
}

// planRead selects the closed segment that has from, or else the open ones, between which the switch point is not yet recorded.
func (r *Reader) planRead(volume catalog.Volume, from, end id.Sequence) *segmentRead {
	for _, segment := range volume.Segments {
		if segment.Closed && from < segment.End {
			return r.newSegmentRead(from, min(end, segment.End), segment)
		}
	}
	return r.newSegmentRead(from, end, listOpenSegments(volume)...)
}

func (r *Reader) sortByPreference(nodes []id.Node) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now := time.Now(); now.After(r.outcomeExpiry) {
		r.outcomes, r.outcomeExpiry = map[id.Node]readOutcome{r.client.endpoint.GetSelf(): readLocally}, now.Add(readOutcomeLifetime)
	}
	slices.SortStableFunc(nodes, func(a, b id.Node) int { return cmp.Compare(r.outcomes[a], r.outcomes[b]) })
}

func (r *Reader) recordOutcome(node id.Node, outcome readOutcome) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if outcome != readUnanswered && node == r.client.endpoint.GetSelf() {
		outcome = readLocally // A local miss costs no round trip.
	}
	r.outcomes[node] = outcome
}

func (r *Reader) callMember(ctx context.Context, node id.Node, request readRequest) ([]logstore.Batch, error) {
	tracked := r.latencies.GetPeer(node).StartRequest(time.Now())
	batches, err := transport.CallTyped[readRequest, []logstore.Batch](ctx, r.client.endpoint, node, r.method, request)
	if len(batches) > 0 {
		tracked.RecordReply(time.Now())
	} else {
		tracked.RecordCancellation()
	}
	return batches, err
}

// segmentRead fetches a prefix of the records [from, end) from whichever member holds it.
type segmentRead struct {
	*Reader
	from, end      id.Sequence
	segments       []catalog.Segment
	nodes          []id.Node
	hasSkippedCopy atomic.Bool
}

func (r *Reader) newSegmentRead(from, end id.Sequence, segments ...catalog.Segment) *segmentRead {
	read := &segmentRead{Reader: r, from: from, end: end, segments: segments}
	for _, segment := range segments {
		read.addNodes(segment.Members)
	}
	return read
}

func (r *segmentRead) addNodes(members []catalog.Member) {
	for _, member := range members {
		if !slices.Contains(r.nodes, member.Node) {
			r.nodes = append(r.nodes, member.Node)
		}
	}
}

// listCurrentSegments returns the segments of r that latest still lists, as it lists them.
func (r *segmentRead) listCurrentSegments(latest catalog.Volume) []catalog.Segment {
	return slices.DeleteFunc(slices.Clone(latest.Segments), func(listed catalog.Segment) bool {
		return !slices.ContainsFunc(r.segments, func(segment catalog.Segment) bool { return segment.ID == listed.ID })
	})
}

// isFreed covers a purge too, which frees a segment without a publish.
func (r *segmentRead) isFreed(latest catalog.Volume) bool {
	return latest.PublishedSequence >= r.from || len(r.listCurrentSegments(latest)) == 0
}

// waitForBatches repeats fetchBatches until it succeeds or every remaining member lacks r.from.
func (r *segmentRead) waitForBatches(ctx context.Context, volume catalog.Volume) (batches []logstore.Batch, err error) {
	waits := &r.client.waits
	wait := waits.addWait(volume)
	defer waits.removeWait(wait)
	waits.setNodes(wait, r.nodes)
	ctx, cancel := r.client.watchVolume(ctx, volume.ID, ErrPublished, r.isFreed)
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
		if batches, err = r.fetchBatches(ctx, mayHold, noteMiss); err == nil || slices.ContainsFunc(r.nodes, mayHold) {
			return err
		}
		return r.searchHolders(ctx, volume.ID, wait, mayHold)
	})
	return batches, err
}

// searchHolders follows a miss on all nodes. Its error is permanent unless another node may hold r.from.
func (r *segmentRead) searchHolders(ctx context.Context, volumeID id.Volume, wait *Wait, mayHold func(id.Node) bool) error {
	latest, err := r.client.catalog.GetVolume(ctx, volumeID)
	if err != nil {
		return retry.Permanent(cmp.Or(context.Cause(ctx), err))
	}
	if r.isFreed(latest) {
		return retry.Permanent(ErrPublished)
	}
	var unsearched []id.Node
	for _, segment := range r.listCurrentSegments(latest) {
		holders, downNodes, err := r.client.resolveMembers(ctx, segment)
		if err != nil {
			return err
		}
		r.addNodes(holders)
		unsearched = append(unsearched, downNodes...)
	}
	if slices.ContainsFunc(r.nodes, mayHold) {
		r.client.waits.setNodes(wait, slices.DeleteFunc(slices.Clone(r.nodes), func(node id.Node) bool { return !mayHold(node) }))
		return errNotHeld
	}
	if len(unsearched) > 0 {
		return r.client.reportUnsearchedNodes(wait, unsearched)
	}
	if r.hasSkippedCopy.Load() {
		return retry.Permanent(fmt.Errorf("%w: %w on members %v", ErrDataLost, logstore.ErrUnreadable, r.nodes))
	}
	return retry.Permanent(fmt.Errorf("%w: no copy on members %v", ErrDataLost, r.nodes))
}

// fetchBatches returns consecutive batches that start with the one containing r.from. It asks
// the members that satisfy mayHold, and calls noteMiss, concurrently, for those that lack it.
func (r *segmentRead) fetchBatches(ctx context.Context, mayHold func(id.Node) bool, noteMiss func(catalog.Member)) ([]logstore.Batch, error) {
	nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(node id.Node) bool { return !mayHold(node) })
	r.sortByPreference(nodes)
	policy := callPolicy{targetCount: 1, minCount: 1, hedgeDelay: r.latencies.GetHedgeDelay()}
	results, err := callHedged(ctx, nodes, policy, func(ctx context.Context, node id.Node) ([]logstore.Batch, error) {
		process := r.client.getRegisteredMember(node)
		for _, segment := range r.segments {
			batches, err := r.callMember(ctx, node, readRequest{Segment: segment.ID, From: r.from, End: r.end, IsSalvage: r.skipsUnreadable, AcceptsParts: r.acceptsParts})
			if r.skipsUnreadable && errors.Is(err, logstore.ErrUnreadable) {
				r.hasSkippedCopy.Store(true)
				continue
			}
			if err != nil {
				r.recordOutcome(node, readUnanswered)
				return nil, err
			}
			if len(batches) > 0 {
				r.recordOutcome(node, readHit)
				return batches, nil
			}
		}
		r.recordOutcome(node, readMiss)
		noteMiss(process)
		return nil, errNotHeld
	})
	for _, batches := range results {
		return batches, nil
	}
	return nil, err
}
