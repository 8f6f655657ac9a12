package voter

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
)

// moveVoterUntil restarts node 0 at a new address, together with otherRestarted. It suspends
// the replacement after lastChange, with a running learner, until resume is called.
func (c *testCluster) moveVoterUntil(lastChange changeKind, otherRestarted ...int) (resume func()) {
	c.createVolume("before")
	for isSuspended := false; !isSuspended; {
		c.setBreakpoint(addLearner)
		c.killNodes(0)
		_, err := c.catalog.RaiseGeneration(c.ctx) // A cold start then does not need the log of node 0.
		require.NoError(c.t, err)
		c.killNodes(otherRestarted...)
		c.changeAddresses(newAddress)
		c.startNodes(otherRestarted...)
		c.startNodes(0)
		isSuspended = c.advanceReplacement(lastChange)
	}
	return func() { require.NoError(c.t, os.Remove(c.settings[0].BreakpointPath)) }
}

func (c *testCluster) setBreakpoint(kind changeKind) {
	require.NoError(c.t, atomicfile.Write(c.settings[0].BreakpointPath, []byte(kind)))
}

// advanceReplacement returns false if another leader has completed the replacement of node 0.
func (c *testCluster) advanceReplacement(lastChange changeKind) (isSuspended bool) {
	c.waitUntil("the learner runs after the change", func() bool {
		result := c.service.pollVoters(c.ctx, false)
		successor, exists := result.newest.findMemberAt(c.settings[0].Address)
		switch r, _ := result.findReport(successor); {
		case !exists: // The leader removes a learner again if nodes seem down.
			c.setBreakpoint(addLearner)
		case !successor.IsLearner:
			return true
		case r.IsFollowing && r.MemberID == successor.ID:
			c.setBreakpoint(lastChange)
			isSuspended = lastChange == addLearner || len(result.newest.listVoters()) == 4
		}
		return isSuspended
	})
	return isSuspended
}

func (c *testCluster) declareDestroyed(indexes ...int) {
	for _, index := range indexes {
		c.waitUntil("a voter has recorded the declaration", func() bool {
			return c.service.DeclareDestroyed(c.ctx, c.settings[index].Name, c.agent.GetSnapshot()) == nil
		})
	}
}

func TestTwoMachinesAreLostWhileAMovedVoterIsReplaced(t *testing.T) {
	t.Parallel()
	for _, lastChange := range []changeKind{addLearner, removeMember} {
		for name, test := range map[string]struct {
			isDestroyed, restartsSurvivors bool
			restartedAtMove                []int
		}{
			"moved in a cold start":   {restartedAtMove: []int{1, 2, 3, 4}},
			"empty disks, cold start": {restartsSurvivors: true},
			"destroyed":               {isDestroyed: true},
			"destroyed, cold start":   {isDestroyed: true, restartsSurvivors: true},
		} {
			t.Run(fmt.Sprintf("%s/%s", lastChange, name), func(t *testing.T) {
				t.Parallel()
				c := startCluster(t, 5, 5, time.Hour)
				resume := c.moveVoterUntil(lastChange, test.restartedAtMove...)
				c.createVolume("during")
				leader := c.findLeader()
				lost := []int{leader, c.listIndexes(0, leader)[0]}
				survivors := c.listIndexes(lost...)
				c.killNodes(lost...)
				c.clearDisks(lost...)
				resume()
				if test.restartsSurvivors {
					c.killNodes(survivors...)
					c.startNodes(survivors...)
				}
				if test.isDestroyed {
					c.declareDestroyed(lost...)
					c.requireVolumes("before", "during")
				}
				c.startNodes(lost...)
				c.waitUntilUp(lost...)
				c.waitForVoters(c.listIndexes()...)
				c.waitUntilRedundant()
				c.killNodes(survivors[1:]...)
				c.createVolume("after")
				c.requireVolumes("before", "during", "after")
			})
		}
	}
}

func TestTwoOfFourVotersLoseTheirDisks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, time.Hour)
	c.killNodes(4)
	c.declareDestroyed(4)
	c.waitForVoters(0, 1, 2, 3)
	c.killNodes(3)
	c.createVolume("committed")
	c.killNodes(0, 1, 2)
	c.clearDisks(0, 1)
	mountDisk := c.copyDisks(2)
	c.clearDisks(2)
	c.startNodes(2, 3)
	c.declareDestroyed(0, 1)
	c.waitUntilBlockedBy(0, 1, 2) // Node 3 alone lacks the commit.

	c.killNodes(2)
	mountDisk()
	c.startNodes(2)
	c.waitUntilBlockedBy(0, 1)
	c.startNodes(0)
	c.createVolume("after")
	c.requireVolumes("committed", "after")
}

func TestNewNodesCompleteTheQuorumOfFourVoters(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, 7, time.Hour)
	c.startNodes(0, 1, 2, 3, 4)
	c.waitUntilUp(0, 1, 2, 3, 4, 7)
	require.NoError(t, c.agent.SetState(c.ctx, c.settings[7].Name, membership.Draining))
	c.waitForVoters(0, 1, 2, 3, 4)
	c.waitUntil("the observer is draining", func() bool { return c.getNode(7).State == membership.Draining })
	c.killNodes(4)
	c.declareDestroyed(4)
	c.waitForVoters(0, 1, 2, 3)
	c.killNodes(3)
	c.createVolume("committed")
	c.killNodes(0, 1)
	c.startNodes(3, 5, 6) // Of the survivors, only node 2 has the commit.
	c.declareDestroyed(0, 1)
	c.createVolume("after")
	c.requireVolumes("committed", "after")
	c.waitForVoters(2, 3, 5, 6)
}

func TestSilentSpareNodeIsFencedBeforeAColdStart(t *testing.T) {
	state := storedState{Configuration: configuration{Index: 1}, Destroyed: []catalog.Member{newMember(2).Process}}
	var reports []report
	for index := range 3 {
		state.Configuration.Members = append(state.Configuration.Members, newMember(index))
		reports = append(reports, report{Phase: PhaseWaiting, Log: &logPosition{MemberID: newMember(index).ID}})
	}
	reports[0].State = state
	result := newSurvey(reports[:2]...)
	spare := registration{Epoch: 2, Process: catalog.Member{Node: "spare"}}
	for _, r := range result.reports {
		r.State.Registrations[newMember(2).ID] = spare
	}
	result.registrations[newMember(2).ID] = spare
	plan := result.planColdStart(listAddresses(state.Configuration.Members))
	require.Empty(t, plan.starters)
	require.Equal(t, []member{newMember(2)}, plan.silentSpareMembers)
}

// The leader, a voter and the promoted learner commit an entry. The first two then lose it, and no disk records the promotion as committed.
func TestColdStartKeepsACommitThatOnlyThePromotedLearnerHolds(t *testing.T) {
	t.Parallel()
	for name, erased := range map[string][]int{"older disks": nil, "an empty and an older disk": {1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 5, 5, time.Hour)
			resume := c.moveVoterUntil(removeMember)
			learner, _ := c.service.getState().Configuration.findLearner()
			c.killNodes(c.listIndexes()...)
			resume()

			promotion, err := json.Marshal(etcdmembership.ConfigChangeContext{Member: etcdmembership.Member{ID: learner.ID}, IsPromote: true})
			require.NoError(t, err)
			c.completeLog(0)
			entry := c.appendConfigurationChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(uint64(learner.ID)), Context: promotion})
			c.appendDeletionOfVolumes(0, entry)
			c.clearDisks(erased...)

			c.startNodes(c.listIndexes()...)
			c.waitUntilUp(c.listIndexes()...)
			c.requireVolumes()
			c.waitForVoters(c.listIndexes()...)
			c.waitUntilRedundant()
		})
	}
}

// completeLog gives the stopped node at index the entries that only others have received from the last leader.
func (c *testCluster) completeLog(index int) {
	source := slices.MaxFunc(c.listIndexes(), func(a, b int) int { return compareLogs(c.readLogPosition(a), c.readLogPosition(b)) })
	content, err := readLogContent(filepath.Join(c.settings[source].Directory, replicaDirectoryName))
	require.NoError(c.t, err)
	lastIndex := c.readLogPosition(index).Index
	for _, entry := range content.entries {
		if entry.GetIndex() > lastIndex {
			appendLogEntry(c.t, filepath.Join(c.settings[index].Directory, replicaDirectoryName), entry)
		}
	}
}

// appendDeletionOfVolumes extends the log of the stopped node at index, which ends with previous.
func (c *testCluster) appendDeletionOfVolumes(index int, previous *raftpb.Entry) {
	deletion, err := proto.Marshal(&etcdserverpb.InternalRaftRequest{
		Header: &etcdserverpb.RequestHeader{ID: 1}, DeleteRange: &etcdserverpb.DeleteRangeRequest{Key: []byte("volume/"), RangeEnd: []byte("volume0")},
	})
	require.NoError(c.t, err)
	appendLogEntry(c.t, filepath.Join(c.settings[index].Directory, replicaDirectoryName),
		&raftpb.Entry{Term: previous.Term, Index: new(previous.GetIndex() + 1), Data: deletion})
}

// A node that has waited in a cold start and then joined as a learner still reports the log of its old member.
func TestColdStartDoesNotWaitForAVoterWhoseNodeRunsTheLearner(t *testing.T) {
	learner := newMember(0)
	learner.ID, learner.IsLearner = 6, true
	state := storedState{Configuration: configuration{Index: 1, Members: []member{learner}}}
	var reports []report
	for index, phase := range []Phase{PhaseRunning, PhaseRunning, PhaseRunning, PhaseWaiting, PhaseWaiting} {
		voter := newMember(index)
		state.Configuration.Members = append(state.Configuration.Members, voter)
		reports = append(reports, report{Phase: phase, MemberID: voter.ID, Log: &logPosition{MemberID: voter.ID, Index: uint64(9 - index)}})
	}
	reports[0].State, reports[0].MemberID = state, learner.ID
	initialVoters := listAddresses(state.Configuration.listVoters())
	plan := newSurvey(reports...).planColdStart(initialVoters)
	require.Empty(t, plan.starters)
	require.Equal(t, learner.ID, plan.runningLearner)

	reports[0] = report{Phase: PhaseWaiting, State: state, Log: &logPosition{MemberID: learner.ID, Index: 20}, ReplicaMembers: listMemberIDs(state.Configuration.Members)}
	plan = newSurvey(reports...).planColdStart(initialVoters)
	require.Equal(t, []string{"0"}, plan.starters)
	require.Equal(t, newMember(0).ID, plan.memberIDs["0"])
}

// The learner ran as a lost voter, and no disk records its name as committed. Two voters that committed with it have older disks.
func TestColdStartIncludesALearnerThatHasRunAsAVoter(t *testing.T) {
	state := storedState{Configuration: configuration{Index: 1}}
	var reports []report
	for index := range 5 {
		state.Configuration.Members = append(state.Configuration.Members, newMember(index))
		reports = append(reports, report{Phase: PhaseWaiting, Log: &logPosition{MemberID: newMember(index).ID, Index: 1}})
	}
	state.Configuration.Members[4].IsLearner = true
	reports[4].State, reports[4].ReplicaMembers = state, listMemberIDs(state.Configuration.Members)
	reports[0].Log, reports[4].Log = nil, &logPosition{MemberID: newMember(0).ID, Index: 2}
	reports[0].IsReplicaReleased = true
	plan := newSurvey(reports...).planColdStart(listAddresses(state.Configuration.Members))
	require.Len(t, plan.starters, 3)
	require.Equal(t, newMember(0).ID, plan.memberIDs["4"])
}

func TestCopyForTheOwnerOfAMemberFencesItsSubstituteOnEveryVoter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, time.Hour)
	result := c.service.pollVoters(c.ctx, false)
	vacant, _ := result.newest.findMemberAt(c.settings[0].Address)
	c.killNodes(0)
	owner := peerIdentity{Process: vacant.Process, MemberID: vacant.ID}
	substitute := peerIdentity{CatalogID: result.catalogID, Process: catalog.Member{Node: "substitute", Boot: 1}, MemberID: vacant.ID}
	substitute.Registrations = registrationMap{vacant.ID: {Epoch: time.Now().Add(time.Hour).UnixMicro(), Process: substitute.Process}}
	requireOnlyAccepted := func(accepted, refused peerIdentity) {
		for _, index := range c.listIndexes(0) {
			require.Equal(t, http.StatusPreconditionFailed, c.postAs(accepted, c.settings[index].Address, "/raft"))
			require.Equal(t, http.StatusMisdirectedRequest, c.postAs(refused, c.settings[index].Address, "/raft"))
		}
	}
	requireOnlyAccepted(substitute, owner)
	c.waitUntil("a follower registers no process", func() bool {
		return c.postAs(owner, c.settings[c.listIndexes(0, c.findLeader())[0]].Address, databasePath) == http.StatusServiceUnavailable
	})
	c.waitUntil("the owner gets a copy", func() bool {
		return c.postAs(owner, c.settings[c.findLeader()].Address, databasePath) == http.StatusOK
	})
	requireOnlyAccepted(owner, substitute)

	// The substitute's clock was ahead, so only the state files order the next registration after its own.
	c.stopObserver()
	c.signalNodes(syscall.SIGTERM, 1, 2)
	require.Zero(t, c.waitForExit(1)+c.waitForExit(2))
	c.startNodes(0, 1, 2)
	c.clearDisks(3)
	c.startObserver()
	c.waitUntilUp(0, 1, 2)
	require.Equal(t, http.StatusMisdirectedRequest, c.postAs(substitute, c.settings[c.findLeader()].Address, "/raft"))
}
