package csi

import (
	"cmp"
	"context"
	"fmt"
	"maps"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/labels"
)

// maxNameReuseCount limits the deleted but recoverable volumes of one CSI name.
const maxNameReuseCount = 1000

// provisionRequest is a validated CreateVolumeRequest.
type provisionRequest struct {
	volumeParameters
	claimOptions
	name     string
	capacity *spec.CapacityRange
	// minSizeBytes is the smallest size that every requested file system supports.
	minSizeBytes uint64
	source       *spec.VolumeContentSource
	labels       map[string]string
}

func (s *controllerService) CreateVolume(ctx context.Context, request *spec.CreateVolumeRequest) (*spec.CreateVolumeResponse, error) {
	parsed, err := s.parseCreateRequest(ctx, request)
	if err != nil {
		return nil, err
	}
	unlock, err := s.lockKey(parsed.name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	provision := s.provisionVolume
	if parsed.adoptsVolume {
		provision = s.adoptVolume
	}
	volume, err := provision(ctx, parsed)
	if err != nil {
		return nil, err
	}
	return &spec.CreateVolumeResponse{
		Volume: &spec.Volume{VolumeId: volume.Name, CapacityBytes: int64(volume.SizeBytes), ContentSource: parsed.source},
	}, nil
}

func (s *controllerService) parseCreateRequest(ctx context.Context, request *spec.CreateVolumeRequest) (parsed provisionRequest, err error) {
	if err := cmp.Or(requireField("name", request.Name), requireField("volume_capabilities", len(request.VolumeCapabilities))); err != nil {
		return parsed, err
	}
	parsed = provisionRequest{name: encodeName(request.Name), capacity: request.CapacityRange, source: request.VolumeContentSource}
	for _, capability := range request.VolumeCapabilities {
		filesystem, err := s.parseCapability(capability, codes.InvalidArgument)
		if err != nil {
			return parsed, err
		}
		parsed.minSizeBytes = max(parsed.minSizeBytes, filesystemProfiles[filesystem].minSizeBytes)
	}
	sourceID := cmp.Or(parsed.source.GetSnapshot().GetSnapshotId(), parsed.source.GetVolume().GetVolumeId())
	if parsed.source != nil && sourceID == "" {
		return parsed, status.Error(codes.InvalidArgument, "volume_content_source has neither a snapshot_id nor a volume_id")
	}
	if parsed.volumeParameters, err = parseVolumeParameters(request.Parameters); err != nil {
		return parsed, err
	}
	parsed.labels = map[string]string{
		namespaceLabel: parsed.namespace, claimLabel: parsed.claim,
		requestLabel: parsed.name, clusterLabel: s.ClusterName, sourceLabel: sourceID,
	}
	maps.DeleteFunc(parsed.labels, func(_, value string) bool { return value == "" })
	parsed.claimOptions, err = s.readClaimOptions(ctx, parsed.volumeParameters, parsed.source)
	return parsed, err
}

// provisionVolume returns the volume of an earlier call with the same name, or a new one.
// A deleted volume keeps its name while it is recoverable, so its successor gets a suffix.
func (s *controllerService) provisionVolume(ctx context.Context, request provisionRequest) (*varvev1.Volume, error) {
	name := request.name
	for suffix := 1; suffix <= maxNameReuseCount; suffix++ {
		existing, err := s.Cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: name})
		switch {
		case status.Code(err) == codes.NotFound && request.source != nil:
			return s.createClone(ctx, name, request)
		case status.Code(err) == codes.NotFound:
			return s.createEmptyVolume(ctx, name, request)
		case err != nil:
			return nil, err
		case existing.DeletedTime == nil:
			return existing, checkCompatible(existing, request)
		}
		name = fmt.Sprintf("%s.%d", request.name, suffix)
	}
	return nil, status.Errorf(codes.ResourceExhausted, "%d deleted volumes have the name %q; purge them", maxNameReuseCount, request.name)
}

func checkCompatible(existing *varvev1.Volume, request provisionRequest) error {
	isCompatible := isInRange(existing.SizeBytes, request.capacity) &&
		(request.retention == nil || request.retention.AsDuration() == existing.Retention.AsDuration())
	for _, key := range []string{requestLabel, sourceLabel, namespaceLabel, claimLabel} {
		isCompatible = isCompatible && existing.Labels[key] == request.labels[key]
	}
	if !isCompatible {
		return status.Errorf(codes.AlreadyExists, "volume %q exists with size %d, retention %s and labels %q",
			existing.Name, existing.SizeBytes, existing.Retention.AsDuration(), labels.Format(existing.Labels))
	}
	return nil
}

func (s *controllerService) createEmptyVolume(ctx context.Context, name string, request provisionRequest) (*varvev1.Volume, error) {
	sizeBytes, err := selectSize(request.capacity, request.minSizeBytes, defaultSizeBytes)
	if err != nil {
		return nil, err
	}
	return s.Cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{
		Name: name, SizeBytes: sizeBytes, Retention: request.retention, Labels: request.labels,
	})
}

func (s *controllerService) createClone(ctx context.Context, name string, request provisionRequest) (*varvev1.Volume, error) {
	clone, err := s.resolveSource(ctx, request)
	if err != nil {
		return nil, err
	}
	clone.Name, clone.Retention, clone.Labels = name, request.retention, request.labels
	if clone.SizeBytes, err = selectSize(request.capacity, clone.SizeBytes, clone.SizeBytes); err != nil {
		return nil, err
	}
	return s.Cluster.CloneVolume(ctx, clone)
}

// resolveSource returns a request that has the name, instant and size of the source.
func (s *controllerService) resolveSource(ctx context.Context, request provisionRequest) (*varvev1.CloneVolumeRequest, error) {
	if source := request.source.GetVolume(); source != nil {
		volume, err := s.getVolume(ctx, source.VolumeId)
		return &varvev1.CloneVolumeRequest{Source: volume.GetName(), At: request.sourceTime, SizeBytes: volume.GetSizeBytes()}, err
	}
	snapshot, err := s.getSnapshot(ctx, request.source.GetSnapshot().GetSnapshotId())
	at := &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: snapshot.GetName()}}
	return &varvev1.CloneVolumeRequest{Source: snapshot.GetVolume(), At: at, SizeBytes: snapshot.GetSizeBytes()}, err
}
