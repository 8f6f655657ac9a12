package writelog_test

import (
	"context"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/writelog"
	"github.com/varve-storage/varve/internal/data/writelog/writelogtest"
)

func TestSalvageWaitsForASlowLoadOverBadSectors(t *testing.T) {
	for _, segmentState := range []string{"open", "closed"} {
		t.Run(segmentState, func(t *testing.T) {
			var isFailing atomic.Bool
			config := writelogtest.Config{NodeCount: 3, WrapDisk: func(_ id.Node, disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					// The unused second half of the file is bad. A start reads it whole, and then renames it.
					isBad := operation.Path == "/log/00000001.log" || operation.Path == "/log/00000001.log.unreadable" && operation.Offset >= 512<<10
					if operation.Kind == errorfs.OpFileReadAt && isBad && isFailing.Load() {
						time.Sleep(2 * time.Second)
						return syscall.EIO
					}
					return nil
				}))
			}}
			runWithConfig(t, config, func(t *testing.T, f *fixture) {
				writer := f.openWriter("node0")
				writer.writeEach("a", "b")
				writer.Abort()
				volume, members := f.raiseEpoch(), f.listMembers()
				if segmentState == "closed" {
					volume = f.recoverLog("node1", volume)
				}
				isFailing.Store(true)
				for _, member := range members {
					f.RestartNode(member)
				}
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				f.ctx = ctx
				salvaged, err := f.GetNode("node1").Client.Salvage(ctx, volume, func(*catalog.Volume) {})
				require.NoError(t, err)
				require.Equal(t, []string{"a", "b"}, f.readPayloads("node1", salvaged))
			})
		})
	}
}

func TestOnlyASalvageGivesUpARecordThatStaysUnreadable(t *testing.T) {
	for _, outcome := range []string{"error passes", "open segment", "closed segment"} {
		t.Run(outcome, func(t *testing.T) {
			var isFailing atomic.Bool
			config := writelogtest.Config{NodeCount: 5, Policy: writelog.SendPolicy{SmallSendCount: 3}, WrapDisk: func(_ id.Node, disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && isFailing.Load() {
						return syscall.EIO
					}
					return nil
				}))
			}}
			runWithConfig(t, config, func(t *testing.T, f *fixture) {
				writer, client := f.openWriter("node0"), f.GetNode("node1").Client
				writer.writeEach("a", "b")
				writer.Abort()
				volume := f.raiseEpoch()
				if outcome != "open segment" {
					volume = f.recoverLog("node1", volume)
				}
				limitWait := func(timeout time.Duration) context.Context {
					ctx, cancel := context.WithTimeout(f.ctx, timeout)
					t.Cleanup(cancel)
					return ctx
				}
				isFailing.Store(true)
				require.ErrorIs(t, client.WaitForUnreadableRecord(limitWait(20*time.Second), f.volumeID), context.DeadlineExceeded)
				require.ErrorIs(t, client.WaitForUnreadableRecord(limitWait(testTimeout), f.volumeID), writelog.ErrDataLost)
				if outcome == "error passes" {
					err := client.ReadRecords(limitWait(testTimeout), volume, 1, func(writelog.Record) error { return nil })
					require.NotErrorIs(t, err, writelog.ErrDataLost)
					isFailing.Store(false)
					require.Equal(t, []string{"a", "b"}, f.readPayloads("node1", volume))
					require.ErrorIs(t, client.WaitForUnreadableRecord(limitWait(testTimeout), f.volumeID), context.DeadlineExceeded)
					return
				}
				salvaged, err := client.Salvage(limitWait(testTimeout), volume, func(*catalog.Volume) {})
				require.NoError(t, err)
				require.Empty(t, f.readPayloads("node1", salvaged))
			})
		})
	}
}
