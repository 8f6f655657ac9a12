package voter

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
)

// rejoinWithOwnReplica starts the member self without a copy, for which its disk has no space. After the barrier, a majority of the others
// has all that the member ever acknowledged. It starts in a later term, so no leader relies on that, and no forgotten vote can count.
// That costs an election.
func (s *supervisor) rejoinWithOwnReplica(ctx context.Context, leader report, current configuration, self member) (*server, error) {
	if err := s.inspectOwnReplica(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	own := s.replica
	s.mutex.Unlock()
	if s.isReplicaRefuted || own.log == nil || own.log.ClusterID != current.ClusterID || own.log.MemberID != self.ID || !hasSameRoles(own.configuration, current) {
		return nil, errors.New("the previous replica cannot be used instead")
	}
	if err := s.checkStartable(ctx, true); err != nil {
		return nil, err
	}
	s.setPhase(PhaseJoining, self.ID)
	requestContext, cancel := context.WithTimeout(ctx, copyStallTimeout+maxReplyTimeoutExtension)
	defer cancel()
	if err := s.callPeer(requestContext, http.MethodPost, leader.endpoint, databasePath, nil, func(io.Reader) error { return nil }); err != nil {
		return nil, err
	}
	afterBarrier := s.fetchReport(ctx, leader.endpoint)
	if afterBarrier == nil || afterBarrier.Process != leader.Process || afterBarrier.Phase != PhaseLeader || afterBarrier.Term != leader.Term || leader.Term == 0 {
		return nil, errors.New("the leader has changed during the barrier")
	}
	return s.startMember(s.buildEtcdConfig(), current.Incarnation, minHardState{term: leader.Term + 1})
}

func hasSameRoles(a, b configuration) bool {
	return len(a.Members) == len(b.Members) && !slices.ContainsFunc(a.Members, func(m member) bool {
		_, exists := b.findMember(func(other member) bool { return hasSameRole(m, other) })
		return !exists
	})
}
