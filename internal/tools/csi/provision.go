package csi

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/labels"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// provisionRequest is a validated CreateVolumeRequest.
type provisionRequest struct {
	volumeParameters
	claimOptions
	name string
	// claimUID is the UID with which the provisioner ends the name. It is empty for any other name.
	claimUID string
	capacity *spec.CapacityRange
	// minSizeBytes is the smallest size that every requested file system supports.
	minSizeBytes uint64
	source       *spec.VolumeContentSource
	labels       map[string]string
	limits       writeLimits
}

func (s *controllerService) CreateVolume(ctx context.Context, request *spec.CreateVolumeRequest) (*spec.CreateVolumeResponse, error) {
	parsed, err := s.parseCreateRequest(request)
	if err != nil {
		return nil, err
	}
	unlock, err := s.lockKey(parsed.name)
	if err != nil {
		return nil, err
	}
	defer unlock()
	volume, err := s.provisionVolume(ctx, parsed)
	if err == nil {
		err = s.setInitialLimits(ctx, volume, parsed.limits)
	}
	if err == nil && parsed.standbyCluster != "" && !volume.HasMoved { // A volume that has arrived may need its blocks for days.
		err = s.createStandby(ctx, volume.Name, parsed.standbyCluster)
	}
	if err != nil {
		return nil, err
	}
	return &spec.CreateVolumeResponse{
		Volume: &spec.Volume{VolumeId: volume.Name, CapacityBytes: int64(volume.SizeBytes), ContentSource: parsed.source},
	}, nil
}

// createStandby fails with a code that is not final, because the volume exists and the provisioner must not forget it.
func (s *controllerService) createStandby(ctx context.Context, name, cluster string) error {
	if _, err := s.Cluster.CreateStandby(ctx, &varvev1.CreateStandbyRequest{Name: name, StandbyCluster: cluster}); err != nil {
		return status.Errorf(codes.Unavailable, "create the standby of volume %q in cluster %q: %s", name, cluster, status.Convert(err).Message())
	}
	return nil
}

func (s *controllerService) parseCreateRequest(request *spec.CreateVolumeRequest) (parsed provisionRequest, err error) {
	if err := cmp.Or(requireField("name", request.Name), requireField("volume_capabilities", len(request.VolumeCapabilities))); err != nil {
		return parsed, err
	}
	parsed = provisionRequest{name: encodeName(request.Name), capacity: request.CapacityRange, source: request.VolumeContentSource}
	parsed.claimUID = uidSuffixPattern.FindString(request.Name)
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
	if err := cmp.Or(parsed.limits.applyParameters(request.Parameters), parsed.limits.applyMutableParameters(request.MutableParameters)); err != nil {
		return parsed, err
	}
	parsed.labels = map[string]string{
		namespaceLabel: parsed.namespace, claimLabel: parsed.claim,
		requestLabel: parsed.name, clusterLabel: s.ClusterName, sourceLabel: sourceID,
	}
	maps.DeleteFunc(parsed.labels, func(_, value string) bool { return value == "" })
	return parsed, nil
}

// provisionVolume returns the volume of an earlier call with the same name, or a new one. Only the
// latter needs the claim: the provisioner also repeats a call to find the volume of a deleted claim.
func (s *controllerService) provisionVolume(ctx context.Context, request provisionRequest) (*varvev1.Volume, error) {
	isAdopted := false
	volume, err := getOrCreate(request.name, func() ([]*varvev1.Volume, error) {
		volumes, err := s.Cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{NamePrefix: request.name, IncludeDeleted: true})
		slices.SortFunc(volumes, func(a, b *varvev1.Volume) int { return a.CreatedTime.AsTime().Compare(b.CreatedTime.AsTime()) })
		return volumes, err
	}, func(name string) (_ *varvev1.Volume, err error) {
		if request.claimOptions, err = s.readClaimOptions(ctx, request.volumeParameters, request.claimUID, request.source); err != nil {
			return nil, err
		}
		if request.tenant != "" {
			request.labels[tenantLabel], request.labels[tenantSinceLabel] = request.tenant, wholeHistory
		}
		switch moved, err := s.findVolumeToAdopt(ctx, request); {
		case err != nil:
			return nil, err
		case moved != nil:
			isAdopted = true
			return s.adoptVolume(ctx, request, moved)
		case request.source != nil:
			return s.createClone(ctx, name, request)
		default:
			return s.createEmptyVolume(ctx, name, request)
		}
	})
	if err != nil || isAdopted {
		return volume, err
	}
	return volume, checkCompatible(volume, request)
}

func checkCompatible(existing *varvev1.Volume, request provisionRequest) error {
	isCompatible := isInRange(existing.SizeBytes, request.capacity) && (request.source != nil || existing.SizeBytes >= request.minSizeBytes) &&
		(request.retention == nil || request.retention.AsDuration() == existing.Retention.AsDuration())
	// A copy keeps the sector size of its source.
	sectorSize := block.SectorSize(existing.SectorSize)
	isCompatible = isCompatible && (request.sectorSize == 0 || request.source != nil || request.sectorSize == sectorSize)
	for _, key := range []string{requestLabel, sourceLabel, namespaceLabel, claimLabel} {
		isCompatible = isCompatible && existing.Labels[key] == request.labels[key]
	}
	if !isCompatible {
		return status.Errorf(codes.AlreadyExists, "volume %q exists with size %d, sector size %d, retention %s and labels %q",
			existing.Name, existing.SizeBytes, sectorSize, existing.Retention.AsDuration(), labels.Format(existing.Labels))
	}
	return nil
}

func (s *controllerService) createEmptyVolume(ctx context.Context, name string, request provisionRequest) (*varvev1.Volume, error) {
	sizeBytes, err := selectSize(request.capacity, request.minSizeBytes, defaultSizeBytes)
	if err != nil {
		return nil, err
	}
	return s.Cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{
		Name: name, SizeBytes: sizeBytes, SectorSize: uint32(request.sectorSize), Retention: request.retention, Labels: request.labels, Exclusive: true,
	})
}

func (s *controllerService) createClone(ctx context.Context, name string, request provisionRequest) (*varvev1.Volume, error) {
	clone, err := s.resolveSource(ctx, request)
	if err != nil {
		return nil, err
	}
	clone.Name, clone.Retention, clone.Labels, clone.Exclusive = name, cmp.Or(request.retention, durationpb.New(volume.DefaultRetention)), request.labels, true
	if clone.SizeBytes, err = selectSize(request.capacity, clone.SizeBytes, clone.SizeBytes); err != nil {
		return nil, err
	}
	return s.Cluster.CloneVolume(ctx, clone)
}

// resolveSource returns a request that has the name, instant and size of the source.
func (s *controllerService) resolveSource(ctx context.Context, request provisionRequest) (*varvev1.CloneVolumeRequest, error) {
	if source := request.source.GetVolume(); source != nil {
		volume, err := s.getVolume(ctx, source.VolumeId)
		if err == nil && request.sourceTime != nil {
			err = s.authorizeSourceTime(ctx, volume, request)
		}
		return &varvev1.CloneVolumeRequest{Source: volume.GetName(), At: request.sourceTime, SizeBytes: volume.GetSizeBytes()}, err
	}
	snapshot, err := s.getSnapshot(ctx, request.source.GetSnapshot().GetSnapshotId())
	at := &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: snapshot.GetName()}}
	return &varvev1.CloneVolumeRequest{Source: snapshot.GetVolume(), At: at, SizeBytes: snapshot.GetSizeBytes()}, err
}

// authorizeSourceTime accepts an instant to which the claim of source could itself roll back.
func (s *controllerService) authorizeSourceTime(ctx context.Context, source *varvev1.Volume, request provisionRequest) error {
	namespace, name := cmp.Or(request.sourceNamespace, request.namespace), cmp.Or(request.sourceClaim, source.Labels[claimLabel])
	claim, err := s.Kubernetes.GetClaim(ctx, namespace, name)
	if err != nil {
		return fmt.Errorf("read the source claim %s/%s: %w", namespace, name, err)
	}
	return s.authorizeInstant(ctx, source, kubernetes.GetClaimID(claim), request.sourceTime)
}
