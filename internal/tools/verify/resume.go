package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// remainingVolume is a volume of which the resumed records may have left something in a cluster.
type remainingVolume struct {
	cluster string
	// destination is the cluster of a move during which the records end.
	destination string
	// standbyCluster is empty unless the volume may have a standby.
	standbyCluster string
	// isSuperseded means that the records end during a promotion.
	isSuperseded bool
	// isResumable means that the volume was scanned, and certainly not deleted since.
	isResumable bool
	// snapshots may exist.
	snapshots map[string]struct{}
}

func findRemainingVolumes(records []Record) map[string]*remainingVolume {
	volumes := map[string]*remainingVolume{}
	for _, record := range sortRecords(records) {
		for _, operation := range record.Operations {
			volume := volumes[operation.Volume]
			if volume == nil {
				if operation.Volume == "" || operation.Cluster == "" {
					continue // It is a collection, or an NBD request after the deletion.
				}
				volume = &remainingVolume{cluster: operation.Cluster, snapshots: map[string]struct{}{}}
				volumes[operation.Volume] = volume
			}
			if volume.addOperation(operation); operation.Kind == KindDelete && operation.hasRemovedObject() && len(volume.snapshots) == 0 {
				delete(volumes, operation.Volume)
			}
		}
	}
	return volumes
}

func (v *remainingVolume) addOperation(operation *Operation) {
	switch operation.Kind {
	case KindAttach:
		v.cluster, v.destination = operation.Cluster, ""
	case KindMove:
		v.cluster, v.destination = operation.Cluster, operation.Destination
	case KindStandby, KindDropStandby:
		if operation.Kind == KindStandby || operation.isSuccessful() {
			v.standbyCluster = operation.Destination
		}
	case KindSupersede:
		v.isSuperseded = true
	case KindScan:
		v.isResumable = true
	case KindDelete:
		v.isResumable = false
	case KindSnapshot:
		v.snapshots[operation.Snapshot] = struct{}{}
	case KindDeleteSnapshot:
		if operation.hasRemovedObject() {
			delete(v.snapshots, operation.Snapshot)
		}
	}
}

func (r *run) planResumedVolumes() (volumes []volumeState, err error) {
	remaining := findRemainingVolumes(r.config.Resume)
	for _, name := range slices.Sorted(maps.Keys(remaining)) {
		volume := remaining[name]
		cluster := r.findCluster(volume.cluster)
		if cluster == nil || !strings.HasPrefix(name, runLabel+"-") {
			return nil, fmt.Errorf("volume %q of cluster %q is not a test volume in a selected cluster", name, volume.cluster)
		}
		if volume.destination != "" && r.findCluster(volume.destination) == nil {
			return nil, fmt.Errorf("volume %q was moving to cluster %q; add that cluster to --peers", name, volume.destination)
		}
		if volume.isSuperseded {
			return nil, fmt.Errorf("the records end during a promotion of volume %q, which cannot be resumed; check them with `varve verify check`", name)
		}
		state := volumeState{recordedName: name, cluster: *cluster, resumed: volume}
		state.name, _, _ = strings.Cut(name, promotionSeparator)
		if peer := r.findCluster(volume.standbyCluster); peer != nil {
			state.standby = &standbyState{cluster: *peer}
		}
		volumes = append(volumes, state)
	}
	if len(volumes) == 0 {
		return nil, errors.New("the records leave no volume to resume; record with --keep")
	}
	return volumes, nil
}

func (r *run) findCluster(name string) *Cluster {
	if index := slices.IndexFunc(r.config.Clusters, func(cluster Cluster) bool { return cluster.Name == name }); index >= 0 {
		return &r.config.Clusters[index]
	}
	return nil
}

// resumeVolume completes the volume's move and deletes its snapshots. It then starts a session or,
// if the records end during its creation or deletion, deletes the volume.
func (d *volumeDriver) resumeVolume(ctx context.Context) error {
	if d.resumed.destination != "" {
		if err := d.completeMove(ctx, *d.findCluster(d.resumed.destination), false); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(d.resumed.snapshots)) {
		if err := d.deleteSnapshot(ctx, name); err != nil {
			return err
		}
	}
	if !d.resumed.isResumable {
		return d.deleteVolume(ctx)
	}
	d.knownSince = d.recorder.readClock()
	return d.startSession(ctx, d.selectLocalNode(), true)
}
