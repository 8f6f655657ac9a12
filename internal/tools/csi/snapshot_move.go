package csi

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"k8s.io/apimachinery/pkg/util/validation"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

// describeNewSnapshot returns the origin of a snapshot: POLICY/NAME of its VolumeSnapshot, or "". It fails if that already had a
// snapshot. The sidecar repeats CreateSnapshot for an unready one, which must not become a snapshot of the present.
func (d *driver) describeNewSnapshot(ctx context.Context, requestName string) (origin string, _ error) {
	uid := uidSuffixPattern.FindString(requestName)
	if d.Kubernetes == nil || uid == "" {
		return "", nil
	}
	switch described, err := d.Kubernetes.DescribeSnapshot(ctx, uid); {
	case err != nil:
		return "", fmt.Errorf("read the VolumeSnapshotContent of %q: %w", requestName, err)
	case described.Handle != "":
		return "", newMissingSnapshotError(described.Handle)
	case described.Name == "":
		return "", nil
	default:
		return described.DeletionPolicy + "/" + described.Name, nil
	}
}

// adoptSnapshots gives namespace the VolumeSnapshots that volume had in another cluster, from tenantSince on.
func (d *driver) adoptSnapshots(ctx context.Context, volume *varvev1.Volume, namespace, tenantSince string) error {
	snapshots, err := d.listSnapshots(ctx, volume.Name)
	since, sinceErr := strconv.ParseInt(tenantSince, 10, 64)
	var adopted []kubernetes.SnapshotDescription
	for _, snapshot := range snapshots {
		if sinceErr != nil || !strings.HasPrefix(snapshot.Name, snapshotPrefix) || snapshot.Time.AsTime().UnixNano() < since {
			continue
		}
		described := kubernetes.SnapshotDescription{Handle: formatSnapshotID(snapshot), DeletionPolicy: "Retain"}
		policy, name, _ := strings.Cut(snapshot.Origin, "/")
		if described.Name = name; len(validation.IsDNS1123Subdomain(name)) > 0 {
			described.Name = snapshot.Name
		}
		if policy == "Delete" {
			described.DeletionPolicy = policy
		}
		adopted = append(adopted, described)
	}
	if err != nil || len(adopted) == 0 {
		return err
	}
	return d.Kubernetes.ImportSnapshots(ctx, DriverName, namespace, adopted)
}
