// Command week sends a week of operator requests for the volumes that `varve bench --keep` left,
// without the pauses between them. It prints one line per simulated day.
//
// Each day, every volume is rescheduled and gets a snapshot, one in 20 is restored to that
// snapshot, and as many volumes are created and deleted.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/service/client"
	"github.com/varve-storage/varve/internal/service/config"
)

const (
	dayCount           = 7
	requestConcurrency = 64
	rareActionInterval = 20
)

func main() {
	if err := simulateWeek(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func connectToCluster() (*client.Client, error) {
	configuration, err := config.LoadClient(os.Getenv("VARVE_CONFIG"))
	if err != nil {
		return nil, err
	}
	selected, err := configuration.SelectCluster(os.Getenv("VARVE_CLUSTER"))
	if err != nil {
		return nil, err
	}
	return client.New(selected)
}

func simulateWeek(ctx context.Context) error {
	cluster, err := connectToCluster()
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Close() }()
	volumes, err := cluster.ListAllVolumes(ctx, &varvev1.ListVolumesRequest{Selector: "bench"})
	if err != nil {
		return err
	}
	volumes = slices.DeleteFunc(volumes, func(volume *varvev1.Volume) bool { return volume.AttachedNode == "" })
	for day := 1; day <= dayCount; day++ {
		start := time.Now()
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(requestConcurrency)
		for index, volume := range volumes {
			nextNode := volumes[(index+day)%len(volumes)].AttachedNode
			group.Go(func() error {
				return simulateDay(ctx, cluster, volume.Name, fmt.Sprint("day-", day), nextNode, (index+day)%rareActionInterval == 0)
			})
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("day %d: %w", day, err)
		}
		fmt.Printf("day %d: %d volumes in %.1f s\n", day, len(volumes), time.Since(start).Seconds())
	}
	return nil
}

func simulateDay(ctx context.Context, cluster *client.Client, volume, day, nextNode string, hasRareActions bool) error {
	if _, err := cluster.CreateSnapshot(ctx, &varvev1.CreateSnapshotRequest{Volume: volume, Name: day}); err != nil {
		return err
	}
	if _, err := cluster.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: volume}); err != nil {
		return err
	}
	if hasRareActions {
		if err := runRareActions(ctx, cluster, volume, day); err != nil {
			return err
		}
	}
	_, err := cluster.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: volume, Node: nextNode})
	return err
}

func runRareActions(ctx context.Context, cluster *client.Client, volume, day string) error {
	snapshot := &varvev1.Instant{Kind: &varvev1.Instant_Snapshot{Snapshot: day}}
	if _, err := cluster.RestoreVolume(ctx, &varvev1.RestoreVolumeRequest{Name: volume, To: snapshot}); err != nil {
		return err
	}
	temporary := volume + "-" + day
	if _, err := cluster.CreateVolume(ctx, &varvev1.CreateVolumeRequest{Name: temporary, SizeBytes: 1 << 30}); err != nil {
		return err
	}
	_, err := cluster.DeleteVolume(ctx, &varvev1.DeleteVolumeRequest{Name: temporary})
	return err
}
