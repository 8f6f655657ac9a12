package migration

import (
	"context"
	"fmt"

	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/volumes/migration/registry"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

// assignKubernetesClaims sets the Claim of each new move, and refuses a request.Namespace that an existing move does not have.
func assignKubernetesClaims(request PrepareRequest, candidates []candidate) error {
	if err := claimlabels.ValidateNamespace(request.Namespace); err != nil && request.Namespace != "" {
		return fmt.Errorf("%w: %w", volume.ErrInvalidArgument, err)
	}
	for index := range candidates {
		move := &candidates[index].move
		isNew := move.State == ""
		if isNew {
			move.Claim = claimlabels.GetReference(candidates[index].volume.Labels, request.Peer)
		}
		switch first := candidates[0].move; {
		case request.Namespace == "":
		case move.Claim.Name == "":
			return fmt.Errorf("%w: volume %q has no label %q, so no claim in namespace %q can adopt it",
				volume.ErrInvalidArgument, move.Name, claimlabels.NameLabel, request.Namespace)
		case move.Claim.Namespace != first.Claim.Namespace:
			return fmt.Errorf("%w: volumes %q and %q belong to the namespaces %q and %q; move each namespace with its own command",
				volume.ErrInvalidArgument, first.Name, move.Name, first.Claim.Namespace, move.Claim.Namespace)
		case isNew:
			move.Claim.GrantedNamespace = request.Namespace
		case move.Claim.GrantedNamespace != request.Namespace:
			return fmt.Errorf("%w: the move of volume %q was not started for namespace %q; abort it, or after its cut-over run `%s`",
				ErrWrongState, move.Name, request.Namespace, claimlabels.FormatGrantCommand(move.Name, request.Peer, request.Namespace))
		}
	}
	return nil
}

// recheckKubernetesClaims finds a claim that was bound before its destination had recorded the move. Each request lists all volumes there, so the moves share it.
func (s *Commands) recheckKubernetesClaims(ctx context.Context, moves []registry.Move) error {
	claimsByPeer := map[string][]claimlabels.Reference{}
	for _, move := range moves {
		if move.State == registry.Warming && move.Claim.GrantedNamespace != "" {
			claimsByPeer[move.Peer] = append(claimsByPeer[move.Peer], move.Claim)
		}
	}
	for peer, claims := range claimsByPeer {
		if err := s.admission.checkDestination(ctx, peer, checkRequest{Claims: claims}); err != nil {
			return err
		}
	}
	return nil
}

// checkKubernetesClaims refuses the granted references whose claim is bound here. It would keep its volume, and not adopt the moved one.
func (s *admission) checkKubernetesClaims(ctx context.Context, references []claimlabels.Reference) error {
	isGranted := map[string]bool{}
	for _, reference := range references {
		if reference.GrantedNamespace != "" && reference.Name != "" {
			isGranted[reference.String()] = true
		}
	}
	if len(isGranted) == 0 {
		return nil
	}
	records, err := s.Catalog.ListVolumes(ctx)
	for _, record := range records {
		isBound := record.DeletedAt == 0 && record.Labels[claimlabels.ClusterLabel] == s.Cluster && record.Labels[claimlabels.TenantLabel] != claimlabels.NoTenant
		if name := claimlabels.GetReference(record.Labels, s.Cluster).String(); isBound && isGranted[name] {
			return fmt.Errorf("%w: claim %s already has volume %q in cluster %q; delete that claim, or remove the volume's label %q",
				ErrRefused, name, record.Name, s.Cluster, claimlabels.NameLabel)
		}
	}
	return err
}
