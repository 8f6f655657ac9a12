package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/service/config"
	"github.com/varve-storage/varve/internal/volumes/migration"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

type moveService struct {
	varvev1.UnimplementedMoveServiceServer
	Config
	pager paging.Pager[registry.Move]
}

func (s *moveService) SetPeer(ctx context.Context, request *varvev1.SetPeerRequest) (*varvev1.Peer, error) {
	addresses, addressesErr := parseAddresses(request.Addresses)
	defaults, defaultsErr := parseAddresses(request.DefaultAddresses)
	if err := errors.Join(addressesErr, defaultsErr); err != nil {
		return nil, err
	}
	credential := request.Credential
	peer, err := s.Moves.Pairing.SetPeer(ctx, registry.Peer{
		Name: request.Name, Addresses: addresses, BitsPerSecond: request.BitsPerSecond,
		Credential: pki.Credential{Authority: credential.GetAuthority(), Certificate: credential.GetCertificate(), Key: credential.GetKey()},
	}, defaults)
	return formatPeer(peer), err
}

func (s *moveService) CheckPeer(ctx context.Context, request *varvev1.CheckPeerRequest) (*varvev1.CheckPeerResponse, error) {
	return &varvev1.CheckPeerResponse{}, s.Moves.Pairing.CheckPeer(ctx, request.Name)
}

func (s *moveService) RemovePeer(ctx context.Context, request *varvev1.RemovePeerRequest) (*varvev1.RemovePeerResponse, error) {
	if request.Destroyed {
		if err := s.Moves.Pairing.AbandonMoves(ctx, request.Name); err != nil {
			return nil, err
		}
	}
	return &varvev1.RemovePeerResponse{}, s.Moves.Pairing.RemovePeer(ctx, request.Name)
}

func (s *moveService) ListPeers(ctx context.Context, _ *varvev1.ListPeersRequest) (*varvev1.ListPeersResponse, error) {
	peers, err := s.Moves.Registry.ListPeers(ctx)
	response := &varvev1.ListPeersResponse{}
	for _, peer := range peers {
		response.Peers = append(response.Peers, formatPeer(peer))
	}
	return response, err
}

func (s *moveService) GetLastAborts(ctx context.Context, request *varvev1.GetLastAbortsRequest) (*varvev1.LastAborts, error) {
	abortTimes, err := s.Moves.Commands.GetAbortTimes(ctx, request.Names)
	response := &varvev1.LastAborts{Stamps: map[string]int64{}}
	for name, abortTime := range abortTimes {
		response.Stamps[name] = int64(abortTime)
	}
	return response, err
}

// parseAbortTimes returns nil only if aborts is nil.
func parseAbortTimes(aborts *varvev1.LastAborts) map[string]clock.Timestamp {
	if aborts == nil {
		return nil
	}
	abortTimes := map[string]clock.Timestamp{}
	for name, stamp := range aborts.Stamps {
		abortTimes[name] = clock.Timestamp(stamp)
	}
	return abortTimes
}

func (s *moveService) PrepareMove(ctx context.Context, request *varvev1.PrepareMoveRequest) (*varvev1.MoveList, error) {
	for _, name := range append([]string{request.Peer}, request.Names...) {
		if err := id.ValidateName(name); err != nil {
			return nil, err
		}
	}
	moves, err := s.Moves.Commands.Prepare(ctx, migration.PrepareRequest{
		Names: request.Names, Peer: request.Peer, Namespace: request.DestinationNamespace, WarmTime: request.WarmTime.AsDuration(), SkipSpaceCheck: request.SkipSpaceCheck,
		AbortTimes: parseAbortTimes(request.LastAborts), CommandAge: request.CommandAge.AsDuration(),
		KeepsCopy: getCaller(ctx).Role == pki.RolePaired,
	})
	return s.formatMoves(ctx, moves, err)
}

func (s *moveService) CommitMove(ctx context.Context, request *varvev1.CommitMoveRequest) (*varvev1.MoveList, error) {
	moveIDs, err := parseMoveIDs(request.Ids)
	if err != nil {
		return nil, err
	}
	moves, err := s.Moves.Commands.Commit(ctx, moveIDs)
	return s.formatMoves(ctx, moves, err)
}

func (s *moveService) AbortMove(ctx context.Context, request *varvev1.AbortMoveRequest) (*varvev1.Volume, error) {
	if err := s.Moves.Commands.Abort(ctx, request.Name); err != nil {
		return nil, err
	}
	return formatVolumeResult(s.Volumes.Get(ctx, request.Name))
}

func (s *moveService) ListMoves(ctx context.Context, request *varvev1.ListMovesRequest) (*varvev1.MoveList, error) {
	getKey := func(move registry.Move) string { return move.StartedAt.String() + move.ID.String() }
	page, nextToken, err := s.pager.GetPage(request.PageToken, pageSize, getKey, func() ([]registry.Move, error) { return s.selectMoves(ctx, request) })
	if err == nil && request.OmitProgress {
		response := &varvev1.MoveList{NextPageToken: nextToken}
		for _, move := range page {
			response.Moves = append(response.Moves, formatMove(migration.Status{Move: move}))
		}
		return response, nil
	}
	response, err := s.formatMoves(ctx, page, err)
	if err == nil {
		response.NextPageToken = nextToken
	}
	return response, err
}

func (s *moveService) selectMoves(ctx context.Context, request *varvev1.ListMovesRequest) ([]registry.Move, error) {
	if len(request.Ids) == 0 {
		moves, err := s.Moves.Registry.ListMoves(ctx, request.IncludeClosed)
		return filterMoves(moves, request), err
	}
	moveIDs, err := parseMoveIDs(request.Ids)
	moves := make([]registry.Move, len(moveIDs))
	for index := 0; index < len(moves) && err == nil; index++ {
		moves[index], err = s.Moves.Registry.GetMove(ctx, moveIDs[index])
	}
	return moves, err
}

func filterMoves(moves []registry.Move, request *varvev1.ListMovesRequest) []registry.Move {
	var open, closed []registry.Move
	for _, move := range moves {
		switch {
		case request.Volume != "" && move.Name != request.Volume:
		case move.State.IsFinal():
			closed = append(closed, move)
		default:
			open = append(open, move)
		}
	}
	if limit := int(request.MaxClosedCount); limit > 0 && limit < len(closed) {
		slices.SortFunc(closed, func(a, b registry.Move) int { return cmp.Compare(b.EndedAt, a.EndedAt) })
		closed = closed[:limit]
	}
	return append(open, closed...)
}

func (s *moveService) formatMoves(ctx context.Context, moves []registry.Move, err error) (*varvev1.MoveList, error) {
	if err != nil {
		return nil, err
	}
	response := &varvev1.MoveList{}
	for _, status := range s.Moves.Reporter.GetStatuses(ctx, moves) {
		response.Moves = append(response.Moves, formatMove(status))
	}
	return response, nil
}

func formatMove(status migration.Status) *varvev1.Move {
	move, progress := status.Move, status.Progress
	fraction, remaining := status.EstimateCompletion()
	result := &varvev1.Move{
		Id: move.ID.String(), Volume: move.Name, Direction: string(move.Direction), Peer: move.Peer, State: string(move.State),
		Phase: progress.Phase, Warm: progress.IsWarm, CompletedFraction: fraction, Problem: cmp.Or(move.Reason, progress.Failure),
		PulledBytes: progress.PulledBytes, BytesPerSecond: uint64(progress.BytesPerSecond), EstimatedBytes: move.StoredBytes,
		Claim: move.Claim.String(), DestinationNamespace: move.Claim.GrantedNamespace,
		StartedTime: FormatTimestamp(move.StartedAt), ImportedTime: FormatTimestamp(move.ImportedAt), EndedTime: FormatTimestamp(move.EndedAt),
	}
	if remaining > 0 {
		result.RemainingTime = durationpb.New(remaining)
	}
	if status.Volume != nil {
		result.DestinationVolume = formatVolume(*status.Volume)
	}
	return result
}

func formatPeer(peer registry.Peer) *varvev1.Peer {
	result := &varvev1.Peer{Name: peer.Name, Addresses: peer.Addresses, BitsPerSecond: peer.BitsPerSecond}
	if identity, err := peer.Credential.GetIdentity(); err == nil {
		result.CredentialExpiryTime = timestamppb.New(identity.NotAfter)
	}
	return result
}

func parseAddresses(texts []string) (addresses []string, err error) {
	for _, text := range texts {
		address, err := config.NormalizeAddress(text)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", volume.ErrInvalidArgument, err)
		}
		addresses = append(addresses, address)
	}
	return addresses, nil
}

func parseMoveIDs(texts []string) (moveIDs []id.Move, err error) {
	for _, text := range texts {
		moveID, err := parseID[id.Move]("move", text)
		if err != nil {
			return nil, err
		}
		moveIDs = append(moveIDs, moveID)
	}
	return slices.Compact(moveIDs), nil
}
