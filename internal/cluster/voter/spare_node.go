package voter

import (
	"slices"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/membership"
)

// findSpareNode returns the node outside the configuration that is registered for the destroyed voter m, or the empty name.
// It then answers for m, like an empty node under the name of m.
func (s *survey) findSpareNode(m member) id.Node {
	if name := s.registrations[m.ID].Process.Node; !m.IsLearner && slices.Contains(s.destroyed, m.Process) && !s.newest.hasNode(name) {
		return name
	}
	return ""
}

func (s *survey) isNodeOfMember(name id.Node, m member) bool {
	return name == m.Process.Node || name != "" && name == s.findSpareNode(m)
}

// listSilentSpareMembers returns the voters whose spare node has not answered. It must be fenced, because it may have started.
func (s *survey) listSilentSpareMembers() []member {
	return slices.DeleteFunc(s.newest.listVoters(), func(m member) bool { return s.findSpareNode(m) == "" || s.getPhase(m) != PhaseDestroyed })
}

// registerSpareNode offers this node, unless it is a member, draining or client-only, for the voter that plan lacks.
// All spare nodes select the same voter, and the last registration fences the others.
func (s *supervisor) registerSpareNode(result *survey, plan coldStart) {
	self, isListed := s.getNodes().GetNode(s.config.Self.Name)
	if plan.vacantVoter != 0 && !s.config.Self.IsClientOnly && !result.newest.hasNode(s.config.Self.Name) && (!isListed || self.State != membership.Draining) && !s.isInFencedBackoff() {
		s.registerProcess(plan.vacantVoter, s.getProcess())
	}
}
