package csi

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/labels"
)

// adoptVolume binds a claim to the volume that is labeled with its namespace and name,
// unless another claim in this cluster has created or adopted that volume.
func (s *controllerService) adoptVolume(ctx context.Context, request provisionRequest) (*varvev1.Volume, error) {
	selector := labels.Format(map[string]string{namespaceLabel: request.namespace, claimLabel: request.claim})
	candidates, err := s.Cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: selector})
	if err != nil {
		return nil, err
	}
	candidates = slices.DeleteFunc(candidates, func(volume *varvev1.Volume) bool {
		return volume.Labels[clusterLabel] == s.ClusterName && volume.Labels[requestLabel] != request.name
	})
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
	// The history passes only from a claim of the same namespace that was bound until the volume moved here.
	previous := volume.Labels[tenantLabel]
	if previous == request.tenant || strings.HasPrefix(previous, request.namespace+"/") && volume.Labels[clusterLabel] != "" {
		request.labels[tenantSinceLabel] = volume.Labels[tenantSinceLabel]
	} else if request.labels[tenantSinceLabel], err = s.readTenantSince(ctx); err != nil {
		return nil, err
	}
	return s.Cluster.UpdateLabels(ctx, &varvev1.UpdateLabelsRequest{Name: volume.Name, Set: request.labels})
}
