package csi

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/id"
)

// Labels of a volume. They move with it to another cluster.
const (
	namespaceLabel = claimlabels.NamespaceLabel
	claimLabel     = claimlabels.NameLabel
	// requestLabel identifies the CreateVolume call that created or adopted the volume,
	// and clusterLabel the cluster in which it did.
	requestLabel   = DriverName + "/request"
	clusterLabel   = claimlabels.ClusterLabel
	sourceLabel    = DriverName + "/source"
	adoptedIDLabel = claimlabels.AdoptedIDLabel
	// tenantLabel has the namespace and UID of the claim that is bound to the volume. That claim's
	// annotations reach the history from tenantSinceLabel on, which is in Unix nanoseconds.
	tenantLabel      = claimlabels.TenantLabel
	tenantSinceLabel = DriverName + "/tenant-since"
)

const (
	// maxNameLength keeps a snapshot ID, which has two names, within the 128 bytes of a CSI string.
	maxNameLength = 56
	// snapshotPrefix marks the snapshots that the driver's role may delete.
	snapshotPrefix = "csi-"
	// maxNameReuseCount limits the deleted but recoverable volumes or snapshots of one CSI name.
	maxNameReuseCount = 1000
	// maxCreateAttemptCount limits the lost races of one call against other controllers, and its retired names.
	maxCreateAttemptCount = 32
	// maxNameSuffix has the most digits that fit in a snapshot ID.
	maxNameSuffix = 9999
)

// encodeName maps any CSI name to a valid name without a dot.
func encodeName(name string) string {
	if len(name) <= maxNameLength && id.ValidateName(name) == nil && !strings.Contains(name, ".") {
		return name
	}
	return fmt.Sprintf("%.20x", sha256.Sum256([]byte(name)))
}

// namedObject is a volume or a snapshot.
type namedObject interface {
	GetName() string
	GetDeletedTime() *timestamppb.Timestamp
}

// getOrCreate returns the object of a CSI name, encoded as stem. A deleted object keeps its name while it is
// recoverable, so its successor gets a suffix, and a purge leaves gaps between the suffixes. list must return
// all objects with that stem, oldest first, and create must fail with ALREADY_EXISTS if one of them is not deleted.
// It must also fail so for the name of a purged object, because a delayed delete may still have that ID.
func getOrCreate[Object namedObject](stem string, list func() ([]Object, error), create func(name string) (Object, error)) (result Object, err error) {
	for attempt := range maxCreateAttemptCount {
		objects, listErr := list()
		if listErr != nil {
			return result, listErr
		}
		isUsed := map[string]bool{}
		for _, object := range slices.Backward(objects) {
			if id.GetNameStem(object.GetName()) == stem && object.GetDeletedTime() == nil {
				return object, nil
			}
			isUsed[object.GetName()] = true
		}
		name := stem
		for suffix := 1; isUsed[name]; suffix++ {
			if suffix == maxNameReuseCount {
				return result, status.Errorf(codes.ResourceExhausted, "%d deleted objects have the name %q; purge them", suffix, stem)
			}
			name = fmt.Sprintf("%s.%d", stem, suffix)
		}
		if attempt > 0 {
			name = fmt.Sprintf("%s.%d", stem, 1+rand.N(maxNameSuffix))
		}
		result, err = create(name)
		if status.Code(err) != codes.AlreadyExists {
			break
		}
	}
	return result, err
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
	return volume, d.explainMissingVolume(volumeID, err)
}

func ignoreNotFound(err error) error {
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}
