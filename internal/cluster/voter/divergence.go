package voter

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	etcdmembership "go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/varve-storage/varve/internal/base/id"
)

// divergenceNoticeTimeout is the age at which a leader forgets a notice. The node repeats it after every poll.
const divergenceNoticeTimeout = time.Minute

// divergenceNotice names a node whose replica has commits that the running catalog lacks.
type divergenceNotice struct {
	node id.Node
	time time.Time
}

func (s *Service) serveDivergence(_ http.ResponseWriter, request *http.Request) {
	caller, _ := parseIdentity(request.Header)
	s.lastDivergence.Store(&divergenceNotice{node: caller.Process.Node, time: time.Now()})
}

// getDivergedNode returns the empty name without a recent notice.
func (s *Service) getDivergedNode() id.Node {
	if notice := s.lastDivergence.Load(); notice != nil && time.Since(notice.time) < divergenceNoticeTimeout {
		return notice.node
	}
	return ""
}

// memberHistory lists every member that the log has added, removed ones included.
type memberHistory struct {
	MemberIDs []types.ID
}

func (s *server) getMemberHistory() *memberHistory {
	cluster := s.etcd.Cluster().(*etcdmembership.RaftCluster)
	history := &memberHistory{MemberIDs: cluster.MemberIDs()} // In this order, a concurrent change hides no member.
	cluster.Lock()
	defer cluster.Unlock()
	history.MemberIDs = slices.AppendSeq(history.MemberIDs, maps.Keys(*getPrivateField[map[types.ID]bool](cluster, "removed")))
	return history
}

// checkReplicaObsolete returns an error if the leader in result has never had the member of this node's replica. The running
// group has then lost commits that the replica has. Only a leader can rule that out. See journal/bugs/diverged-replica-is-still-deleted.md.
func (s *supervisor) checkReplicaObsolete(ctx context.Context, result *survey) error {
	leader, hasLeader := result.findLeader()
	if !hasLeader && fileutil.Exist(s.getPath(replicaDirectoryName)) {
		if !s.hasDiverged {
			s.markReady()
		}
		return errUnreachableLeader
	}
	history := leader.MemberHistory
	if history == nil {
		return nil
	}
	own, err := inspectReplica(s.getPath(replicaDirectoryName), s.config.Logger)
	s.hasDiverged = err == nil && own.log.ClusterID == result.newest.ClusterID && own.configuration.isEstablished() &&
		!slices.Contains(history.MemberIDs, own.log.MemberID)
	if !s.hasDiverged {
		return nil
	}
	for _, r := range result.reports {
		if r.Term > leader.Term { // A later leader may have added the member.
			return errUnreachableLeader
		}
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	_ = s.callPeer(ctx, http.MethodPost, leader.endpoint, divergencePath, nil, func(io.Reader) error { return nil }) // The next check repeats it.
	return fmt.Errorf("the running catalog has started from older disks, and lacks commits of the replica in %s; stop all nodes, "+
		"save that replica with `varve cluster salvage` and restore it, or delete it to give up those commits", s.getPath(replicaDirectoryName))
}
