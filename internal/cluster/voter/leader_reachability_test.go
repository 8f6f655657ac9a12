package voter

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

func TestNodesStartWhileTheLeaderAcceptsNoRequests(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 6, time.Hour)
	partitionPath := filepath.Join(t.TempDir(), "partition")
	for _, index := range c.listIndexes() {
		c.settings[index].PartitionPath = partitionPath
	}
	c.formCatalog()
	c.waitUntilRedundant()
	leader := c.findLeader()
	follower := c.listIndexes(leader)[0]
	c.killNodes(follower, 5)
	c.setPartition(partition{OnlyRaft: []id.Boot{c.getNode(leader).Boot}})
	c.startNodes(follower, 5)
	c.waitUntilUp(follower, 5)
	c.waitUntilFollowing(follower)
}

func TestMajorityOfFollowersIsAQuorum(t *testing.T) {
	state := storedState{Configuration: configuration{Index: 1}}
	for index := range 5 {
		state.Configuration.Members = append(state.Configuration.Members, newMember(index))
	}
	var reports []report
	for index := range 4 {
		reports = append(reports, report{Phase: PhaseRunning, State: state, MemberID: newMember(index).ID, IsFollowing: true})
		require.Equal(t, len(reports) >= 3, newSurvey(reports...).hasQuorum())
	}
}

func TestRequestsForAnotherLeaderBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state := storedState{Configuration: configuration{Index: 1, Members: []member{newMember(0), newMember(1), newMember(2)}}}
		result := newSurvey(report{Phase: PhaseRunning, State: state, MemberID: newMember(0).ID, IsFollowing: true})
		var watchdog leaderWatchdog
		var requestSeconds []int
		for second := range 120 {
			if _, isDue := watchdog.findSuccessor(result, ""); isDue {
				watchdog.recordRequest()
				requestSeconds = append(requestSeconds, second)
			}
			time.Sleep(time.Second)
		}
		require.Equal(t, []int{3, 33, 93}, requestSeconds)
	})
}
