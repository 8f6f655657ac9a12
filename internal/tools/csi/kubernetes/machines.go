package kubernetes

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// podStartTimeout is how long a scheduled pod may wait for its kubelet before it counts as unready.
const podStartTimeout = time.Minute

// Pod is a pod.
type Pod = corev1.Pod

// GetNodeLabel returns a label of a Node, or "" if it has none.
func (c *Client) GetNodeLabel(ctx context.Context, nodeName, key string) (string, error) {
	var node corev1.Node
	err := c.core.Get().Resource("nodes").Name(nodeName).Do(ctx).Into(&node)
	return node.Labels[key], err
}

// WatchUnreadyPods calls visit for every scheduled pod in scope that is terminating or not
// ready: at the start, after each change and periodically, until ctx ends.
func (c *Client) WatchUnreadyPods(ctx context.Context, scope Scope, visit func(*Pod)) {
	watchResource(ctx, c, "pods", scope, &Pod{}, func(pod *Pod) {
		_, isReady := GetReadyTime(pod)
		isNew := pod.Status.StartTime == nil && time.Since(pod.CreationTimestamp.Time) < podStartTimeout
		if pod.Spec.NodeName != "" && !isReady && !isNew {
			visit(pod)
		}
	}, func(string) {})
}

// ForceDeletePod deletes pod without the confirmation of its kubelet, unless it is gone or was replaced.
func (c *Client) ForceDeletePod(ctx context.Context, pod *Pod) error {
	options := &metav1.DeleteOptions{GracePeriodSeconds: new(int64), Preconditions: &metav1.Preconditions{UID: &pod.UID}}
	err := c.core.Delete().Namespace(pod.Namespace).Resource("pods").Name(pod.Name).Body(options).Do(ctx).Error()
	if apierrors.IsNotFound(err) || apierrors.IsConflict(err) {
		return nil
	}
	return err
}
