package volume_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/pool/pooltest"
	"github.com/varve-storage/varve/internal/volume"
	"github.com/varve-storage/varve/internal/volume/volumetest"
)

// newBlockingHooks blocks the gets of hashes until outage ends, and sends the hash of each to blocked if it has room.
func newBlockingHooks(outage context.Context, hashes map[block.Hash]bool, blocked chan<- block.Hash) pooltest.Hooks {
	return pooltest.Hooks{BeforeGet: func(ctx context.Context, hash block.Hash) error {
		if hashes[hash] {
			select {
			case blocked <- hash:
			default:
			}
			select {
			case <-ctx.Done():
			case <-outage.Done():
			}
		}
		return nil
	}}
}

func TestRestorePassesVolumesWithUnreachableIndexes(t *testing.T) {
	const blockedCount = 8
	f := newFixture(t, volumetest.Options{})
	disk := f.createStableDisk("intact")
	disk.writeData(0, []byte("old"))
	instant := f.readInstant()
	roots := map[block.Hash]bool{}
	for index := range blockedCount {
		name := fmt.Sprint("v", index)
		f.createStableDisk(name).writeData(0, []byte(name))
		f.publishVolume(name)
		roots[f.getRecord(name).Root] = true
	}
	var deletions sync.WaitGroup
	defer deletions.Wait()
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	blocked := make(chan block.Hash, blockedCount)
	f.Pool.SetHooks(newBlockingHooks(ctx, roots, blocked))
	for index := range blockedCount {
		deletions.Go(func() { _ = f.manager.Delete(ctx, volume.DeleteRequest{Name: fmt.Sprint("v", index), Force: true}) })
	}
	require.Eventually(t, func() bool { return len(blocked) == blockedCount }, 30*time.Second, 10*time.Millisecond)

	disk.writeData(0, []byte("new"))
	_, err := f.manager.Restore(ctx, volume.RestoreRequest{Name: "intact", To: instant, Force: true})
	require.NoError(t, err)
}
