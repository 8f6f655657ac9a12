package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/tools/cache"

	"github.com/varve-storage/varve/internal/retry"
)

const (
	claimResource  = "persistentvolumeclaims"
	resyncInterval = 30 * time.Second
)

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
	_, informer := cache.NewInformerWithOptions(cache.InformerOptions{
		ListerWatcher: cache.NewListWatchFromClient(c.core, claimResource, corev1.NamespaceAll, fields.Everything()),
		ObjectType:    &Claim{},
		ResyncPeriod:  resyncInterval,
		Handler: cache.ResourceEventHandlerFuncs{
			AddFunc:    func(claim any) { visit(claim.(*Claim)) },
			UpdateFunc: func(_, claim any) { visit(claim.(*Claim)) },
		},
	})
	informer.RunWithContext(ctx)
}

// GetVolumeHandle returns the CSI volume ID of a claim that is bound to a volume of driverName.
// A user can write any volumeName into a claim, so only the reference back to its UID counts.
func (c *Client) GetVolumeHandle(ctx context.Context, claim *Claim, driverName string) (string, error) {
	var volume corev1.PersistentVolume
	if claim.Spec.VolumeName != "" {
		err := c.core.Get().Resource("persistentvolumes").Name(claim.Spec.VolumeName).Do(ctx).Into(&volume)
		if err != nil && !apierrors.IsNotFound(err) {
			return "", err
		}
	}
	reference, source := volume.Spec.ClaimRef, volume.Spec.CSI
	if reference == nil || reference.UID != claim.UID || source == nil || source.Driver != driverName {
		return "", fmt.Errorf("claim %s/%s is not bound to a volume of driver %s", claim.Namespace, claim.Name, driverName)
	}
	return source.VolumeHandle, nil
}

// AnnotateIfUnchanged applies patch only if the claim still has the resource version of the argument.
func (c *Client) AnnotateIfUnchanged(ctx context.Context, claim *Claim, patch AnnotationPatch) (isApplied bool, err error) {
	err = c.patchMetadata(ctx, claim, map[string]any{"resourceVersion": claim.ResourceVersion, "annotations": patch})
	if apierrors.IsConflict(err) {
		return false, nil
	}
	return err == nil, err
}

// AnnotateClaim applies patch unless the claim was deleted or replaced. It waits out an outage of the API server.
func (c *Client) AnnotateClaim(ctx context.Context, claim *Claim, patch AnnotationPatch) error {
	return retry.UntilSuccess(ctx, func() error {
		err := c.patchMetadata(ctx, claim, map[string]any{"uid": claim.UID, "annotations": patch})
		if apierrors.IsNotFound(err) || apierrors.IsConflict(err) || apierrors.IsInvalid(err) || apierrors.IsForbidden(err) {
			return retry.Permanent(err)
		}
		return err
	})
}

func (c *Client) patchMetadata(ctx context.Context, claim *Claim, metadata map[string]any) error {
	body, err := json.Marshal(map[string]any{"metadata": metadata})
	if err != nil {
		return err
	}
	return c.core.Patch(types.MergePatchType).Namespace(claim.Namespace).Resource(claimResource).Name(claim.Name).Body(body).Do(ctx).Error()
}
