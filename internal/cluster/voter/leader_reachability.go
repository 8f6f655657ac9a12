package voter

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"
)

// unreachableLeaderTimeout is the time after which a voter asks a follower to replace a leader that accepts none of its connections.
// Raft works over the leader's own connections, but copies and heartbeats need new ones.
const unreachableLeaderTimeout = 3 * time.Second

// maxTransferInterval bounds the doubling interval between one node's requests. Under overload, every leader seems unreachable.
const maxTransferInterval = 5 * time.Minute

var errUnreachableLeader = errors.New("the catalog has a quorum, but its leader does not answer this node")

// listFollowers returns the reports of the voters that have a leader and apply its commits.
func (s *survey) listFollowers() (followers []report) {
	for _, voter := range s.newest.listVoters() {
		r, _ := s.findReport(voter)
		if r.IsFollowing && r.MemberID == voter.ID && r.State.CatalogID == s.catalogID && r.State.Configuration.ClusterID == s.newest.ClusterID {
			followers = append(followers, r)
		}
	}
	return followers
}

// hasQuorum reports whether a leader answers, or a majority follows one.
func (s *survey) hasQuorum() bool {
	_, hasLeader := s.findLeader()
	return hasLeader || len(s.listFollowers()) >= computeQuorum(len(s.newest.listVoters()))
}

// leaderWatchdog measures for how long consecutive surveys have found followers and no leader.
type leaderWatchdog struct {
	startTime time.Time
	// requestInterval is the least time from lastRequestTime to the next request.
	lastRequestTime time.Time
	requestInterval time.Duration
}

// findSuccessor returns a follower after unreachableLeaderTimeout. It prefers the one at ownAddress.
func (w *leaderWatchdog) findSuccessor(result *survey, ownAddress string) (address string, isDue bool) {
	followers := result.listFollowers()
	if _, hasLeader := result.findLeader(); hasLeader || len(followers) < max(1, computeQuorum(len(result.newest.listVoters()))-1) {
		w.startTime = time.Time{}
		return "", false
	}
	if w.startTime.IsZero() {
		w.startTime = time.Now()
	}
	if time.Since(w.startTime) < unreachableLeaderTimeout || time.Since(w.lastRequestTime) < w.requestInterval {
		return "", false
	}
	w.startTime = time.Time{}
	for _, follower := range followers {
		if follower.endpoint == ownAddress {
			return ownAddress, true
		}
	}
	return followers[0].endpoint, true
}

func (w *leaderWatchdog) recordRequest() {
	if time.Since(w.lastRequestTime) > 2*maxTransferInterval {
		w.requestInterval = 0
	}
	w.lastRequestTime, w.requestInterval = time.Now(), min(max(2*w.requestInterval, 10*unreachableLeaderTimeout), maxTransferInterval)
}

// hasSlowLeader reports whether a member that result lacks answers as the leader, given more time than a poll.
func (s *Service) hasSlowLeader(ctx context.Context, result *survey) bool {
	silent := s.addresses.listEndpoints(result.listSilentMembers())
	replies := make(chan *report, len(silent))
	for _, address := range silent {
		go func() { replies <- s.fetchReportWithin(ctx, address, peerSilenceTimeout) }()
	}
	for range silent {
		if reply := <-replies; reply != nil && reply.Phase == PhaseLeader {
			return true
		}
	}
	return false
}

// replaceUnreachableLeader asks for a transfer of the leadership if that is due. It reports whether watchdog has timed out.
func (s *Service) replaceUnreachableLeader(ctx context.Context, watchdog *leaderWatchdog, result *survey) (hasTimedOut bool) {
	address, isDue := watchdog.findSuccessor(result, s.config.Self.Address)
	if !isDue || s.hasSlowLeader(ctx, result) {
		return isDue
	}
	watchdog.recordRequest()
	s.config.Logger.Warn("the catalog leader accepts no connection; asking another voter to take over", "successor", address)
	ctx, cancel := context.WithTimeout(ctx, peerSilenceTimeout)
	defer cancel()
	if running := s.running.Load(); running != nil && address == s.config.Self.Address {
		running.requestLeadership(ctx)
	} else { // The next timeout repeats a failed request.
		_ = s.callPeer(ctx, http.MethodPost, address, leadershipPath, nil, func(io.Reader) error { return nil })
	}
	return true
}

// requestLeadership asks the leader, through Raft, to hand over to this member.
func (s *server) requestLeadership(ctx context.Context) {
	s.raftNode.TransferLeadership(ctx, uint64(s.etcd.MemberID()), uint64(s.etcd.MemberID()))
}
