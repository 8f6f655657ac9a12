package csi

import (
	"cmp"
	"context"
	"slices"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/id"
)

func (s *controllerService) CreateSnapshot(ctx context.Context, request *spec.CreateSnapshotRequest) (*spec.CreateSnapshotResponse, error) {
	err := cmp.Or(requireField("name", request.Name), requireField("source_volume_id", request.SourceVolumeId), rejectUnknownParameters(request.Parameters))
	if err != nil {
		return nil, err
	}
	stem := snapshotPrefix + encodeName(request.Name)
	unlock, err := s.lockKey("snapshot " + stem)
	if err != nil {
		return nil, err
	}
	defer unlock()
	// A CSI snapshot name is unique across volumes.
	snapshot, err := getOrCreate(stem, func() ([]*varvev1.Snapshot, error) {
		return s.Cluster.ListMatchingSnapshots(ctx, &varvev1.ListSnapshotsRequest{NamePrefix: stem, IncludeDeleted: true})
	}, func(name string) (*varvev1.Snapshot, error) {
		volume, err := s.getVolume(ctx, request.SourceVolumeId)
		if err != nil {
			return nil, err
		}
		origin, err := s.describeNewSnapshot(ctx, request.Name)
		if err != nil {
			return nil, err
		}
		return s.Cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: volume.Name, Name: name, Exclusive: true, Origin: origin})
	})
	if err != nil {
		return nil, err
	}
	if snapshot.Volume != request.SourceVolumeId {
		return nil, status.Errorf(codes.AlreadyExists, "snapshot %q exists with source volume %q", request.Name, snapshot.Volume)
	}
	return &spec.CreateSnapshotResponse{Snapshot: formatSnapshot(snapshot)}, nil
}

func (s *controllerService) DeleteSnapshot(ctx context.Context, request *spec.DeleteSnapshotRequest) (*spec.DeleteSnapshotResponse, error) {
	err := requireField("snapshot_id", request.SnapshotId)
	if volumeName, name, isValid := parseSnapshotID(request.SnapshotId); isValid {
		_, err = s.Cluster.DeleteSnapshot(ctx, &varvev1.DeleteSnapshotRequest{Volume: volumeName, Name: name})
	}
	return &spec.DeleteSnapshotResponse{}, ignoreNotFound(err)
}

func (s *controllerService) ListSnapshots(ctx context.Context, request *spec.ListSnapshotsRequest) (*spec.ListSnapshotsResponse, error) {
	volumeName, _, _ := parseSnapshotID(request.SnapshotId)
	snapshots, err := s.listSnapshots(ctx, cmp.Or(request.SourceVolumeId, volumeName))
	if err != nil {
		return nil, err
	}
	snapshots = slices.DeleteFunc(snapshots, func(snapshot *varvev1.Snapshot) bool {
		return request.SnapshotId != "" && request.SnapshotId != formatSnapshotID(snapshot)
	})
	page, nextToken, err := selectPage(snapshots, formatSnapshotID, request.StartingToken, int(request.MaxEntries))
	response := &spec.ListSnapshotsResponse{NextToken: nextToken}
	for _, snapshot := range page {
		response.Entries = append(response.Entries, &spec.ListSnapshotsResponse_Entry{Snapshot: formatSnapshot(snapshot)})
	}
	return response, err
}

// listSnapshots returns the snapshots of a volume, or of all if volumeID is empty. An unknown volume has none.
func (d *driver) listSnapshots(ctx context.Context, volumeID string) ([]*varvev1.Snapshot, error) {
	if volumeID != "" && id.ValidateName(volumeID) != nil {
		return nil, nil
	}
	snapshots, err := d.Cluster.ListAllSnapshots(ctx, volumeID)
	return snapshots, ignoreNotFound(err)
}

func (d *driver) getSnapshot(ctx context.Context, snapshotID string) (*varvev1.Snapshot, error) {
	volumeName, _, _ := parseSnapshotID(snapshotID)
	snapshots, err := d.listSnapshots(ctx, volumeName)
	for _, snapshot := range snapshots {
		if formatSnapshotID(snapshot) == snapshotID {
			return snapshot, nil
		}
	}
	return nil, cmp.Or(err, d.explainMissingVolume(volumeName, newMissingSnapshotError(snapshotID)))
}

func newMissingSnapshotError(snapshotID string) error {
	return status.Errorf(codes.NotFound, "snapshot %.600q does not exist", snapshotID)
}

func formatSnapshot(snapshot *varvev1.Snapshot) *spec.Snapshot {
	formatted := &spec.Snapshot{
		SnapshotId: formatSnapshotID(snapshot), SourceVolumeId: snapshot.Volume,
		SizeBytes: int64(snapshot.SizeBytes), CreationTime: snapshot.Time, ReadyToUse: true,
	}
	if groupNamePattern.MatchString(snapshot.Name) {
		formatted.GroupSnapshotId = snapshot.Name
	}
	return formatted
}
