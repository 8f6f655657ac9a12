package kubernetes

import (
	"context"
	"fmt"
	"slices"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/types"
)

const volumeResource = "persistentvolumes"

// ClaimID identifies a claim. A recreated claim has another UID, also in a recreated namespace.
type ClaimID struct {
	Namespace, Name string
	UID             types.UID
}

// GetClaimID returns the identity of claim.
func GetClaimID(claim *Claim) ClaimID {
	return ClaimID{Namespace: claim.Namespace, Name: claim.Name, UID: claim.UID}
}

// Binding is the claimRef of a PersistentVolume.
type Binding struct {
	VolumeHandle string
	Claim        ClaimID
	// IsReleased means that Claim was deleted.
	IsReleased bool
}

func parseBinding(volume *corev1.PersistentVolume, driverName string) (binding Binding, exists bool) {
	reference, source := volume.Spec.ClaimRef, volume.Spec.CSI
	if reference == nil || reference.UID == "" || source == nil || source.Driver != driverName {
		return Binding{}, false
	}
	return Binding{
		VolumeHandle: source.VolumeHandle, Claim: ClaimID{Namespace: reference.Namespace, Name: reference.Name, UID: reference.UID},
		IsReleased: volume.Status.Phase == corev1.VolumeReleased || volume.Status.Phase == corev1.VolumeFailed,
	}, true
}

// GetBinding returns the binding of a claim to a volume of driverName.
// A user can write any volumeName into a claim, so only the reference back to its UID counts.
func (c *Client) GetBinding(ctx context.Context, claim *Claim, driverName string) (Binding, error) {
	var volume corev1.PersistentVolume
	if claim.Spec.VolumeName != "" {
		err := c.core.Get().Resource(volumeResource).Name(claim.Spec.VolumeName).Do(ctx).Into(&volume)
		if err != nil && !apierrors.IsNotFound(err) {
			return Binding{}, err
		}
	}
	binding, exists := parseBinding(&volume, driverName)
	if !exists || binding.Claim.UID != claim.UID {
		return Binding{}, fmt.Errorf("claim %s/%s is not bound to a volume of driver %s", claim.Namespace, claim.Name, driverName)
	}
	return binding, nil
}

// ListPersistentVolumes returns those of driverName.
func (c *Client) ListPersistentVolumes(ctx context.Context, driverName string) ([]corev1.PersistentVolume, error) {
	var volumes corev1.PersistentVolumeList
	err := c.core.Get().Resource(volumeResource).Do(ctx).Into(&volumes)
	return slices.DeleteFunc(volumes.Items, func(volume corev1.PersistentVolume) bool {
		return volume.Spec.CSI == nil || volume.Spec.CSI.Driver != driverName
	}), err
}

// ListUsedHandles returns the handles in the PersistentVolumes of driverName, apart from
// the released and retained ones. Kubernetes neither mounts nor deletes the volumes of those.
func (c *Client) ListUsedHandles(ctx context.Context, driverName string) (map[string]bool, error) {
	volumes, err := c.ListPersistentVolumes(ctx, driverName)
	isUsed := map[string]bool{}
	for _, volume := range volumes {
		if volume.Status.Phase != corev1.VolumeReleased || volume.Spec.PersistentVolumeReclaimPolicy != corev1.PersistentVolumeReclaimRetain {
			isUsed[volume.Spec.CSI.VolumeHandle] = true
		}
	}
	return isUsed, err
}

// AnnotateVolumeAndClaim applies patch to the claim of volume, if it has one, and then to volume.
func (c *Client) AnnotateVolumeAndClaim(ctx context.Context, volume corev1.PersistentVolume, patch AnnotationPatch) error {
	if reference := volume.Spec.ClaimRef; reference != nil && reference.UID != "" {
		claim := &Claim{}
		claim.Namespace, claim.Name, claim.UID = reference.Namespace, reference.Name, reference.UID
		if err := c.AnnotateClaim(ctx, claim, func(*Claim) AnnotationPatch { return patch }); err != nil && !apierrors.IsNotFound(err) {
			return err
		}
	}
	request := c.core.Patch(types.MergePatchType).Resource(volumeResource).Name(volume.Name)
	return sendPatch(ctx, request, map[string]any{"metadata": map[string]any{"annotations": patch}})
}

// WatchBindings calls visit for every binding of driverName: at the start, after each change, and
// periodically while visit fails or needsVisit accepts it. The calls are sequential. It returns when ctx ends.
func (c *Client) WatchBindings(ctx context.Context, driverName string, needsVisit func(Binding) bool, visit func(Binding) error) {
	visited := map[string]Binding{}
	watchResource(ctx, c, volumeResource, Scope{}, &corev1.PersistentVolume{}, func(volume *corev1.PersistentVolume) {
		binding, exists := parseBinding(volume, driverName)
		if !exists || binding == visited[volume.Name] && !needsVisit(binding) {
			return
		}
		err := visit(binding)
		if err == nil {
			visited[volume.Name] = binding
		}
	}, func(name string) { delete(visited, name) })
}
