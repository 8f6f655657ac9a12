package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	varvev1 "github.com/varve-storage/varve/api/varve/v1"
	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/retry"
)

// runCatalogRestores moves volumes back and forth while both clusters are restored from their newest
// backups. Nothing is written meanwhile, so each volume must end with one owner and all its content.
func (s *simulation) runCatalogRestores() {
	kept := s.newWorkload("kept")
	kept.config.Actions, kept.config.VolumeCount, kept.config.KeepVolumes = []string{"failover", "restore"}, 4, true
	finish := kept.startRun()
	time.Sleep(5 * time.Second)
	finish()
	homes := s.findOwners()

	var background sync.WaitGroup
	ctx, cancel := context.WithCancel(s.ctx)
	schedules := map[*cluster]*backupSchedule{}
	for _, c := range s.clusters {
		schedule := &backupSchedule{cluster: c}
		s.retryUntilSuccess("back up cluster "+c.name, schedule.createBackup)
		schedules[c] = schedule
		background.Go(func() { schedule.runUntilCanceled(ctx) })
	}
	for name := range homes {
		background.Go(func() { s.moveUntilCanceled(ctx, name) })
	}
	s.runOnClusters(func(c *cluster) {
		restore := fault{name: "catalog-restore", affectsAll: true, inject: schedules[c].restoreCatalog}
		c.newInjector(restore).runRounds()
	})
	cancel()
	background.Wait()

	s.runOnClusters((*cluster).waitUntilMovesEnd)
	owners := s.findOwners()
	for name, home := range homes {
		if owners[name] == nil {
			s.failRun("volume %s is in neither cluster; they have %v", name, owners)
		}
		if owners[name] != home {
			s.retryUntilSuccess("return volume "+name, func(ctx context.Context) error { return owners[name].moveVolume(ctx, name) })
		}
	}
	kept.config.KeepVolumes = false
	s.countChecks(kept.startRun()())
}

// findOwners fails the run if both clusters list a volume, once both attach theirs.
func (s *simulation) findOwners() (owners map[string]*cluster) {
	s.retryUntilSuccess("attach all volumes", func(ctx context.Context) error {
		owners = map[string]*cluster{}
		for _, c := range s.clusters {
			listed, err := c.client.ListVolumes(ctx, &varvev1.ListVolumesRequest{})
			if err != nil {
				return err
			}
			for _, volume := range listed.Volumes {
				if err := c.attachAndDetach(ctx, volume.Name); err != nil {
					return err
				}
				if owners[volume.Name] != nil {
					s.failRun("both clusters attach volume %s", volume.Name)
				}
				owners[volume.Name] = c
			}
		}
		return nil
	})
	return owners
}

func (c *cluster) attachAndDetach(ctx context.Context, name string) error {
	_, err := c.client.AttachVolume(ctx, &varvev1.AttachVolumeRequest{Name: name, Force: true})
	if err == nil {
		_, err = c.client.DetachVolume(ctx, &varvev1.DetachVolumeRequest{Name: name})
	}
	return err
}

// moveUntilCanceled does not know where the volume is, and interrupts some of its commands.
func (s *simulation) moveUntilCanceled(ctx context.Context, name string) {
	for retry.Sleep(ctx, rand.N(time.Second)) == nil {
		source := s.clusters[rand.N(len(s.clusters))]
		attemptContext, cancel := context.WithTimeout(ctx, rand.N(2*time.Second))
		if source.moveVolume(attemptContext, name) == nil {
			s.logEvent("volume %s has left cluster %s", name, source)
			s.addCount("moves between catalog restores", 1)
		}
		cancel()
	}
}

func (c *cluster) moveVolume(ctx context.Context, name string) error {
	_, err := c.client.MoveVolumes(ctx, &varvev1.PrepareMoveRequest{Names: []string{name}, Peer: c.getPeer().name, WarmTime: durationpb.New(0)}, nil)
	return err
}

// waitUntilMovesEnd aborts those that wait for their interrupted command. All others must end by themselves.
func (c *cluster) waitUntilMovesEnd() {
	c.retryUntilSuccess("wait until the moves of cluster "+c.name+" end", func(ctx context.Context) error {
		listed, err := c.client.ListMoves(ctx, &varvev1.ListMovesRequest{})
		for _, move := range listed.GetMoves() {
			if move.State == "warming" && move.Direction == "outgoing" {
				_, _ = c.client.AbortMove(ctx, &varvev1.AbortMoveRequest{Name: move.Volume}) // The next attempt lists the result.
			}
			err = fmt.Errorf("open moves: %v", listed.Moves)
		}
		return err
	})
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
	return heal
}
