package pool

import (
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// getKind separates the gets whose latencies are not comparable.
type getKind uint8

const (
	smallGet getKind = iota
	// largeGet is a part of a read of more than blockstore.MaxInlineBlockCount blocks.
	largeGet
	backgroundGet
	// pacedGet is a background get with GetOptions.IsPaced.
	pacedGet
	getKindCount
)

// Two paused owners cost a foreground get two hedge delays, which must total well under 100 ms.
var getPolicies = [getKindCount]peerlatency.Policy{
	smallGet:      {Factor: 6, MinDelay: 4 * time.Millisecond, MaxDelay: maxHedgeDelay},
	largeGet:      {Factor: 2, MinDelay: 8 * time.Millisecond, MaxDelay: maxHedgeDelay},
	backgroundGet: {Factor: 8, MinDelay: 250 * time.Millisecond, MaxDelay: maxHedgeDelay},
	pacedGet:      {Factor: 8, MinDelay: 250*time.Millisecond + maxPacingDelay, MaxDelay: maxHedgeDelay},
}

func selectGetKind(fetchCount int, options GetOptions) getKind {
	switch {
	case options.IsBackground && options.IsPaced:
		return pacedGet
	case options.IsBackground:
		return backgroundGet
	case fetchCount > blockstore.MaxInlineBlockCount:
		return largeGet
	default:
		return smallGet
	}
}

func (k getKind) getMethod() transport.Method {
	switch k {
	case pacedGet:
		return backgroundGetMethod.WithClass(scheduling.ClassRepair)
	case backgroundGet:
		return backgroundGetMethod
	default:
		return getMethod
	}
}

type getTrackers [getKindCount]*peerlatency.Tracker

func newGetTrackers() (trackers getTrackers) {
	for kind, policy := range getPolicies {
		trackers[kind] = peerlatency.NewTracker(policy)
	}
	return trackers
}

// getLatencies is one node in each of the getTrackers.
type getLatencies [getKindCount]*peerlatency.Peer

func (t getTrackers) selectPeer(name id.Node) (latencies getLatencies) {
	for kind, tracker := range t {
		latencies[kind] = tracker.GetPeer(name)
	}
	return latencies
}

func (l getLatencies) getCondition(kind getKind, peerDistance distance, now time.Time) peerlatency.Condition {
	condition := l[kind].GetCondition(now)
	if kind == smallGet {
		return condition
	}
	if condition == peerlatency.Slow && peerDistance == distanceLocal {
		condition = peerlatency.Responsive // This node gets the largest share of each read.
	}
	return max(condition, l[smallGet].GetCondition(now))
}
