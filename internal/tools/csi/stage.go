package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

// cleanupTimeout limits the detach after a failed NodeStageVolume.
const cleanupTimeout = 30 * time.Second

func (s *nodeService) NodeStageVolume(ctx context.Context, request *spec.NodeStageVolumeRequest) (*spec.NodeStageVolumeResponse, error) {
	filesystem, err := s.parseCapability(request.VolumeCapability, codes.FailedPrecondition)
	if err := cmp.Or(requireField("volume_id", request.VolumeId), requireAbsolutePath("staging_target_path", request.StagingTargetPath), err); err != nil {
		return nil, err
	}
	unlock, err := s.lockKey(request.VolumeId)
	if err != nil {
		return nil, err
	}
	defer unlock()
	return &spec.NodeStageVolumeResponse{}, s.stageOrDetach(ctx, request, filesystem)
}

// stageOrDetach stages a volume. A failure leaves it to other nodes, unless this node had it attached before.
func (s *nodeService) stageOrDetach(ctx context.Context, request *spec.NodeStageVolumeRequest, filesystem Filesystem) error {
	volume, err := s.getVolume(ctx, request.VolumeId)
	if err != nil {
		return err
	}
	if err := s.saveStagingRecord(volume.Name, request.StagingTargetPath, releaseDelayAfterStage); err != nil {
		return err
	}
	stageErr := s.stageVolume(ctx, request, filesystem)
	if stageErr == nil {
		return removeRestageMarker(request.StagingTargetPath)
	}
	if volume.AttachedNode == string(s.Node) {
		return markUncertain(stageErr) // The attachment may be in use.
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	volume, err = s.getVolume(ctx, request.VolumeId)
	if volume.GetAttachedNode() == string(s.Node) {
		err = s.unstageVolume(ctx, request.VolumeId, request.StagingTargetPath)
	} else if err == nil && status.Code(stageErr) == codes.FailedPrecondition {
		err = s.removeStagingRecord(volume.Name) // After any other code, a delayed attach may still take effect.
	}
	if ignoreNotFound(err) != nil {
		return markUncertain(fmt.Errorf("%w; cleanup: %w", stageErr, err))
	}
	return stageErr
}

// markUncertain reports a failure that leaves the volume attached. After ABORTED the
// kubelet calls NodeUnstageVolume; after most other codes it assumes that nothing is staged.
func markUncertain(err error) error {
	if err == nil || status.Code(err) == codes.AlreadyExists {
		return err
	}
	return status.Error(codes.Aborted, status.Convert(err).Message())
}

// stageVolume performs the steps that an earlier call has not completed.
func (s *nodeService) stageVolume(ctx context.Context, request *spec.NodeStageVolumeRequest, filesystem Filesystem) error {
	attachment, err := s.attachVolume(ctx, request.VolumeId, filesystem)
	if err != nil {
		return err
	}
	// On a large volume mkfs can outlast the deadline of every call, so it continues for the next one.
	ctx = s.lifetime
	deviceNumber, err := getDeviceNumber(attachment.GetDevice())
	if err != nil {
		return fmt.Errorf("%w; node %s must run on this machine and share its /dev", err, s.Node)
	}
	stagedPath := getStagedPath(request.StagingTargetPath)
	staged, err := findMount(stagedPath)
	if err == nil && staged != nil && (staged.deviceNumber != deviceNumber || len(staged.otherPaths) == 0 && staged.hasFailed()) {
		staged, err = nil, s.removeMount(stagedPath) // It belongs to a fenced attachment, or needs a replay of its journal.
	}
	if err != nil {
		return err
	}
	flags := getMountFlags(request.VolumeCapability)
	record, err := s.loadStagingRecord(request.VolumeId)
	if err == nil && staged == nil {
		err = s.updateStagingRecord(request.VolumeId, func(record *stagingRecord) {
			record.FlagsDigest, record.IsTrimmed = flags.computeDigest(), flags.requestsDiscard()
		})
	}
	if err != nil {
		return err
	}
	switch {
	case staged == nil && filesystem == rawBlock:
		err = createBindMount(attachment.GetDevice(), stagedPath, rawBlock, 0)
	case staged == nil:
		err = s.mountFilesystem(ctx, request, attachment, filesystem)
	case staged.filesystem != filesystem || staged.isReadOnly != flags.isReadOnly() || record.FlagsDigest != "" && record.FlagsDigest != flags.computeDigest():
		err = status.Errorf(codes.AlreadyExists, "%s is a mount with another file system type or other mount_flags", staged.path)
	}
	if err != nil || filesystem == rawBlock || flags.isReadOnly() {
		return err
	}
	// After a clone or a rollback the file system can be smaller than the volume.
	err = filesystem.growToDevice(ctx, attachment.GetDevice(), stagedPath)
	if errors.Is(err, errGrowthPending) { // Only NodeExpandVolume can have grown this mount, and the orchestrator repeats that call.
		return nil
	}
	if errors.Is(err, errNeedsCheck) && (staged == nil || len(staged.otherPaths) == 0) {
		err = s.checkAndGrowExt4(ctx, request, attachment)
	}
	if errors.Is(err, errNeedsCheck) { // It works at its present size, and NodeExpandVolume reports the cause.
		s.Logger.Warn("cannot grow a file system", "volume", request.VolumeId, "error", err)
		return nil
	}
	return err
}

func (s *nodeService) checkAndGrowExt4(ctx context.Context, request *spec.NodeStageVolumeRequest, attachment *varvev1.Attachment) error {
	stagedPath := getStagedPath(request.StagingTargetPath)
	if err := s.removeMount(stagedPath); err != nil {
		return err
	}
	// Exit status 1 means a repair, so the superblock decides whether the check has succeeded.
	if err := runProgram(ctx, "e2fsck", "-p", attachment.GetDevice()); err != nil {
		s.Logger.Warn("the check of a file system has findings", "volume", request.VolumeId, "result", err)
	}
	if err := s.mountFilesystem(ctx, request, attachment, ext4); err != nil {
		return err
	}
	return ext4.growToDevice(ctx, attachment.GetDevice(), stagedPath)
}

func (s *nodeService) mountFilesystem(ctx context.Context, request *spec.NodeStageVolumeRequest, attachment *varvev1.Attachment, filesystem Filesystem) error {
	if err := s.formatIfUnused(ctx, request.VolumeId, attachment, filesystem); err != nil {
		return err
	}
	stagedPath := getStagedPath(request.StagingTargetPath)
	if err := createMountPoint(stagedPath, filesystem); err != nil {
		return err
	}
	flags := getMountFlags(request.VolumeCapability)
	err := s.mounter.MountSensitive(attachment.GetDevice(), stagedPath, string(filesystem), filesystem.ListMountOptions(), flags.selectFor(filesystem))
	if err != nil {
		return fmt.Errorf("cannot mount volume %q as %s, and a volume that has held data is never formatted; "+
			"if `varve cluster status` reports a full pool, free space; otherwise check fsType and mountOptions, or roll the volume back: %w", request.VolumeId, filesystem, err)
	}
	if flags.requestsDiscard() {
		s.startTrimming(request.VolumeId, stagedPath, filesystem)
	}
	return nil
}

func (s *nodeService) formatIfUnused(ctx context.Context, volumeID string, attachment *varvev1.Attachment, filesystem Filesystem) error {
	request := &varvev1.FormatRequest{Name: volumeID, AttachmentId: attachment.Id}
	if response, err := s.Cluster.BeginFormat(ctx, request); err != nil || !response.Allowed {
		return err
	}
	s.Logger.Info("formatting a volume that holds no user data", "volume", volumeID, "filesystem", filesystem)
	if err := filesystem.FormatDevice(ctx, attachment.GetDevice()); err != nil {
		return err
	}
	_, err := s.Cluster.FinishFormat(ctx, request)
	return err
}

func (s *nodeService) NodeUnstageVolume(ctx context.Context, request *spec.NodeUnstageVolumeRequest) (*spec.NodeUnstageVolumeResponse, error) {
	if err := cmp.Or(requireField("volume_id", request.VolumeId), requireAbsolutePath("staging_target_path", request.StagingTargetPath)); err != nil {
		return nil, err
	}
	unlock, err := s.lockKey(request.VolumeId)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if err := removeRestageMarker(request.StagingTargetPath); err != nil {
		return nil, err
	}
	return &spec.NodeUnstageVolumeResponse{}, s.unstageVolume(ctx, request.VolumeId, request.StagingTargetPath)
}

func (s *nodeService) unstageVolume(ctx context.Context, volumeID, stagingDirectory string) error {
	if err := s.removeMount(getStagedPath(stagingDirectory)); err != nil {
		return err
	}
	if err := s.detachVolume(ctx, volumeID); err != nil {
		return err
	}
	return s.removeStagingRecord(volumeID)
}
