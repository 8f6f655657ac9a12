package csi

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/labels"
)

// adoptVolume binds a claim to the volume that is labeled with its namespace and name,
// unless another claim in this cluster has created or adopted that volume since it arrived, or still has it.
func (s *controllerService) adoptVolume(ctx context.Context, request provisionRequest) (*varvev1.Volume, error) {
	selector := labels.Format(map[string]string{namespaceLabel: request.namespace, claimLabel: request.claim})
	candidates, err := s.Cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: selector})
	if err != nil {
		return nil, err
	}
	if candidates, err = s.omitClaimedVolumes(ctx, candidates, request.name); err != nil {
		return nil, err
	}
	if len(candidates) == 0 {
		return nil, status.Errorf(codes.NotFound, "cluster %q has no unadopted volume with the labels %s; run `varve volume move` in the source cluster",
			s.ClusterName, selector)
	}
	if len(candidates) > 1 {
		return nil, status.Errorf(codes.FailedPrecondition, "volumes %q and %q both have the labels %s; remove the labels from one",
			candidates[0].Name, candidates[1].Name, selector)
	}
	volume, err := s.growVolume(ctx, candidates[0], request.capacity)
	if err != nil {
		return nil, err
	}
	request.labels[adoptedIDLabel] = volume.Id
	// The history passes only from a claim of the same namespace that was bound until the volume moved here.
	if volume.Labels[tenantLabel] == request.tenant || wasBoundInNamespace(volume, request.namespace) {
		request.labels[tenantSinceLabel] = volume.Labels[tenantSinceLabel]
	} else if request.labels[tenantSinceLabel], err = s.readTenantSince(ctx); err != nil {
		return nil, err
	}
	return s.Cluster.UpdateLabels(ctx, &varvev1.UpdateLabelsRequest{Name: volume.Name, Set: request.labels})
}

// omitClaimedVolumes removes the volumes that belong to another request than requestName in this cluster.
func (s *controllerService) omitClaimedVolumes(ctx context.Context, volumes []*varvev1.Volume, requestName string) ([]*varvev1.Volume, error) {
	wasClaimedHere := func(volume *varvev1.Volume) bool {
		return volume.Labels[clusterLabel] == s.ClusterName && volume.Labels[requestLabel] != requestName
	}
	volumes = slices.DeleteFunc(volumes, func(volume *varvev1.Volume) bool {
		hasReturned := volume.HasMoved && volume.Labels[adoptedIDLabel] != volume.Id
		return wasClaimedHere(volume) && !hasReturned
	})
	if !slices.ContainsFunc(volumes, wasClaimedHere) {
		return volumes, nil
	}
	isUsed, err := s.Kubernetes.ListUsedHandles(ctx, DriverName)
	return slices.DeleteFunc(volumes, func(volume *varvev1.Volume) bool { return wasClaimedHere(volume) && isUsed[volume.Name] }), err
}
