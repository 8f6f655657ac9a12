package api

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

var errReleaseDenied = status.Error(codes.PermissionDenied, "releasing a hold lets history expire; ask an administrator")

type volumeService struct {
	varvev1.UnimplementedVolumeServiceServer
	Config
	pager paging.Pager[volume.Info]
}

func (s *volumeService) CreateVolume(ctx context.Context, request *varvev1.CreateVolumeRequest) (*varvev1.Volume, error) {
	retention, err := parseRetention(request.Retention)
	if err := cmp.Or(err, s.Standbys.CheckNameUnreserved(ctx, request.Name)); err != nil {
		return nil, err
	}
	return formatVolumeResult(s.Volumes.Create(ctx, volume.CreateRequest{
		Name: request.Name, SizeBytes: request.SizeBytes, Retention: retention, Labels: request.Labels, IsExclusive: request.Exclusive,
		SectorSize:  block.SectorSize(request.SectorSize),
		WriteLimits: catalog.WriteLimits{WritesPerSecond: request.MaxWritesPerSecond, BytesPerSecond: request.MaxWriteBytesPerSecond},
	}))
}

func (s *volumeService) GetVolume(ctx context.Context, request *varvev1.GetVolumeRequest) (*varvev1.Volume, error) {
	return formatVolumeResult(s.Volumes.Get(ctx, request.Name))
}

func (s *volumeService) ListVolumes(ctx context.Context, request *varvev1.ListVolumesRequest) (*varvev1.ListVolumesResponse, error) {
	selector, err := labels.ParseSelector(request.Selector)
	if err != nil {
		return nil, err
	}
	page, nextToken, err := s.pager.GetPage(request.PageToken, pageSize, func(info volume.Info) string { return info.Name }, func() ([]volume.Info, error) {
		volumes, err := s.Volumes.List(ctx, volume.ListRequest{IncludeDeleted: request.IncludeDeleted, NamePrefix: request.NamePrefix})
		return slices.DeleteFunc(volumes, func(info volume.Info) bool { return !selector.Matches(info.Labels) }), err
	})
	if err != nil {
		return nil, err
	}
	response := &varvev1.ListVolumesResponse{NextPageToken: nextToken}
	for _, info := range page {
		response.Volumes = append(response.Volumes, formatVolume(info))
	}
	return response, nil
}

func (s *volumeService) RestoreVolume(ctx context.Context, request *varvev1.RestoreVolumeRequest) (*varvev1.RestoreVolumeResponse, error) {
	precondition, err := parsePrecondition(request.Precondition, !request.DryRun)
	if err != nil {
		return nil, err
	}
	result, err := s.Volumes.Restore(ctx, volume.RestoreRequest{
		Name: request.Name, To: parseInstant(request.To), Force: request.Force, DryRun: request.DryRun,
		CountChanges: request.CountChanges, Precondition: precondition, PlanID: request.PlanId,
	})
	if err != nil {
		return nil, err
	}
	return &varvev1.RestoreVolumeResponse{
		RestoredTo: FormatTimestamp(result.RestoredTo), UndoTime: FormatTimestamp(result.UndoTime),
		ChangedBytes: result.ChangedBytes, AlreadyRestored: result.IsAlreadyRestored,
	}, nil
}

func (s *volumeService) CloneVolume(ctx context.Context, request *varvev1.CloneVolumeRequest) (*varvev1.Volume, error) {
	retention, err := parseRetention(request.Retention)
	if err := cmp.Or(err, s.Standbys.CheckNameUnreserved(ctx, request.Name)); err != nil {
		return nil, err
	}
	return formatVolumeResult(s.Volumes.Clone(ctx, volume.CloneRequest{
		Source: request.Source, Name: request.Name, At: parseInstant(request.At),
		SizeBytes: request.SizeBytes, Retention: retention, Labels: request.Labels, IsExclusive: request.Exclusive,
	}))
}

func (s *volumeService) ResizeVolume(ctx context.Context, request *varvev1.ResizeVolumeRequest) (*varvev1.Volume, error) {
	return formatVolumeResult(s.Volumes.Resize(ctx, request.Name, request.SizeBytes))
}

func (s *volumeService) DeleteVolume(ctx context.Context, request *varvev1.DeleteVolumeRequest) (*varvev1.Volume, error) {
	precondition, err := parsePrecondition(request.Precondition, true)
	if err != nil {
		return nil, err
	}
	if err := s.Volumes.Delete(ctx, volume.DeleteRequest{Name: request.Name, Force: request.Force, Precondition: precondition}); err != nil {
		return nil, err
	}
	return formatVolumeResult(s.Volumes.Get(ctx, request.Name))
}

func (s *volumeService) UndeleteVolume(ctx context.Context, request *varvev1.UndeleteVolumeRequest) (*varvev1.Volume, error) {
	return formatVolumeResult(s.Volumes.Undelete(ctx, request.Name))
}

func (s *volumeService) PurgeVolume(ctx context.Context, request *varvev1.PurgeVolumeRequest) (*varvev1.PurgeVolumeResponse, error) {
	standbyClusters, err := s.Standbys.ListStandbyClusters(ctx, request.Name)
	if err != nil {
		return nil, err
	}
	retainers, err := s.Volumes.Purge(ctx, request.Name)
	for _, standbyCluster := range standbyClusters {
		retainers = append(retainers, volume.Retainer{Kind: volume.RetainerStandby, Name: standbyCluster})
	}
	response := &varvev1.PurgeVolumeResponse{Name: request.Name}
	for _, retainer := range retainers {
		response.RetainedBy = append(response.RetainedBy, &varvev1.Retainer{Kind: string(retainer.Kind), Name: retainer.Name})
	}
	return response, err
}

func (s *volumeService) SalvageVolume(ctx context.Context, request *varvev1.SalvageVolumeRequest) (*varvev1.Volume, error) {
	return formatVolumeResult(s.Volumes.Salvage(ctx, request.Name, request.AcceptInexactTimes))
}

func (s *volumeService) SetRetention(ctx context.Context, request *varvev1.SetRetentionRequest) (*varvev1.Volume, error) {
	if isAdministrator(ctx) { // No other role can shorten it.
		if err := s.Standbys.CheckRetention(ctx, request.Name, request.Retention.AsDuration()); err != nil {
			return nil, err
		}
	}
	return formatVolumeResult(s.Volumes.SetRetention(ctx, request.Name, request.Retention.AsDuration(), isAdministrator(ctx)))
}

func (s *volumeService) SetWriteLimits(ctx context.Context, request *varvev1.SetWriteLimitsRequest) (*varvev1.Volume, error) {
	return formatVolumeResult(s.Volumes.SetWriteLimits(ctx, request.Name, request.MaxWritesPerSecond, request.MaxWriteBytesPerSecond))
}

func (s *volumeService) SetHold(ctx context.Context, request *varvev1.SetHoldRequest) (*varvev1.Volume, error) {
	if request.Release && !isAdministrator(ctx) {
		return nil, errReleaseDenied
	}
	return formatVolumeResult(s.Volumes.SetHold(ctx, request.Name, !request.Release))
}

func (s *volumeService) SetClusterHold(ctx context.Context, request *varvev1.SetClusterHoldRequest) (*emptypb.Empty, error) {
	if request.Release && !isAdministrator(ctx) {
		return nil, errReleaseDenied
	}
	return &emptypb.Empty{}, s.Volumes.SetClusterHold(ctx, !request.Release)
}

func (s *volumeService) UpdateLabels(ctx context.Context, request *varvev1.UpdateLabelsRequest) (*varvev1.Volume, error) {
	return formatVolumeResult(s.Volumes.SetLabels(ctx, request.Name, request.Set, request.Remove))
}
