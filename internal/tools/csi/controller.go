package csi

import (
	"cmp"
	"context"
	"strings"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/coalesce"
	"github.com/varve-storage/varve/internal/base/paging"
)

const pageTokenPrefix = "after:"

// controllerService has no ControllerPublishVolume. NodeStageVolume attaches, so that a
// failover does not wait for the orchestrator's timeout on the detach from a dead node.
type controllerService struct {
	spec.UnimplementedControllerServer
	*driver
	arrivals coalesce.Reader[arrivals]
}

func (s *controllerService) ControllerGetCapabilities(context.Context, *spec.ControllerGetCapabilitiesRequest) (*spec.ControllerGetCapabilitiesResponse, error) {
	response := &spec.ControllerGetCapabilitiesResponse{}
	for _, capability := range []spec.ControllerServiceCapability_RPC_Type{
		spec.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME,
		spec.ControllerServiceCapability_RPC_LIST_VOLUMES,
		spec.ControllerServiceCapability_RPC_CREATE_DELETE_SNAPSHOT,
		spec.ControllerServiceCapability_RPC_LIST_SNAPSHOTS,
		spec.ControllerServiceCapability_RPC_CLONE_VOLUME,
		spec.ControllerServiceCapability_RPC_EXPAND_VOLUME,
		spec.ControllerServiceCapability_RPC_MODIFY_VOLUME,
		spec.ControllerServiceCapability_RPC_SINGLE_NODE_MULTI_WRITER,
	} {
		response.Capabilities = append(response.Capabilities, &spec.ControllerServiceCapability{
			Type: &spec.ControllerServiceCapability_Rpc{Rpc: &spec.ControllerServiceCapability_RPC{Type: capability}},
		})
	}
	return response, nil
}

// DeleteVolume leaves the volume recoverable for its retention, and its snapshots usable.
func (s *controllerService) DeleteVolume(ctx context.Context, request *spec.DeleteVolumeRequest) (*spec.DeleteVolumeResponse, error) {
	if err := requireField("volume_id", request.VolumeId); err != nil {
		return nil, err
	}
	volume, err := s.getVolume(ctx, request.VolumeId)
	if err == nil && volume.AttachedNode != "" {
		err = s.detachDeadWriter(ctx, volume)
		if err == nil {
			volume, err = s.getVolume(ctx, request.VolumeId) // The detach has raised the epoch.
		}
	}
	if err == nil {
		_, err = s.Cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: volume.Name, Precondition: newPrecondition(volume)})
	}
	return &spec.DeleteVolumeResponse{}, ignoreNotFound(err)
}

func (s *controllerService) ControllerExpandVolume(ctx context.Context, request *spec.ControllerExpandVolumeRequest) (*spec.ControllerExpandVolumeResponse, error) {
	if err := cmp.Or(requireField("volume_id", request.VolumeId), requireField("capacity_range", request.CapacityRange),
		s.checkOptionalCapability(request.VolumeCapability)); err != nil {
		return nil, err
	}
	volume, err := s.getVolume(ctx, request.VolumeId)
	if err != nil {
		return nil, err
	}
	capacity := request.CapacityRange
	if capacity.RequiredBytes > 0 && uint64(capacity.RequiredBytes) <= volume.SizeBytes {
		// The specification asks for success, even if the volume is larger than limit_bytes.
		capacity = &spec.CapacityRange{RequiredBytes: capacity.RequiredBytes}
	}
	if volume, err = s.growVolume(ctx, volume, capacity); err != nil {
		return nil, err
	}
	return &spec.ControllerExpandVolumeResponse{CapacityBytes: int64(volume.SizeBytes), NodeExpansionRequired: true}, nil
}

func (s *controllerService) growVolume(ctx context.Context, volume *varvev1.Volume, capacity *spec.CapacityRange) (*varvev1.Volume, error) {
	sizeBytes, err := selectSize(capacity, volume.SizeBytes, volume.SizeBytes)
	if err != nil {
		return nil, err
	}
	return s.Cluster.ResizeVolume(ctx, &varvev1.ResizeVolumeRequest{Name: volume.Name, SizeBytes: sizeBytes})
}

func (s *controllerService) ValidateVolumeCapabilities(
	ctx context.Context, request *spec.ValidateVolumeCapabilitiesRequest,
) (*spec.ValidateVolumeCapabilitiesResponse, error) {
	if err := cmp.Or(requireField("volume_id", request.VolumeId), requireField("volume_capabilities", len(request.VolumeCapabilities))); err != nil {
		return nil, err
	}
	volume, err := s.getVolume(ctx, request.VolumeId)
	if err != nil {
		return nil, err
	}
	for _, capability := range request.VolumeCapabilities {
		filesystem, err := s.parseCapability(capability, codes.FailedPrecondition)
		if minBytes := filesystemProfiles[filesystem].minSizeBytes; volume.SizeBytes < minBytes {
			err = status.Errorf(codes.FailedPrecondition, "%s needs %d bytes, and volume %q has %d", filesystem, minBytes, volume.Name, volume.SizeBytes)
		}
		if status.Code(err) == codes.FailedPrecondition {
			return &spec.ValidateVolumeCapabilitiesResponse{Message: status.Convert(err).Message()}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return &spec.ValidateVolumeCapabilitiesResponse{
		Confirmed: &spec.ValidateVolumeCapabilitiesResponse_Confirmed{VolumeCapabilities: request.VolumeCapabilities},
	}, nil
}

func (s *controllerService) ListVolumes(ctx context.Context, request *spec.ListVolumesRequest) (*spec.ListVolumesResponse, error) {
	volumes, err := s.Cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{})
	if err != nil {
		return nil, err
	}
	page, nextToken, err := selectPage(volumes, (*varvev1.Volume).GetName, request.StartingToken, int(request.MaxEntries))
	response := &spec.ListVolumesResponse{NextToken: nextToken}
	for _, volume := range page {
		response.Entries = append(response.Entries, &spec.ListVolumesResponse_Entry{
			Volume: &spec.Volume{VolumeId: volume.Name, CapacityBytes: int64(volume.SizeBytes)},
		})
	}
	return response, err
}

// selectPage returns at most maxEntries items, or all if that is zero, whose keys follow token.
func selectPage[Item any](items []Item, getKey func(Item) string, token string, maxEntries int) (page []Item, nextToken string, err error) {
	lastKey, isValid := strings.CutPrefix(token, pageTokenPrefix)
	if token != "" && !isValid {
		return nil, "", status.Errorf(codes.Aborted, "starting_token %.300q is not a next_token of this driver", token)
	}
	if maxEntries < 0 {
		return nil, "", status.Errorf(codes.InvalidArgument, "max_entries %d is negative", maxEntries)
	}
	if page, lastKey = paging.SelectPage(items, getKey, lastKey, maxEntries); lastKey == "" {
		return page, "", nil
	}
	return page, pageTokenPrefix + lastKey, nil
}
