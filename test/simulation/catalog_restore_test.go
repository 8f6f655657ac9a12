package simulation

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/test/paired"
)

// runCatalogRestores moves volumes among three clusters while each is restored from its newest backup. No commit may
// give a volume two owners. The volumes that are not written meanwhile must end with all their content and history.
func (s *simulation) runCatalogRestores() {
	kept := s.newWorkload("kept")
	kept.config.Actions, kept.config.VolumeCount, kept.config.KeepVolumes = []string{"failover", "restore"}, 3, true
	finish := kept.startRun()
	time.Sleep(5 * time.Second)
	finish()
	pair := paired.Clusters{RetryUntilSuccess: s.retryUntilSuccess}
	for _, c := range s.clusters {
		pair.Names, pair.Clients = append(pair.Names, c.name), append(pair.Clients, c.client)
		c.catalog.afterCommit.Store(new(s.checkOwners))
	}
	written := []*trackedVolume{s.createTrackedVolume("written-0"), s.createTrackedVolume("written-1"), s.createTrackedVolume("written-2")}
	initialOwners := pair.FindOwners(nil)

	s.runWithRestores(func(ctx context.Context, background *sync.WaitGroup) {
		for name := range initialOwners {
			seed := s.random.Uint64()
			background.Go(func() {
				pair.MoveUntilCanceled(ctx, name, seed, func(source string) {
					s.logEvent("volume %s has left cluster %s", name, source)
					s.addCount("moves between catalog restores", 1)
				})
			})
		}
		for _, volume := range written {
			background.Go(func() { volume.writeUntilCanceled(ctx) })
		}
	})

	pair.ReturnVolumes(initialOwners)
	for _, volume := range written {
		volume.checkFinalState()
	}
	kept.config.KeepVolumes = false
	s.countChecks(kept.startRun()())
}

// runWithRestores injects all faults and catalog restores, during backups, collections and the tasks that startTasks adds.
func (s *simulation) runWithRestores(startTasks func(context.Context, *sync.WaitGroup), extraKinds ...fault) {
	var background sync.WaitGroup
	ctx, cancel := context.WithCancel(s.ctx)
	schedules := map[*cluster]*backupSchedule{}
	for _, c := range s.clusters {
		schedule := &backupSchedule{cluster: c}
		s.retryUntilSuccess("back up cluster "+c.name, schedule.createBackup)
		schedules[c] = schedule
		background.Go(func() { schedule.runUntilCanceled(ctx) })
	}
	startTasks(ctx, &background)
	s.runOnClusters(func(c *cluster) {
		restore := fault{name: "catalog-restore", affectsAll: true, inject: schedules[c].restoreCatalog}
		c.newInjector(append([]fault{restore}, extraKinds...)...).runRounds()
	})
	cancel()
	background.Wait()
}

// backupSchedule backs up one cluster and collects its garbage.
type backupSchedule struct {
	*cluster
	newest atomic.Pointer[catalog.Backup]
}

func (b *backupSchedule) runUntilCanceled(ctx context.Context) {
	for retry.Sleep(ctx, rand.N(5*time.Second)) == nil {
		if rand.N(3) == 0 {
			_ = b.createBackup(ctx) // The previous backup remains.
		} else {
			_, _ = b.client.CollectGarbage(ctx, &varvev1.CollectGarbageRequest{}) // A failure makes the cluster unhealthy.
		}
	}
}

func (b *backupSchedule) createBackup(ctx context.Context) error {
	response, err := varvev1.NewBackupServiceClient(b.client).CreateBackup(ctx, &varvev1.CreateBackupRequest{})
	if err != nil {
		return err
	}
	backup, err := catalog.DecodeBackup(response.Content)
	b.requireNoError(err, "decode the backup")
	b.newest.Store(&backup)
	b.logEvent("cluster %s: backup of %s", b.name, backup.CreatedAt)
	return nil
}

func (b *backupSchedule) restoreCatalog(i *injector, targets []*machine) (heal func()) {
	heal = restartAfter((*machine).killNode)(i, targets)
	time.Sleep(maxSlowCatalogLatency) // No late commit of the lost catalog may reach the new one.
	backup := b.newest.Load()
	b.logEvent("  restoring the backup of %s", backup.CreatedAt)
	b.requireNoError(b.catalog.store.RestoreBackup(*backup, clock.FromTime(time.Now())), "restore the backup")
	b.restores.addRestore(backup.CreatedAt.Time())
	b.hasRestoredCatalog = true
	return heal
}
