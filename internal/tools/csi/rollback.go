package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/hint"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/sys/scheduling"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

const (
	maxConcurrentRollbacks = 64
	// detachTimeout covers the unmount after a pod has ended. A request does not wait
	// longer, because it would then take effect at some unrelated reschedule.
	detachTimeout   = 15 * time.Second
	rollbackTimeout = 2 * time.Minute
	runningStatus   = "Running"
)

// runRollbacks executes the rollback annotations of claims until ctx ends.
func (d *driver) runRollbacks(ctx context.Context) {
	var workers errgroup.Group
	slots := make(scheduling.ExpiringSlots, maxConcurrentRollbacks)
	d.Kubernetes.WatchClaims(ctx, func(claim *kubernetes.Claim) {
		if isRollbackActive(claim) {
			return // Its end changes the claim, and a later request starts then.
		}
		handle := d.handleRollback
		if !isRollbackRequested(claim) {
			if claim.Annotations[rollbackStatusAnnotation] != runningStatus {
				return
			}
			handle = d.failOverdueRollback
		}
		slots.StartOperation(&workers, func() error {
			if err := handle(ctx, claim); err != nil {
				d.Logger.Warn("cannot update claim", "namespace", claim.Namespace, "claim", claim.Name, "error", err)
			}
			return nil
		})
	})
	_ = workers.Wait() // The workers log their errors.
}

func isRollbackRequested(claim *kubernetes.Claim) bool {
	_, isRequested := claim.Annotations[rollbackAnnotation]
	return isRequested
}

// isRollbackActive reports whether a controller may still restore the volume of claim for an accepted request.
func isRollbackActive(claim *kubernetes.Claim) bool {
	deadline, err := time.Parse(time.RFC3339, claim.Annotations[rollbackDeadlineAnnotation])
	return err == nil && time.Now().Before(deadline)
}

func (d *driver) failOverdueRollback(ctx context.Context, claim *kubernetes.Claim) error {
	_, err := d.Kubernetes.AnnotateIfUnchanged(ctx, claim, kubernetes.AnnotationPatch{
		rollbackStatusAnnotation: new("Failed: the rollback was interrupted and may have taken effect; annotate again"), rollbackDeadlineAnnotation: nil,
	})
	return err
}

// handleRollback removes the request from claim before it restores. So neither a restart
// nor a second controller repeats a rollback over newer writes.
func (d *driver) handleRollback(ctx context.Context, claim *kubernetes.Claim) error {
	target, deadline := claim.Annotations[rollbackAnnotation], time.Now().Add(rollbackTimeout)
	rollbackID := deadline.UTC().Format(time.RFC3339Nano)
	isAccepted, err := d.Kubernetes.AnnotateIfUnchanged(ctx, claim, kubernetes.AnnotationPatch{
		rollbackAnnotation: nil, rolledBackAnnotation: nil, rollbackStatusAnnotation: new(runningStatus), rollbackDeadlineAnnotation: &rollbackID,
	})
	if !isAccepted {
		return err
	}
	restoreContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	result := kubernetes.AnnotationPatch{rollbackStatusAnnotation: new("Succeeded"), rollbackDeadlineAnnotation: nil}
	if response, err := d.restoreClaim(restoreContext, claim, target, rollbackID); err != nil {
		result[rollbackStatusAnnotation] = new(fmt.Sprintf("Failed: %.1000s", hint.AddCluster(status.Convert(err).Message(), d.ClusterName)))
	} else {
		result[rolledBackAnnotation], result[undoTimeAnnotation] = &target, new(response.UndoTime.AsTime().Format(time.RFC3339Nano))
	}
	d.Logger.Info("rollback ended", "namespace", claim.Namespace, "claim", claim.Name, "status", *result[rollbackStatusAnnotation])
	return d.Kubernetes.AnnotateClaim(ctx, claim, func(current *kubernetes.Claim) kubernetes.AnnotationPatch {
		if current.Annotations[rollbackDeadlineAnnotation] != rollbackID {
			return nil
		}
		patch := maps.Clone(result)
		if isRollbackRequested(current) { // The status is that of the last request.
			delete(patch, rollbackStatusAnnotation)
			delete(patch, rolledBackAnnotation)
		}
		return patch
	})
}

func (d *driver) restoreClaim(ctx context.Context, claim *kubernetes.Claim, target, rollbackID string) (*varvev1.RestoreVolumeResponse, error) {
	instant, err := parseFixedInstant(target)
	if err != nil {
		return nil, err
	}
	binding, err := d.Kubernetes.GetBinding(ctx, claim, DriverName)
	if err != nil {
		return nil, err
	}
	volume, err := d.recordBinding(ctx, binding)
	if err != nil {
		return nil, err
	}
	if err := d.authorizeInstant(ctx, volume, binding.Claim, instant); err != nil {
		return nil, err
	}
	volume, err = d.waitUntilDetached(ctx, volume, func() error {
		current, err := d.Kubernetes.GetClaim(ctx, claim.Namespace, claim.Name)
		if err == nil && (isRollbackRequested(current) || current.Annotations[rollbackDeadlineAnnotation] != rollbackID) {
			return errors.New("a later request has replaced this one")
		}
		return nil // While the API server does not answer, no later request starts either.
	})
	if err != nil {
		return nil, err
	}
	return d.Cluster.RestoreVolume(ctx, &varvev1.RestoreVolumeRequest{Name: volume.Name, To: instant, Precondition: newPrecondition(volume)})
}

// waitUntilDetached calls checkRequest before each poll. It fails if another command fences
// the writer of volume, because that may be a later restore, which the rollback would overwrite.
func (d *driver) waitUntilDetached(ctx context.Context, volume *varvev1.Volume, checkRequest func() error) (_ *varvev1.Volume, err error) {
	for deadline := time.Now().Add(detachTimeout); volume.AttachedNode != ""; {
		previous, maxEpoch := volume, volume.Epoch
		if time.Now().After(deadline) {
			maxEpoch, err = maxEpoch+1, d.detachDeadWriter(ctx, volume)
		} else {
			err = retry.Sleep(ctx, pollInterval)
		}
		if err := cmp.Or(err, checkRequest()); err != nil {
			return nil, err
		}
		if volume, err = d.getVolume(ctx, volume.Name); err != nil {
			return nil, err
		}
		if volume.AttachedNode == previous.AttachedNode {
			maxEpoch++ // The node may have restarted.
		}
		if volume.Id != previous.Id || volume.Epoch > maxEpoch {
			return nil, fmt.Errorf("another command has fenced or restored volume %q since the request; check `varve volume history %[1]s`, and annotate again", volume.Name)
		}
	}
	return volume, nil
}
