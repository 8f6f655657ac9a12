package pool

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
	"github.com/varve-storage/varve/internal/placement"
)

// peer is what a client remembers about one node, across tables.
type peer struct {
	name        id.Node
	puts        responsiveness
	queue       putQueue
	pacingPhase time.Duration
	// lastConfirmation is the value of readMonotonic at the last reply that counted as a copy.
	lastConfirmation atomic.Int64
}

func (p *peer) recordConfirmation() { p.lastConfirmation.Store(int64(readMonotonic())) }

// peerCondition orders peers from the most to the least likely to answer soon.
type peerCondition uint8

const (
	conditionResponsive peerCondition = iota
	// conditionPenalized means that a recent request was slow.
	conditionPenalized
	// conditionUnresponsive means down, or that a request is overdue or has just failed.
	conditionUnresponsive
)

const (
	failurePenalty = 250 * time.Millisecond
	maxSlowPenalty = 2 * time.Second
)

// responsiveness tracks one kind of request to one peer.
type responsiveness struct {
	overdueCount           atomic.Int32
	slowUntil, failedUntil atomic.Int64 // Values of readMonotonic.
}

// monotonicOrigin is a century ago, so that a zero deadline has always passed, in simulated time too.
var monotonicOrigin = time.Now().Add(-100 * 365 * 24 * time.Hour)

func readMonotonic() time.Duration { return time.Since(monotonicOrigin) }

func (r *responsiveness) recordFailure() {
	r.failedUntil.Store(int64(readMonotonic() + failurePenalty))
}

// finishOverdue ends an overdue request and keeps the peer penalized for penalty.
func (r *responsiveness) finishOverdue(penalty time.Duration) (remainingCount int32) {
	r.slowUntil.Store(int64(readMonotonic() + min(penalty, maxSlowPenalty)))
	return r.overdueCount.Add(-1)
}

func (r *responsiveness) getCondition(isUp bool, now time.Duration) peerCondition {
	switch {
	case !isUp || r.overdueCount.Load() > 0 || int64(now) < r.failedUntil.Load():
		return conditionUnresponsive
	case int64(now) < r.slowUntil.Load():
		return conditionPenalized
	default:
		return conditionResponsive
	}
}

// hedgePolicy derives the time after which a request is overdue from the mean
// latency of all peers, so that uniform load does not cause hedging.
type hedgePolicy struct {
	factor             int64
	minDelay, maxDelay time.Duration
	meanLatency        atomic.Int64
}

func (p *hedgePolicy) getDelay() time.Duration {
	return min(max(time.Duration(p.factor*p.meanLatency.Load()), p.minDelay), p.maxDelay)
}

// recordLatency updates a moving average that rises faster than it falls, so that
// a rise in load causes few hedges. Concurrent calls may lose a sample.
func (p *hedgePolicy) recordLatency(latency time.Duration) {
	mean := p.meanLatency.Load()
	deviation := int64(min(latency, p.getDelay())) - mean
	p.meanLatency.Store(mean + max(deviation/4, deviation/16))
}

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
	return &peer{name: name, pacingPhase: rand.N(maxPacingPeriod)}
}
