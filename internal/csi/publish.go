package csi

import (
	"cmp"
	"context"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func (s *nodeService) NodePublishVolume(ctx context.Context, request *spec.NodePublishVolumeRequest) (*spec.NodePublishVolumeResponse, error) {
	filesystem, err := s.parseCapability(request.VolumeCapability, codes.FailedPrecondition)
	if err := cmp.Or(requireField("volume_id", request.VolumeId), requireAbsolutePath("target_path", request.TargetPath), err); err != nil {
		return nil, err
	}
	if filesystem == rawBlock && request.Readonly {
		// A read-only mount of a device file does not prevent writes to the device.
		return nil, status.Error(codes.FailedPrecondition, "readonly is not supported for a raw block volume")
	}
	unlock, err := s.lockKey(request.VolumeId)
	if err != nil {
		return nil, err
	}
	defer unlock()
	staged, err := findMount(getStagedPath(request.StagingTargetPath))
	if err != nil {
		return nil, err
	}
	if staged == nil || staged.filesystem != filesystem {
		return nil, status.Errorf(codes.FailedPrecondition, "volume %q is not staged with this volume_capability at staging_target_path %q",
			request.VolumeId, request.StagingTargetPath)
	}
	return &spec.NodePublishVolumeResponse{}, s.publishVolume(ctx, request, staged)
}

func (s *nodeService) publishVolume(ctx context.Context, request *spec.NodePublishVolumeRequest, staged *volumeMount) error {
	mode := request.VolumeCapability.AccessMode.Mode
	isReadOnly := request.Readonly || staged.isReadOnly || mode == spec.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY
	switch published, err := findMount(request.TargetPath); {
	case err != nil:
		return err
	case published != nil && (published.deviceNumber != staged.deviceNumber || published.isReadOnly != isReadOnly):
		return status.Errorf(codes.AlreadyExists, "target_path %s is a mount of another device or read-only mode", request.TargetPath)
	case published != nil:
		return nil
	}
	staged, err := s.restageIfFenced(ctx, request, staged)
	if err != nil {
		return err
	}
	if mode == spec.VolumeCapability_AccessMode_SINGLE_NODE_SINGLE_WRITER && staged.hasOtherMounts {
		return status.Errorf(codes.FailedPrecondition, "volume %q has access mode %s and is published at another path", request.VolumeId, mode)
	}
	return createBindMount(staged.path, request.TargetPath, staged.filesystem, isReadOnly)
}

// restageIfFenced returns a staged mount that works. After a forced restore or a takeover, the
// kubelet may start a new pod without staging again, because it considers the volume staged.
func (s *nodeService) restageIfFenced(ctx context.Context, request *spec.NodePublishVolumeRequest, staged *volumeMount) (*volumeMount, error) {
	volume, err := s.getVolume(ctx, request.VolumeId)
	if err != nil || volume.AttachedNode == string(s.Node) {
		return staged, err
	}
	err = s.stageOrDetach(ctx, &spec.NodeStageVolumeRequest{
		VolumeId: request.VolumeId, StagingTargetPath: request.StagingTargetPath, VolumeCapability: request.VolumeCapability,
	}, staged.filesystem)
	if err != nil {
		return nil, err
	}
	return requireMount(request.VolumeId, staged.path)
}

func (s *nodeService) NodeUnpublishVolume(_ context.Context, request *spec.NodeUnpublishVolumeRequest) (*spec.NodeUnpublishVolumeResponse, error) {
	if err := cmp.Or(requireField("volume_id", request.VolumeId), requireAbsolutePath("target_path", request.TargetPath)); err != nil {
		return nil, err
	}
	unlock, err := s.lockKey(request.VolumeId)
	if err != nil {
		return nil, err
	}
	defer unlock()
	return &spec.NodeUnpublishVolumeResponse{}, s.removeMount(request.TargetPath)
}
