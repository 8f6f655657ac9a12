package csi

import (
	"context"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

const (
	// wholeHistory is the value of tenantSinceLabel for the claim that a volume was created for.
	wholeHistory = "0"
	noTenant     = claimlabels.NoTenant

	bindingTimeout = 30 * time.Second
	// foreignListLifetime lets one listing serve a periodic visit of all bindings.
	foreignListLifetime = 10 * time.Second
)

func formatTenant(claim kubernetes.ClaimID) string { return claim.Namespace + "/" + string(claim.UID) }

// getTenant returns tenantLabel and tenantSinceLabel. A volume of release 0.1.0 has neither, but
// the provisioner has named it after the UID of its first claim, which may be candidate.
func getTenant(volume *varvev1.Volume, candidate kubernetes.ClaimID) (tenant, since string) {
	if _, isRecorded := volume.Labels[tenantLabel]; !isRecorded && strings.HasSuffix(volume.Name, "-"+string(candidate.UID)) {
		return formatTenant(candidate), wholeHistory
	}
	return volume.Labels[tenantLabel], volume.Labels[tenantSinceLabel]
}

// trackBindings records each change of a volume's claim until ctx ends.
func (d *driver) trackBindings(ctx context.Context) {
	var isForeign map[string]bool
	var listedAt time.Time
	hasReturned := func(binding kubernetes.Binding) bool {
		if time.Since(listedAt) > foreignListLifetime {
			isForeign, listedAt = d.listForeignVolumes(ctx), time.Now()
		}
		return isForeign[binding.VolumeHandle]
	}
	d.Kubernetes.WatchBindings(ctx, DriverName, hasReturned, func(binding kubernetes.Binding) error {
		ctx, cancel := context.WithTimeout(ctx, bindingTimeout)
		defer cancel()
		_, err := d.recordBinding(ctx, binding)
		if ignoreNotFound(err) != nil {
			d.Logger.Warn("cannot record the claim of a volume", "volume", binding.VolumeHandle, "error", err)
		}
		return err
	})
}

// listForeignVolumes returns the names of the volumes whose last claim was in another cluster, or none after a failure.
func (d *driver) listForeignVolumes(ctx context.Context) map[string]bool {
	ctx, cancel := context.WithTimeout(ctx, bindingTimeout)
	defer cancel()
	volumes, err := d.Cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: clusterLabel + "," + clusterLabel + "!=" + d.ClusterName})
	if err != nil {
		d.Logger.Warn("cannot list the volumes from other clusters", "error", err)
	}
	isForeign := map[string]bool{}
	for _, volume := range volumes {
		isForeign[volume.Name] = true
	}
	return isForeign
}

// wasBoundInNamespace reports whether the last claim of volume was in namespace, and was not released.
func wasBoundInNamespace(volume *varvev1.Volume, namespace string) bool {
	return strings.HasPrefix(volume.Labels[tenantLabel], namespace+"/") && volume.Labels[clusterLabel] != ""
}

// recordBinding starts the history of a new claim at the present. The claim is bound by
// now, so it could have read every later state by mounting the volume. A claim that
// could have adopted the volume from another cluster gets the history that an adoption gives.
func (d *driver) recordBinding(ctx context.Context, binding kubernetes.Binding) (*varvev1.Volume, error) {
	volume, err := d.getVolume(ctx, binding.VolumeHandle)
	if err != nil {
		return nil, err
	}
	tenant, since := getTenant(volume, binding.Claim)
	update := map[string]string{tenantLabel: formatTenant(binding.Claim), tenantSinceLabel: since}
	var removedKeys []string
	switch isTenant := tenant == update[tenantLabel]; {
	case binding.IsReleased && !isTenant:
		return volume, nil // Another PersistentVolume may have the same handle.
	case binding.IsReleased:
		update[tenantLabel] = noTenant
	case !isTenant:
		// The earlier claim's labels would select the volume for its restores, and allow its adoption.
		update[namespaceLabel], update[claimLabel], update[clusterLabel] = binding.Claim.Namespace, binding.Claim.Name, d.ClusterName
		isAdoptable := volume.Labels[clusterLabel] != d.ClusterName && volume.Labels[claimLabel] == binding.Claim.Name &&
			volume.Labels[namespaceLabel] == binding.Claim.Namespace
		if !isAdoptable || !wasBoundInNamespace(volume, binding.Claim.Namespace) {
			update[tenantSinceLabel], err = d.readTenantSince(ctx)
		}
		// A grant for another namespace here outlasts the binding of a claim from before the volume left.
		if granted := claimlabels.GetReference(volume.Labels, d.ClusterName).GrantedNamespace; granted == "" || granted == binding.Claim.Namespace {
			removedKeys = []string{claimlabels.GrantLabel}
		}
	}
	if err != nil || volume.Labels[tenantLabel] == update[tenantLabel] {
		return volume, err
	}
	return d.Cluster.UpdateLabels(ctx, &varvev1.UpdateLabelsRequest{Name: volume.Name, Set: update, Remove: removedKeys})
}

// readTenantSince returns the present as a value of tenantSinceLabel.
func (d *driver) readTenantSince(ctx context.Context) (string, error) {
	now, err := d.Cluster.ReadClusterTime(ctx)
	return strconv.FormatInt(now.AsTime().UnixNano(), 10), err
}

// authorizeInstant accepts an instant of volume at which it was bound to claim.
func (d *driver) authorizeInstant(ctx context.Context, volume *varvev1.Volume, claim kubernetes.ClaimID, instant *varvev1.Instant) error {
	tenant, sinceText := getTenant(volume, claim)
	since, err := strconv.ParseInt(sinceText, 10, 64)
	if err != nil || tenant != formatTenant(claim) {
		return status.Errorf(codes.OutOfRange, "volume %q has no history that belongs to claim %s/%s", volume.Name, claim.Namespace, claim.Name)
	}
	requested := instant.GetTime()
	if requested == nil {
		snapshot, err := d.getSnapshot(ctx, formatSnapshotID(&varvev1.Snapshot{Volume: volume.Name, Name: instant.GetSnapshot()}))
		if err != nil {
			return err
		}
		requested = snapshot.Time
	}
	if clock.FromTime(requested.AsTime()) < clock.Timestamp(since) {
		return status.Errorf(codes.OutOfRange, "the history of claim %s/%s starts at %s, when it was bound to volume %q; "+
			"only a storage operator can reach earlier instants", claim.Namespace, claim.Name, clock.Timestamp(since), volume.Name)
	}
	return nil
}
