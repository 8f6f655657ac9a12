package voter

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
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
		input.addStartedMember(member{Address: node.Address, Process: catalog.Member{Node: node.Name}})
	}
	return input
}

func (p *planInput) addStartedMember(m member) {
	m.ID, m.Process.Boot = types.ID(id.NewRandom[id.Boot]()), 1
	p.current.Members = append(p.current.Members, m)
	if p.isUp(m) {
		p.connected = append(p.connected, m.ID)
	}
}

// applyAllChanges calls checkVoters before each change, and after the last.
func (p *planInput) applyAllChanges(t require.TestingT, checkVoters func(voters []member)) {
	for range 30 {
		checkVoters(p.current.listVoters())
		next, members := p.planChange(), p.current.Members
		switch index := slices.Index(members, next.member); next.kind {
		case addLearner:
			if occupant := slices.Index(listAddresses(members), next.member.Address); occupant >= 0 {
				members[occupant].Address = members[occupant].ID.String()
			}
			next.member.IsLearner = true
			p.addStartedMember(next.member)
		case promoteLearner:
			members[index].IsLearner = false
		case removeMember:
			p.current.Members = slices.Delete(members, index, index+1)
		case noChange:
			return
		}
	}
	require.FailNow(t, "the changes do not end")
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
		input.applyAllChanges(t, func(voters []member) {
			require.Contains(t, []int{4, 5, 6}, len(voters))
			require.GreaterOrEqual(t, input.countRunning(voters), 3)
			require.True(t, len(voters) < 6 || input.countRunning(voters) == 6, "a sixth voter requires that all run")
		})
		voters := slices.DeleteFunc(input.current.listVoters(), input.isRetired)
		require.Equal(t, min(5, healthyCount), input.countRunning(voters))
	})
}

func TestVotersLeaveCrowdedZoneAndStayRedundant(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var nodes []membership.Node
		nodeCounts, maxVoterCount := map[string]int{}, 0
		for index, zone := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "a", "b", "c", "d"}), 5, 9).Draw(t, "zones") {
			nodes = append(nodes, membership.Node{Name: id.Node(fmt.Sprint(index)), Address: fmt.Sprint(index), Zone: zone, Up: true})
			nodeCounts[zone]++
		}
		for _, nodeCount := range nodeCounts {
			maxVoterCount += min(nodeCount, toleratedLossCount)
		}
		input := newPlanInput(nodes, 5)
		input.applyAllChanges(t, func(voters []member) {
			require.GreaterOrEqual(t, input.countRunning(voters), computeQuorum(len(voters))+toleratedLossCount)
		})
		require.Len(t, input.current.Members, 5)
		require.Equal(t, maxVoterCount < 5 && len(nodeCounts) > 1, len(listZoneWarnings(input.current, input.nodes)) > 0)
	})
}

func TestVotersAtOtherAddressesAreReplacedByThemselves(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := make([]membership.Node, rapid.IntRange(5, 7).Draw(t, "nodeCount"))
		for index := range nodes {
			nodes[index] = membership.Node{Name: id.Node(fmt.Sprint(index)), Address: fmt.Sprint(index), Up: true}
		}
		input := newPlanInput(nodes, 5)
		addresses := rapid.Permutation([]string{"3", "4", "new-0", "new-1"}).Draw(t, "addresses")
		nodes[3].Address, nodes[4].Address = addresses[0], addresses[1]
		input.nodes, input.connected = membership.NewSnapshot(nodes), nil
		for _, m := range input.current.Members {
			if input.isUp(m) {
				input.connected = append(input.connected, m.ID)
			}
		}
		input.applyAllChanges(t, func(voters []member) {
			require.GreaterOrEqual(t, input.countRunning(voters), computeQuorum(len(voters)))
		})
		require.Len(t, input.current.Members, 5)
		require.Equal(t, 5, input.countRunning(input.current.listVoters()))
		require.True(t, input.current.hasNode("3") && input.current.hasNode("4"))
	})
}

func TestRunningVoterIsNotRemovedUnlessFiveOthersRun(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := make([]membership.Node, rapid.IntRange(5, 8).Draw(t, "nodeCount"))
		for index := range nodes {
			nodes[index] = membership.Node{Name: id.Node(fmt.Sprint(index)), Address: fmt.Sprint(index), Up: index < 3 || rapid.Bool().Draw(t, "up"), DownSince: time.Now()}
		}
		nodes[0].State = membership.Draining
		input := newPlanInput(nodes, 5)
		minRunningCount := input.countRunning(input.current.Members)
		input.applyAllChanges(t, func(voters []member) { require.GreaterOrEqual(t, input.countRunning(voters), minRunningCount) })
	})
}

func TestVoterThatWasReplacedWhilePausedVotesAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 7, time.Hour)
	c.signalNodes(syscall.SIGSTOP, 0)
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[0].Name, membership.Draining))
	c.waitForVoters(1, 2, 3)
	for _, index := range []int{1, 2, 3} { // The socket buffers of node 0 may have the addition of node 3.
		require.NoError(t, c.agent.SetState(c.ctx, c.settings[index].Name, membership.Draining))
	}
	c.waitForVoters(4, 5, 6)
	c.signalNodes(syscall.SIGCONT, 0)
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[0].Name, membership.Active))
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[4].Name, membership.Draining))
	c.waitForVoters(0, 5, 6)
}

func TestVoterThatCannotWriteIsReplacedWhileItsNodeIsUp(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, 4, 5*time.Second)
	c.startNodes(0, 1, 2)
	c.waitUntilUp(0, 1, 2, 4)
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[4].Name, membership.Draining))
	c.waitUntilFollowing(0, 1, 2)
	c.limitResource(unix.RLIMIT_FSIZE, 0, 0)
	c.createVolume("committed")
	c.startNodes(3)
	c.waitForVoters(1, 2, 3)
	c.waitUntilUp(0)
}

func TestConnectedVoterThatSavesNoEntriesIsReplaced(t *testing.T) {
	var nodes []membership.Node
	for index := range 6 {
		nodes = append(nodes, membership.Node{Name: id.Node(fmt.Sprint(index)), Address: fmt.Sprint(index), Up: true})
	}
	for matchStep, expected := range []changeKind{addLearner, noChange} {
		input := newPlanInput(nodes, 5)
		for step := range uint64(3) {
			status := raft.Status{Progress: map[uint64]tracker.Progress{uint64(input.connected[0]): {Match: step * uint64(matchStep)}}}
			status.HardState = &raftpb.HardState{Commit: new(uint64(100))}
			input.now = input.now.Add(input.replacementDelay / 2)
			input.progress = input.progress.addObservation(status, input.connected, input.now)
		}
		require.Equal(t, expected, input.planChange().kind)
	}
}
