package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

const (
	minDownTimeout = 30 * time.Second
	maxDownTimeout = 10 * time.Minute
)

// ComputeDownTimeout returns how long a node may be down before its partitions get
// new owners, if a node stores storedBytes. The more a needless repair would
// copy, the longer the timeout: one more second per GiB.
func ComputeDownTimeout(storedBytes uint64) time.Duration {
	return min(minDownTimeout+time.Duration(min(storedBytes>>30, 1<<20))*time.Second, maxDownTimeout)
}

// nodeSelection is the input of Table.Reassign that a membership calls for.
type nodeSelection struct {
	nodes     []Node // Sorted by name.
	suspended []id.Node
	// down has those of nodes that are down.
	down []id.Node
	// expiry is when the first selected node that is down times out, or zero.
	expiry time.Time
}

// selectNodesTogether is selectNodes, except that the timeout of one node halves that of the others.
// The nodes of a zone or rack fail within seconds, and each table in between would give slots to dead nodes.
func selectNodesTogether(current []Node, members *membership.Snapshot, downTimeout time.Duration, postponedUntil map[id.Node]time.Time, now time.Time) nodeSelection {
	selection := selectNodes(current, members, downTimeout, postponedUntil, now)
	if slices.ContainsFunc(selection.suspended, func(name id.Node) bool {
		_, isCurrent := findNode(current, name)
		return isCurrent
	}) {
		return selectNodes(current, members, downTimeout/2, postponedUntil, now)
	}
	return selection
}

// selectNodes selects the active nodes that are up, and those of current that have been down
// for less than downTimeout or whose time in postponedUntil has not passed. If these are too few to hold three copies,
// it adds draining nodes and other nodes of current. A node whose block store has failed counts as down.
func selectNodes(current []Node, members *membership.Snapshot, downTimeout time.Duration, postponedUntil map[id.Node]time.Time, now time.Time) nodeSelection {
	var selection nodeSelection
	var excluded []membership.Node
	for _, member := range members.ListNodes() {
		member.Up, member.DownSince = member.IsStoreUp(), getEarliest(member.DownSince, member.StoreFailedSince)
		node := convertMember(member)
		index, isCurrent := findNode(current, member.Name)
		if isCurrent && isSimilarCapacity(current[index].CapacityBytes, node.CapacityBytes) {
			node.CapacityBytes = current[index].CapacityBytes
		}
		isActive, expiry := member.State == membership.Active, member.DownSince.Add(downTimeout)
		if end := postponedUntil[member.Name]; end.After(expiry) {
			expiry = end
		}
		switch {
		case isActive && member.Up:
			selection.nodes = append(selection.nodes, node)
		case isActive && isCurrent && now.Before(expiry):
			selection.nodes, selection.down = append(selection.nodes, node), append(selection.down, node.Name)
			selection.expiry = getEarliest(selection.expiry, expiry)
		case isCurrent || (member.Up && member.State == membership.Draining):
			member.CapacityBytes = node.CapacityBytes
			excluded = append(excluded, member)
		case isActive:
			selection.suspended = append(selection.suspended, member.Name)
		}
	}
	slices.SortStableFunc(excluded, func(a, b membership.Node) int { return cmp.Compare(rankFallback(a), rankFallback(b)) })
	for _, member := range excluded {
		if len(selection.nodes) < OwnerCount {
			selection.nodes = append(selection.nodes, convertMember(member))
		} else if member.State == membership.Active {
			selection.suspended = append(selection.suspended, member.Name)
		}
	}
	slices.SortFunc(selection.nodes, compareNames)
	return selection
}

func convertMember(member membership.Node) Node {
	return Node{Name: member.Name, Zone: member.Zone, CapacityBytes: member.CapacityBytes}
}

// rankFallback orders excluded nodes by their chance of accepting a put.
func rankFallback(member membership.Node) int {
	switch {
	case member.State == membership.Destroyed:
		return 2
	case !member.Up:
		return 1
	default:
		return 0
	}
}

// isSimilarCapacity hides the small changes that some file systems report, which
// would otherwise move data at each restart.
func isSimilarCapacity(a, b uint64) bool { return max(a, b)-min(a, b) <= a/32 }

// getEarliest returns the earlier of two times, where the zero time means never.
func getEarliest(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

// postponeJoins removes the nodes that are not in current, unless puts need them
// as spares. It bounds the size of the table while many nodes join in succession.
func (s *nodeSelection) postponeJoins(current []Node) {
	var remaining []Node
	var joining []id.Node
	for _, node := range s.nodes {
		if _, isCurrent := findNode(current, node.Name); isCurrent {
			remaining = append(remaining, node)
		} else {
			joining = append(joining, node.Name)
		}
	}
	if len(remaining) >= MaxTargetCount {
		s.nodes, s.suspended = remaining, append(s.suspended, joining...)
	}
}
