package kubernetes

import (
	"cmp"
	"context"
	"crypto/sha256"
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
	snapshotAPIVersion = "snapshot.storage.k8s.io/v1"
	snapshotAPIPath    = "/apis/" + snapshotAPIVersion
	snapshotResource   = "volumesnapshots"
	contentResource    = "volumesnapshotcontents"
)

// snapshotObject has the fields of a VolumeSnapshot or VolumeSnapshotContent that the driver reads.
type snapshotObject struct {
	Metadata metav1.ObjectMeta `json:"metadata"`
	Spec     struct {
		Driver         string `json:"driver"`
		DeletionPolicy string `json:"deletionPolicy"`
		Source         struct {
			ContentName    string `json:"volumeSnapshotContentName"`
			SnapshotHandle string `json:"snapshotHandle"`
		} `json:"source"`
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

// SnapshotDescription is what a VolumeSnapshot and its content have in any cluster.
type SnapshotDescription struct{ Name, DeletionPolicy, Handle string }

// DescribeSnapshot returns the zero value if no content was provisioned for the VolumeSnapshot with uid.
func (c *Client) DescribeSnapshot(ctx context.Context, uid string) (SnapshotDescription, error) {
	var content snapshotObject
	err := readSnapshotAPI(ctx, c.core.Get().Resource(contentResource).Name("snapcontent-"+uid), &content)
	return SnapshotDescription{Name: content.Spec.VolumeSnapshotRef.Name, DeletionPolicy: content.Spec.DeletionPolicy, Handle: content.Status.SnapshotHandle}, err
}

// ImportSnapshots creates a VolumeSnapshot in namespace for each handle that no content has, unless the CRDs are not installed.
// A name that is taken gets a suffix. A repetition completes an interrupted call.
func (c *Client) ImportSnapshots(ctx context.Context, driverName, namespace string, snapshots []SnapshotDescription) error {
	var contents struct {
		Items []snapshotObject `json:"items"`
	}
	if err := readSnapshotAPI(ctx, c.core.Get().Resource(contentResource), &contents); err != nil || contents.Items == nil {
		return err
	}
	hasContent := map[string]bool{}
	for _, content := range contents.Items {
		hasContent[cmp.Or(content.Status.SnapshotHandle, content.Spec.Source.SnapshotHandle)] = true
	}
	for _, snapshot := range snapshots {
		if !hasContent[snapshot.Handle] {
			if err := c.importSnapshot(ctx, driverName, namespace, snapshot); err != nil {
				return fmt.Errorf("create a VolumeSnapshot for %q: %w", snapshot.Handle, err)
			}
		}
	}
	return nil
}

// importSnapshot creates the content last, because that marks the snapshot as imported.
func (c *Client) importSnapshot(ctx context.Context, driverName, namespace string, snapshot SnapshotDescription) error {
	digest := fmt.Sprintf("%.16x", sha256.Sum256([]byte(snapshot.Handle)))
	contentName := "varve-" + digest
	createObject := func(request *rest.Request, kind, name string, spec map[string]any) error {
		body, err := json.Marshal(map[string]any{"apiVersion": snapshotAPIVersion, "kind": kind, "metadata": map[string]any{"name": name}, "spec": spec})
		return cmp.Or(err, request.AbsPath(snapshotAPIPath).Body(body).Do(ctx).Error())
	}
	for _, name := range []string{snapshot.Name, fmt.Sprintf("%.240s-%.8s", snapshot.Name, digest)} {
		err := createObject(c.core.Post().Namespace(namespace).Resource(snapshotResource), "VolumeSnapshot", name,
			map[string]any{"source": map[string]any{"volumeSnapshotContentName": contentName}})
		if apierrors.IsAlreadyExists(err) {
			var existing snapshotObject
			err = readSnapshotAPI(ctx, c.core.Get().Namespace(namespace).Resource(snapshotResource).Name(name), &existing)
			if err == nil && existing.Spec.Source.ContentName != contentName {
				continue
			}
		}
		if err != nil {
			return err
		}
		return createObject(c.core.Post().Resource(contentResource), "VolumeSnapshotContent", contentName, map[string]any{
			"driver": driverName, "deletionPolicy": snapshot.DeletionPolicy,
			"source": map[string]any{"snapshotHandle": snapshot.Handle}, "volumeSnapshotRef": map[string]any{"namespace": namespace, "name": name},
		})
	}
	return fmt.Errorf("other VolumeSnapshots have the name %q, also with a suffix; delete one", snapshot.Name)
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
