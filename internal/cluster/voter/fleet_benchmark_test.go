package voter

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/version"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

var fleetBackupCount = flag.Int("backups", 168, "number of backups that BenchmarkFleetCatalog takes")

// BenchmarkFleetCatalog measures a catalog of 4,000 volumes and 28,000 snapshots, in which every volume publishes between two backups.
func BenchmarkFleetCatalog(b *testing.B) {
	const volumeCount, snapshotsPerVolume = 4000, 7
	c := newCluster(b, 1, 0, 0)
	c.waitUntilUp(0)
	ctx, metadata := b.Context(), c.catalog
	_, err := metadata.Transact(ctx, catalog.RaiseClusterVersion(version.MaxCluster))
	require.NoError(b, err)
	generateRoot := func() (root block.Hash) {
		_, _ = rand.Read(root[:]) // crypto/rand.Read never returns an error.
		return root
	}
	volumes := make([]catalog.Volume, volumeCount)
	updateVolumes := func(update func(context.Context, catalog.Volume) (catalog.Volume, error)) {
		var updates errgroup.Group
		updates.SetLimit(32)
		for index := range volumes {
			updates.Go(func() (err error) {
				volumes[index], err = update(ctx, volumes[index])
				return err
			})
		}
		require.NoError(b, updates.Wait())
	}
	updateVolumes(func(ctx context.Context, volume catalog.Volume) (catalog.Volume, error) {
		volume.ID = id.NewRandom[id.Volume]()
		volume.Name = volume.ID.String()
		var additions []catalog.Option
		for index := range snapshotsPerVolume {
			additions = append(additions, catalog.AddSnapshot(catalog.Snapshot{Volume: volume.ID, Name: fmt.Sprint("daily-", index), Root: generateRoot()}))
		}
		return metadata.CreateVolume(ctx, volume, additions...)
	})
	measureMilliseconds := func(operation func() (any, error)) float64 {
		start := time.Now()
		_, err := operation()
		require.NoError(b, err)
		return float64(time.Since(start).Milliseconds())
	}
	var backupTimes []float64
	for range *fleetBackupCount {
		updateVolumes(func(ctx context.Context, volume catalog.Volume) (catalog.Volume, error) {
			return metadata.UpdateVolume(ctx, volume, func(volume *catalog.Volume) error {
				volume.Root = generateRoot()
				return nil
			})
		})
		backupTimes = append(backupTimes, measureMilliseconds(func() (any, error) { return metadata.CreateBackup(ctx, clock.FromTime(time.Now())) }))
	}
	var roots catalog.Roots
	for b.Loop() {
		roots, err = metadata.ListRoots(ctx)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(len(roots.Pins)), "backup-roots")
	b.ReportMetric(slices.Max(backupTimes), "longest-backup-ms")
	b.ReportMetric(measureMilliseconds(func() (any, error) { return metadata.ListSnapshots(ctx, 0) }), "list-snapshots-ms")
	b.ReportMetric(float64(c.service.running.Load().etcd.Backend().SizeInUse())/1e6, "database-MB")
}
