package voter

import (
	"fmt"
	"net/http"
	"slices"
)

// replacementQuestion is what an administrator must answer before a cold start proceeds without a member.
const replacementQuestion = "were voters replaced by nodes that are down now? If so, start those first, or an older catalog may start and lose writes"

// listUnreleasedMembers returns the members that answer without a replica, and that a cold start must wait for.
// Such a node may have been retired and erased, after it and two voters that now boot on older disks had committed the change.
// No file of the others shows that. See journal/cold-start-release.md.
func (s *survey) listUnreleasedMembers(replicas inventory) []member {
	if replicas.missingCount == 0 {
		return nil
	}
	intactLogs := s.listLogs(slices.Concat(replicas.started, replicas.candidates))
	return slices.DeleteFunc(slices.Clone(replicas.lost), func(m member) bool {
		r, _ := s.findReport(m)
		hidesNoMember := r.LastAddition != nil && r.LastAddition.ClusterID == s.newest.ClusterID &&
			(r.LastAddition.Index <= s.newest.Index || isLogCovered(r.LastAddition, intactLogs))
		return r.Phase != PhaseWaiting || r.IsReplicaReleased || hidesNoMember || slices.Contains(s.destroyed, m.Process)
	})
}

// listReleasableReports returns the running nodes whose replicas an administrator can give up.
func (s *survey) listReleasableReports() (reports []report) {
	if s.hasQuorum() {
		return nil
	}
	for _, m := range s.listUnreleasedMembers(s.buildInventory()) {
		r, _ := s.findReport(m)
		reports = append(reports, r)
	}
	for _, r := range s.reports {
		if r.AwaitsRelease {
			reports = append(reports, r)
		}
	}
	return reports
}

func (s *survey) planRelease(unreleased []member) coldStart {
	names, text := s.describeMembers(unreleased)
	message := fmt.Sprintf("the catalog has no quorum and waits for the lost replica of %s; %s", text, replacementQuestion)
	for _, m := range unreleased {
		if r, _ := s.findReport(m); r.LastAddition != nil {
			message += fmt.Sprintf(" (%s has seen a change of the voters that the others lack)", m.getLabel())
		}
	}
	return coldStart{waitingFor: names, message: message + ". Otherwise mount each disk, or run `varve node remove NODE --destroyed`, which gives up only the replica of a running node"}
}

// serveRelease lets the cold start proceed without this node's faulty or lost replica.
func (s *Service) serveRelease(writer http.ResponseWriter, _ *http.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.awaitsRelease.Load():
		s.isReplicaReleased.Store(true)
	case s.phase == PhaseWaiting:
		s.replica.isReleased = true
	default:
		http.Error(writer, "the catalog does not wait for the replica of this node", http.StatusConflict)
	}
}
