package api

import (
	"context"
	"fmt"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

type backupService struct {
	varvev1.UnimplementedBackupServiceServer
	Config
}

func (s *backupService) CreateBackup(ctx context.Context, request *varvev1.CreateBackupRequest) (*varvev1.Backup, error) {
	backup, incompleteNames, err := s.Volumes.CreateBackup(ctx, request.AcceptIncomplete)
	if err != nil {
		return nil, err
	}
	content, err := catalog.EncodeBackup(backup)
	return &varvev1.Backup{
		CreatedAt: FormatTimestamp(backup.CreatedAt), VolumeCount: uint32(backup.CountVolumes()), Content: content, IncompleteVolumes: incompleteNames,
	}, err
}

func (s *backupService) ReleaseBackups(ctx context.Context, request *varvev1.ReleaseBackupsRequest) (*varvev1.ReleaseBackupsResponse, error) {
	var before clock.Timestamp
	if request.Before != nil {
		before = max(parseTimestamp(request.Before), 1)
	}
	count, releasedBefore, err := s.Volumes.ReleaseBackups(ctx, before)
	response := &varvev1.ReleaseBackupsResponse{ReleasedBackupCount: uint32(count)}
	if releasedBefore < before {
		response.LimitedByLock = new(true)
	}
	return response, err
}

func (s *backupService) ClaimVolumes(ctx context.Context, request *varvev1.ClaimVolumesRequest) (*varvev1.ClaimVolumesResponse, error) {
	if request.All == (len(request.Names) > 0) {
		return nil, fmt.Errorf("%w: set either names or all", volume.ErrInvalidArgument)
	}
	names, err := s.Moves.Recovery.ClaimVolumes(ctx, request.Names)
	return &varvev1.ClaimVolumesResponse{Names: names}, err
}
