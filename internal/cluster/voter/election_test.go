package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestElectionTimeoutGrowsOnlyWhileTermsRepeat(t *testing.T) {
	var backoff electionBackoff
	now := time.Now()
	observeFor := func(observation raftObservation, duration time.Duration) int {
		for end := now.Add(duration); now.Before(end); now = now.Add(electionTimeout) {
			backoff.addObservation(observation, now)
		}
		return int(backoff.extendDuration(1))
	}
	require.Equal(t, 1, observeFor(raftObservation{term: 2}, time.Hour), "no quorum")

	current := raftObservation{term: 2, hasLeader: true}
	for boot := range id.Boot(10) {
		current.term, current.members = current.term+1, []member{{Process: catalog.Member{Boot: boot}}}
		require.Equal(t, 1, observeFor(current, electionTimeout), "restarts of the leader")
	}
	for _, expected := range []int{1, 2, 4, 8, 16, 16} {
		current.term++
		require.Equal(t, expected, observeFor(current, time.Second))
	}
	require.Equal(t, 1, observeFor(current, 3*time.Minute))
}

// An etcd upgrade could keep the private ticker, but take Raft's ticks from elsewhere.
func TestPrivateTickerOfEtcdDrivesElections(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 2, 0) // The observer is the third voter.
	c.startNodes(0, 1)
	c.waitUntilUp(0, 1, 2)
	running := c.service.running.Load()
	running.raftTicker.Stop()
	c.killNodes(0, 1)
	leader := running.getLeader()
	time.Sleep(4 * electionTimeout)
	require.Equal(t, leader, running.getLeader())

	running.raftTicker.Reset(heartbeatInterval)
	c.waitUntil("the voter knows of no leader", func() bool { return running.getLeader() == 0 })
}
