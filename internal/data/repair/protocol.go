package repair

import (
	"context"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

var (
	compareMethod   = transport.Method{Code: 0x0301, Lane: transport.LaneBulk, Name: "repair.compare"}
	offerMethod     = transport.Method{Code: 0x0302, Lane: transport.LaneBulk, Name: "repair.offer"}
	reportMethod    = transport.Method{Code: 0x0303, Lane: transport.LaneRead, Name: "repair.report"}
	scrubNodeMethod = transport.Method{Code: 0x0304, Lane: transport.LaneBulk, Name: "repair.scrub_node"}
	scrubRootMethod = transport.Method{Code: 0x0305, Lane: transport.LaneBulk, Name: "repair.scrub_root"}
	lookupMethod    = transport.Method{Code: 0x0306, Lane: transport.LaneBulk, Name: "repair.lookup"}
	delegateMethod  = transport.Method{Code: 0x0307, Lane: transport.LaneBulk, Name: "repair.delegate"}
	lastPutMethod   = transport.Method{Code: 0x0310, Lane: transport.LaneRead, Name: "repair.last_put"}
	checkViewMethod = transport.Method{Code: 0x0311, Lane: transport.LaneRead, Name: "repair.check_view"}
)

// errPinExpired reports a walk whose pin was removed because its node seemed to be down.
var errPinExpired = transport.NewError(0x0301, "the pin of the scrub has expired")

// peerTimeout frees a task from a peer that is connected but whose disk does not answer.
const peerTimeout = 2 * time.Minute

// stampedHash names one stored block with its GC stamp.
type stampedHash struct {
	_     struct{} `cbor:",toarray"`
	Hash  block.Hash
	Stamp id.Generation
}

func (s stampedHash) toEntry() blockstore.Entry {
	return blockstore.Entry{Hash: s.Hash, Stamp: s.Stamp}
}

// compareRequest has the requester's summaries of the equal parts of Range.
type compareRequest struct {
	Version   id.TableVersion
	Range     blockstore.HashRange
	Summaries []blockstore.Summary
	// LossToken changes with each event that may have cost one of the requester's partitions a copy.
	LossToken uint64
}

// compareResponse describes the non-empty parts whose summary differs, by their
// entries or, if those are too many, by their size.
type compareResponse struct {
	Entries  []stampedHash
	Unlisted []countedRange
	sourceState
}

// sourceState accompanies the entries that a holder lists.
type sourceState struct {
	// IsBusy means that the responder serves foreground requests.
	IsBusy bool
	// HasUnrecordedLoss means that the node may have lost a copy of which the catalog does not know.
	HasUnrecordedLoss bool `cbor:",omitempty"`
}

type countedRange struct {
	Range      blockstore.HashRange
	BlockCount uint64
}

// offerRequest succeeds once the owner durably has all Entries, or has delegated them.
type offerRequest struct {
	Version   id.TableVersion
	Partition id.Partition
	Entries   []stampedHash
	// IsDegraded means that the sender may have lost copies that an owner lacks.
	IsDegraded bool
	// IsBusy means that the sender serves foreground requests.
	IsBusy bool
	// MayDelegate means that the sender accepts offerResponse.IsDelegated. Earlier releases would drop their copies.
	MayDelegate bool `cbor:",omitempty"`
}

type offerResponse struct {
	// IsDelegated means that the owner is full, and that three other holders have what it lacks. The sender must keep its copies.
	IsDelegated bool `cbor:",omitempty"`
}

// delegateRequest has the entries that Source has listed and a full owner lacks.
type delegateRequest struct {
	Version   id.TableVersion
	Partition id.Partition
	Source    id.Node
	Entries   []stampedHash
	// IsBusy means that Source serves foreground requests.
	IsBusy bool
}

// redialWaitTimeout is how long checkReachable waits for a new connection, whose attempt then continues.
const redialWaitTimeout = time.Millisecond

// checkReachable fails at once if this node has a broken link and cannot connect to peer. The tasks
// of thousands of partitions would otherwise each wait for an attempt to connect, maxRunningTasks at a time.
func (s *Service) checkReachable(ctx context.Context, peer id.Node) error {
	if self, _ := s.config.Members.GetSnapshot().GetNode(s.self); self.UnreachableCount == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, redialWaitTimeout)
	defer cancel()
	if err := s.config.Endpoint.RetryFailedRoutes(ctx, func(name id.Node) bool { return name == peer })[peer]; err != nil {
		return fmt.Errorf("%w: %s: %s", transport.ErrUnreachable, peer, err.Error())
	}
	return nil
}

func callPeer[Response, Request any](
	ctx context.Context, s *Service, peer id.Node, method transport.Method, request Request,
) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	response, err := transport.CallTyped[Request, Response](ctx, s.config.Endpoint, peer, method, request)
	if err != nil {
		err = fmt.Errorf("%s on node %s: %w", method.Name, peer, err)
	}
	return response, err
}
