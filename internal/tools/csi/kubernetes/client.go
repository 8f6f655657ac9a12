// Package kubernetes is the CSI driver's client of the Kubernetes API.
//
// It registers four API groups instead of importing the generated client set, because every
// node process is the same binary and would carry the code of all groups.
package kubernetes

import (
	"context"
	"errors"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
)

const (
	// kubeletLeaseTimeout exceeds the 10 s at which a kubelet renews its lease.
	kubeletLeaseTimeout = 15 * time.Second
	leaseReadTimeout    = 5 * time.Second
	resyncInterval      = 30 * time.Second
	requestsPerSecond   = 100
)

// Client calls one API server. It is safe for concurrent use.
type Client struct {
	core, coordination, apps, policy *rest.RESTClient
}

// NewClient uses the file at kubeconfigPath or, if that is empty, the service account of the pod.
func NewClient(kubeconfigPath string) (*Client, error) {
	config, err := rest.InClusterConfig()
	if kubeconfigPath != "" {
		config, err = clientcmd.BuildConfigFromFlags("", kubeconfigPath)
	}
	scheme := runtime.NewScheme()
	if err := errors.Join(err, corev1.AddToScheme(scheme), coordinationv1.AddToScheme(scheme), appsv1.AddToScheme(scheme), policyv1.AddToScheme(scheme)); err != nil {
		return nil, err
	}
	config.NegotiatedSerializer = serializer.NewCodecFactory(scheme).WithoutConversion()
	config.QPS, config.Burst = requestsPerSecond, requestsPerSecond
	core, coreErr := newGroupClient(*config, "/api", corev1.SchemeGroupVersion)
	coordination, coordinationErr := newGroupClient(*config, "/apis", coordinationv1.SchemeGroupVersion)
	apps, appsErr := newGroupClient(*config, "/apis", appsv1.SchemeGroupVersion)
	policy, policyErr := newGroupClient(*config, "/apis", policyv1.SchemeGroupVersion)
	return &Client{core: core, coordination: coordination, apps: apps, policy: policy}, errors.Join(coreErr, coordinationErr, appsErr, policyErr)
}

func newGroupClient(config rest.Config, apiPath string, version schema.GroupVersion) (*rest.RESTClient, error) {
	config.APIPath, config.GroupVersion = apiPath, &version
	return rest.RESTClientFor(&config)
}

// Scope selects objects. The zero value selects all.
type Scope struct {
	Namespace, LabelSelector string
}

// watchResource calls visit for every object of a core resource: at the start, after each change and
// periodically. It calls forget with the name of a deleted object. The calls are sequential.
func watchResource[Object runtime.Object](ctx context.Context, c *Client, resource string, scope Scope, prototype Object, visit func(Object), forget func(name string)) {
	_, informer := cache.NewInformerWithOptions(cache.InformerOptions{
		ListerWatcher: cache.NewFilteredListWatchFromClient(c.core, resource, scope.Namespace, func(options *metav1.ListOptions) {
			options.LabelSelector = scope.LabelSelector
		}),
		ObjectType:   prototype,
		ResyncPeriod: resyncInterval,
		Handler: cache.ResourceEventHandlerFuncs{
			AddFunc:    func(object any) { visit(object.(Object)) },
			UpdateFunc: func(_, object any) { visit(object.(Object)) },
			DeleteFunc: func(object any) {
				if name, err := cache.DeletionHandlingObjectToName(object); err == nil {
					forget(name.Name)
				}
			},
		},
	})
	informer.RunWithContext(ctx)
}

// IsKubeletDown reports whether the kubelet of a node has no lease or has stopped renewing it.
func (c *Client) IsKubeletDown(ctx context.Context, nodeName string) (bool, error) {
	var lease coordinationv1.Lease
	err := c.coordination.Get().Namespace(corev1.NamespaceNodeLease).Resource("leases").Name(nodeName).
		Timeout(leaseReadTimeout).Do(ctx).Into(&lease)
	switch {
	case apierrors.IsNotFound(err):
		return true, nil
	case err != nil:
		return false, err
	}
	return lease.Spec.RenewTime == nil || time.Since(lease.Spec.RenewTime.Time) > kubeletLeaseTimeout, nil
}
