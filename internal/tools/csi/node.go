package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"k8s.io/mount-utils"

	"github.com/varve-storage/varve/internal/base/retry"
)

type nodeService struct {
	spec.UnimplementedNodeServer
	*driver
	mounter mount.Interface
	// lifetime ends when the driver stops.
	lifetime context.Context
	// trimTasks has a trimTask for each staged path that is trimmed. They share trimLimiter.
	trimTasks   sync.Map
	trimLimiter *rate.Limiter
}

func (s *nodeService) NodeGetInfo(context.Context, *spec.NodeGetInfoRequest) (*spec.NodeGetInfoResponse, error) {
	return &spec.NodeGetInfoResponse{NodeId: string(s.Node)}, nil
}

func (s *nodeService) NodeGetCapabilities(context.Context, *spec.NodeGetCapabilitiesRequest) (*spec.NodeGetCapabilitiesResponse, error) {
	response := &spec.NodeGetCapabilitiesResponse{}
	for _, capability := range []spec.NodeServiceCapability_RPC_Type{
		spec.NodeServiceCapability_RPC_STAGE_UNSTAGE_VOLUME,
		spec.NodeServiceCapability_RPC_GET_VOLUME_STATS,
		spec.NodeServiceCapability_RPC_EXPAND_VOLUME,
		spec.NodeServiceCapability_RPC_SINGLE_NODE_MULTI_WRITER,
	} {
		response.Capabilities = append(response.Capabilities, &spec.NodeServiceCapability{
			Type: &spec.NodeServiceCapability_Rpc{Rpc: &spec.NodeServiceCapability_RPC{Type: capability}},
		})
	}
	return response, nil
}

func (s *nodeService) NodeGetVolumeStats(ctx context.Context, request *spec.NodeGetVolumeStatsRequest) (*spec.NodeGetVolumeStatsResponse, error) {
	mounted, err := s.requireMount(ctx, request.VolumeId, request.VolumePath)
	if err != nil {
		return nil, err
	}
	if mounted.filesystem == rawBlock {
		sizeBytes, err := getDeviceSize(mounted.devicePath)
		return &spec.NodeGetVolumeStatsResponse{Usage: []*spec.VolumeUsage{{Unit: spec.VolumeUsage_BYTES, Total: sizeBytes}}}, err
	}
	var usage unix.Statfs_t
	if err := unix.Statfs(mounted.path, &usage); err != nil {
		return nil, fmt.Errorf("statfs %s: %w", mounted.path, err)
	}
	return &spec.NodeGetVolumeStatsResponse{Usage: []*spec.VolumeUsage{
		{
			Unit: spec.VolumeUsage_BYTES, Total: int64(usage.Blocks) * usage.Frsize,
			Used: int64(usage.Blocks-usage.Bfree) * usage.Frsize, Available: int64(usage.Bavail) * usage.Frsize,
		},
		{Unit: spec.VolumeUsage_INODES, Total: int64(usage.Files), Used: int64(usage.Files - usage.Ffree), Available: int64(usage.Ffree)},
	}}, nil
}

// NodeExpandVolume grows the file system. The device has grown in ControllerExpandVolume.
// While XFS cannot grow yet, the call waits without the volume's lock.
func (s *nodeService) NodeExpandVolume(ctx context.Context, request *spec.NodeExpandVolumeRequest) (*spec.NodeExpandVolumeResponse, error) {
	if err := s.checkOptionalCapability(request.VolumeCapability); err != nil {
		return nil, err
	}
	for isRetry := false; ; isRetry = true {
		response, err := s.expandFilesystem(ctx, request)
		switch {
		case errors.Is(err, errNeedsCheck):
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		case !errors.Is(err, errGrowthPending) && (!isRetry || status.Code(err) != codes.Aborted):
			return response, err
		case retry.Sleep(ctx, pollInterval) != nil, s.lifetime.Err() != nil:
			return nil, status.Error(codes.Unavailable, err.Error())
		}
	}
}

func (s *nodeService) expandFilesystem(ctx context.Context, request *spec.NodeExpandVolumeRequest) (*spec.NodeExpandVolumeResponse, error) {
	unlock, err := s.lockKeyAs(request.VolumeId, true)
	if err != nil {
		return nil, err
	}
	defer unlock()
	mounted, err := s.requireMount(ctx, request.VolumeId, request.VolumePath)
	if err != nil {
		return nil, err
	}
	sizeBytes, err := getDeviceSize(mounted.devicePath)
	if err != nil {
		return nil, err
	}
	if sizeBytes < request.CapacityRange.GetRequiredBytes() {
		return nil, status.Errorf(codes.OutOfRange, "device %s has %d bytes, which is below capacity_range {%v}",
			mounted.devicePath, sizeBytes, request.CapacityRange)
	}
	if mounted.filesystem != rawBlock {
		writablePath := mounted.path
		if mounted.isReadOnly && request.StagingTargetPath != "" {
			writablePath = getStagedPath(request.StagingTargetPath)
		}
		err = mounted.filesystem.growToDevice(s.lifetime, mounted.devicePath, writablePath)
	}
	return &spec.NodeExpandVolumeResponse{CapacityBytes: sizeBytes}, err
}

// requireMount returns the mount of a volume at volumePath, which is a target path or a staging path.
func (s *nodeService) requireMount(ctx context.Context, volumeID, volumePath string) (*volumeMount, error) {
	if err := cmp.Or(requireField("volume_id", volumeID), requireField("volume_path", volumePath)); err != nil {
		return nil, err
	}
	mounted, err := findMount(volumePath)
	if err == nil && mounted == nil {
		mounted, err = findMount(getStagedPath(volumePath))
	}
	isOwner := false
	if err == nil && mounted != nil {
		isOwner, err = s.ownsMount(ctx, volumeID, mounted)
	}
	if err == nil && !isOwner {
		err = status.Errorf(codes.NotFound, "volume %.300q is not mounted at volume_path %s", volumeID, volumePath)
	}
	return mounted, err
}

// ownsMount asks the cluster only about a volume without a record, as release 0.1.0 has staged it.
func (s *nodeService) ownsMount(ctx context.Context, volumeID string, mounted *volumeMount) (bool, error) {
	record, err := s.loadStagingRecord(volumeID)
	if err != nil {
		volume, err := s.getVolume(ctx, volumeID)
		return volume.GetAttachedNode() == string(s.Node), err
	}
	staged, err := findMount(getStagedPath(record.StagingDirectory))
	return staged != nil && staged.deviceNumber == mounted.deviceNumber, err
}
