package peerlatency

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

var testPolicy = Policy{Factor: 3, MinDelay: 2 * time.Millisecond, MaxDelay: 10 * time.Second}

// testCluster has five peers, each with a latency of 1 ms so far.
type testCluster struct {
	*Tracker
	peers []*Peer
	now   time.Time
}

func newTestCluster() *testCluster {
	c := &testCluster{Tracker: NewTracker(testPolicy), now: time.Now()}
	for index := range 5 {
		c.peers = append(c.peers, c.GetPeer(id.Node(fmt.Sprint("node", index))))
	}
	c.runRounds(10, 1, 1, 1, 1, 1)
	return c
}

// runRounds sends one request to each peer per round. milliseconds has their latencies, in ascending order.
func (c *testCluster) runRounds(roundCount int, milliseconds ...int) {
	for range roundCount {
		start := c.now
		for index, latency := range milliseconds {
			c.now = start.Add(time.Duration(latency) * time.Millisecond)
			c.peers[index].StartRequest(start).RecordReply(c.now)
		}
	}
}

func (c *testCluster) listConditions() (conditions []Condition) {
	for _, peer := range c.peers {
		conditions = append(conditions, peer.GetCondition(c.now))
	}
	return conditions
}

func TestUniformLoadMakesNoPeerSlow(t *testing.T) {
	c := newTestCluster()
	for range 100 {
		c.runRounds(1, 80, 90, 100, 110, 120)
		require.Equal(t, make([]Condition, 5), c.listConditions())
	}
	require.InEpsilon(t, 300*time.Millisecond, c.GetHedgeDelay(), 0.01)
}

func TestPeerIsSlowOnlyAfterRepeatedLateRepliesAndNotForever(t *testing.T) {
	c := newTestCluster()
	c.runRounds(1, 1, 1, 1, 50, 50)
	require.Equal(t, make([]Condition, 5), c.listConditions())
	c.runRounds(3, 1, 1, 1, 50, 50)
	require.Equal(t, []Condition{3: Slow, 4: Slow}, c.listConditions())
	require.Equal(t, 3*time.Millisecond, c.GetHedgeDelay())
	c.now = c.now.Add(slowLifetime)
	require.Equal(t, make([]Condition, 5), c.listConditions())
}

func TestRequestIsNotHedgedWhileItsPeerAnswersOthers(t *testing.T) {
	c := newTestCluster()
	start := c.now
	queued := c.peers[0].StartRequest(start)
	for queued.TryHedge(c.now) > 0 {
		c.runRounds(1, 1)
	}
	require.Equal(t, silenceFactor*c.GetHedgeDelay(), c.now.Sub(start))
}

func TestSilentPeerIsStalledUntilItAnswers(t *testing.T) {
	c := newTestCluster()
	request := c.peers[0].StartRequest(c.now)
	c.now = c.now.Add(request.TryHedge(c.now))
	require.Zero(t, request.TryHedge(c.now))
	c.now = c.now.Add(time.Minute)
	require.Equal(t, Stalled, c.peers[0].GetCondition(c.now))
	require.Zero(t, c.peers[0].MeasureIdleTime(c.now))
	request.RecordReply(c.now)
	require.Equal(t, Responsive, c.peers[0].GetCondition(c.now))
}

func TestFailureStallsPeerForPenalty(t *testing.T) {
	c := newTestCluster()
	c.peers[0].StartRequest(c.now).RecordFailure(c.now)
	c.peers[1].StartRequest(c.now).RecordCancellation()
	require.Equal(t, []Condition{0: Stalled, 4: Responsive}, c.listConditions())
	c.now = c.now.Add(failurePenalty)
	require.Equal(t, make([]Condition, 5), c.listConditions())
	require.Equal(t, failurePenalty, c.peers[0].MeasureIdleTime(c.now))
}

func TestHedgesStayWithinBudget(t *testing.T) {
	const requestCount = 3200
	c, hedgeCount := newTestCluster(), 0
	for range requestCount {
		request := c.peers[0].StartRequest(c.now)
		retryDelay := request.TryHedge(c.now.Add(c.GetHedgeDelay()))
		if retryDelay == 0 {
			hedgeCount++
		}
	}
	require.InDelta(t, maxHedgeBurst+requestCount/requestsPerHedge, hedgeCount, 1)
	last := c.peers[0].StartRequest(c.now)
	for range 10 {
		require.Zero(t, last.TryHedge(c.now.Add(silenceFactor*c.GetHedgeDelay())), "a long silence needs no budget")
	}
}

func TestOutageSpansFailuresButNeitherASuccessNorAGap(t *testing.T) {
	c := newTestCluster()
	peer := c.peers[0]
	for range 4 {
		peer.StartRequest(c.now).RecordFailure(c.now)
		c.now = c.now.Add(maxOutageGap / 2)
	}
	require.Equal(t, 2*maxOutageGap, peer.MeasureOutage(c.now))
	c.now = c.now.Add(maxOutageGap)
	request := peer.StartRequest(c.now)
	c.now = c.now.Add(time.Minute)
	require.Equal(t, time.Minute, peer.MeasureOutage(c.now))
	request.RecordReply(c.now)
	require.Zero(t, peer.MeasureOutage(c.now))
}
