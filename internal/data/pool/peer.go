package pool

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/cluster/placement"
)

// peer is what a client remembers about one node, across tables.
type peer struct {
	name id.Node
	// lastConfirmation is the value of readMonotonic at the last reply that counted as a copy.
	lastConfirmation atomic.Int64
}

func (p *peer) recordConfirmation() { p.lastConfirmation.Store(int64(readMonotonic())) }

// monotonicOrigin is a century ago, so that a zero deadline has always passed, in simulated time too.
var monotonicOrigin = time.Now().Add(-100 * 365 * 24 * time.Hour)

func readMonotonic() time.Duration { return time.Since(monotonicOrigin) }

// routing joins one table with one membership snapshot. It is immutable.
type routing struct {
	table   *placement.Table
	members *membership.Snapshot
	routes  []route // By placement.NodeIndex.
}

type route struct {
	*peer
	gets              getLatencies
	boot              id.Boot
	isUp, isDestroyed bool
	distance          distance
}

// hasRestarted reports whether members has a newer process than the one that r was built for.
func (r route) hasRestarted(members *membership.Snapshot) bool {
	member, _ := members.GetNode(r.name)
	return member.Boot != r.boot
}

type distance uint8

const (
	distanceLocal distance = iota
	distanceSameZone
	distanceOtherZone
)

// router keeps the routing of the newest table and membership.
type router struct {
	self        id.Node
	tables      *placement.Cache
	members     membership.View
	getTrackers getTrackers
	mutex       sync.Mutex
	current     atomic.Pointer[routing]
}

// getRouting returns nil before the first table.
func (r *router) getRouting() *routing {
	if current := r.current.Load(); r.isCurrent(current) {
		return current
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.current.Load(); !r.isCurrent(previous) && r.tables.GetTable() != nil {
		r.current.Store(r.buildRouting(previous))
	}
	return r.current.Load()
}

func (r *router) isCurrent(candidate *routing) bool {
	return candidate != nil && candidate.table == r.tables.GetTable() && candidate.members == r.members.GetSnapshot()
}

func (r *router) buildRouting(previous *routing) *routing {
	next := &routing{table: r.tables.GetTable(), members: r.members.GetSnapshot()}
	self, _ := next.members.GetNode(r.self)
	for _, node := range next.table.GetNodes() {
		member, _ := next.members.GetNode(node.Name)
		added := route{
			peer: previous.getOrCreatePeer(node.Name), gets: r.getTrackers.selectPeer(node.Name), distance: distanceOtherZone,
			boot: member.Boot, isUp: member.IsStoreUp(), isDestroyed: member.State == membership.Destroyed,
		}
		if node.Name == r.self {
			added.distance = distanceLocal
		} else if member.Zone == self.Zone {
			added.distance = distanceSameZone
		}
		next.routes = append(next.routes, added)
	}
	return next
}

func (r *routing) getOrCreatePeer(name id.Node) *peer {
	if r != nil {
		if index, exists := r.table.FindNode(name); exists {
			return r.routes[index].peer
		}
	}
	return &peer{name: name}
}
