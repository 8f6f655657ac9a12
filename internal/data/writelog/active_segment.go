package writelog

import (
	"cmp"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
)

// memberSet is a union of results of member.getBit.
type memberSet uint8

// activeSegment is a Writer's view of the segment that it appends to. Writer.mutex
// guards it, except for id, first, confirmRequest and members, in which only isSealed changes.
type activeSegment struct {
	id        id.Segment
	first     id.Sequence
	startTime time.Time
	// members is in order of preference, so that the first three hold long runs of records.
	members []*member
	// hasTimedOut is a reason for a replacement that ends when the member answers.
	needsReplacement, hasTimedOut bool
	// confirmers have answered the last confirmation round first, so the next one asks them.
	confirmers     memberSet
	confirmRequest []byte
}

type member struct {
	catalog.Member
	index int
	// selectedAs is the node's membership entry at the time of its selection.
	selectedAs membership.Node
	// peers is shared with the other Writers of the node.
	peers    [batchKindCount]*peerlatency.Peer
	isSealed bool
}

func (m *member) getBit() memberSet { return 1 << m.index }

func (c *Client) newActiveSegment(segment catalog.Segment, first id.Sequence, snapshot *membership.Snapshot) *activeSegment {
	active := &activeSegment{id: segment.ID, first: first, startTime: time.Now(), confirmers: 1<<quorumSize - 1}
	active.confirmRequest = appendPosition(nil, position{segment: segment.ID})
	for index, listed := range segment.Members {
		added := &member{Member: listed, index: index}
		added.selectedAs, _ = snapshot.GetNode(listed.Node)
		for kind, tracker := range c.trackers {
			added.peers[kind] = tracker.GetPeer(listed.Node)
			c.endpoint.StartConnecting(listed.Node, appendMethods[kind].Lane) // A hedge must not wait for a handshake.
		}
		active.members = append(active.members, added)
	}
	return active
}

type rankedMember struct {
	*member
	condition peerlatency.Condition
	latency   time.Duration
}

// rankMembers appends the members that are not in excluded, in the order in which they should receive the batch.
func (t *transmission) rankMembers(ranked []rankedMember, excluded memberSet, now time.Time) []rankedMember {
	for _, candidate := range t.segment.members {
		// The latency of a bulk batch depends too much on its size to make a member slow.
		condition := candidate.peers[smallBatch].GetCondition(now)
		if candidate.isSealed || t.kind == bulkBatch && candidate.peers[bulkBatch].GetCondition(now) == peerlatency.Stalled {
			condition = peerlatency.Stalled
		}
		var latency time.Duration
		if t.isFromDeepQueue { // Its batches have similar sizes, and the slowest of three members sets its rate.
			latency = candidate.peers[bulkBatch].GetRecentLatency(now)
		}
		if excluded&candidate.getBit() == 0 {
			ranked = append(ranked, rankedMember{candidate, condition, latency})
		}
	}
	slices.SortStableFunc(ranked, func(a, b rankedMember) int {
		return cmp.Or(cmp.Compare(a.condition, b.condition), cmp.Compare(a.latency, b.latency))
	})
	return ranked
}

// assessMembers reports whether a member has restarted or become ineligible since
// its selection, and counts the eligible ones.
func (s *activeSegment) assessMembers(snapshot *membership.Snapshot) (hasLostMember bool, eligibleCount int) {
	for _, current := range s.members {
		node, _ := snapshot.GetNode(current.Node)
		// The snapshot may lag behind the boot ID that the member itself reported.
		hasRestarted := node.Boot != current.Boot && node.Boot != current.selectedAs.Boot
		hasLostMember = hasLostMember || hasRestarted || (isEligible(current.selectedAs) && !isEligible(node))
		if isEligible(node) {
			eligibleCount++
		}
	}
	return hasLostMember, eligibleCount
}

func (s *activeSegment) listNodes() (nodes []id.Node) {
	for _, current := range s.members {
		nodes = append(nodes, current.Node)
	}
	return nodes
}
