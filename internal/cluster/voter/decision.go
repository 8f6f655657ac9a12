package voter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// coldStart is the plan for starting members while there is no leader.
type coldStart struct {
	// starters lists the endpoints of the processes that may start on their own disks.
	starters []string
	// memberIDs maps the endpoint of each starter to the voter that it starts. Any other
	// process in it first copies the database at seedSource, once that is not empty.
	memberIDs  map[string]types.ID
	seedSource string
	// runningLearner is a member that must stop before the plan can compare its log, or zero.
	runningLearner types.ID
	// dueRegistrations maps a process to the members for which it must replace a silent one.
	dueRegistrations map[catalog.Member][]types.ID
	// silentSpareMembers lists the destroyed voters whose spare nodes any process must fence.
	silentSpareMembers []member
	// vacantVoter is a destroyed voter that the quorum needs a spare node for, or zero.
	vacantVoter types.ID
	// waitingFor names the nodes that block the start, and message explains why.
	waitingFor []string
	message    string
}

func (s *survey) planColdStart(initialVoters []string) coldStart {
	if !s.newest.isEstablished() {
		return s.planCreation(initialVoters)
	}
	if defect.IsEnabled(defect.SkipLogComparison) {
		return coldStart{starters: listAddresses(s.newest.Members)}
	}
	if silent, text := s.describeMembers(s.listSilentMembers()); len(silent) > 0 {
		return coldStart{waitingFor: silent, message: fmt.Sprintf(
			"the catalog has no quorum and waits to compare logs with %s; start each, or run `varve node remove NODE --destroyed` if its disk is lost. Before that: %s", text, replacementQuestion)}
	}
	replicas := s.buildInventory()
	// The voters may have committed a removal that no survivor has applied.
	holdsAllCommits := len(replicas.lost) < computeQuorum(min(len(initialVoters), len(s.newest.listVoters())))
	if len(replicas.candidates) < replicas.missingCount && !holdsAllCommits {
		return s.planAfterLoss(replicas.lost, replicas.survivors)
	}
	if learner, exists := s.newest.findLearner(); exists && replicas.missingCount > 0 {
		r, _ := s.findReport(learner)
		if r.hasStarted(learner) {
			return coldStart{runningLearner: learner.ID, message: "the catalog has no quorum and waits to compare logs with " + learner.getLabel()}
		}
		s.addLearnerReplica(&replicas, r)
	}
	if plan, isComplete := s.planRegistrations(); !isComplete {
		return plan
	}
	if unreleased := s.listUnreleasedMembers(replicas); len(unreleased) > 0 {
		return s.planRelease(unreleased)
	}
	if len(replicas.candidates) < replicas.missingCount {
		return s.planReseeding(replicas)
	}
	rankCandidates(replicas.candidates, s.listLogs(replicas.started))
	return planStarters(replicas.candidates[:replicas.missingCount])
}

func planStarters(starters []report) coldStart {
	plan := coldStart{message: "the voters are electing a leader", memberIDs: map[string]types.ID{}}
	for _, starter := range starters {
		plan.starters, plan.memberIDs[starter.endpoint] = append(plan.starters, starter.endpoint), starter.MemberID
		if name := string(starter.Process.Node); starter.StartFailure != "" {
			plan.waitingFor = append(plan.waitingFor, name)
			plan.message = fmt.Sprintf("the catalog needs the intact replica of %s, which cannot start: %s; "+
				"the voters recover by themselves once that is repaired", name, starter.StartFailure)
		}
	}
	slices.Sort(plan.waitingFor)
	return plan
}

func (s *survey) hasLog(r report) bool { return r.Log != nil && r.Log.ClusterID == s.newest.ClusterID }

func (s *survey) listLogs(reports []report) (logs []*logPosition) {
	for _, r := range reports {
		if s.hasLog(r) {
			logs = append(logs, r.Log)
		}
	}
	return logs
}

// isLogCovered reports whether one of others is at least as complete as position.
func isLogCovered(position *logPosition, others []*logPosition) bool {
	return slices.ContainsFunc(others, func(other *logPosition) bool { return compareLogs(other, position) >= 0 })
}

// planAfterLoss advises a backup only if no replica survives, because any replica is newer.
func (s *survey) planAfterLoss(lost, survivors []member) coldStart {
	lostNames, _ := s.describeMembers(lost)
	lastResort := "restore a backup"
	if names, _ := s.describeMembers(survivors); len(names) > 0 {
		lastResort = fmt.Sprintf("save the replica of %s with `varve cluster salvage`", strings.Join(names, " or "))
	}
	return coldStart{waitingFor: lostNames, message: fmt.Sprintf(
		"the catalog cannot form a quorum because %s lost their replicas; mount or bring back their disks, and only if those are gone for good, %s",
		strings.Join(lostNames, ", "), lastResort)}
}

// rankCandidates orders waiting voters from the most to the least complete log, with those
// whose start has failed last. The first one, or one of startedLogs, is the most complete of all.
func rankCandidates(candidates []report, startedLogs []*logPosition) {
	slices.SortStableFunc(candidates, func(a, b report) int {
		if (a.StartFailure == "") != (b.StartFailure == "") {
			return cmp.Compare(a.StartFailure, b.StartFailure)
		}
		return compareLogs(b.Log, a.Log)
	})
	for index, candidate := range candidates {
		if !isLogCovered(candidate.Log, startedLogs) && compareLogs(candidate.Log, candidates[0].Log) > 0 {
			copy(candidates[1:], candidates[:index])
			candidates[0] = candidate
		}
	}
}

// findUnusedTerm returns a term after those of all voters. Two older disks may have
// forgotten an election whose third voter does not start, and no term may have two leaders. A running
// voter may still send a vote for the starter's predecessor, which had another log.
func (s *survey) findUnusedTerm() (term uint64) {
	for _, r := range s.reports {
		if r.isRunning() && r.State.Configuration.ClusterID == s.newest.ClusterID {
			term = max(term, r.Term+1)
		}
		if s.hasLog(r) {
			term = max(term, r.Log.CurrentTerm+1)
		}
	}
	return term
}
