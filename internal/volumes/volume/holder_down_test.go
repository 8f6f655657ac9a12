package volume_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// pauseFirstGet pauses the next get of hash, and no later one.
func (f *fixture) pauseFirstGet(hash block.Hash) *breakpoint {
	paused := newBreakpoint()
	var hasPaused atomic.Bool
	f.Pool.SetHooks(pooltest.Hooks{BeforeGet: func(ctx context.Context, requested block.Hash, _ pool.GetOptions) error {
		if requested != hash || hasPaused.Swap(true) {
			return nil
		}
		return paused.waitForResume(ctx)
	}})
	return paused
}

func (f *fixture) requireCollected(hash block.Hash) {
	_, exists := f.Pool.GetStamp(hash)
	require.False(f.t, exists, "block %s exists", hash)
}

func (f *fixture) resizeVolume(name string, sizeBytes uint64) error {
	_, err := f.manager.Resize(f.ctx, name, sizeBytes)
	return err
}

func TestReadOfACollectedViewDoesNotWaitForAHolderThatIsDown(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.Pool.IsHolderDown.Store(true)
	target, overwritten := f.createDisk("data"), block.ComputeHash(generateBlock(1))
	target.writeData(0, generateBlock(1))
	f.publishVolume("data")
	paused, buffer, result := f.pauseFirstGet(overwritten), make([]byte, block.Size), make(chan error, 1)
	go func() { result <- target.Read(f.ctx, 0, buffer) }()
	f.waitUntil("the read has selected its block", paused.isReached.Load)
	target.writeData(0, generateBlock(2))
	f.expireHistory(2 * time.Hour)
	f.requireCollected(overwritten)
	close(paused.resumed)
	require.NoError(t, f.waitForResult(result))
	requireSameBytes(t, generateBlock(2), buffer)
}

func TestRecoveryOfAPublishedTailDoesNotWaitForAHolderThatIsDown(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	f.Pool.IsHolderDown.Store(true)
	target, base := f.createStableDisk("data"), block.ComputeHash(generateBlock(1))
	target.writeData(0, generateBlock(1))
	f.publishVolume("data")
	target.writeData(0, []byte("partial"))
	f.IsolateNode(0)
	paused, result, volumeID := f.pauseFirstGet(base), make(chan error, 1), f.getRecord("data").ID
	go func() { result <- f.manager.ResizeAsOlderRelease(f.ctx, volumeID, 2*volumeBytes) }()
	f.waitUntil("the recovery reads the base of the partial write", paused.isReached.Load)
	f.expireHistory(2 * time.Hour)
	require.NoError(t, f.manager.ResizeAsOlderRelease(f.ctx, volumeID, 2*volumeBytes))
	f.expireHistory(2 * time.Hour)
	f.requireCollected(base)
	close(paused.resumed)
	require.NoError(t, f.waitForResult(result))
}

func TestPublisherSkipsEachRootThatIsCollectedBeforeItIsOpened(t *testing.T) {
	for _, isHolderDown := range []bool{false, true} {
		t.Run(fmt.Sprint("holder down: ", isHolderDown), func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			f.Pool.IsHolderDown.Store(isHolderDown)
			f.createVolume("data", volumeBytes)
			result := make(chan error, 1)
			paused := f.pauseFirstGet(f.getRecord("data").Root)
			go func() { result <- f.resizeVolume("data", 4*volumeBytes) }()
			for _, sizeBytes := range []uint64{2 * volumeBytes, 3 * volumeBytes} {
				f.waitUntil("the command has selected its root", paused.isReached.Load)
				root, previous := f.getRecord("data").Root, paused
				require.NoError(t, f.resizeVolume("data", sizeBytes))
				f.collectGarbage()
				f.requireCollected(root)
				if sizeBytes == 2*volumeBytes {
					paused = f.pauseFirstGet(f.getRecord("data").Root)
				}
				close(previous.resumed)
			}
			require.NoError(t, f.waitForResult(result))
		})
	}
}
