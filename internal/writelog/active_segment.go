package writelog

import (
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
)

const (
	// smoothingDivisor is the inverse of the weight of a new sample in a mean latency.
	smoothingDivisor = 8
	// An acknowledgement is late if it takes lateFactor times as long as the batch's
	// second. The first is no reference, because it is usually from the writer's own node.
	lateFactor = 2
	// A member is slow after maxLateCount consecutive late acknowledgements.
	maxLateCount = 4
)

// memberSet is a union of member.bit values.
type memberSet uint8

// activeSegment is a Writer's view of the segment that it appends to. Writer.mutex
// guards it, except for id, first and the immutable fields of the members.
type activeSegment struct {
	id    id.Segment
	first id.Sequence
	// members is in order of preference. The order changes only to demote a member,
	// so that each one holds long runs of records.
	members          []*member
	meanLatency      time.Duration
	needsReplacement bool
	// nextLeaseRequest is the earliest time for another round of lease requests.
	nextLeaseRequest clock.Monotonic
}

type member struct {
	catalog.Member
	bit memberSet
	// selectedAs is the node's membership entry at the time of its selection.
	selectedAs membership.Node

	pendingCount int
	// waitingSince is the start of the current period with requests but no successful reply.
	waitingSince clock.Monotonic
	hasFailed    bool
	isSealed     bool
	lateCount    int
}

func newActiveSegment(segment catalog.Segment, first id.Sequence, snapshot *membership.Snapshot) *activeSegment {
	active := &activeSegment{id: segment.ID, first: first}
	for index, listed := range segment.Members {
		node, _ := snapshot.GetNode(listed.Node)
		active.members = append(active.members, &member{Member: listed, bit: 1 << index, selectedAs: node})
	}
	return active
}

func (m *member) noteRequest(now clock.Monotonic) {
	if m.pendingCount == 0 && !m.hasFailed {
		m.waitingSince = now
	}
	m.pendingCount++
}

func (m *member) getWaitingTime(now clock.Monotonic) time.Duration {
	if m.pendingCount == 0 && !m.hasFailed {
		return 0
	}
	return now.Sub(m.waitingSince)
}

func updateMean(mean, sample time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/smoothingDivisor
}

func (s *activeSegment) getHedgeDelay(policy *SendPolicy) time.Duration {
	return min(max(time.Duration(policy.HedgeFactor*float64(s.meanLatency)), policy.MinHedgeDelay), policy.MaxHedgeDelay)
}

// demoteMembers moves slow members behind the others, and failed or stalled ones behind
// those. It returns the number of members that are neither failed nor stalled.
func (s *activeSegment) demoteMembers(now clock.Monotonic, hedgeDelay time.Duration) (responsiveCount int) {
	const normal, slow, stalled = 0, 1, 2
	var classes [maxMemberCount]int
	for index, candidate := range s.members {
		switch {
		case candidate.hasFailed || candidate.getWaitingTime(now) >= hedgeDelay:
			classes[index] = stalled
		case candidate.lateCount >= maxLateCount:
			classes[index], candidate.lateCount = slow, 0
			responsiveCount++
		default:
			classes[index] = normal
			responsiveCount++
		}
		for sorted := index; sorted > 0 && classes[sorted] < classes[sorted-1]; sorted-- {
			classes[sorted], classes[sorted-1] = classes[sorted-1], classes[sorted]
			s.members[sorted], s.members[sorted-1] = s.members[sorted-1], s.members[sorted]
		}
	}
	return responsiveCount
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
