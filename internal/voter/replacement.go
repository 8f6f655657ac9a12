package voter

import (
	"slices"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/membership"
)

// defaultReplacementDelay exceeds an ordinary reboot.
const defaultReplacementDelay = 2 * time.Minute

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
	now     time.Time
	// leaderSince starts the downtime of a member that has no node record.
	leaderSince      time.Time
	targetCount      int
	replacementDelay time.Duration
}

// planChange returns the next step. A replacement adds a learner, waits until it has
// caught up, removes the old voter and promotes the learner. With five voters, the quorum
// is three throughout.
func (p planInput) planChange() change {
	voters := p.current.listVoters()
	isShort := len(voters) < p.targetCount
	outgoing, hasOutgoing := p.selectOutgoingVoter(voters)
	if index := slices.IndexFunc(p.current.Members, func(m member) bool { return m.IsLearner }); index >= 0 {
		switch learner := p.current.Members[index]; {
		case !p.isUp(learner) || p.isRetired(learner) || !isShort && !hasOutgoing:
			return change{removeMember, learner}
		case learner.Process.Boot == 0:
			return change{} // A member commits its boot ID after it has copied the replica.
		case isShort:
			return change{promoteLearner, learner}
		default:
			return change{removeMember, outgoing}
		}
	}
	if candidate, exists := p.selectCandidate(outgoing); exists && (isShort || hasOutgoing) {
		return change{addLearner, candidate}
	}
	if hasOutgoing && !isShort && p.isRetired(outgoing) {
		return change{removeMember, outgoing}
	}
	return change{}
}

// selectOutgoingVoter returns a voter that is due for replacement, and whose removal
// leaves a quorum that is up. It prefers one that is down.
func (p planInput) selectOutgoingVoter(voters []member) (outgoing member, exists bool) {
	upCount := 0
	for _, voter := range voters {
		if p.isUp(voter) {
			upCount++
		}
	}
	for _, voter := range voters {
		switch {
		case p.isRetired(voter) && !p.isUp(voter):
			return voter, true
		case p.isLost(voter), p.isRetired(voter) && !exists && upCount-1 >= computeQuorum(len(voters)-1):
			outgoing, exists = voter, true
		}
	}
	return outgoing, exists
}

// selectCandidate returns an active non-member from the zone with the fewest remaining voters.
func (p planInput) selectCandidate(outgoing member) (candidate member, exists bool) {
	voterCounts := map[string]int{}
	for _, m := range p.current.Members {
		if node, isRegistered := p.nodes.GetNode(m.Process.Node); isRegistered && m != outgoing {
			voterCounts[node.Zone]++
		}
	}
	var best membership.Node
	for _, node := range p.nodes.ListNodes() {
		_, isMember := p.current.findMember(node.Address)
		if node.Up && node.State == membership.Active && !isMember && (!exists || voterCounts[node.Zone] < voterCounts[best.Zone]) {
			best, exists = node, true
		}
	}
	return member{Address: best.Address, Process: catalog.Member{Node: best.Name}}, exists
}

func (p planInput) isUp(m member) bool {
	node, _ := p.nodes.GetNode(m.Process.Node)
	return node.Up && node.Address == m.Address
}

// isRetired reports whether the member's node is draining, destroyed or at another address.
func (p planInput) isRetired(m member) bool {
	node, isRegistered := p.nodes.GetNode(m.Process.Node)
	return isRegistered && (node.State != membership.Active || node.Address != m.Address)
}

func (p planInput) isLost(m member) bool {
	downSince := p.leaderSince
	if node, isRegistered := p.nodes.GetNode(m.Process.Node); isRegistered {
		downSince = node.DownSince
	}
	return !p.isUp(m) && p.now.Sub(downSince) >= p.replacementDelay
}
