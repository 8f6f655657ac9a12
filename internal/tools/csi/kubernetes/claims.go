package kubernetes

import (
	"context"
	"encoding/json"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/rest"

	"github.com/varve-storage/varve/internal/base/retry"
)

const claimResource = "persistentvolumeclaims"

// Claim is a PersistentVolumeClaim.
type Claim = corev1.PersistentVolumeClaim

// AnnotationPatch holds the annotations to set. A nil value removes one.
type AnnotationPatch map[string]*string

// GetClaim reads a claim from the API server.
func (c *Client) GetClaim(ctx context.Context, namespace, name string) (*Claim, error) {
	claim := &Claim{}
	return claim, c.core.Get().Namespace(namespace).Resource(claimResource).Name(name).Do(ctx).Into(claim)
}

// WatchClaims calls visit for every claim: at the start, after each change and
// periodically, until ctx ends. visit must not modify the claim.
func (c *Client) WatchClaims(ctx context.Context, visit func(*Claim)) {
	watchResource(ctx, c, claimResource, Scope{}, &Claim{}, visit, func(string) {})
}

// AnnotateIfUnchanged applies patch only if the claim still has the resource version of the argument.
func (c *Client) AnnotateIfUnchanged(ctx context.Context, claim *Claim, patch AnnotationPatch) (isApplied bool, err error) {
	err = c.patchMetadata(ctx, claim, map[string]any{"resourceVersion": claim.ResourceVersion, "annotations": patch})
	if apierrors.IsConflict(err) {
		return false, nil
	}
	return err == nil, err
}

// AnnotateClaim applies the patch, if any, that getPatch returns for the present state of claim,
// unless the claim was deleted or replaced. It waits out an outage of the API server.
func (c *Client) AnnotateClaim(ctx context.Context, claim *Claim, getPatch func(current *Claim) AnnotationPatch) error {
	return retry.UntilSuccess(ctx, func() error {
		current, err := c.GetClaim(ctx, claim.Namespace, claim.Name)
		if patch := getPatch(current); err == nil && current.UID == claim.UID && patch != nil {
			err = c.patchMetadata(ctx, claim, map[string]any{"resourceVersion": current.ResourceVersion, "annotations": patch})
		}
		if apierrors.IsNotFound(err) || apierrors.IsInvalid(err) || apierrors.IsForbidden(err) {
			return retry.Permanent(err)
		}
		return err
	})
}

func (c *Client) patchMetadata(ctx context.Context, claim *Claim, metadata map[string]any) error {
	request := c.core.Patch(types.MergePatchType).Namespace(claim.Namespace).Resource(claimResource).Name(claim.Name)
	return sendPatch(ctx, request, map[string]any{"metadata": metadata})
}

func sendPatch(ctx context.Context, request *rest.Request, patch map[string]any) error {
	body, err := json.Marshal(patch)
	if err != nil {
		return err
	}
	return request.Body(body).Do(ctx).Error()
}
