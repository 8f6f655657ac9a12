package voter

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/id"
	"github.com/varve-storage/varve/internal/membership"
)

func TestAllInitialVotersCanBeReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 6, 3*time.Second)
	c.createVolume("committed")
	leader := c.findLeader()
	followers := c.listIndexes(leader)[:2]

	require.ErrorIs(t, c.agent.RemoveNode(c.ctx, c.settings[leader].Name), membership.ErrStillVoter)
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[leader].Name, membership.Draining))
	c.waitForVoters(followers[0], followers[1], 3)
	require.NoError(t, c.agent.RemoveNode(c.ctx, c.settings[leader].Name))
	require.Equal(t, 1, c.waitForExit(leader))

	c.killNodes(followers[0])
	require.NoError(t, c.service.DeclareDestroyed(c.ctx, c.settings[followers[0]].Name, c.agent.GetSnapshot()))
	c.waitForVoters(followers[1], 3, 4)

	c.killNodes(followers[1])
	c.waitForVoters(3, 4, 5)

	// No initial voter is left, so the nodes find each other through their state files.
	c.stopObserver()
	c.killNodes(3, 4, 5)
	c.startNodes(3, 4, 5)
	c.startObserver()
	c.requireVolumes("committed")
}

func TestReplacementPrefersZoneWithFewestVoters(t *testing.T) {
	var nodes []membership.Node
	for index, zone := range []string{"a", "b", "c", "a", "c", "b"} {
		nodes = append(nodes, membership.Node{Name: id.Node(fmt.Sprint(index)), Address: fmt.Sprint(index), Zone: zone, Up: true})
	}
	nodes[2].State = membership.Draining
	require.Equal(t, change{addLearner, member{Address: "4", Process: catalog.Member{Node: "4"}}}, newPlanInput(nodes, 3).planChange())
}

func newPlanInput(nodes []membership.Node, voterCount int) planInput {
	input := planInput{nodes: membership.NewSnapshot(nodes), now: time.Now(), targetCount: voterCount, replacementDelay: time.Minute}
	for _, node := range nodes[:voterCount] {
		input.current.Members = append(input.current.Members, member{Address: node.Address, Process: catalog.Member{Node: node.Name, Boot: 1}})
	}
	return input
}

func TestReplacementConvergesAndKeepsQuorum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := make([]membership.Node, rapid.IntRange(5, 9).Draw(t, "nodeCount"))
		healthyCount := 0
		for index := range nodes {
			nodes[index] = membership.Node{
				Name: id.Node(fmt.Sprint(index)), Address: fmt.Sprint(index), Up: index < 3 || rapid.Bool().Draw(t, "up"),
				State: rapid.SampledFrom([]membership.State{membership.Active, membership.Active, membership.Draining}).Draw(t, "state"),
			}
			if nodes[index].Up && nodes[index].State == membership.Active {
				healthyCount++
			}
		}
		input := newPlanInput(nodes, 5)
		for step := 0; ; step++ {
			require.Less(t, step, 30)
			voters := input.current.listVoters()
			require.Contains(t, []int{4, 5}, len(voters))
			voters = slices.DeleteFunc(voters, func(m member) bool { return !input.isUp(m) })
			require.GreaterOrEqual(t, len(voters), 3)
			next, members := input.planChange(), input.current.Members
			switch index := slices.Index(members, next.member); next.kind {
			case addLearner:
				next.member.IsLearner, next.member.Process.Boot = true, 1
				input.current.Members = append(input.current.Members, next.member)
			case promoteLearner:
				members[index].IsLearner = false
			case removeMember:
				input.current.Members = slices.Delete(members, index, index+1)
			case noChange:
				require.Len(t, slices.DeleteFunc(voters, input.isRetired), min(5, healthyCount))
				return
			}
		}
	})
}
