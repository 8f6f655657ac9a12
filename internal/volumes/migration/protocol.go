package migration

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/volumes/migration/link"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

const (
	// protocolVersion is the cluster version that a move needs on both sides, and pairingVersion the one that a pairing needs.
	protocolVersion = version.Cluster3
	pairingVersion  = version.Cluster1
	// peerTimeout is how long a call keeps trying the addresses of an unreachable peer.
	peerTimeout = 8 * time.Second
)

// The source calls these methods of the destination.
var (
	checkMethod   = transport.Method{Code: 0x0801, Lane: transport.LaneLog, Name: "move.check"}
	prepareMethod = transport.Method{Code: 0x0802, Lane: transport.LaneLog, Name: "move.prepare"}
	importMethod  = transport.Method{Code: 0x0803, Lane: transport.LaneLog, Name: "move.import"}
	refuseMethod  = transport.Method{Code: 0x0804, Lane: transport.LaneLog, Name: "move.refuse"}
	reportMethod  = transport.Method{Code: 0x0805, Lane: transport.LaneLog, Name: "move.report"}
)

// The destination calls these methods of the source.
var (
	offerMethod     = transport.Method{Code: 0x0806, Lane: transport.LaneLog, Name: "move.offer"}
	snapshotsMethod = transport.Method{Code: 0x0807, Lane: transport.LaneLog, Name: "move.snapshots"}
	releaseMethod   = transport.Method{Code: 0x0808, Lane: transport.LaneLog, Name: "move.release"}
)

// A cluster whose catalog was restored calls these methods of its peers.
var (
	historyMethod      = transport.Method{Code: 0x0830, Lane: transport.LaneLog, Name: "move.history"}
	manifestMethod     = transport.Method{Code: 0x080b, Lane: transport.LaneLog, Name: "move.manifest"}
	manifestPageMethod = transport.Method{Code: 0x08e0, Lane: transport.LaneLog, Name: "move.manifest-page"}
	searchMethod       = transport.Method{Code: 0x0831, Lane: transport.LaneLog, Name: "move.search"}
)

// Either cluster calls this method before it deletes the records of closed moves.
var expirableMethod = transport.Method{Code: 0x080d, Lane: transport.LaneLog, Name: "move.expirable"}

// checkRequest asks whether the destination would accept volumes.
type checkRequest struct {
	Version     version.Cluster
	Names       []string
	StoredBytes uint64
	Claims      []claimlabels.Reference
	// Lineages are those of Names. The check before a cut-over omits them.
	Lineages []id.Lineage `cbor:",omitempty"`
}

// checkResponse holds the destination's cluster time at the start and at the end of the check.
type checkResponse struct {
	Received, Replied clock.Interval
}

// offer is the source's side of a move. Volume is nil until the writer is fenced and its log is published.
type offer struct {
	Move         id.Move
	State        registry.State
	Volume       *catalog.Volume
	HasSnapshots bool
	IsSwitchOver bool `cbor:",omitempty"`
}

// outcome is the destination's side of a move.
type outcome struct {
	State  registry.State
	Reason string
}

type snapshotsRequest struct {
	Move   id.Move
	Offset uint
}

// Report is what the destination knows about a move.
type Report struct {
	Progress registry.Progress
	// Volume is nil before the import, and after the volume has left the destination.
	Volume *volume.Info
}

// requireReplayedMoves returns handler, preceded by checkMovesReplayed.
func requireReplayedMoves[Request, Response any](
	s *core, handler func(context.Context, string, Request) (Response, error),
) func(context.Context, string, Request) (Response, error) {
	return func(ctx context.Context, peer string, request Request) (response Response, err error) {
		if err := s.checkMovesReplayed(ctx); err != nil {
			return response, err
		}
		return handler(ctx, peer, request)
	}
}

// callPeer returns ErrPeerUnavailable, with an unknown outcome, if no node of peer answers.
func callPeer[Response, Request any](ctx context.Context, s *core, peer string, method transport.Method, request Request) (response Response, err error) {
	deadline, hasRelay := time.Now().Add(peerTimeout), s.Link.HasRelay(peer)
	err = retry.UntilSuccess(ctx, func() (err error) {
		response, err = link.Call[Response](ctx, s.Link, link.Route{Peer: peer}, method, request)
		if !hasRelay && s.Link.HasRelay(peer) { // The peer has answered that node, which has tried no address yet.
			deadline, hasRelay = time.Now().Add(peerTimeout), true
		}
		switch {
		case !errors.Is(err, transport.ErrUnreachable):
			return retry.Permanent(err)
		case time.Now().After(deadline):
			return retry.Permanent(fmt.Errorf("%w: %s; check the link and the nodes of cluster %q", ErrPeerUnavailable, err.Error(), peer))
		}
		return err
	})
	return response, err
}
