package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/rpc/transport"
	"github.com/varve-storage/varve/internal/service/config"
)

const movePollInterval = 100 * time.Millisecond

// PairSide is one cluster of a pairing. Cluster must have its authority.
type PairSide struct {
	Cluster config.Cluster
	// Gateways are the addresses at which the other side reaches this one. They default to those of an earlier pairing, or the endpoints.
	Gateways []string
	// Dial is that of NewWithDialer.
	Dial transport.Dialer
}

// PairClusters gives each cluster a peer credential of the other, and checks the link in
// both directions. No authority key leaves this process. It returns second as a peer of first.
func PairClusters(ctx context.Context, first, second PairSide, bitsPerSecond uint64) (peer *varvev1.Peer, err error) {
	sides := [2]PairSide{first, second}
	var clients [2]*Client
	var requests [2]*varvev1.SetPeerRequest
	for index, side := range sides {
		other := sides[1-index]
		credential, issueErr := other.Cluster.IssuePeerCredential(side.Cluster.Name)
		if issueErr != nil {
			return nil, issueErr
		}
		requests[index] = &varvev1.SetPeerRequest{
			Name: other.Cluster.Name, Addresses: other.Gateways, DefaultAddresses: other.Cluster.Endpoints, BitsPerSecond: bitsPerSecond,
			Credential: &varvev1.PeerCredential{Authority: credential.Authority, Certificate: credential.Certificate, Key: credential.Key},
		}
		if clients[index], err = NewWithDialer(side.Cluster, side.Dial); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, clients[index].Close()) }()
	}
	for _, index := range []int{1, 0} {
		if peer, err = clients[index].SetPeer(ctx, requests[index]); err != nil {
			return nil, fmt.Errorf("cluster %q: %w", sides[index].Cluster.Name, err)
		}
	}
	for index, side := range sides {
		if _, err := clients[index].CheckPeer(ctx, &varvev1.CheckPeerRequest{Name: requests[index].Name}); err != nil {
			return nil, fmt.Errorf("cluster %q: %w", side.Cluster.Name, err)
		}
	}
	return peer, nil
}

// PrepareMove is the API method, with LastAborts added if request has none. The time for that adds to request.CommandAge.
func (c *Client) PrepareMove(ctx context.Context, request *varvev1.PrepareMoveRequest, options ...grpc.CallOption) (*varvev1.MoveList, error) {
	if request.LastAborts == nil {
		start := time.Now()
		aborts, err := c.GetLastAborts(ctx, &varvev1.GetLastAbortsRequest{Names: request.Names})
		if err != nil {
			return nil, err
		}
		request = proto.CloneOf(request)
		request.LastAborts, request.CommandAge = aborts, durationpb.New(request.CommandAge.AsDuration()+time.Since(start))
	}
	return c.MoveServiceClient.PrepareMove(ctx, request, options...)
}

// MoveVolumes warms volumes for at most request.WarmTime, cuts them over, and returns once the
// destination can attach them. report, which may be nil, receives the progress of the warm-up.
func (c *Client) MoveVolumes(ctx context.Context, request *varvev1.PrepareMoveRequest, report func([]*varvev1.Move)) ([]*varvev1.Move, error) {
	prepared, err := c.PrepareMove(ctx, request)
	if err != nil {
		return nil, err
	}
	warmContext, cancel := context.WithTimeout(ctx, request.WarmTime.AsDuration())
	defer cancel()
	isWarm := func(move *varvev1.Move) bool { return move.Warm || move.State != "warming" }
	_, _ = c.WaitForMoves(warmContext, prepared.Moves, isWarm, report) // The commit reports any lasting failure.
	committed, err := c.CommitMove(ctx, &varvev1.CommitMoveRequest{Ids: listMoveIDs(prepared.Moves)})
	return committed.GetMoves(), err
}

// IsHydrated reports whether the destination of move no longer needs the source.
func IsHydrated(move *varvev1.Move) bool {
	if move.DestinationVolume != nil {
		return move.DestinationVolume.Hydrated
	}
	return move.State == "completed"
}

// WaitForMoves polls moves until each satisfies condition or is aborted, and fails for one that is only aborted. report may be nil.
func (c *Client) WaitForMoves(
	ctx context.Context, moves []*varvev1.Move, condition func(*varvev1.Move) bool, report func([]*varvev1.Move),
) (_ []*varvev1.Move, err error) {
	start := time.Now()
	for slices.ContainsFunc(moves, func(move *varvev1.Move) bool { return !condition(move) && move.State != "aborted" }) {
		if report != nil {
			report(moves)
		}
		_ = retry.Sleep(ctx, min(movePollInterval+time.Since(start)/100, time.Second)) // The listing fails if ctx has ended.
		if moves, err = c.ListAllMoves(ctx, &varvev1.ListMovesRequest{Ids: listMoveIDs(moves)}); err != nil {
			return nil, err
		}
	}
	for _, move := range moves {
		if !condition(move) {
			err = errors.Join(err, fmt.Errorf("the move of volume %q to cluster %q was aborted: %s", move.Volume, move.Peer, move.Problem))
		}
	}
	return moves, err
}

// ListAllMoves returns all pages of ListMoves.
func (c *Client) ListAllMoves(ctx context.Context, request *varvev1.ListMovesRequest) ([]*varvev1.Move, error) {
	request = proto.CloneOf(request)
	return collectPages(func(token string) ([]*varvev1.Move, string, error) {
		request.PageToken = token
		response, err := c.ListMoves(ctx, request)
		return response.GetMoves(), response.GetNextPageToken(), err
	})
}

// MoveLister is the part of Client that FindDeparture uses.
type MoveLister interface {
	ListAllMoves(context.Context, *varvev1.ListMovesRequest) ([]*varvev1.Move, error)
}

// FindDeparture returns the last move of the volume called name if that has taken it to another cluster, and nil otherwise or after an error.
func FindDeparture(ctx context.Context, cluster MoveLister, name string) *varvev1.Move {
	moves, _ := cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{Volume: name, IncludeClosed: true}) // Callers only add to an error with it.
	moves = slices.DeleteFunc(moves, func(move *varvev1.Move) bool { return move.Volume != name || move.ImportedTime == nil })
	if len(moves) == 0 {
		return nil
	}
	last := slices.MaxFunc(moves, func(a, b *varvev1.Move) int { return a.ImportedTime.AsTime().Compare(b.ImportedTime.AsTime()) })
	if last.Direction != "outgoing" {
		return nil
	}
	return last
}

func listMoveIDs(moves []*varvev1.Move) []string {
	moveIDs := make([]string, len(moves))
	for index, move := range moves {
		moveIDs[index] = move.Id
	}
	return moveIDs
}
