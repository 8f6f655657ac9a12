package voter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/defect"
	"github.com/varve-storage/varve/internal/id"
)

// coldStart is the plan for starting members while there is no leader.
type coldStart struct {
	// starters lists the endpoints of the processes that may start on their own disks.
	starters []string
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
			"the catalog has no quorum and waits to compare logs with %s; start each, or run `varve node remove NODE --destroyed` if its disk is lost", text)}
	}
	voters := s.newest.listVoters()
	missingCount, hasMovedMember := computeQuorum(len(voters)), s.hasMovedMember()
	var candidates []report
	var lost, survivors []member
	var startedLogs []*logPosition
	for _, voter := range voters {
		r, _ := s.findReport(voter)
		switch hasLog := s.hasLog(r) && r.Log.MemberID == voter.ID; {
		case r.hasStarted(voter):
			missingCount--
			if hasLog {
				startedLogs = append(startedLogs, r.Log)
			}
		case hasLog:
			if hasMovedMember && !r.StatesIdentity {
				r.StartFailure = "release 0.1.0 does not find voters that have changed their addresses; upgrade it"
			}
			candidates = append(candidates, r)
		default:
			lost = append(lost, voter)
			continue
		}
		survivors = append(survivors, voter)
	}
	if len(candidates) < missingCount {
		return s.planAfterLoss(lost, survivors)
	}
	rankCandidates(candidates, startedLogs)
	plan := coldStart{message: "the voters are electing a leader"}
	for _, starter := range candidates[:max(0, missingCount)] {
		plan.starters = append(plan.starters, starter.endpoint)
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

func (s *survey) hasMovedMember() bool {
	return slices.ContainsFunc(s.newest.Members, func(m member) bool {
		r, hasAnswered := s.findReport(m)
		return hasAnswered && r.endpoint != m.Address
	})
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
		isCovered := slices.ContainsFunc(startedLogs, func(started *logPosition) bool { return compareLogs(started, candidate.Log) >= 0 })
		if !isCovered && compareLogs(candidate.Log, candidates[0].Log) > 0 {
			copy(candidates[1:], candidates[:index])
			candidates[0] = candidate
		}
	}
}

// findUnusedTerm returns a term after those of all waiting voters. Two older disks may have
// forgotten an election whose third voter does not start, and no term may have two leaders.
func (s *survey) findUnusedTerm() (term uint64) {
	for _, r := range s.reports {
		if s.hasLog(r) {
			term = max(term, r.Log.CurrentTerm+1)
		}
	}
	return term
}

// planCreation starts a new group only if every initial voter confirms that it knows of
// no catalog, and all have staged the same backup or none.
func (s *survey) planCreation(initialVoters []string) coldStart {
	var silent, differing []string
	var digest string
	names := map[id.Node]bool{}
	for _, address := range initialVoters {
		digest = max(digest, s.reports[address].State.SeedDigest)
		names[s.reports[address].Process.Node] = true
	}
	for _, address := range initialVoters {
		switch r, hasAnswered := s.reports[address]; {
		case !hasAnswered || r.Address != address || r.Phase == PhaseStarting:
			silent = append(silent, address)
		case r.State.SeedDigest != digest || r.State.Configuration.isEstablished():
			differing = append(differing, string(r.Process.Node))
		}
	}
	switch {
	case len(silent) > 0:
		return coldStart{waitingFor: silent, message: "the catalog waits for the voters at " + strings.Join(silent, ", ") + " to start"}
	case len(differing) > 0:
		return coldStart{waitingFor: differing, message: "the restore waits for `varve cluster restore` with the same backup on " + strings.Join(differing, ", ")}
	case len(names) < len(initialVoters):
		return coldStart{waitingFor: initialVoters, message: "two of the voters have the same name; give each its own with --name"}
	case digest == "" && s.catalogID != "":
		return coldStart{waitingFor: initialVoters, message: fmt.Sprintf("nodes hold data of catalog %s, but no voter has a replica of it; "+
			"mount or bring back the voters' disks, and only if those are gone for good, restore a backup", s.catalogID)}
	}
	return coldStart{starters: initialVoters, message: "the voters are creating the catalog"}
}
