package api

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/base/paging"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// csiSnapshotPrefix marks the snapshots whose lifetime belongs to Kubernetes.
const csiSnapshotPrefix = "csi-"

type snapshotService struct {
	varvev1.UnimplementedSnapshotServiceServer
	Config
	pager paging.Pager[volume.Snapshot]
}

func (s *snapshotService) CreateSnapshot(ctx context.Context, request *varvev1.CreateSnapshotRequest) (*varvev1.Snapshot, error) {
	var snapshot volume.Snapshot
	var err error
	switch {
	case request.Exclusive:
		snapshot, err = s.Volumes.CreateExclusiveSnapshot(ctx, request.Volume, request.Name, request.Origin, parseInstant(request.At))
	case request.Origin != "":
		err = status.Error(codes.InvalidArgument, "origin needs exclusive")
	default:
		snapshot, err = s.Volumes.CreateSnapshot(ctx, request.Volume, request.Name, parseInstant(request.At))
	}
	if err != nil {
		return nil, err
	}
	return formatSnapshot(snapshot), nil
}

func (s *snapshotService) CreateGroupSnapshot(ctx context.Context, request *varvev1.CreateGroupSnapshotRequest) (*varvev1.CreateGroupSnapshotResponse, error) {
	if (request.Selector == "") == (len(request.Volumes) == 0) {
		return nil, status.Error(codes.InvalidArgument, "set either selector or volumes")
	}
	selector, err := labels.ParseSelector(request.Selector)
	if err != nil {
		return nil, err
	}
	snapshots, err := s.Volumes.CreateGroupSnapshot(ctx, volume.Selection{Selector: selector, Names: request.Volumes}, request.Name, parseInstant(request.At))
	response := &varvev1.CreateGroupSnapshotResponse{}
	for _, snapshot := range snapshots {
		response.Snapshots = append(response.Snapshots, formatSnapshot(snapshot))
	}
	return response, err
}

func (s *snapshotService) ListSnapshots(ctx context.Context, request *varvev1.ListSnapshotsRequest) (*varvev1.ListSnapshotsResponse, error) {
	getKey := func(snapshot volume.Snapshot) string {
		return snapshot.Volume + " " + snapshot.Time.String() + " " + snapshot.Name
	}
	page, nextToken, err := s.pager.GetPage(request.PageToken, pageSize, getKey, func() ([]volume.Snapshot, error) {
		snapshots, err := s.Volumes.ListSnapshots(ctx, request.Volume)
		return slices.DeleteFunc(snapshots, func(snapshot volume.Snapshot) bool {
			return snapshot.DeletedAt != 0 && !request.IncludeDeleted || !strings.HasPrefix(snapshot.Name, request.NamePrefix)
		}), err
	})
	if err != nil {
		return nil, err
	}
	response := &varvev1.ListSnapshotsResponse{NextPageToken: nextToken}
	for _, snapshot := range page {
		response.Snapshots = append(response.Snapshots, formatSnapshot(snapshot))
	}
	return response, nil
}

func (s *snapshotService) DeleteSnapshot(ctx context.Context, request *varvev1.DeleteSnapshotRequest) (*emptypb.Empty, error) {
	if err := id.ValidateName(request.Name); err != nil {
		return nil, err
	}
	switch role := getCaller(ctx).Role; {
	case role == pki.RoleAdministrator:
		return &emptypb.Empty{}, s.Volumes.DeleteSnapshot(ctx, request.Volume, request.Name)
	case role == pki.RoleOperator:
		return &emptypb.Empty{}, s.Volumes.DeleteRedundantSnapshot(ctx, request.Volume, request.Name)
	case role != pki.RoleCSI:
		return nil, status.Errorf(codes.PermissionDenied, "role %q may not delete snapshots; use a credential of cluster %q itself", role, getCaller(ctx).Cluster)
	case strings.HasPrefix(request.Name, csiSnapshotPrefix):
		return &emptypb.Empty{}, s.Volumes.SoftDeleteSnapshot(ctx, request.Volume, request.Name)
	default:
		return nil, status.Errorf(codes.PermissionDenied, "role %q may delete only snapshots whose name starts with %q", role, csiSnapshotPrefix)
	}
}

func (s *snapshotService) UndeleteSnapshot(ctx context.Context, request *varvev1.UndeleteSnapshotRequest) (*varvev1.Snapshot, error) {
	snapshot, err := s.Volumes.UndeleteSnapshot(ctx, request.Volume, request.Name)
	if err != nil {
		return nil, err
	}
	return formatSnapshot(snapshot), nil
}

func formatSnapshot(snapshot volume.Snapshot) *varvev1.Snapshot {
	return &varvev1.Snapshot{
		Volume: snapshot.Volume, Name: snapshot.Name, Time: FormatTimestamp(snapshot.Time), SizeBytes: snapshot.SizeBytes,
		DeletedTime: FormatTimestamp(snapshot.DeletedAt), RequestedAge: formatAge(snapshot.RequestedAge), Origin: snapshot.Origin,
	}
}
