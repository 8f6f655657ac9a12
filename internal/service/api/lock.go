package api

import (
	"context"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/emptypb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func (s *volumeService) LockCluster(ctx context.Context, request *varvev1.LockClusterRequest) (*varvev1.ClusterLock, error) {
	lock, err := s.Volumes.LockCluster(ctx, request.UnlockDelay.AsDuration())
	return FormatLock(lock), err
}

func (s *volumeService) UnlockCluster(ctx context.Context, _ *emptypb.Empty) (*varvev1.ClusterLock, error) {
	lock, err := s.Volumes.UnlockCluster(ctx)
	return FormatLock(lock), err
}

// FormatLock converts lock to its API message.
func FormatLock(lock volume.LockStatus) *varvev1.ClusterLock {
	if lock.UnlockDelay == 0 {
		return &varvev1.ClusterLock{}
	}
	return &varvev1.ClusterLock{Locked: true, UnlockDelay: durationpb.New(lock.UnlockDelay), UnlockTime: FormatTimestamp(lock.UnlockTime)}
}
