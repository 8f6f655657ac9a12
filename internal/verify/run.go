package verify

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/retry"
)

// runLabel marks the volumes of all runs and starts their names. Its value is the run's random identifier.
const runLabel = "verify"

// run is the state that the volume drivers of one workload share.
type run struct {
	config   Config
	id       string
	recorder *recorder
	// background has the goroutines that end with the run's context.
	background             sync.WaitGroup
	lastToken, volumeCount atomic.Int64
}

// RecordWorkload runs the workload and writes its record to output. Once stop is closed, it reads each volume a
// last time through a new writer and deletes it. If ctx ends, it returns at once. The record can be checked after any error.
func RecordWorkload(ctx context.Context, config Config, output io.Writer, stop <-chan struct{}) error {
	if err := config.Validate(); err != nil {
		return err
	}
	r := &run{config: config, id: fmt.Sprintf("%012x", rand.Uint64N(1<<48))}
	r.lastToken.Store(MaxSharedContentCount + rand.Int64N(tokenLimit/2))
	r.recorder = newRecorder(output, config.Seed, config.Retention)
	volumes, err := r.planVolumes()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index, volume := range volumes {
		driver := &volumeDriver{run: r, random: rand.New(rand.NewPCG(config.Seed, uint64(index))), volumeState: volume}
		group.Go(func() error { return driver.driveVolume(ctx, stop) })
	}
	if config.GCInterval > 0 {
		for _, cluster := range config.Clusters {
			r.background.Go(func() { r.collectGarbage(ctx, cluster) })
		}
	}
	if err = group.Wait(); err != nil {
		err = fmt.Errorf("%w; `varve volume list --selector %s` lists the remaining volumes", err, runLabel)
	}
	r.background.Wait()
	return errors.Join(err, r.recorder.getError())
}

func (r *run) newVolumeName() string {
	return fmt.Sprintf("%s-%s-%d", runLabel, r.id, r.volumeCount.Add(1))
}

func (r *run) planVolumes() (volumes []volumeState, err error) {
	clusters := r.config.Clusters
	if len(r.config.Resume) == 0 {
		for index := range r.config.VolumeCount {
			volumes = append(volumes, volumeState{name: r.newVolumeName(), cluster: clusters[index%len(clusters)]})
		}
		return volumes, nil
	}
	locations := findRemainingVolumes(r.config.Resume)
	for _, name := range slices.Sorted(maps.Keys(locations)) {
		location := locations[name]
		cluster, destination := r.findCluster(location.cluster), r.findCluster(location.destination)
		if cluster == nil || !strings.HasPrefix(name, runLabel+"-") {
			return nil, fmt.Errorf("volume %q of cluster %q is not a test volume in a selected cluster", name, location.cluster)
		}
		if destination == nil && location.destination != "" {
			return nil, fmt.Errorf("volume %q was moving to cluster %q; add that cluster to --peers", name, location.destination)
		}
		volumes = append(volumes, volumeState{name: name, cluster: *cluster, resumedDestination: destination})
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

// volumeLocation is the cluster of a volume's last scan, and the destination of any later move.
type volumeLocation struct{ cluster, destination string }

// findRemainingVolumes returns each volume that was scanned and certainly not deleted since.
func findRemainingVolumes(records []Record) map[string]volumeLocation {
	attachedIn, remaining := map[string]string{}, map[string]volumeLocation{}
	for _, record := range sortRecords(records) {
		for _, operation := range record.Operations {
			switch operation.Kind {
			case KindAttach:
				attachedIn[operation.Volume] = operation.Cluster
			case KindScan:
				remaining[operation.Volume] = volumeLocation{cluster: attachedIn[operation.Volume]}
			case KindMove:
				remaining[operation.Volume] = volumeLocation{operation.Cluster, operation.Destination}
			case KindDelete:
				delete(remaining, operation.Volume)
			}
		}
	}
	return remaining
}

func (r *run) collectGarbage(ctx context.Context, cluster Cluster) {
	for pause := r.config.GCInterval; retry.Sleep(ctx, pause) == nil; {
		recordResponse := r.recorder.recordRequest(Request{Kind: KindGC, Cluster: cluster.Name})
		_, err := cluster.Client.CollectGarbage(ctx, &varvev1.CollectGarbageRequest{})
		recordResponse(newResponse(nil, err))
		if pause = r.config.GCInterval; err != nil {
			pause = max(pause, 100*time.Millisecond)
		}
	}
}
