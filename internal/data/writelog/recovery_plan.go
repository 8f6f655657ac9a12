package writelog

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/store/logstore"
)

// sealedSegment is an open segment with the seal replies received so far.
type sealedSegment struct {
	catalog.Segment
	replies map[id.Node]logstore.SealState
	// integrities is by member, because a node can have two entries after renameMisdirectedMembers.
	integrities map[catalog.Member]logstore.Integrity
	// acceptsLoss allows an end before acknowledged records that no remaining member has.
	acceptsLoss bool
}

// withdrawReply keeps the records of the node while the reply for another of its entries counts.
func (s *sealedSegment) withdrawReply(member catalog.Member) {
	delete(s.integrities, member)
	for other := range s.integrities {
		if other.Node == member.Node {
			return
		}
	}
	delete(s.replies, member.Node)
}

// addReply never replaces the records of a complete reply, which prove what is absent.
func (s *sealedSegment) addReply(member catalog.Member, state logstore.SealState) {
	s.integrities[member] = state.Integrity
	if s.replies[member.Node].Integrity != logstore.IntegrityComplete {
		s.replies[member.Node] = state
	}
}

// listAwaitedMembers returns the members that have not replied, or none if the
// replies already include every record that a quorum has synced or can still sync.
func (s *sealedSegment) listAwaitedMembers(isDestroyed func(id.Node) bool) ([]id.Node, error) {
	var awaited, lost, unproven []id.Node
	for _, member := range s.Members {
		integrity, hasReplied := s.integrities[member]
		switch {
		case !hasReplied && !isDestroyed(member.Node):
			awaited = append(awaited, member.Node)
		case !hasReplied || integrity == logstore.IntegrityLost:
			lost = append(lost, member.Node)
		case integrity == logstore.IntegrityUnproven:
			unproven = append(unproven, member.Node)
		}
	}
	if s.hasCompleteProof() {
		return nil, nil
	}
	if len(lost) >= quorumSize && !s.acceptsLoss {
		return nil, fmt.Errorf("%w: members %v of segment %s have lost their storage; first repair the disk of any that had read errors at its start", ErrDataLost, lost, s.ID)
	}
	if len(lost) == quorumSize-1 && len(unproven) > 0 && !s.acceptsLoss {
		return nil, fmt.Errorf("%w: members %v of segment %s have lost their storage, and the log of an earlier release on %v cannot prove that it is complete",
			ErrDataLost, lost, s.ID, unproven)
	}
	return awaited, nil
}

// hasCompleteProof reports whether every quorum includes a member with a complete reply.
func (s *sealedSegment) hasCompleteProof() bool {
	completeCount := 0
	for _, member := range s.Members {
		if s.integrities[member] == logstore.IntegrityComplete {
			completeCount++
		}
	}
	return completeCount > max(0, len(s.Members)-quorumSize)
}

func (s *sealedSegment) listUnansweredMembers() []id.Node {
	var nodes []id.Node
	for _, member := range s.Members {
		if _, hasReplied := s.replies[member.Node]; !hasReplied {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// getAcknowledged returns a sequence through which the writer had three copies of every record.
func (s *sealedSegment) getAcknowledged() id.Sequence {
	var acknowledged id.Sequence
	for _, reply := range s.replies {
		acknowledged = max(acknowledged, reply.Acknowledged)
	}
	return acknowledged
}

// findRun returns the first run of node that ends after sequence.
func (s *sealedSegment) findRun(node id.Node, sequence id.Sequence) (run logstore.Run, exists bool) {
	runs := s.replies[node].Runs
	if index := sort.Search(len(runs), func(index int) bool { return runs[index].End > sequence }); index < len(runs) {
		return runs[index], true
	}
	return logstore.Run{}, false
}

// findMissing returns the first sequence, starting at from, that node did not report.
func (s *sealedSegment) findMissing(node id.Node, from id.Sequence) id.Sequence {
	if run, exists := s.findRun(node, from); exists && run.First <= from {
		return run.End
	}
	return from
}

// findUnderReplicated returns the first sequence, starting at from, with fewer than three reported copies.
func (s *sealedSegment) findUnderReplicated(from id.Sequence) id.Sequence {
	for len(s.replies) >= quorumSize {
		var ends []id.Sequence
		for node := range s.replies {
			ends = append(ends, s.findMissing(node, from))
		}
		slices.Sort(ends)
		quorumEnd := ends[len(ends)-quorumSize]
		if quorumEnd == from {
			break
		}
		from = quorumEnd
	}
	return from
}

// assignRanges computes one gap-free prefix of whole requests over all segments,
// and closes each segment around its part of it.
func assignRanges(segments []*sealedSegment, published id.Sequence) error {
	start := getRecoveryStart(segments, published)
	end := findPrefixEnd(segments, start)
	for _, segment := range segments {
		if acknowledged := segment.getAcknowledged(); acknowledged >= end && !segment.acceptsLoss {
			return fmt.Errorf("%w: acknowledged through %d, found through %d", ErrDataLost, acknowledged, end-1)
		}
	}
	// Once the writer has sent a record to a newer segment, it counts no later record's
	// copies in an older one. So each segment starts at the first record found in it.
	for index, segment := range slices.Backward(segments) {
		segment.Closed, segment.First, segment.End = true, end, end
		for node := range segment.replies {
			if run, exists := segment.findRun(node, start); exists {
				segment.First = min(segment.First, max(run.First, start))
			}
		}
		if index == 0 {
			segment.First = start
		}
		end = segment.First
	}
	return nil
}

func getRecoveryStart(segments []*sealedSegment, published id.Sequence) id.Sequence {
	return max(published+1, segments[0].First)
}

func findPrefixEnd(segments []*sealedSegment, start id.Sequence) id.Sequence {
	var runs []logstore.Run
	for _, segment := range segments {
		hasCompleteProof := segment.hasCompleteProof()
		for _, reply := range segment.replies {
			// A restarted member may have accepted timestamps during a pause that it has not stored.
			if !hasCompleteProof || reply.Integrity == logstore.IntegrityComplete {
				runs = append(runs, reply.Runs...)
			}
		}
	}
	return findRequestEnd(runs, start)
}

// findRequestEnd returns the end of the last whole request that runs cover without a gap from start.
func findRequestEnd(runs []logstore.Run, start id.Sequence) id.Sequence {
	slices.SortFunc(runs, func(a, b logstore.Run) int { return cmp.Compare(a.First, b.First) })
	gap, requestEnd := start, start
	for _, run := range runs {
		if run.First > gap {
			break
		}
		gap, requestEnd = max(gap, run.End), max(requestEnd, run.RequestEnd)
	}
	return requestEnd
}
