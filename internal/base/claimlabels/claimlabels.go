// Package claimlabels defines the labels that tie a volume to a Kubernetes claim, and how a move passes them on.
//
// Invariant: a grant names a cluster and a namespace, so it is void in every other cluster.
package claimlabels

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"strings"
)

// Labels of a volume. They move with it to another cluster.
const (
	NamespaceLabel = "namespace"
	NameLabel      = "claim"
	// ClusterLabel names the cluster in which the last claim was bound.
	ClusterLabel = "csi.varve.io/cluster"
	// TenantLabel has the namespace and UID of the last claim, or NoTenant.
	TenantLabel = "csi.varve.io/tenant"
	// AdoptedIDLabel has the ID of the volume at its last adoption. A move changes the ID.
	AdoptedIDLabel = "csi.varve.io/adopted-id"
	// GrantLabel has the cluster and the namespace that may adopt the volume, as CLUSTER/NAMESPACE.
	GrantLabel = "csi.varve.io/adopt-in"
	// SupersededByLabel names the cluster whose promotion or claim has superseded the volume.
	SupersededByLabel = "varve.io/superseded-by"
)

// NoTenant is the value of TenantLabel after the claim was deleted.
const NoTenant = "none"

var namespacePattern = regexp.MustCompile(`^[a-z0-9]([-a-z0-9]{0,61}[a-z0-9])?$`)

// ValidateNamespace accepts the names that Kubernetes accepts.
func ValidateNamespace(namespace string) error {
	if !namespacePattern.MatchString(namespace) {
		return fmt.Errorf("namespace %.100q is not 1 to 63 lowercase letters, digits and inner '-'", namespace)
	}
	return nil
}

// Reference is the claim that a volume is meant for in one cluster. Field names are part of the stored format.
type Reference struct {
	// Namespace and Name are the volume's labels.
	Namespace, Name string
	// GrantedNamespace is empty if no grant names the cluster.
	GrantedNamespace string `cbor:",omitempty"`
}

// GetReference returns the claim in cluster of a volume with volumeLabels.
func GetReference(volumeLabels map[string]string, cluster string) Reference {
	reference := Reference{Namespace: volumeLabels[NamespaceLabel], Name: volumeLabels[NameLabel]}
	if namespace, isGranted := strings.CutPrefix(volumeLabels[GrantLabel], cluster+"/"); isGranted {
		reference.GrantedNamespace = namespace
	}
	return reference
}

// String returns NAMESPACE/NAME of the claim that must not get an empty volume, or "" if there is none.
func (r Reference) String() string {
	if namespace := cmp.Or(r.GrantedNamespace, r.Namespace); namespace != "" && r.Name != "" {
		return namespace + "/" + r.Name
	}
	return ""
}

// AddGrant returns volumeLabels with the grant of r for cluster, unless they name another claim by now.
func (r Reference) AddGrant(volumeLabels map[string]string, cluster string) map[string]string {
	if r.GrantedNamespace == "" || r.Name == "" || volumeLabels[NamespaceLabel] != r.Namespace || volumeLabels[NameLabel] != r.Name {
		return volumeLabels
	}
	volumeLabels = maps.Clone(volumeLabels)
	volumeLabels[GrantLabel] = cluster + "/" + r.GrantedNamespace
	return volumeLabels
}

// NeedsGrant reports whether the last claim of a volume was in another cluster, and no namespace in cluster may adopt it.
// A namespace of the same name can have another owner there.
func NeedsGrant(volumeLabels map[string]string, cluster string) bool {
	reference, lastCluster := GetReference(volumeLabels, cluster), volumeLabels[ClusterLabel]
	return reference.Name != "" && reference.GrantedNamespace == "" && lastCluster != "" && lastCluster != cluster
}

// FormatGrantCommand returns the command that lets namespace in cluster adopt a volume.
func FormatGrantCommand(volumeName, cluster, namespace string) string {
	return fmt.Sprintf("varve --cluster %s volume label %s %s=%s/%s", cluster, volumeName, GrantLabel, cluster, namespace)
}
