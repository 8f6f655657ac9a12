package voter

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/defect"
)

// Phase is what a node's Service is doing.
type Phase string

const (
	// PhaseUnreachable is shown for a node that does not answer.
	PhaseUnreachable Phase = "unreachable"
	// PhaseDestroyed is shown for an unreachable node that was declared destroyed.
	PhaseDestroyed Phase = "destroyed"
	// PhaseStarting means that the node has not verified its replica yet.
	PhaseStarting Phase = "starting"
	// PhaseWaiting means that the node runs no member.
	PhaseWaiting Phase = "waiting"
	// PhaseJoining means that the node has decided to start its member.
	PhaseJoining Phase = "joining"
	// PhaseRunning means that the member runs and is not the leader.
	PhaseRunning Phase = "running"
	// PhaseLeader means that the member considers itself the leader.
	PhaseLeader Phase = "leader"
)

// report is a node's answer to a poll.
type report struct {
	Address string
	Process catalog.Member
	Phase   Phase
	State   storedState
	// Log is the end of the member's log when it last waited, or nil if it had no valid replica.
	Log *logPosition
	// StartFailure is the error of the member's last start, or empty.
	StartFailure string
}

type logPosition struct {
	ClusterID, MemberID types.ID
	Term, Index         uint64
	// CurrentTerm is the last term that the member entered, with or without an entry.
	CurrentTerm uint64
}

func compareLogs(a, b *logPosition) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// survey is the result of polling the voters. It includes the polling node's own report.
type survey struct {
	reports map[string]report
	// newest is the newest configuration in the reports.
	newest    configuration
	destroyed []catalog.Member
}

func (s *survey) addReport(r report) {
	s.reports[r.Address] = r
	s.destroyed = append(s.destroyed, r.State.Destroyed...)
	if r.State.Configuration.isNewerThan(s.newest) {
		s.newest = r.State.Configuration
	}
}

func (s *survey) findLeader() (leader report, exists bool) {
	for _, r := range s.reports {
		if r.Phase == PhaseLeader && s.newest.isEstablished() && r.State.Configuration.ClusterID == s.newest.ClusterID {
			return r, true
		}
	}
	return report{}, false
}

// isComplete reports whether all members of an established configuration have answered.
func (s *survey) isComplete() bool {
	return s.newest.isEstablished() && !slices.ContainsFunc(s.newest.Members, func(m member) bool {
		_, hasAnswered := s.reports[m.Address]
		return !hasAnswered
	})
}

// coldStart is the plan for starting members while there is no leader.
type coldStart struct {
	// starters lists the addresses that may start on their own disks.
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
	if silent := s.listSilentMembers(); len(silent) > 0 {
		return coldStart{waitingFor: silent, message: fmt.Sprintf(
			"the catalog has no quorum and waits to compare logs with %s; start each, or run `varve node remove NODE --destroyed` if its disk is lost",
			strings.Join(silent, ", "))}
	}
	voters := s.newest.listVoters()
	missingCount := computeQuorum(len(voters))
	var candidates []report
	var lost []string
	var startedLogs []*logPosition
	for _, voter := range voters {
		r, hasAnswered := s.reports[voter.Address]
		switch hasLog := r.Log != nil && r.Log.ClusterID == s.newest.ClusterID && r.Log.MemberID == voter.ID; {
		case hasAnswered && r.Phase != PhaseWaiting:
			if missingCount--; hasLog {
				startedLogs = append(startedLogs, r.Log)
			}
		case hasLog:
			candidates = append(candidates, r)
		default:
			lost = append(lost, voter.getLabel())
		}
	}
	if len(candidates) < missingCount {
		slices.Sort(lost)
		return coldStart{waitingFor: lost, message: fmt.Sprintf(
			"the catalog cannot form a quorum because %s lost their replicas; bring back their disks, or run `varve cluster restore`",
			strings.Join(lost, ", "))}
	}
	rankCandidates(candidates, startedLogs)
	plan := coldStart{message: "the voters are electing a leader"}
	for _, starter := range candidates[:max(0, missingCount)] {
		plan.starters = append(plan.starters, starter.Address)
		if name := string(starter.Process.Node); starter.StartFailure != "" {
			plan.waitingFor = append(plan.waitingFor, name)
			plan.message = fmt.Sprintf("the catalog needs the log of %s, which cannot start: %s; repair that disk, "+
				"or stop the node and run `varve node remove %s --destroyed`", name, starter.StartFailure, name)
		}
	}
	return plan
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
		if r.Log != nil && r.Log.ClusterID == s.newest.ClusterID {
			term = max(term, r.Log.CurrentTerm+1)
		}
	}
	return term
}

// listSilentMembers includes learners, because one may have been promoted in a commit
// that only it still has.
func (s *survey) listSilentMembers() []string {
	var silent []string
	for _, m := range s.newest.Members {
		if phase := s.getPhase(m); phase == PhaseUnreachable || phase == PhaseStarting {
			silent = append(silent, m.getLabel())
		}
	}
	slices.Sort(silent)
	return silent
}

func (s *survey) getPhase(m member) Phase {
	if r, hasAnswered := s.reports[m.Address]; hasAnswered {
		return r.Phase
	}
	if slices.Contains(s.destroyed, m.Process) {
		return PhaseDestroyed
	}
	return PhaseUnreachable
}

// planCreation starts a new group only if every initial voter confirms that it knows of
// no catalog, and all have staged the same backup or none.
func (s *survey) planCreation(initialVoters []string) coldStart {
	var silent, differing []string
	var digest string
	for _, address := range initialVoters {
		digest = max(digest, s.reports[address].State.SeedDigest)
	}
	for _, address := range initialVoters {
		switch r, hasAnswered := s.reports[address]; {
		case !hasAnswered || r.Phase == PhaseStarting:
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
	}
	return coldStart{starters: initialVoters, message: "the voters are creating the catalog"}
}
