package voter

import (
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/varve-storage/varve/internal/base/retry"
)

const (
	// promptElectionCount is the number of recent elections that leave the election timeout
	// unchanged: one for a failed leader, and one after a split vote.
	promptElectionCount = 2
	// maxTimeoutDoublings bounds the election timeout at 8 s.
	maxTimeoutDoublings = 4
	// stableTimeoutCount election timeouts under one leader cancel one election.
	stableTimeoutCount = 8
	// maxLeaderTickInterval keeps heartbeats frequent enough for a follower that has no backoff.
	maxLeaderTickInterval = electionTimeout - 2*heartbeatInterval
)

// electionBackoff doubles the election timeout while terms follow each other quickly. No election
// can succeed if the timeout is shorter than a sync, or than the voters' wait for a processor.
// A voter without a quorum fails its pre-votes, so an outage starts no term and causes no backoff.
type electionBackoff struct {
	electionCount int
	previous      raftObservation
	stableSince   time.Time
}

type raftObservation struct {
	term      uint64
	hasLeader bool
	members   []member
}

func (b *electionBackoff) extendDuration(base time.Duration) time.Duration {
	return base << max(0, b.electionCount-promptElectionCount)
}

func (b *electionBackoff) addObservation(current raftObservation, now time.Time) {
	if current.term != b.previous.term {
		b.electionCount, b.stableSince = min(b.electionCount+1, promptElectionCount+maxTimeoutDoublings), now
	} else if !current.hasLeader {
		b.stableSince = now
	}
	hasRestart := !slices.Equal(current.members, b.previous.members) // A restart explains one election.
	if hasRestart || now.Sub(b.stableSince) >= stableTimeoutCount*b.extendDuration(electionTimeout) {
		b.electionCount, b.stableSince = max(0, b.electionCount-1), now
	}
	b.previous = current
}

// adaptElectionTimeout applies an electionBackoff until ctx ends. Raft's safety does not depend on ticks.
func (s *server) adaptElectionTimeout(ctx context.Context) {
	var backoff electionBackoff
	for current := heartbeatInterval; retry.Sleep(ctx, electionTimeout) == nil; {
		status := s.raftNode.Status()
		backoff.addObservation(raftObservation{term: status.GetTerm(), hasLeader: status.Lead != raft.None, members: s.getConfiguration().Members}, time.Now())
		next := backoff.extendDuration(heartbeatInterval)
		if status.RaftState == raft.StateLeader {
			next = min(next, maxLeaderTickInterval)
		}
		if next != current {
			current = next
			s.raftTicker.Reset(next)
		}
	}
}

// minHardState holds the lower bounds that a cold start's survey gives for a member's Raft state.
type minHardState struct {
	term uint64
	// commitIndex makes the member apply the configuration that the cold start was planned for. Raft does not
	// sync its own commit index, and the starters need not be a quorum of the previous configuration.
	commitIndex uint64
}

// raiseHardState applies bounds to a member that has not started yet. Raft adopts the
// term and the commit index of a heartbeat. Without a sender it names no leader, and etcd drops the reply.
func raiseHardState(etcd *etcdserver.EtcdServer, bounds minHardState) error {
	return etcd.Process(context.Background(), &raftpb.Message{
		Type: raftpb.MsgHeartbeat.Enum(), To: new(uint64(etcd.MemberID())), Term: &bounds.term, Commit: &bounds.commitIndex,
	})
}
