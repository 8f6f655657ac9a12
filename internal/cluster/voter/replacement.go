package voter

import (
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

const (
	// defaultReplacementDelay exceeds an ordinary reboot.
	defaultReplacementDelay = 2 * time.Minute
	// registrationTimeout exceeds the time from a cold start until a voter has registered its new address.
	registrationTimeout = 15 * time.Second
	// toleratedLossCount is the number of voters that a healthy catalog can lose.
	toleratedLossCount = 2
)

type changeKind string

const (
	noChange       changeKind = ""
	addLearner     changeKind = "add learner"
	promoteLearner changeKind = "promote learner"
	removeMember   changeKind = "remove member"
)

// change is one step of a voter replacement.
type change struct {
	kind   changeKind
	member member
}

type planInput struct {
	current configuration
	nodes   *membership.Snapshot
	// connected lists the leader and the members that have a Raft stream to it.
	connected []types.ID
	now       time.Time
	// leaderSince starts the downtime of a member that has no node record.
	leaderSince      time.Time
	targetCount      int
	replacementDelay time.Duration
	learners         learnerHistory
	progress         progressHistory
}

// planChange returns the next step. A replacement adds a learner and waits until it has caught up. If all
// voters run, it promotes the learner and then removes the old voter, so that two can be lost at
// any time. Otherwise it removes first, so that the quorum of five voters stays three.
func (p planInput) planChange() change {
	voters := p.current.listVoters()
	isShort := len(voters) < p.targetCount
	learner, hasLearner := p.current.findLearner()
	outgoing, hasOutgoing := p.selectOutgoingVoter(voters, learner)
	if hasLearner {
		switch {
		case !p.isUp(learner) || p.isRetired(learner) || !isShort && !hasOutgoing:
			return change{removeMember, learner}
		case learner.Process.Boot == 0 || !p.isConnected(learner):
			// A member commits its boot ID after it has copied the replica.
			if _, hasAlternative := p.selectCandidate(outgoing); hasAlternative && p.learners.hasTimedOut(p.now) {
				return change{removeMember, learner}
			}
			return change{}
		case isShort || len(voters) == p.targetCount && p.countRunning(voters) == len(voters):
			return change{promoteLearner, learner}
		default:
			return change{removeMember, outgoing}
		}
	}
	if candidate, exists := p.selectCandidate(outgoing); exists && (isShort || hasOutgoing && len(voters) == p.targetCount) {
		return change{addLearner, candidate}
	}
	if hasOutgoing && (len(voters) > p.targetCount || !isShort && p.isLeaving(outgoing) && !p.isRunning(outgoing)) {
		return change{removeMember, outgoing}
	}
	return change{}
}

// selectOutgoingVoter returns the voter that is most due for replacement, among
// those whose removal leaves a running quorum. A running voter stays while another does not run,
// because a second one may have failed unnoticed. learner may be the zero value.
func (p planInput) selectOutgoingVoter(voters []member, learner member) (outgoing member, exists bool) {
	runningCount := p.countRunning(voters)
	removable := configuration{Members: slices.DeleteFunc(slices.Clone(voters), func(m member) bool {
		return p.isRunning(m) && runningCount < len(voters) || runningCount-p.countRunning([]member{m}) < computeQuorum(len(voters)-1)
	})}
	for _, isDue := range []func(member) bool{
		func(m member) bool { return m.Process.Node == learner.Process.Node },
		func(m member) bool { return p.isRetired(m) && !p.isUp(m) },
		p.isLost,
		p.isRetired,
		func(m member) bool { return slices.ContainsFunc(voters, p.isLeaving) && !p.isUp(m) },
		func(m member) bool { return runningCount == len(voters) && p.canLeaveCrowdedZone(m, learner) },
		func(m member) bool { return len(voters) > p.targetCount && !p.isRunning(m) },
		func(m member) bool { return len(voters) > p.targetCount && p.isInLargestZone(m) },
	} {
		if outgoing, exists = removable.findMember(isDue); exists {
			break
		}
	}
	return outgoing, exists
}

// selectCandidate returns an active non-member, among those with the fewest attempts as a learner: the node
// of outgoing if it has only changed its address, or else one from the zone with the fewest remaining voters.
func (p planInput) selectCandidate(outgoing member) (candidate member, exists bool) {
	voterCounts := countVotersByZone(p.current, p.nodes, outgoing)
	computeRank := func(node membership.Node) []int {
		if node.Name == outgoing.Process.Node {
			return []int{p.learners.attemptCounts[node.Name], -1}
		}
		return []int{p.learners.attemptCounts[node.Name], voterCounts[node.Zone]}
	}
	var best membership.Node
	for _, node := range p.nodes.ListNodes() {
		_, isTaken := p.current.findMember(func(m member) bool {
			if m.Process.Node == node.Name {
				return m != outgoing || !p.hasMoved(m)
			}
			return m.Address == node.Address && p.isConnected(m)
		})
		if !node.Up || node.State != membership.Active || isTaken {
			continue
		}
		if !exists || slices.Compare(computeRank(node), computeRank(best)) < 0 {
			best, exists = node, true
		}
	}
	return member{Address: best.Address, Process: catalog.Member{Node: best.Name}}, exists
}

func countVotersByZone(current configuration, nodes *membership.Snapshot, excluded member) map[string]int {
	voterCounts := map[string]int{}
	for _, m := range current.listVoters() {
		if node, isRegistered := nodes.GetNode(m.Process.Node); isRegistered && m != excluded {
			voterCounts[node.Zone]++
		}
	}
	return voterCounts
}

func (p planInput) getZone(m member) string {
	node, _ := p.nodes.GetNode(m.Process.Node)
	return node.Zone
}

// canLeaveCrowdedZone reports whether the loss of m's zone would stop the catalog,
// and that of its successor's zone would not. learner may be the zero value.
func (p planInput) canLeaveCrowdedZone(m, learner member) bool {
	voterCounts := countVotersByZone(p.current, p.nodes, m)
	if zone := p.getZone(m); zone == "" || voterCounts[zone] < toleratedLossCount {
		return false
	}
	if !learner.IsLearner {
		learner, _ = p.selectCandidate(m)
	}
	zone := p.getZone(learner)
	return zone != "" && voterCounts[zone] < toleratedLossCount
}

func (p planInput) isInLargestZone(m member) bool {
	voterCounts := countVotersByZone(p.current, p.nodes, member{})
	return !slices.ContainsFunc(p.current.Members, func(other member) bool { return voterCounts[p.getZone(other)] > voterCounts[p.getZone(m)] })
}

func (p planInput) countRunning(members []member) (runningCount int) {
	for _, m := range members {
		if p.isRunning(m) {
			runningCount++
		}
	}
	return runningCount
}

func (p planInput) isRunning(m member) bool {
	return p.isUp(m) && p.isConnected(m) && !p.progress.isStalledFor(m, stallTimeout, p.now)
}

func (p planInput) isConnected(m member) bool { return slices.Contains(p.connected, m.ID) }

func (p planInput) isUp(m member) bool {
	node, _ := p.nodes.GetNode(m.Process.Node)
	return node.Up && node.Address == m.Address
}

// hasMoved reports whether the member's node is registered at another address, and is not about to register the member's.
func (p planInput) hasMoved(m member) bool {
	node, isRegistered := p.nodes.GetNode(m.Process.Node)
	return isRegistered && node.Address != m.Address && (!p.isConnected(m) || p.now.Sub(p.leaderSince) >= registrationTimeout)
}

// isLeaving reports whether the member's node is draining or destroyed.
func (p planInput) isLeaving(m member) bool {
	node, isRegistered := p.nodes.GetNode(m.Process.Node)
	return isRegistered && node.State != membership.Active
}

func (p planInput) isRetired(m member) bool { return p.isLeaving(m) || p.hasMoved(m) }

// isLost reports whether the member has been down or stalled for replacementDelay, or another node runs at its address.
func (p planInput) isLost(m member) bool {
	if p.isUp(m) {
		return p.progress.isStalledFor(m, max(p.replacementDelay, stallTimeout), p.now)
	}
	downSince := p.leaderSince
	if node, isRegistered := p.nodes.GetNode(m.Process.Node); isRegistered && !node.Up {
		downSince = node.DownSince
	}
	return p.now.Sub(downSince) >= p.replacementDelay ||
		!p.isConnected(m) && slices.ContainsFunc(p.nodes.ListNodes(), func(node membership.Node) bool { return node.Up && node.Address == m.Address })
}
