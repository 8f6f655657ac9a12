// Package peerlatency decides which peers to prefer and when to hedge, for one kind of request of one node.
//
// Invariants:
//   - A peer is slow only relative to the median peer, and stalled only while it answers nothing.
//     A load that slows all peers alike therefore changes no Condition.
//   - Hedges are at most 1/requestsPerHedge of the requests, plus a burst and a small rate,
//     except around a peer that has been silent for silenceFactor hedge delays.
//   - A request that stays unanswered is eventually allowed a hedge.
//   - Nothing here proves a failure. It affects only the choice and the time of requests.
package peerlatency

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// The budget gains one hedge per requestsPerHedge requests and per hedgeRefillInterval, up to maxHedgeBurst.
	requestsPerHedge    = 32
	hedgeRefillInterval = 500 * time.Millisecond
	maxHedgeBurst       = 64
)

// Policy sets the hedge delay: Factor times the typical latency, from MinDelay to MaxDelay.
// MaxDelay should exceed the latency under overload.
type Policy struct {
	Factor             int
	MinDelay, MaxDelay time.Duration
}

// Tracker holds the latencies of all peers and the hedge budget. It is safe for concurrent use, and needs no cleanup.
type Tracker struct {
	policy Policy
	// origin precedes every time that is passed to the tracker.
	origin         time.Time
	typicalLatency atomic.Int64

	mutex sync.Mutex
	peers map[id.Node]*Peer
	// newSampleCount counts the samples since typicalLatency was computed, at typicalTime.
	newSampleCount int
	typicalTime    instant
	sortedMeans    []time.Duration
	hedgeBudget    float64
	refillTime     instant
}

// instant is the time since Tracker.origin. Zero is long ago.
type instant = time.Duration

// NewTracker returns a tracker with no samples and a full budget.
func NewTracker(policy Policy) *Tracker {
	return &Tracker{policy: policy, origin: time.Now().Add(-time.Hour), peers: map[id.Node]*Peer{}}
}

// GetPeer returns the same value for each call with name.
func (t *Tracker) GetPeer(name id.Node) *Peer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.peers[name] == nil {
		t.peers[name] = &Peer{tracker: t}
	}
	return t.peers[name]
}

// GetTypicalLatency returns the median of the peers' mean latencies, or zero before the first reply.
func (t *Tracker) GetTypicalLatency() time.Duration { return time.Duration(t.typicalLatency.Load()) }

// GetHedgeDelay returns the least age at which a request is overdue.
func (t *Tracker) GetHedgeDelay() time.Duration {
	return min(max(time.Duration(t.policy.Factor)*t.GetTypicalLatency(), t.policy.MinDelay), t.policy.MaxDelay)
}

// getResolution returns the difference in latency that is too small to matter.
func (t *Tracker) getResolution() time.Duration { return t.policy.MinDelay / 4 }

// noteSampleLocked computes the median once per len(t.peers) samples, or if they are rare.
func (t *Tracker) noteSampleLocked(now instant) {
	t.newSampleCount++
	if t.newSampleCount < len(t.peers) && now-t.typicalTime < meanWindow {
		return
	}
	means := t.sortedMeans[:0]
	for _, peer := range t.peers {
		if sampleTime := instant(peer.sampleTime.Load()); sampleTime != 0 && now-sampleTime < medianLifetime {
			means = append(means, time.Duration(peer.meanLatency.Load()))
		}
	}
	slices.Sort(means)
	t.typicalLatency.Store(int64(means[len(means)/2]))
	t.sortedMeans, t.newSampleCount, t.typicalTime = means, 0, now
}

func (t *Tracker) takeHedge(now instant) (isTaken bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now > t.refillTime {
		t.addBudgetLocked(float64(now-t.refillTime) / float64(hedgeRefillInterval))
		t.refillTime = now
	}
	if t.hedgeBudget < 1 {
		return false
	}
	t.hedgeBudget--
	return true
}

func (t *Tracker) addBudgetLocked(hedgeCount float64) {
	t.hedgeBudget = min(t.hedgeBudget+hedgeCount, maxHedgeBurst)
}
