package csi

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/csi/kubernetes"
	"github.com/varve-storage/varve/internal/retry"
	"github.com/varve-storage/varve/internal/scheduling"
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
		handle := d.handleRollback
		if _, isRequested := claim.Annotations[rollbackAnnotation]; !isRequested {
			if !isRollbackOverdue(claim) {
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

func isRollbackOverdue(claim *kubernetes.Claim) bool {
	deadline, err := time.Parse(time.RFC3339, claim.Annotations[rollbackDeadlineAnnotation])
	return claim.Annotations[rollbackStatusAnnotation] == runningStatus && (err != nil || time.Now().After(deadline))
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
	target := claim.Annotations[rollbackAnnotation]
	isAccepted, err := d.Kubernetes.AnnotateIfUnchanged(ctx, claim, kubernetes.AnnotationPatch{
		rollbackAnnotation: nil, rolledBackAnnotation: nil, rollbackStatusAnnotation: new(runningStatus),
		rollbackDeadlineAnnotation: new(time.Now().Add(rollbackTimeout).UTC().Format(time.RFC3339)),
	})
	if !isAccepted {
		return err
	}
	result := kubernetes.AnnotationPatch{rollbackStatusAnnotation: new("Succeeded"), rollbackDeadlineAnnotation: nil}
	if response, err := d.restoreClaim(ctx, claim, target); err != nil {
		result[rollbackStatusAnnotation] = new(fmt.Sprintf("Failed: %.1000s", status.Convert(err).Message()))
	} else {
		result[rolledBackAnnotation], result[undoTimeAnnotation] = &target, new(response.UndoTime.AsTime().Format(time.RFC3339Nano))
	}
	d.Logger.Info("rollback ended", "namespace", claim.Namespace, "claim", claim.Name, "status", *result[rollbackStatusAnnotation])
	return d.Kubernetes.AnnotateClaim(ctx, claim, result)
}

func (d *driver) restoreClaim(ctx context.Context, claim *kubernetes.Claim, target string) (*varvev1.RestoreVolumeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, rollbackTimeout)
	defer cancel()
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
	volume, err = d.waitUntilDetached(ctx, volume.Name)
	if err != nil {
		return nil, err
	}
	return d.Cluster.RestoreVolume(ctx, &varvev1.RestoreVolumeRequest{Name: volume.Name, To: instant, Precondition: newPrecondition(volume)})
}

func (d *driver) waitUntilDetached(ctx context.Context, volumeID string) (*varvev1.Volume, error) {
	for deadline := time.Now().Add(detachTimeout); ; {
		volume, err := d.getVolume(ctx, volumeID)
		if err != nil || volume.AttachedNode == "" {
			return volume, err
		}
		if time.Now().After(deadline) {
			err = d.detachDeadWriter(ctx, volume)
		} else {
			err = retry.Sleep(ctx, pollInterval)
		}
		if err != nil {
			return nil, err
		}
	}
}
