package pool

import (
	"sync"
	"time"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/peerlatency"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// putLane is shared by the classes whose puts have comparable latencies. A put never waits for one of another lane.
type putLane struct {
	// A message has from batchBytes to twice as many, unless it is due earlier.
	batchBytes int
	latencies  *peerlatency.Tracker
	// avoidsSlowPeers sends the copies of a slow peer to spares, as those of a stalled one are.
	avoidsSlowPeers bool
	queues          sync.Map // From id.Node to *putQueue.
}

// putLanes has the lanes of one client.
type putLanes struct {
	immediate, bulk, deferrable *putLane
}

func newPutLanes() putLanes {
	newLane := func(batchBytes int, minHedgeDelay time.Duration, avoidsSlowPeers bool) *putLane {
		policy := peerlatency.Policy{Factor: 5, MinDelay: minHedgeDelay, MaxDelay: 10 * time.Second}
		return &putLane{batchBytes: batchBytes, latencies: peerlatency.NewTracker(policy), avoidsSlowPeers: avoidsSlowPeers}
	}
	const minHedgeDelay = 25 * time.Millisecond
	return putLanes{
		// A closed loop queues at its slowest peer, however small the difference, so these two lanes do not avoid it.
		immediate: newLane(1<<20, minHedgeDelay, false),
		bulk:      newLane(1<<20, minHedgeDelay+scheduling.MaxPeerDelay, false),
		// The tracker ignores differences below a quarter of the hedge delay.
		deferrable: newLane(scheduling.QuantumBytes, 5*(scheduling.MaxPeerDelay+putGroupDelay), true),
	}
}

func (l putLanes) selectLane(class scheduling.Class) *putLane {
	switch {
	case class.IsDeferrable():
		return l.deferrable
	case class == scheduling.ClassBulk:
		return l.bulk
	default:
		return l.immediate
	}
}

func (c *Client) getPutQueue(lane *putLane, target id.Node) *putQueue {
	queue, exists := lane.queues.Load(target)
	if !exists {
		queue, _ = lane.queues.LoadOrStore(target, &putQueue{client: c, lane: lane, target: target, latency: lane.latencies.GetPeer(target)})
	}
	return queue.(*putQueue)
}
