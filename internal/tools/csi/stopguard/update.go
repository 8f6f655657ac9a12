package stopguard

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

const updateWaitMessage = "the update of the nodes waits"

// updateProgress classifies the machines by their pods. Each list is sorted.
type updateProgress struct {
	// stopped, unready and ready have outdated pods. Those of stopped run no container.
	stopped, unready, ready []string
	// inProgress have a terminating pod, or an updated one that is not available yet.
	inProgress   []string
	updatedCount int
}

func (o *observation) getUpdateProgress(now time.Time) (progress updateProgress) {
	for _, machine := range slices.Sorted(maps.Keys(o.Pods)) {
		pod := o.Pods[machine]
		isRunning := slices.ContainsFunc(pod.Status.ContainerStatuses, func(status corev1.ContainerStatus) bool { return status.State.Running != nil })
		switch readyTime, isReady := kubernetes.GetReadyTime(pod); {
		case !o.IsOutdated(pod) && isReady && now.Sub(readyTime) >= o.MinReadyDuration:
			progress.updatedCount++
		case !o.IsOutdated(pod) || pod.DeletionTimestamp != nil:
			progress.inProgress = append(progress.inProgress, machine)
		case isReady:
			progress.ready = append(progress.ready, machine)
		case isRunning || o.running[machine] != nil:
			progress.unready = append(progress.unready, machine)
		default:
			progress.stopped = append(progress.stopped, machine)
		}
	}
	return progress
}

// listBatches returns the sets of machines to restart together, best first. A batch stays within one zone, and is at most as
// large as the number of updated nodes, so an image that cannot start stops a single node.
func (o *observation) listBatches(progress updateProgress) (batches [][]string) {
	if len(progress.unready) > 0 {
		batches = append(batches, progress.unready, progress.unready[:1])
	}
	if len(progress.ready) > 0 {
		zone := o.running[progress.ready[0]].GetZone()
		sameZone := slices.DeleteFunc(slices.Clone(progress.ready), func(machine string) bool { return o.running[machine].GetZone() != zone })
		batches = append(batches, sameZone[:min(max(progress.updatedCount, 1), len(sameZone))], sameZone[:1])
	}
	return slices.CompactFunc(batches, slices.Equal)
}

// listDrainedMachines returns the machines with a running node that may be stopped at any moment, because they have no ready guard.
func (o *observation) listDrainedMachines() (machines []string) {
	for machine := range o.running {
		if _, isReady := kubernetes.GetReadyTime(o.Guards[machine]); !isReady && (o.Pods[machine] != nil || o.Guards[machine] != nil) {
			machines = append(machines, machine)
		}
	}
	slices.Sort(machines)
	return machines
}

// selectRestarts returns the machines whose outdated pods can be deleted now.
func (c *controller) selectRestarts(ctx context.Context, o *observation) []string {
	progress := o.getUpdateProgress(time.Now())
	batches := o.listBatches(progress)
	if len(progress.stopped) > 0 || len(batches) == 0 {
		return progress.stopped
	}
	if len(progress.inProgress) > 0 {
		c.logWait(updateWaitMessage, []string{fmt.Sprintf("the pods on %v are not available yet", progress.inProgress)})
		return nil
	}
	drained, reasons := o.listDrainedMachines(), o.status.Problems
	for _, batch := range batches {
		if !o.status.CatalogAvailable {
			break
		}
		request := &varvev1.CheckStopRequest{Nodes: slices.Clone(drained)}
		for _, node := range o.status.Nodes { // The machine of a removed node keeps an idle pod.
			if slices.Contains(batch, node.Name) {
				request.Nodes = append(request.Nodes, node.Name)
			}
		}
		if len(request.Nodes) == len(drained) {
			return batch
		}
		response, err := c.cluster.CheckStop(ctx, request)
		if response.GetOkToStop() {
			return batch
		}
		if reasons = response.GetReasons(); err != nil {
			reasons = []string{err.Error()}
		}
	}
	if len(drained) > 0 {
		reasons = append(slices.Clip(reasons), fmt.Sprintf("the machines %v count as stopping, because they have no ready guard pod", drained))
	}
	c.logWait(updateWaitMessage, reasons)
	return nil
}
