package api

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/volumes/migration/standby"
)

type standbyService struct {
	varvev1.UnimplementedStandbyServiceServer
	Config
}

func (s *standbyService) CreateStandby(ctx context.Context, request *varvev1.CreateStandbyRequest) (*varvev1.CreateStandbyResponse, error) {
	return &varvev1.CreateStandbyResponse{}, s.Standbys.Create(ctx, request.Name, request.StandbyCluster)
}

func (s *standbyService) ListStandbys(ctx context.Context, request *varvev1.ListStandbysRequest) (*varvev1.ListStandbysResponse, error) {
	infos, err := s.Standbys.List(ctx, request.Selector)
	response := &varvev1.ListStandbysResponse{}
	for _, info := range infos {
		response.Standbys = append(response.Standbys, &varvev1.Standby{
			Name: info.Name, SourceCluster: info.SourceCluster, StandbyCluster: info.StandbyCluster, State: string(info.State), Problem: info.Problem,
			RecoveryTime: FormatTimestamp(info.Watermark), LagSeconds: info.Lag.Seconds(),
			GuardCount: uint64(info.GuardCount), GuardTime: FormatTimestamp(info.GuardTime), GuardReason: info.GuardReason,
		})
	}
	return response, err
}

func (s *standbyService) CloneStandby(ctx context.Context, request *varvev1.CloneStandbyRequest) (*varvev1.Volume, error) {
	if err := s.Standbys.CheckNameUnreserved(ctx, request.Name); err != nil {
		return nil, err
	}
	return formatVolumeResult(s.Standbys.Clone(ctx, request.Standby, request.Name, parseTimestamp(request.Time)))
}

func (s *standbyService) PromoteStandbys(ctx context.Context, request *varvev1.PromoteStandbysRequest) (*varvev1.PromoteStandbysResponse, error) {
	result, err := s.Standbys.Promote(ctx, standby.PromoteRequest{Names: request.Names, Time: parseTimestamp(request.Time), IsSourceStopped: request.SourceIsStopped})
	return &varvev1.PromoteStandbysResponse{PromotedTo: FormatTimestamp(result.Time), UnfencedSourceCount: uint64(result.UnfencedCount)}, err
}

func (s *standbyService) DeleteStandby(ctx context.Context, request *varvev1.DeleteStandbyRequest) (*varvev1.DeleteStandbyResponse, error) {
	if !request.DropHistory {
		return &varvev1.DeleteStandbyResponse{}, s.Standbys.StopFeed(ctx, request.Name)
	}
	if !isAdministrator(ctx) {
		return nil, status.Error(codes.PermissionDenied, "only an administrator of the standby's cluster can drop its history")
	}
	return &varvev1.DeleteStandbyResponse{}, s.Standbys.Delete(ctx, request.Name)
}
