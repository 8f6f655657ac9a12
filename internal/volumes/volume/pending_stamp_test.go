package volume_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

// runWithBlockedPut runs command, and calls during while the first put of that command waits.
func (f *fixture) runWithBlockedPut(command func(context.Context) error, during func()) {
	var hasBlocked atomic.Bool
	blocked, released, result := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	type commandKey struct{}
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(ctx context.Context, _ []block.Block, _ pool.PutOptions) error {
		if ctx.Value(commandKey{}) == nil || hasBlocked.Swap(true) {
			return nil
		}
		close(blocked)
		return notify.Wait(ctx, released)
	}})
	go func() { result <- command(context.WithValue(f.ctx, commandKey{}, true)) }()
	require.NoError(f.t, notify.Wait(f.ctx, blocked))
	during()
	close(released)
	require.NoError(f.t, f.waitForResult(result))
}

func TestSnapshotDuringASlowPublishEqualsItsInstant(t *testing.T) {
	for _, name := range []string{"restore", "restore and trim", "resize"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, volumetest.Options{})
			_, instant := f.createOverwrittenDisk("data")
			f.detachVolume("data")
			expected := append(generateBlock(1), make([]byte, volumeBytes-block.Size)...)
			var at volume.Instant
			var snapshot volume.Snapshot
			f.runWithBlockedPut(func(ctx context.Context) (err error) {
				if name == "resize" {
					expected = append(generateBlock(2), make([]byte, 2*volumeBytes-block.Size)...)
					_, err = f.manager.Resize(ctx, "data", 2*volumeBytes)
				} else {
					_, err = f.manager.Restore(ctx, volume.RestoreRequest{Name: "data", To: instant})
				}
				return err
			}, func() {
				if name == "restore and trim" {
					f.Clock.Advance(40 * time.Minute)
					at = f.readInstant()
					f.Clock.Advance(40 * time.Minute)
					require.NoError(t, f.manager.ApplyRetention(f.ctx))
				}
				var err error
				snapshot, err = f.manager.CreateSnapshot(f.ctx, "data", "during", at)
				require.NoError(t, err)
			})
			requireSameBytes(t, f.readAt("data", volume.Instant{Time: snapshot.Time}), f.readAt("data", volume.Instant{Snapshot: "during"}))
			requireSameBytes(t, expected, f.attachVolume("data", 0).readAll())
		})
	}
}
