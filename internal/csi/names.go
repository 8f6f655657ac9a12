package csi

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/id"
)

// Labels of a volume. They move with it to another cluster.
const (
	namespaceLabel = "namespace"
	claimLabel     = "claim"
	// requestLabel identifies the CreateVolume call that created or adopted the volume,
	// and clusterLabel the cluster in which it did.
	requestLabel = DriverName + "/request"
	clusterLabel = DriverName + "/cluster"
	sourceLabel  = DriverName + "/source"
)

const (
	// maxNameLength keeps a snapshot ID, which has two names, within the 128 bytes of a CSI string.
	maxNameLength = 56
	// snapshotPrefix marks the snapshots that the driver's role may delete.
	snapshotPrefix = "csi-"
)

// encodeName maps any CSI name to a valid name without a dot.
func encodeName(name string) string {
	if len(name) <= maxNameLength && id.ValidateName(name) == nil && !strings.Contains(name, ".") {
		return name
	}
	return fmt.Sprintf("%.20x", sha256.Sum256([]byte(name)))
}

func formatSnapshotID(snapshot *varvev1.Snapshot) string {
	return snapshot.Volume + "/" + snapshot.Name
}

func parseSnapshotID(snapshotID string) (volumeName, snapshotName string, isValid bool) {
	volumeName, snapshotName, _ = strings.Cut(snapshotID, "/")
	return volumeName, snapshotName, id.ValidateName(volumeName) == nil && id.ValidateName(snapshotName) == nil
}

// getVolume returns the volume whose name is volumeID. A deleted one is not found.
func (d *driver) getVolume(ctx context.Context, volumeID string) (*varvev1.Volume, error) {
	if id.ValidateName(volumeID) != nil {
		return nil, status.Errorf(codes.NotFound, "volume %.300q does not exist", volumeID)
	}
	volume, err := d.Cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: volumeID})
	if volume.GetDeletedTime() != nil {
		return nil, status.Errorf(codes.NotFound, "volume %q is deleted; `varve volume undelete` recovers it", volumeID)
	}
	return volume, err
}

func ignoreNotFound(err error) error {
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}
