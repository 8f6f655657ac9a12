package csi

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/claimlabels"
)

// arrivals are the volumes that claims may have to adopt, by NAMESPACE/NAME of the claim.
type arrivals struct {
	// moves have not been imported yet.
	moves   map[string]*varvev1.Move
	volumes map[string][]*varvev1.Volume
}

// listArrivals reads all volumes, so concurrent calls share it through s.arrivals.
func (s *controllerService) listArrivals(ctx context.Context) (arrivals, error) {
	result := arrivals{moves: map[string]*varvev1.Move{}, volumes: map[string][]*varvev1.Volume{}}
	// In this order, one of the listings has a volume that is imported between them.
	moves, err := s.Cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{OmitProgress: true})
	if err != nil {
		return arrivals{}, err
	}
	volumes, err := s.Cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: claimLabel})
	if err != nil {
		return arrivals{}, err
	}
	for _, move := range moves {
		if move.Direction == "incoming" && move.State == "warming" {
			result.moves[move.Claim] = move
		}
	}
	for _, volume := range volumes {
		reference := claimlabels.GetReference(volume.Labels, s.ClusterName)
		if volume.HasMoved || reference.GrantedNamespace != "" || volume.Labels[clusterLabel] != s.ClusterName || volume.Labels[adoptedIDLabel] != "" {
			result.volumes[reference.String()] = append(result.volumes[reference.String()], volume)
		}
	}
	return result, nil
}

// findVolumeToAdopt returns nil if the claim of request gets a new volume. It fails while the claim must wait.
func (s *controllerService) findVolumeToAdopt(ctx context.Context, request provisionRequest) (*varvev1.Volume, error) {
	if request.claimObject == nil || request.adoption == adoptNever {
		return nil, nil
	}
	arrived, err := s.arrivals.Read(ctx, s.listArrivals)
	if err != nil {
		return nil, err
	}
	claimName := request.namespace + "/" + request.claim
	if move := arrived.moves[claimName]; move != nil {
		return nil, s.waitForMove(ctx, request, move)
	}
	candidates, err := s.selectCandidates(ctx, request, arrived.volumes[claimName])
	if err != nil {
		return nil, err
	}
	// A selector also moves the retained volumes of earlier claims with this name.
	if bound := slices.DeleteFunc(slices.Clone(candidates), isReleased); len(bound) > 0 {
		candidates = bound
	}
	switch {
	case len(candidates) > 1:
		return nil, status.Errorf(codes.FailedPrecondition, "volumes %q and %q are both labeled for claim %s; remove the label %q from one",
			candidates[0].Name, candidates[1].Name, claimName, claimLabel)
	case len(candidates) == 1:
		return candidates[0], s.checkAdoption(request, candidates[0])
	case request.adoption == adoptAlways:
		return nil, newPendingError("cluster %q has no unadopted volume for claim %s; run `varve volume move VOLUME --to %s --to-namespace %s` in the source cluster",
			s.ClusterName, claimName, s.ClusterName, request.namespace)
	}
	return nil, nil
}

// waitForMove always fails. It annotates a claim that move names, so that the claim also waits if move is aborted.
func (s *controllerService) waitForMove(ctx context.Context, request provisionRequest, move *varvev1.Move) error {
	if move.DestinationNamespace != "" && request.adoption == adoptIfMoved && request.source == nil {
		if _, err := s.Kubernetes.AnnotateIfUnchanged(ctx, request.claimObject, map[string]*string{adoptAnnotation: new("true")}); err != nil {
			return err
		}
	}
	return newPendingError("volume %q of this claim is on its way from cluster %q", move.Volume, move.Peer)
}

// selectCandidates omits the volumes that another claim in this cluster has taken since they arrived.
// It fails if one of the others belongs to a PersistentVolume, whose deletion would delete it.
func (s *controllerService) selectCandidates(ctx context.Context, request provisionRequest, volumes []*varvev1.Volume) (candidates []*varvev1.Volume, _ error) {
	listUsedHandles := sync.OnceValues(func() (map[string]bool, error) { return s.Kubernetes.ListUsedHandles(ctx, DriverName) })
	for _, volume := range volumes {
		if volume.Labels[requestLabel] == request.name && volume.Labels[clusterLabel] == s.ClusterName {
			return []*varvev1.Volume{volume}, nil
		}
		isUsed, err := listUsedHandles()
		if err != nil {
			return nil, err
		}
		isGranted := claimlabels.GetReference(volume.Labels, s.ClusterName).GrantedNamespace != ""
		isTaken := !isGranted && volume.Labels[clusterLabel] == s.ClusterName && (!volume.HasMoved || volume.Labels[adoptedIDLabel] == volume.Id)
		switch {
		case isTaken && volume.HasMoved && !isUsed[volume.Name] && !isReleased(volume):
			return nil, newPendingError("an earlier claim of this name has adopted volume %q, but has no PersistentVolume; a storage operator can pass it on with `%s`",
				volume.Name, claimlabels.FormatGrantCommand(volume.Name, s.ClusterName, request.namespace))
		case isTaken, !volume.HasMoved && !isGranted && request.adoption != adoptAlways:
		case isUsed[volume.Name]:
			return nil, newPendingError("volume %q of this claim still belongs to a PersistentVolume; release that one with the policy Retain", volume.Name)
		default:
			candidates = append(candidates, volume)
		}
	}
	return candidates, nil
}

// checkAdoption fails if volume may have another owner, or if the claim may be meant to get other content.
func (s *controllerService) checkAdoption(request provisionRequest, volume *varvev1.Volume) error {
	const choiceFormat = "volume %q has arrived for this claim, but %s; to adopt it, annotate the claim with " + adoptAnnotation + "=true"
	switch {
	case claimlabels.NeedsGrant(volume.Labels, s.ClusterName):
		return newPendingError("volume %q has arrived for a claim of this name, but its move names no namespace; if this namespace owns it, a storage operator can run `%s`",
			volume.Name, claimlabels.FormatGrantCommand(volume.Name, s.ClusterName, request.namespace))
	case request.adoption == adoptAlways:
	case request.source != nil:
		return newPendingError(choiceFormat, volume.Name, "the claim has a dataSource")
	case isReleased(volume):
		return newPendingError(choiceFormat, volume.Name, "its last claim was deleted")
	}
	return nil
}

func isReleased(volume *varvev1.Volume) bool { return volume.Labels[tenantLabel] == noTenant }

// newPendingError returns an error that the provisioner reports as an event of the claim, and retries.
func newPendingError(format string, arguments ...any) error {
	return status.Errorf(codes.NotFound, "%s. To get a new volume instead, annotate the claim with %s=false", fmt.Sprintf(format, arguments...), adoptAnnotation)
}

// adoptVolume gives volume the labels of the claim, which uses up its grant.
func (s *controllerService) adoptVolume(ctx context.Context, request provisionRequest, volume *varvev1.Volume) (*varvev1.Volume, error) {
	volume, err := s.growVolume(ctx, volume, request.capacity)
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
	if err := s.adoptSnapshots(ctx, volume, request.namespace, request.labels[tenantSinceLabel]); err != nil {
		return nil, err
	}
	return s.Cluster.UpdateLabels(ctx, &varvev1.UpdateLabelsRequest{Name: volume.Name, Set: request.labels, Remove: []string{claimlabels.GrantLabel}})
}
