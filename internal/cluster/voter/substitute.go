package voter

import (
	"fmt"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

// inventory assigns the replicas of a survey to the voters. Each replica counts for at most one.
type inventory struct {
	// started holds the reports of the voters that run or are about to.
	started []report
	// candidates can start on their own replicas, each as the voter in its MemberID.
	candidates []report
	// vacant lists the voters without a replica.
	vacant []member
	// lost and survivors list one member for each node that has lost its replica, and that has kept it.
	lost, survivors []member
	// missingCount is the number of voters that must still start to form a quorum.
	missingCount int
}

func (s *survey) buildInventory() inventory {
	var result inventory
	voters := s.newest.listVoters()
	for _, voter := range voters {
		r, _ := s.findReport(voter)
		voterID := s.findVoterForReplica(r)
		result.addNode(voter, voterID != 0 || r.hasStartedAnyMember())
		switch {
		case r.hasStarted(voter):
			result.started = append(result.started, r)
		case voterID == voter.ID:
			r.MemberID = voter.ID
			result.candidates = append(result.candidates, r)
		default:
			result.vacant = append(result.vacant, voter)
		}
	}
	if learner, exists := s.newest.findLearner(); exists && learner.Process.Boot != 0 {
		r, _ := s.findReport(learner)
		result.addNode(learner, s.hasLog(r) || r.hasStartedAnyMember())
	}
	result.missingCount = max(0, computeQuorum(len(voters))-len(result.started))
	return result
}

func (i *inventory) addNode(m member, hasReplica bool) {
	switch counted := (configuration{Members: slices.Concat(i.lost, i.survivors)}); {
	case counted.hasNode(m.Process.Node):
	case hasReplica:
		i.survivors = append(i.survivors, m)
	default:
		i.lost = append(i.lost, m)
	}
}

// findVoterForReplica returns the voter of r's node that its stopped replica counts for, or zero. The
// replica has another member ID if the node has changed its address, and has then joined as a learner.
func (s *survey) findVoterForReplica(r report) (voterID types.ID) {
	if r.Phase != PhaseWaiting || !s.hasLog(r) {
		return 0
	}
	for _, voter := range s.newest.listVoters() {
		switch {
		case !s.isNodeOfMember(r.Process.Node, voter):
		case voter.ID == r.Log.MemberID:
			return voter.ID
		case slices.Contains(r.ReplicaMembers, voter.ID):
			voterID = voter.ID
		}
	}
	return voterID
}

// addLearnerReplica makes the stopped learner r the candidate for a voter of another node, if the quorum needs its replica.
// It does so too if the learner may have been promoted or has run as a voter before, and may thus be the last holder of a commit.
func (s *survey) addLearnerReplica(replicas *inventory, r report) {
	if r.Phase != PhaseWaiting || !s.hasLog(r) || s.findVoterForReplica(r) != 0 {
		return
	}
	voterCount := len(s.newest.listVoters())
	previous, isMember := s.newest.findMember(func(m member) bool { return m.ID == r.Log.MemberID })
	mayHaveVoted := isMember && !previous.IsLearner || r.Log.HasPendingPromotion && computeQuorum(voterCount+1) == computeQuorum(voterCount)
	mayHoldLastCopy := mayHaveVoted && !isLogCovered(r.Log, s.listLogs(slices.Concat(replicas.started, replicas.candidates)))
	if len(replicas.candidates) >= replicas.missingCount && !mayHoldLastCopy {
		return
	}
	if index := slices.IndexFunc(replicas.vacant, func(m member) bool { return slices.Contains(r.ReplicaMembers, m.ID) }); index >= 0 {
		r.MemberID = replicas.vacant[index].ID
		replicas.candidates = append(replicas.candidates, r)
	} else if mayHoldLastCopy && len(replicas.candidates) > 0 {
		slices.SortStableFunc(replicas.candidates, func(a, b report) int { return compareLogs(a.Log, b.Log) })
		r.MemberID = replicas.candidates[0].MemberID
		replicas.candidates[0] = r
	}
}

// planReseeding completes a quorum with voters that have lost their replicas. It requires that the survivors
// hold every commit. Those start first, and a copy of any one's database is then as safe as an older disk.
func (s *survey) planReseeding(replicas inventory) coldStart {
	plan := planStarters(replicas.candidates)
	for _, voter := range replicas.vacant {
		r, _ := s.findReport(voter)
		if _, isAssigned := plan.memberIDs[r.endpoint]; !isAssigned && r.Phase == PhaseWaiting && r.StartFailure == "" {
			plan.memberIDs[r.endpoint] = voter.ID
		}
	}
	if len(plan.memberIDs) < replicas.missingCount {
		names, text := s.describeMembers(replicas.lost)
		destroyed, _ := configuration{Members: replicas.vacant}.findMember(func(m member) bool { return s.getPhase(m) == PhaseDestroyed })
		return coldStart{waitingFor: names, vacantVoter: destroyed.ID, message: fmt.Sprintf(
			"the catalog has all its commits, but its quorum needs one of %s; start a node under that name, on an empty data directory if the disk is lost, "+
				"or any new node if it is declared destroyed", text)}
	}
	var newest configuration
	for _, r := range replicas.started {
		if r.isRunning() && r.State.Configuration.isNewerThan(newest) {
			plan.seedSource, newest = r.endpoint, r.State.Configuration
		}
	}
	return plan
}
