package csi

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/claimlabels"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/tools/csi/kubernetes"
)

const (
	// The pause between two listings of the moves is departurePollFactor times their duration, within these limits.
	minDeparturePollInterval = 2 * time.Second
	maxDeparturePollInterval = 30 * time.Second
	departurePollFactor      = 50
	// departureResyncInterval limits how long an object that was created after its volume's move stays unmarked.
	departureResyncInterval = 5 * time.Minute
	departureTimeout        = 5 * time.Minute
)

// trackDepartures keeps the objects of volumes that have moved away, or have returned, up to date until ctx ends.
func (d *driver) trackDepartures(ctx context.Context) {
	var settledTime time.Time
	for {
		passContext, cancel := context.WithTimeout(ctx, departureTimeout)
		start := time.Now()
		hasChanged, err := d.refreshDestinations(passContext)
		interval := min(max(departurePollFactor*time.Since(start), minDeparturePollInterval), maxDeparturePollInterval)
		if err == nil && (hasChanged || time.Since(settledTime) > departureResyncInterval) {
			// The snapshot controller can overwrite a status from its cache, so only a pass without changes is the last one.
			settledTime = time.Time{}
			volumeCount, volumeErr := d.markMovedVolumes(passContext)
			snapshotCount, snapshotErr := d.markMovedSnapshots(passContext)
			if err = errors.Join(volumeErr, snapshotErr); err == nil && volumeCount+snapshotCount == 0 {
				settledTime = start
			}
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			d.Logger.Warn("cannot update the objects of moved volumes", "error", err)
		}
		if retry.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// refreshDestinations updates d.destinations.
func (d *driver) refreshDestinations(ctx context.Context) (hasChanged bool, _ error) {
	moves, err := d.Cluster.ListAllMoves(ctx, &varvev1.ListMovesRequest{IncludeClosed: true, OmitProgress: true})
	if err != nil {
		return false, err
	}
	destinations := map[string]string{}
	for _, move := range moves {
		switch {
		case move.ImportedTime == nil || move.State == "aborted":
		case move.Direction == "outgoing":
			destinations[move.Volume] = move.Peer
		default:
			delete(destinations, move.Volume)
		}
	}
	superseded, err := d.Cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: claimlabels.SupersededByLabel})
	if err != nil {
		return false, err
	}
	for _, volume := range superseded {
		// A move that is still listed as outgoing is later than the supersession.
		if name, isSuperseded := strings.CutSuffix(volume.Name, "-superseded-"+volume.Id); isSuperseded && destinations[name] == "" {
			destinations[name] = volume.Labels[claimlabels.SupersededByLabel]
		}
	}
	previous := d.destinations.Swap(&destinations)
	return previous == nil || !maps.Equal(*previous, destinations), nil
}

// getDestination returns the cluster to which the last volume of that name has moved or was promoted, or "". The name may be in use again.
func (d *driver) getDestination(volumeName string) string {
	if destinations := d.destinations.Load(); destinations != nil {
		return (*destinations)[volumeName]
	}
	return ""
}

// explainMissingVolume names the destination in the NOT_FOUND error of a volume that has moved.
func (d *driver) explainMissingVolume(volumeName string, err error) error {
	if destination := d.getDestination(volumeName); destination != "" && status.Code(err) == codes.NotFound {
		return status.Errorf(codes.NotFound, "volume %q has moved to cluster %q", volumeName, destination)
	}
	return err
}

// markMovedVolumes sets or removes movedAnnotation on the PersistentVolumes and their claims.
func (d *driver) markMovedVolumes(ctx context.Context) (changeCount int, _ error) {
	volumes, err := d.Kubernetes.ListPersistentVolumes(ctx, DriverName)
	errs := []error{err}
	for _, volume := range volumes {
		name, recorded := volume.Spec.CSI.VolumeHandle, volume.Annotations[movedAnnotation]
		destination := d.getDestination(name)
		if destination == "" && recorded == "" {
			continue
		}
		patch := kubernetes.AnnotationPatch{movedAnnotation: &destination}
		_, err := d.Cluster.GetVolume(ctx, &varvev1.GetVolumeRequest{Name: name})
		switch {
		case ignoreNotFound(err) != nil:
			return changeCount, err
		case err == nil && recorded != "":
			patch[movedAnnotation] = nil
		case err == nil, destination == recorded, destination == "": // The record of an old move expires.
			continue
		}
		changeCount++
		errs = append(errs, d.Kubernetes.AnnotateVolumeAndClaim(ctx, volume, patch))
	}
	return changeCount, errors.Join(errs...)
}

// markMovedSnapshots makes the VolumeSnapshots of a moved volume unready, and ready again when they have returned.
func (d *driver) markMovedSnapshots(ctx context.Context) (changeCount int, _ error) {
	snapshots, err := d.Kubernetes.ListSnapshots(ctx, DriverName)
	errs := []error{err}
	for _, snapshot := range snapshots {
		volumeName, _, _ := parseSnapshotID(snapshot.Handle)
		if d.getDestination(volumeName) == "" && snapshot.HasStatus("") {
			continue
		}
		problem := ""
		if _, err := d.getSnapshot(ctx, snapshot.Handle); ignoreNotFound(err) != nil {
			return changeCount, err
		} else if err != nil {
			problem = status.Convert(err).Message()
		}
		if !snapshot.HasStatus(problem) {
			changeCount++
			errs = append(errs, d.Kubernetes.SetSnapshotStatus(ctx, snapshot, problem))
		}
	}
	return changeCount, errors.Join(errs...)
}
