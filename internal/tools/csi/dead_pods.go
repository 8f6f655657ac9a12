package csi

import (
	"context"
	"slices"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
	"github.com/varve-storage/varve/internal/tools/csi/stopguard"
)

// guardStops controls the evictions and updates of d.GuardedDaemonSet until ctx ends.
func (d *driver) guardStops(ctx context.Context) {
	if d.GuardedDaemonSet != "" {
		stopguard.Run(ctx, d.Cluster, d.Kubernetes.OpenDaemon(d.DaemonPods.Namespace, d.GuardedDaemonSet), d.Logger)
	}
}

// deleteDeadPods deletes the pods in d.DaemonPods whose machine is dead, until ctx ends. A DaemonSet counts
// such a pod against maxUnavailable, which stops its rolling update. It creates none on a machine that is not ready.
func (d *driver) deleteDeadPods(ctx context.Context) {
	if d.DaemonPods.Namespace == "" || d.DaemonPods.LabelSelector == "" {
		return
	}
	d.Kubernetes.WatchUnreadyPods(ctx, d.DaemonPods, func(pod *kubernetes.Pod) {
		if err := d.deletePodIfDead(ctx, pod); err != nil {
			d.Logger.Warn("cannot check an unready pod", "pod", pod.Name, "error", err)
		}
	})
}

func (d *driver) deletePodIfDead(ctx context.Context, pod *kubernetes.Pod) error {
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	if isDown, err := d.Kubernetes.IsKubeletDown(ctx, pod.Spec.NodeName); err != nil || !isDown {
		return err
	}
	cluster, err := d.Cluster.GetStatus(ctx, &varvev1.GetStatusRequest{})
	if err != nil || !canUpdateWithout(cluster, pod.Spec.NodeName) {
		return err
	}
	d.Logger.Info("deleting the pod of a dead machine", "pod", pod.Name, "node", pod.Spec.NodeName)
	return d.Kubernetes.ForceDeletePod(ctx, pod)
}

// canUpdateWithout reports whether the named node is gone, and the cluster tolerates the restart of another.
func canUpdateWithout(cluster *varvev1.ClusterStatus, name string) bool {
	if slices.ContainsFunc(cluster.ClientNodes, func(node *varvev1.NodeStatus) bool { return node.Name == name && node.State != "down" }) {
		return false
	}
	absentCount := 0
	for _, node := range cluster.Nodes {
		if node.Name == name && node.State != "down" && node.State != "destroyed" {
			return false
		}
		if node.State != "up" && node.State != "draining" {
			absentCount++
		}
	}
	return cluster.Healthy || cluster.CatalogAvailable && absentCount <= 1
}
