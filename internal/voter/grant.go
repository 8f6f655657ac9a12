package voter

import (
	"errors"
	"io"
	"net/http"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/varve-storage/varve/internal/id"
)

// recipientHeader names the only process that may receive a Raft request, by its boot ID.
const recipientHeader = "Varve-Recipient"

var errDisplaced = errors.New("the leader has given the member to another process")

// grant names the last process that a leader has sent its database to for one member. For the rest of its term the leader
// exchanges no message with another process of that member, because Raft records one acknowledged index for both.
type grant struct {
	boot id.Boot
	term uint64
}

func (s *server) recordGrant(caller peerIdentity) {
	if status := s.raftNode.Status(); caller.MemberID != 0 { // Release 0.1.0 states no member.
		s.grants.Store(caller.MemberID, grant{boot: caller.Process.Boot, term: status.GetTerm()})
	}
}

// findOtherGrantee returns the process that holds the grant for memberID, unless that is boot or none does.
func (s *server) findOtherGrantee(memberID types.ID, boot id.Boot) (grantee id.Boot, exists bool) {
	stored, exists := s.grants.Load(memberID)
	if !exists || stored.(grant).boot == boot {
		return 0, false
	}
	status := s.raftNode.Status()
	return stored.(grant).boot, status.Lead == status.ID && status.GetTerm() == stored.(grant).term
}

func (s *server) isDisplacedPeer(peer peerIdentity) bool {
	_, exists := s.findOtherGrantee(peer.MemberID, peer.Process.Boot)
	return exists
}

// grantedReader ends an open Raft stream from peer once that is displaced.
type grantedReader struct {
	io.ReadCloser
	running *server
	peer    peerIdentity
}

func (r grantedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if r.running.isDisplacedPeer(r.peer) {
		return 0, errDisplaced
	}
	return byteCount, err
}

// grantedWriter ends an open Raft stream to peer once that is displaced.
type grantedWriter struct {
	http.ResponseWriter
	running *server
	peer    peerIdentity
}

func (w grantedWriter) Write(content []byte) (int, error) {
	if w.running.isDisplacedPeer(w.peer) {
		return 0, errDisplaced
	}
	return w.ResponseWriter.Write(content)
}
