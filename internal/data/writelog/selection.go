package writelog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/rpc/transport"
)

const (
	maxCandidateCount = 16
	// fullSegmentTimeout is the time after the first hedge at which a segment may have fewer than five members.
	fullSegmentTimeout = 200 * time.Millisecond
	// spreadHedgeDelay is the hedge delay of a replacement that only improves the zones, for which no write waits.
	spreadHedgeDelay = time.Second
	// openTimeout is the time after which the candidates are selected again.
	openTimeout = 10 * time.Second
)

func isEligible(node membership.Node) bool { return node.Up && node.State == membership.Active }

// buildRing returns the nodes that are not destroyed, with those of each zone at equal distances.
func buildRing(snapshot *membership.Snapshot) []membership.Node {
	ring := slices.DeleteFunc(slices.Clone(snapshot.ListNodes()), func(node membership.Node) bool { return node.State == membership.Destroyed })
	// Neighbors by name may share a rack, so a hash orders the nodes of a zone.
	positions := make(map[id.Node]float64, len(ring))
	comparePositions := func(a, b membership.Node) int {
		return cmp.Or(cmp.Compare(positions[a.Name], positions[b.Name]), cmp.Compare(a.Zone, b.Zone))
	}
	zoneSizes, zoneRanks := map[string]float64{}, map[string]float64{}
	for _, node := range ring {
		digest := sha256.Sum256([]byte(node.Name))
		positions[node.Name] = float64(byteOrder.Uint64(digest[:]))
		zoneSizes[node.Zone]++
	}
	slices.SortFunc(ring, comparePositions)
	for _, node := range ring {
		positions[node.Name] = (zoneRanks[node.Zone] + 0.5) / zoneSizes[node.Zone]
		zoneRanks[node.Zone]++
	}
	slices.SortFunc(ring, comparePositions)
	return ring
}

// rankCandidates orders the nodes that may hold the logs of self: self first, then its successors
// on the ring, taking one node from each zone in turn. All volumes of a node thus share their members,
// and each node is a member for equally many. Nodes that are down or draining are included, last, only if a quorum needs them.
func rankCandidates(snapshot *membership.Snapshot, self id.Node) []id.Node {
	type candidate struct {
		node  membership.Node
		round int
	}
	var eligible, others []candidate
	ring := buildRing(snapshot)
	start := slices.IndexFunc(ring, func(node membership.Node) bool { return node.Name == self })
	if start < 0 { // Client-only nodes spread over the ring.
		start = int(xxhash.Sum64String(string(self)) % uint64(max(len(ring), 1)))
	}
	ring = slices.Concat(ring[start:], ring[:start])
	for _, node := range ring {
		if isEligible(node) {
			eligible = append(eligible, candidate{node: node})
		} else {
			others = append(others, candidate{node: node})
		}
	}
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

// hasQuorumInOneZone reports whether a write to nodes can have all its copies in one zone.
func hasQuorumInOneZone(snapshot *membership.Snapshot, nodes []id.Node) bool {
	counts := map[string]int{}
	for _, name := range nodes {
		node, _ := snapshot.GetNode(name)
		if counts[node.Zone]++; counts[node.Zone] == quorumSize {
			return true
		}
	}
	return false
}

// canSpreadOverZones reports whether hasQuorumInOneZone is false for some five eligible nodes.
func canSpreadOverZones(snapshot *membership.Snapshot) bool {
	counts, usableCount := map[string]int{}, 0
	for _, node := range snapshot.ListNodes() {
		if isEligible(node) && counts[node.Zone] < quorumSize-1 {
			counts[node.Zone]++
			usableCount++
		}
	}
	return usableCount >= maxMemberCount
}

// segmentGoal is what a new segment must have.
type segmentGoal struct {
	minCount int
	// isSpread forbids a quorum of members in one zone.
	isSpread bool
}

var errNotSpread = errors.New("a quorum of the nodes that answered is in one zone")

// prepareSegment opens a new segment on goal.minCount to five nodes, without listing it in the catalog.
//
// A node receives at most one open request for a segment, and becomes a member only
// by answering it. No delayed request can therefore reopen a segment on a member.
func (c *Client) prepareSegment(
	ctx context.Context, snapshot *membership.Snapshot, volume id.Volume, goal segmentGoal,
) (catalog.Segment, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	request := openRequest{Volume: volume, Segment: id.NewRandom[id.Segment]()}
	candidates := rankCandidates(snapshot, c.endpoint.GetSelf())
	if c.policy.AvoidLocalCopy && slices.Index(candidates, c.endpoint.GetSelf()) == 0 {
		others, selfIndex := candidates[1:], len(candidates)-1
		if len(others) >= maxMemberCount && hasQuorumInOneZone(snapshot, others[:maxMemberCount]) && canSpreadOverZones(snapshot) {
			selfIndex = maxMemberCount - 1
		}
		candidates = slices.Insert(others, selfIndex, candidates[0])
	}
	hedgeDelay := c.getCallHedgeDelay()
	if goal.isSpread { // A hedge to a nearer zone could win every time.
		hedgeDelay = spreadHedgeDelay
	}
	policy := callPolicy{
		targetCount: maxMemberCount, minCount: goal.minCount, targetTimeout: hedgeDelay + fullSegmentTimeout, hedgeDelay: hedgeDelay,
	}
	boots, err := callHedged(ctx, candidates, policy, func(ctx context.Context, node id.Node) (id.Boot, error) {
		return transport.CallTyped[openRequest, id.Boot](ctx, c.endpoint, node, openMethod, request)
	})
	segment := catalog.Segment{ID: request.Segment, Verified: true}
	for _, node := range candidates {
		if boot, isOpen := boots[node]; isOpen {
			segment.Members = append(segment.Members, catalog.Member{Node: node, Boot: boot})
		}
	}
	if err == nil && goal.isSpread && hasQuorumInOneZone(snapshot, slices.Collect(maps.Keys(boots))) {
		err = errNotSpread
	}
	if err != nil {
		c.notifyMembers(segment.Members, dropMethod, position{segment: segment.ID})
		return catalog.Segment{}, fmt.Errorf("open log segment: %w", err)
	}
	return segment, nil
}
