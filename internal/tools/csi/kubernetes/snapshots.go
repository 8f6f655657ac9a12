package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/client-go/rest"
)

const (
	snapshotAPIPath  = "/apis/snapshot.storage.k8s.io/v1"
	snapshotResource = "volumesnapshots"
	contentResource  = "volumesnapshotcontents"
)

// snapshotObject has the fields of a VolumeSnapshot or VolumeSnapshotContent that the driver reads.
type snapshotObject struct {
	Metadata metav1.ObjectMeta `json:"metadata"`
	Spec     struct {
		Driver            string                 `json:"driver"`
		VolumeSnapshotRef corev1.ObjectReference `json:"volumeSnapshotRef"`
	} `json:"spec"`
	Status struct {
		SnapshotHandle string `json:"snapshotHandle"`
		ReadyToUse     bool   `json:"readyToUse"`
		Error          struct {
			Message string `json:"message"`
		} `json:"error"`
	} `json:"status"`
}

// Snapshot is a VolumeSnapshotContent that has a handle, with its VolumeSnapshot if it has one.
type Snapshot struct {
	Handle string
	// objects starts with the content.
	objects []snapshotObject
}

// HasStatus reports whether the objects are unready with problem in their error or, if problem is empty, ready.
func (s Snapshot) HasStatus(problem string) bool {
	// The sidecar quotes the driver's error.
	unquote := strings.NewReplacer(`\`, "", `"`, "").Replace
	for _, object := range s.objects {
		if object.Status.ReadyToUse != (problem == "") || !strings.Contains(unquote(object.Status.Error.Message), unquote(problem)) {
			return false
		}
	}
	return true
}

// ListSnapshots returns the snapshots of driverName, and none if the CRDs are not installed.
func (c *Client) ListSnapshots(ctx context.Context, driverName string) (snapshots []Snapshot, _ error) {
	var contents, volumeSnapshots struct {
		Items []snapshotObject `json:"items"`
	}
	if err := readSnapshotAPI(ctx, c.core.Get().Resource(contentResource), &contents); err != nil {
		return nil, err
	}
	if err := readSnapshotAPI(ctx, c.core.Get().Resource(snapshotResource), &volumeSnapshots); err != nil {
		return nil, err
	}
	byUID := map[types.UID]snapshotObject{}
	for _, object := range volumeSnapshots.Items {
		byUID[object.Metadata.UID] = object
	}
	for _, content := range contents.Items {
		if content.Spec.Driver != driverName || content.Status.SnapshotHandle == "" || content.Metadata.DeletionTimestamp != nil {
			continue
		}
		snapshot := Snapshot{Handle: content.Status.SnapshotHandle, objects: []snapshotObject{content}}
		if object, exists := byUID[content.Spec.VolumeSnapshotRef.UID]; exists {
			snapshot.objects = append(snapshot.objects, object)
		}
		snapshots = append(snapshots, snapshot)
	}
	return snapshots, nil
}

// GetSnapshotHandle returns the handle that was provisioned for the VolumeSnapshot with uid, or "".
func (c *Client) GetSnapshotHandle(ctx context.Context, uid string) (string, error) {
	var content snapshotObject
	err := readSnapshotAPI(ctx, c.core.Get().Resource(contentResource).Name("snapcontent-"+uid), &content)
	return content.Status.SnapshotHandle, err
}

// SetSnapshotStatus makes HasStatus true. The snapshot controller does not copy the status of a content to a VolumeSnapshot that is ready.
func (c *Client) SetSnapshotStatus(ctx context.Context, snapshot Snapshot, problem string) error {
	status := map[string]any{"readyToUse": problem == "", "error": nil}
	if problem != "" {
		status["error"] = map[string]any{"message": problem, "time": metav1.Now()}
	}
	for index, object := range snapshot.objects {
		request := c.core.Patch(types.MergePatchType).AbsPath(snapshotAPIPath).Resource(contentResource)
		if index > 0 {
			request = c.core.Patch(types.MergePatchType).AbsPath(snapshotAPIPath).Namespace(object.Metadata.Namespace).Resource(snapshotResource)
		}
		patch := map[string]any{"metadata": map[string]any{"resourceVersion": object.Metadata.ResourceVersion}, "status": status}
		err := sendPatch(ctx, request.Name(object.Metadata.Name).SubResource("status"), patch)
		if err != nil && !apierrors.IsNotFound(err) && !apierrors.IsConflict(err) {
			return fmt.Errorf("set the status of snapshot %q: %w", snapshot.Handle, err)
		}
	}
	return nil
}

// readSnapshotAPI leaves result unchanged if the object or its CRD does not exist.
func readSnapshotAPI(ctx context.Context, request *rest.Request, result any) error {
	body, err := request.AbsPath(snapshotAPIPath).DoRaw(ctx)
	switch {
	case apierrors.IsNotFound(err):
		return nil
	case err != nil:
		return err
	}
	return json.Unmarshal(body, result)
}
