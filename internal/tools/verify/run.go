package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/export/nbd"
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
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, defaultAttemptTimeout)
	if config.DialExport == nil {
		config.DialExport = nbd.Dial
	}
	r := &run{config: config, id: fmt.Sprintf("%012x", rand.Uint64N(1<<48))}
	r.lastToken.Store(MaxSharedContentCount + rand.Int64N(tokenLimit/2))
	r.recorder = newRecorder(output, config)
	r.recorder.syncOutput = config.SyncRecord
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
	now := time.Now()
	return errors.Join(err, r.recorder.getError(), r.recorder.checkClockOffset(now, now.Sub(r.recorder.startTime)))
}

func (r *run) newVolumeName() string {
	return fmt.Sprintf("%s-%s-%d", runLabel, r.id, r.volumeCount.Add(1))
}

func (r *run) planVolumes() (volumes []volumeState, err error) {
	if len(r.config.Resume) > 0 {
		return r.planResumedVolumes()
	}
	for index := range r.config.VolumeCount {
		volumes = append(volumes, volumeState{name: r.newVolumeName(), cluster: r.config.Clusters[index%len(r.config.Clusters)]})
	}
	return volumes, nil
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
