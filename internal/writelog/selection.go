package writelog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/transport"
	"github.com/varve-storage/varve/internal/version"
)

const (
	maxCandidateCount = 16
	openHedgeDelay    = 50 * time.Millisecond
	// fullSegmentTimeout is the time after which a segment may have fewer than five members.
	fullSegmentTimeout = 250 * time.Millisecond
	// openTimeout is the time after which the candidates are selected again.
	openTimeout = 10 * time.Second
)

func isEligible(node membership.Node) bool { return node.Up && node.State == membership.Active }

// rankCandidates orders the nodes that may hold a volume's log: self first, then by
// rendezvous hash, taking one node from each zone in turn. Nodes that are down or
// draining are included, last, only if a quorum needs them.
func rankCandidates(snapshot *membership.Snapshot, self id.Node, volume id.Volume) []id.Node {
	type candidate struct {
		node  membership.Node
		score uint64
		round int
	}
	var eligible, others []candidate
	for _, node := range snapshot.ListNodes() {
		added := candidate{node: node}
		if node.Name != self {
			digest := sha256.Sum256(byteOrder.AppendUint64([]byte(node.Name), uint64(volume)))
			added.score = byteOrder.Uint64(digest[:])
		}
		if isEligible(node) {
			eligible = append(eligible, added)
		} else if node.State != membership.Destroyed {
			others = append(others, added)
		}
	}
	slices.SortFunc(eligible, func(a, b candidate) int { return cmp.Compare(a.score, b.score) })
	zoneCounts := make(map[string]int)
	for index, ranked := range eligible {
		eligible[index].round = zoneCounts[ranked.node.Zone]
		zoneCounts[ranked.node.Zone]++
	}
	slices.SortStableFunc(eligible, func(a, b candidate) int { return cmp.Compare(a.round, b.round) })
	if len(eligible) < quorumSize {
		eligible = append(eligible, others...)
	}
	names := make([]id.Node, min(len(eligible), maxCandidateCount))
	for index := range names {
		names[index] = eligible[index].node.Name
	}
	return names
}

// prepareSegment opens a new segment on minCount to five nodes, without listing it in the catalog.
//
// A node receives at most one open request for a segment, and becomes a member only
// by answering it. No delayed request can therefore reopen a segment on a member.
func (c *Client) prepareSegment(
	ctx context.Context, snapshot *membership.Snapshot, volume id.Volume, minCount int,
) (catalog.Segment, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	request := openRequest{Volume: volume, Segment: id.NewRandom[id.Segment]()}
	candidates := rankCandidates(snapshot, c.endpoint.GetSelf(), volume)
	if c.policy.AvoidLocalCopy && slices.Index(candidates, c.endpoint.GetSelf()) == 0 {
		candidates = append(candidates[1:], candidates[0])
	}
	policy := callPolicy{
		targetCount: maxMemberCount, minCount: minCount, targetTimeout: fullSegmentTimeout, hedgeDelay: openHedgeDelay,
	}
	boots, err := callHedged(ctx, candidates, policy, func(ctx context.Context, node id.Node) (id.Boot, error) {
		return transport.CallTyped[openRequest, id.Boot](ctx, c.endpoint, node, openMethod, request)
	})
	segment := catalog.Segment{ID: request.Segment, Verified: snapshot.GetClusterVersion() >= version.Cluster2}
	for _, node := range candidates {
		if boot, isOpen := boots[node]; isOpen {
			segment.Members = append(segment.Members, catalog.Member{Node: node, Boot: boot})
		}
	}
	if err != nil {
		c.notifyMembers(segment.Members, dropMethod, position{segment: segment.ID})
		return catalog.Segment{}, fmt.Errorf("open log segment: %w", err)
	}
	return segment, nil
}
