package voter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/cluster/catalog"
)

func TestCallsAndWatchesLeavePausedVoters(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, 0)
	ctx, cancel := context.WithCancel(c.ctx)
	var observed atomic.Uint64
	var group errgroup.Group
	group.Go(func() error {
		return c.catalog.WatchGCState(ctx, func(state catalog.GCState) { observed.Store(uint64(state.Generation)) })
	})
	// Pausing each voter in turn includes the leader and the voter that the client uses.
	for _, index := range c.listIndexes() {
		c.signalNodes(syscall.SIGSTOP, index)
		state, err := c.catalog.RaiseGeneration(c.ctx)
		require.NoError(t, err)
		require.EqualValues(t, index+1, state.Generation)
		c.waitUntil("the watch delivers the change", func() bool { return observed.Load() == uint64(state.Generation) })
		c.signalNodes(syscall.SIGCONT, index)
	}
	cancel()
	require.ErrorIs(t, group.Wait(), context.Canceled)
}

// Each worker is the only writer of its volume, so a lost or duplicated commit shows as a wrong epoch.
func TestCommitsApplyExactlyOnceUnderRandomFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5, 5, 0)
	var isDone atomic.Bool
	var group errgroup.Group
	for worker := range 4 {
		volume := c.createVolume(fmt.Sprint(worker))
		group.Go(func() (err error) {
			for expected := volume.Epoch + 1; !isDone.Load(); expected++ {
				if volume, err = c.catalog.UpdateVolume(c.ctx, volume, incrementEpoch); err != nil {
					return err
				}
				if volume.Epoch != expected {
					return fmt.Errorf("volume %s has epoch %d, expected %d", volume.Name, volume.Epoch, expected)
				}
			}
			return nil
		})
	}
	c.killNodes(c.listIndexes()...)
	var revertDisk []func()
	for _, index := range c.listIndexes() {
		revertDisk = append(revertDisk, c.copyDisks(index))
	}
	c.startNodes(c.listIndexes()...)
	random := rand.New(rand.NewPCG(1, 2))
	for range 8 {
		c.waitUntilUp(c.listIndexes()...)
		targets := random.Perm(5)[:2+random.IntN(4)]
		c.killNodes(targets...)
		for _, index := range targets[:2] {
			if c.clearDisks(index); random.IntN(3) > 0 {
				revertDisk[index]()
			}
		}
		c.startNodes(targets...)
	}
	c.waitUntilUp(c.listIndexes()...)
	isDone.Store(true)
	require.NoError(t, group.Wait())
}

// So many gets share calls. Each worker is the only writer of its volume, so an earlier or a foreign result shows as a wrong epoch.
func TestConcurrentGetsSeeEarlierCommitsWhileVotersPause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 3, 0)
	var isDone atomic.Bool
	var group errgroup.Group
	for worker := range 100 {
		group.Go(func() error {
			volume, err := c.catalog.CreateVolume(c.ctx, catalog.Volume{Name: fmt.Sprint(worker)})
			for err == nil && !isDone.Load() {
				if volume, err = c.catalog.UpdateVolume(c.ctx, volume, incrementEpoch); err != nil {
					break
				}
				if read, err := c.catalog.GetVolumeByName(c.ctx, volume.Name); err != nil || read.Epoch != volume.Epoch {
					return errors.Join(err, fmt.Errorf("volume %s has epoch %d, expected %d", volume.Name, read.Epoch, volume.Epoch))
				}
				if _, err := c.catalog.GetVolumeByName(c.ctx, "absent"); !errors.Is(err, catalog.ErrNotFound) {
					return errors.Join(err, errors.New("expected ErrNotFound for an absent name"))
				}
			}
			return err
		})
	}
	for _, index := range c.listIndexes() {
		c.signalNodes(syscall.SIGSTOP, index)
		_, err := c.catalog.RaiseGeneration(c.ctx)
		require.NoError(t, err)
		c.signalNodes(syscall.SIGCONT, index)
	}
	isDone.Store(true)
	require.NoError(t, group.Wait())
}

func incrementEpoch(volume *catalog.Volume) error {
	volume.Epoch++
	return nil
}
