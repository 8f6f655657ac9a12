package kubernetes

import (
	"context"
	"errors"
	"maps"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/intstr"
	"k8s.io/client-go/rest"
)

// machineAnnotation names the machine of a guard, which has no nodeName while the machine is cordoned.
const machineAnnotation = "varve.io/machine"

// Daemon is a DaemonSet NAME with the PodTemplate, PodDisruptionBudget and Lease NAME-guard.
type Daemon struct {
	client                     *Client
	namespace, name, guardName string
}

// OpenDaemon sends no request.
func (c *Client) OpenDaemon(namespace, name string) *Daemon {
	return &Daemon{client: c, namespace: namespace, name: name, guardName: name + "-guard"}
}

// DaemonState is a consistent read of each resource of a Daemon.
type DaemonState struct {
	// Pods are the scheduled pods of the DaemonSet, and Guards those of the template. The key is the machine.
	Pods, Guards map[string]*Pod
	// Revision is the revision label of an updated pod. It is empty unless the update strategy is OnDelete and an update is due.
	Revision         string
	MinReadyDuration time.Duration

	template corev1.PodTemplate
}

// IsOutdated reports whether pod must be deleted for an update.
func (s *DaemonState) IsOutdated(pod *Pod) bool {
	return s.Revision != "" && pod.Labels[appsv1.DefaultDaemonSetUniqueLabelKey] != s.Revision
}

// ReadState reads from the API server, not from a cache.
func (d *Daemon) ReadState(ctx context.Context) (*DaemonState, error) {
	var daemonSet appsv1.DaemonSet
	state := &DaemonState{Pods: map[string]*Pod{}, Guards: map[string]*Pod{}}
	if err := errors.Join(
		d.client.apps.Get().Namespace(d.namespace).Resource("daemonsets").Name(d.name).Do(ctx).Into(&daemonSet),
		d.client.core.Get().Namespace(d.namespace).Resource("podtemplates").Name(d.guardName).Do(ctx).Into(&state.template),
	); err != nil {
		return nil, err
	}
	var pods, guards corev1.PodList
	err := errors.Join(d.listObjects(ctx, d.client.core, "pods", daemonSet.Spec.Selector.MatchLabels, &pods),
		d.listObjects(ctx, d.client.core, "pods", state.template.Template.Labels, &guards))
	for _, pod := range pods.Items {
		if pod.Spec.NodeName != "" {
			state.Pods[pod.Spec.NodeName] = &pod
		}
	}
	for _, guard := range guards.Items {
		state.Guards[guard.Annotations[machineAnnotation]] = &guard
	}
	state.MinReadyDuration = time.Duration(daemonSet.Spec.MinReadySeconds) * time.Second
	if status := daemonSet.Status; err == nil && daemonSet.Spec.UpdateStrategy.Type == appsv1.OnDeleteDaemonSetStrategyType &&
		status.ObservedGeneration == daemonSet.Generation && status.UpdatedNumberScheduled < status.DesiredNumberScheduled {
		state.Revision, err = d.readRevision(ctx, &daemonSet)
	}
	return state, err
}

func (d *Daemon) listObjects(ctx context.Context, group *rest.RESTClient, resource string, selector labels.Set, list runtime.Object) error {
	return group.Get().Namespace(d.namespace).Resource(resource).Param("labelSelector", selector.String()).Do(ctx).Into(list)
}

func (d *Daemon) readRevision(ctx context.Context, daemonSet *appsv1.DaemonSet) (string, error) {
	var revisions appsv1.ControllerRevisionList
	err := d.listObjects(ctx, d.client.apps, "controllerrevisions", daemonSet.Spec.Selector.MatchLabels, &revisions)
	var newest appsv1.ControllerRevision
	for _, revision := range revisions.Items {
		if metav1.IsControlledBy(&revision, daemonSet) && revision.Revision > newest.Revision {
			newest = revision
		}
	}
	return newest.Labels[appsv1.DefaultDaemonSetUniqueLabelKey], err
}

// newOwnedMetadata has a controller, without which `kubectl drain` refuses a pod.
func (s *DaemonState) newOwnedMetadata() metav1.ObjectMeta {
	owner := metav1.OwnerReference{APIVersion: "v1", Kind: "PodTemplate", Name: s.template.Name, UID: s.template.UID, Controller: new(true)}
	return metav1.ObjectMeta{Labels: maps.Clone(s.template.Template.Labels), OwnerReferences: []metav1.OwnerReference{owner}}
}

// CreateGuard leaves the binding to the scheduler, so the guard stays pending while its machine is cordoned or tainted for removal.
func (d *Daemon) CreateGuard(ctx context.Context, state *DaemonState, machine string) error {
	guard := &Pod{ObjectMeta: state.newOwnedMetadata(), Spec: *state.template.Template.Spec.DeepCopy()}
	guard.GenerateName, guard.Annotations = d.guardName+"-", map[string]string{machineAnnotation: machine}
	isMachine := corev1.NodeSelectorRequirement{Key: metav1.ObjectNameField, Operator: corev1.NodeSelectorOpIn, Values: []string{machine}}
	guard.Spec.Affinity = &corev1.Affinity{NodeAffinity: &corev1.NodeAffinity{RequiredDuringSchedulingIgnoredDuringExecution: &corev1.NodeSelector{
		NodeSelectorTerms: []corev1.NodeSelectorTerm{{MatchFields: []corev1.NodeSelectorRequirement{isMachine}}},
	}}}
	return d.client.core.Post().Namespace(d.namespace).Resource("pods").Body(guard).Do(ctx).Error()
}

// DeleteGuard does not wait for the kubelet, which may be dead.
func (d *Daemon) DeleteGuard(ctx context.Context, guard *Pod) error {
	return d.client.ForceDeletePod(ctx, guard)
}

// DeletePod deletes pod gracefully. It fails if pod has changed since it was read.
func (d *Daemon) DeletePod(ctx context.Context, pod *Pod) error {
	options := &metav1.DeleteOptions{Preconditions: &metav1.Preconditions{UID: &pod.UID, ResourceVersion: &pod.ResourceVersion}}
	return d.client.core.Delete().Namespace(d.namespace).Resource("pods").Name(pod.Name).Body(options).Do(ctx).Error()
}

// SetBudget makes the API server refuse an eviction that would leave fewer than minAvailable ready guards.
func (d *Daemon) SetBudget(ctx context.Context, state *DaemonState, minAvailable int) error {
	budget, limit := &policyv1.PodDisruptionBudget{ObjectMeta: state.newOwnedMetadata()}, intstr.FromInt(minAvailable)
	return d.updateObject(ctx, d.client.policy, "poddisruptionbudgets", budget, func() bool {
		previous := budget.Spec.MinAvailable
		budget.Spec.MinAvailable, budget.Spec.Selector = &limit, &metav1.LabelSelector{MatchLabels: state.template.Template.Labels}
		return previous == nil || *previous != limit
	})
}

// HoldLease acquires or renews the lease for duration, unless another holder has it. A zero duration releases it.
func (d *Daemon) HoldLease(ctx context.Context, holder string, duration time.Duration) (isHeld bool, err error) {
	lease := &coordinationv1.Lease{}
	err = d.updateObject(ctx, d.client.coordination, "leases", lease, func() bool {
		previous := lease.Spec
		isHeld = previous.HolderIdentity == nil || *previous.HolderIdentity == holder || previous.RenewTime == nil || previous.LeaseDurationSeconds == nil ||
			time.Since(previous.RenewTime.Time) > time.Duration(*previous.LeaseDurationSeconds)*time.Second
		if lease.Spec = (coordinationv1.LeaseSpec{}); duration > 0 {
			lease.Spec = coordinationv1.LeaseSpec{HolderIdentity: &holder, RenewTime: new(metav1.NowMicro()), LeaseDurationSeconds: new(int32(duration.Seconds()))}
		}
		return isHeld
	})
	return isHeld && err == nil, err
}

type namedObject interface {
	runtime.Object
	SetName(string)
}

// updateObject reads the object NAME-guard if it exists, and stores it by compare-and-swap if change returns true.
func (d *Daemon) updateObject(ctx context.Context, group *rest.RESTClient, resource string, object namedObject, change func() bool) error {
	object.SetName(d.guardName)
	request := group.Put().Name(d.guardName)
	if err := group.Get().Namespace(d.namespace).Resource(resource).Name(d.guardName).Do(ctx).Into(object); apierrors.IsNotFound(err) {
		request = group.Post()
	} else if err != nil {
		return err
	}
	if !change() {
		return nil
	}
	return request.Namespace(d.namespace).Resource(resource).Body(object).Do(ctx).Error()
}

// GetReadyTime returns since when pod is ready. isReady is false for a nil or terminating pod.
func GetReadyTime(pod *Pod) (since time.Time, isReady bool) {
	if pod == nil || pod.DeletionTimestamp != nil {
		return since, false
	}
	for _, condition := range pod.Status.Conditions {
		if condition.Type == corev1.PodReady && condition.Status == corev1.ConditionTrue {
			return condition.LastTransitionTime.Time, true
		}
	}
	return since, false
}
