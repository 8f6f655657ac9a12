package csi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
)

const groupPrefix = snapshotPrefix + "group-"

// groupNamePattern matches the name that the snapshots of a group share. That name is the group's ID.
var groupNamePattern = regexp.MustCompile(`^` + groupPrefix + `[0-9a-f]{40}(\.\d+)?$`)

type groupService struct {
	spec.UnimplementedGroupControllerServer
	*driver
}

// snapshotGroup is a namedObject, and is never empty.
type snapshotGroup []*varvev1.Snapshot

func (g snapshotGroup) GetName() string { return g[0].Name }

// GetDeletedTime counts a group as deleted once any of its snapshots is, because the others no longer make a whole.
func (g snapshotGroup) GetDeletedTime() (deletedTime *timestamppb.Timestamp) {
	for _, snapshot := range g {
		deletedTime = cmp.Or(deletedTime, snapshot.DeletedTime)
	}
	return deletedTime
}

// hasKeys reports whether getKey gives the snapshots exactly the set expected.
func (g snapshotGroup) hasKeys(expected []string, getKey func(*varvev1.Snapshot) string) bool {
	var keys []string
	for _, snapshot := range g {
		keys = append(keys, getKey(snapshot))
	}
	return slices.Equal(slices.Sorted(slices.Values(keys)), slices.Compact(slices.Sorted(slices.Values(expected))))
}

func (g snapshotGroup) formatGroup() *spec.VolumeGroupSnapshot {
	formatted := &spec.VolumeGroupSnapshot{GroupSnapshotId: g.GetName(), CreationTime: g[0].Time, ReadyToUse: true}
	for _, snapshot := range g {
		formatted.Snapshots = append(formatted.Snapshots, formatSnapshot(snapshot))
	}
	return formatted
}

func (s *groupService) GroupControllerGetCapabilities(
	context.Context, *spec.GroupControllerGetCapabilitiesRequest,
) (*spec.GroupControllerGetCapabilitiesResponse, error) {
	capability := &spec.GroupControllerServiceCapability_RPC{Type: spec.GroupControllerServiceCapability_RPC_CREATE_DELETE_GET_VOLUME_GROUP_SNAPSHOT}
	return &spec.GroupControllerGetCapabilitiesResponse{
		Capabilities: []*spec.GroupControllerServiceCapability{{Type: &spec.GroupControllerServiceCapability_Rpc{Rpc: capability}}},
	}, nil
}

func (s *groupService) CreateVolumeGroupSnapshot(ctx context.Context, request *spec.CreateVolumeGroupSnapshotRequest) (*spec.CreateVolumeGroupSnapshotResponse, error) {
	err := cmp.Or(requireField("name", request.Name), requireField("source_volume_ids", len(request.SourceVolumeIds)), rejectUnknownParameters(request.Parameters))
	if err != nil {
		return nil, err
	}
	stem := fmt.Sprintf("%s%.20x", groupPrefix, sha256.Sum256([]byte(request.Name)))
	unlock, err := s.lockKey("snapshot " + stem)
	if err != nil {
		return nil, err
	}
	defer unlock()
	group, err := getOrCreate(stem, func() ([]snapshotGroup, error) {
		groups, err := s.listGroups(ctx, stem)
		return slices.Collect(maps.Values(groups)), err
	}, func(name string) (snapshotGroup, error) {
		for _, volumeID := range request.SourceVolumeIds {
			if _, err := s.getVolume(ctx, volumeID); err != nil {
				return nil, err
			}
		}
		response, err := s.Cluster.CreateGroupSnapshot(ctx, &varvev1.CreateGroupSnapshotRequest{Volumes: request.SourceVolumeIds, Name: name})
		return response.GetSnapshots(), err
	})
	if err != nil {
		return nil, err
	}
	if !group.hasKeys(request.SourceVolumeIds, (*varvev1.Snapshot).GetVolume) {
		return nil, status.Errorf(codes.AlreadyExists, "group snapshot %q exists with other source volumes", request.Name)
	}
	return &spec.CreateVolumeGroupSnapshotResponse{GroupSnapshot: group.formatGroup()}, nil
}

func (s *groupService) GetVolumeGroupSnapshot(ctx context.Context, request *spec.GetVolumeGroupSnapshotRequest) (*spec.GetVolumeGroupSnapshotResponse, error) {
	group, err := s.findGroup(ctx, request.GroupSnapshotId, request.SnapshotIds)
	if err != nil {
		return nil, err
	}
	if len(group) == 0 || group.GetDeletedTime() != nil || len(request.SnapshotIds) > 0 && !group.hasKeys(request.SnapshotIds, formatSnapshotID) {
		return nil, status.Errorf(codes.NotFound, "group snapshot %.300q does not exist, or some of its snapshots were deleted or have moved", request.GroupSnapshotId)
	}
	return &spec.GetVolumeGroupSnapshotResponse{GroupSnapshot: group.formatGroup()}, nil
}

// DeleteVolumeGroupSnapshot leaves each snapshot recoverable, as DeleteSnapshot does.
func (s *groupService) DeleteVolumeGroupSnapshot(ctx context.Context, request *spec.DeleteVolumeGroupSnapshotRequest) (*spec.DeleteVolumeGroupSnapshotResponse, error) {
	group, err := s.findGroup(ctx, request.GroupSnapshotId, request.SnapshotIds)
	for _, snapshot := range group {
		if err == nil {
			_, err = s.Cluster.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: snapshot.Volume, Name: snapshot.Name})
			err = ignoreNotFound(err)
		}
	}
	return &spec.DeleteVolumeGroupSnapshotResponse{}, err
}

// findGroup returns nil for an unknown groupID. Unless snapshotIDs is empty, it must have each snapshot of the group, and none of another.
func (s *groupService) findGroup(ctx context.Context, groupID string, snapshotIDs []string) (snapshotGroup, error) {
	if err := requireField("group_snapshot_id", groupID); err != nil || !groupNamePattern.MatchString(groupID) {
		return nil, err
	}
	groups, err := s.listGroups(ctx, groupID)
	isForeign := func(snapshotID string) bool {
		_, name, _ := parseSnapshotID(snapshotID)
		return name != groupID
	}
	isOmitted := func(snapshot *varvev1.Snapshot) bool {
		return !slices.Contains(snapshotIDs, formatSnapshotID(snapshot))
	}
	if len(snapshotIDs) > 0 && (slices.ContainsFunc(snapshotIDs, isForeign) || slices.ContainsFunc(groups[groupID], isOmitted)) {
		return nil, status.Errorf(codes.InvalidArgument, "snapshot_ids are not the snapshots of group %q", groupID)
	}
	return groups[groupID], err
}

// listGroups includes the deleted snapshots.
func (s *groupService) listGroups(ctx context.Context, namePrefix string) (map[string]snapshotGroup, error) {
	snapshots, err := s.Cluster.ListMatchingSnapshots(ctx, &varvev1.ListSnapshotsRequest{NamePrefix: namePrefix, IncludeDeleted: true})
	groups := map[string]snapshotGroup{}
	for _, snapshot := range snapshots {
		groups[snapshot.Name] = append(groups[snapshot.Name], snapshot)
	}
	return groups, err
}
