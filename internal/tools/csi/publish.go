package csi

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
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
	staged, err := s.findStagedMount(ctx, request, filesystem)
	if err != nil {
		return nil, err
	}
	return &spec.NodePublishVolumeResponse{}, s.publishVolume(ctx, request, staged, filesystem)
}

// findStagedMount returns nil for a volume that was staged and that the driver has since unmounted by itself.
func (s *nodeService) findStagedMount(ctx context.Context, request *spec.NodePublishVolumeRequest, filesystem Filesystem) (*volumeMount, error) {
	staged, err := findMount(getStagedPath(request.StagingTargetPath))
	if err != nil || staged != nil && staged.filesystem == filesystem {
		return staged, err
	}
	if _, err := os.Stat(getRestageMarkerPath(request.StagingTargetPath)); err == nil && staged == nil {
		return nil, nil
	}
	if published, _ := findMount(request.TargetPath); published != nil && published.filesystem != filesystem {
		return nil, status.Errorf(codes.AlreadyExists, "target_path %s is a mount with another volume_capability", request.TargetPath)
	}
	if _, err := s.getVolume(ctx, request.VolumeId); status.Code(err) == codes.NotFound && request.StagingTargetPath != "" {
		return nil, err
	}
	return nil, status.Errorf(codes.FailedPrecondition, "volume %q is not staged with this volume_capability at staging_target_path %q",
		request.VolumeId, request.StagingTargetPath)
}

func (s *nodeService) publishVolume(ctx context.Context, request *spec.NodePublishVolumeRequest, staged *volumeMount, filesystem Filesystem) error {
	published, err := findMount(request.TargetPath)
	if err != nil {
		return err
	}
	if published != nil && (staged == nil || published.deviceNumber != staged.deviceNumber) {
		return status.Errorf(codes.AlreadyExists, "target_path %s is a mount of another device", request.TargetPath)
	}
	staged, err = s.restageIfStale(ctx, request, staged, filesystem)
	if err == nil && published == nil && staged.hasFailed() {
		staged, err = s.restageFailedFilesystem(ctx, request, staged)
	}
	if err != nil {
		return err
	}
	mode := request.VolumeCapability.AccessMode.Mode
	restrictions := staged.restrictions | getMountFlags(request.VolumeCapability).getRestrictions()
	if request.Readonly || mode == spec.VolumeCapability_AccessMode_SINGLE_NODE_READER_ONLY {
		restrictions |= unix.MOUNT_ATTR_RDONLY
	}
	switch {
	case published != nil && published.deviceNumber != staged.deviceNumber:
		if err := s.removeMount(request.TargetPath); err != nil {
			return err
		}
	case published != nil && published.restrictions != restrictions:
		return status.Errorf(codes.AlreadyExists, "target_path %s is a mount with another read-only mode or other mount_flags", request.TargetPath)
	case published != nil:
		return nil
	case mode == spec.VolumeCapability_AccessMode_SINGLE_NODE_SINGLE_WRITER && len(staged.otherPaths) > 0:
		return status.Errorf(codes.FailedPrecondition, "volume %q has access mode %s and is published at another path", request.VolumeId, mode)
	}
	return createBindMount(staged.path, request.TargetPath, filesystem, restrictions)
}

// restageIfStale returns a staged mount of the volume's present device. The kubelet starts a new pod
// without staging again after a forced restore, a takeover, the loss of the device, or a release.
func (s *nodeService) restageIfStale(ctx context.Context, request *spec.NodePublishVolumeRequest, staged *volumeMount, filesystem Filesystem) (*volumeMount, error) {
	if isCurrent, err := s.isMountCurrent(ctx, request.VolumeId, staged); err != nil || isCurrent {
		return staged, err
	}
	return s.restageVolume(ctx, request, filesystem)
}

// restageFailedFilesystem fails while any namespace has another mount of staged, because the kernel then reuses its superblock.
func (s *nodeService) restageFailedFilesystem(ctx context.Context, request *spec.NodePublishVolumeRequest, staged *volumeMount) (*volumeMount, error) {
	if len(staged.otherPaths) == 0 {
		if restaged, err := s.restageVolume(ctx, request, staged.filesystem); err != nil || !restaged.hasFailed() {
			return restaged, err
		}
	}
	return nil, status.Errorf(codes.FailedPrecondition, "the file system of volume %q has failed, and is mounted again once no pod uses it; "+
		"delete its other pods, and free space if `varve cluster status` reports a full pool", request.VolumeId)
}

func (s *nodeService) restageVolume(ctx context.Context, request *spec.NodePublishVolumeRequest, filesystem Filesystem) (*volumeMount, error) {
	if err := writeRestageMarker(request.StagingTargetPath); err != nil {
		return nil, err
	}
	err := s.stageOrDetach(ctx, &spec.NodeStageVolumeRequest{
		VolumeId: request.VolumeId, StagingTargetPath: request.StagingTargetPath, VolumeCapability: request.VolumeCapability,
	}, filesystem)
	if err != nil {
		return nil, err
	}
	return s.requireMount(ctx, request.VolumeId, getStagedPath(request.StagingTargetPath))
}

// isMountCurrent reports whether staged, which may be nil, has the device of this node's attachment.
func (s *nodeService) isMountCurrent(ctx context.Context, volumeID string, staged *volumeMount) (bool, error) {
	volume, err := s.getVolume(ctx, volumeID)
	if err != nil || staged == nil || volume.AttachedNode != string(s.Node) {
		return false, err
	}
	attachment, err := s.attachVolume(ctx, volumeID, staged.filesystem)
	if err != nil {
		return false, err
	}
	deviceNumber, err := getDeviceNumber(attachment.GetDevice())
	return deviceNumber == staged.deviceNumber, err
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
	// A full disk must not keep a pod from terminating.
	if err := s.scheduleRelease(request); err != nil {
		s.Logger.Warn("cannot record a staged volume", "volume", request.VolumeId, "error", err)
	}
	return &spec.NodeUnpublishVolumeResponse{}, s.removeMount(request.TargetPath)
}

func (s *nodeService) scheduleRelease(request *spec.NodeUnpublishVolumeRequest) error {
	if record, err := s.loadStagingRecord(request.VolumeId); err == nil {
		return s.saveStagingRecord(request.VolumeId, record.StagingDirectory, releaseDelayAfterUnpublish)
	}
	// A volume that release 0.1.0 has staged has no record.
	published, err := findMount(request.TargetPath)
	if published == nil {
		return err
	}
	for _, path := range published.otherPaths {
		if stagingDirectory := filepath.Dir(path); path == getStagedPath(stagingDirectory) {
			return s.saveStagingRecord(request.VolumeId, stagingDirectory, releaseDelayAfterUnpublish)
		}
	}
	return nil
}
