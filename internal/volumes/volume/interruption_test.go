package volume_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/data/pool"
	"github.com/varve-storage/varve/internal/data/pool/pooltest"
	"github.com/varve-storage/varve/internal/store/blockstore"
	"github.com/varve-storage/varve/internal/volumes/volume"
	"github.com/varve-storage/varve/internal/volumes/volume/volumetest"
)

func TestRepeatedDetachCompletesAnInterruptedFence(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	deposed := f.createDisk("data")
	f.Nodes[0].CatalogStore.SetUnavailable(true)
	deposed.writeData(0, generateBlock(1))
	// This is the first step of a detach, after which its node died.
	_, err := f.Catalog.UpdateVolume(f.ctx, f.getRecord("data"), func(record *catalog.Volume) error {
		record.Epoch, record.Attachment = record.Epoch+1, nil
		return nil
	})
	require.NoError(t, err)

	f.detachVolume("data")
	ctx, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
	defer cancel()
	require.Error(t, deposed.Read(ctx, 0, make([]byte, block.Size)))
	require.Empty(t, f.getRecord("data").Segments)
}

func TestUndoTimeOfARepeatedRestoreUndoesIt(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createDisk("data")
	instant := f.readInstant()
	target.writeData(0, generateBlock(1))
	f.restoreVolume("data", instant) // Its reply is lost.
	f.restoreVolume("data", volume.Instant{Time: f.restoreVolume("data", instant).UndoTime})
	f.attachVolume("data", 0).requireData(0, generateBlock(1))

	f.restoreVolume("data", instant)
	f.attachVolume("data", 0).writeData(0, generateBlock(2))
	f.restoreVolume("data", volume.Instant{Time: f.restoreVolume("data", instant).UndoTime})
	f.attachVolume("data", 0).requireData(0, generateBlock(2))
}

func TestLostLogIsReportedAndEarlierInstantsRemain(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	target := f.createDisk("data")
	target.writeData(0, generateBlock(1))
	instant := f.readInstant()
	target.writeData(0, generateBlock(3))
	f.publishVolume("data")
	for _, node := range f.Nodes {
		node.CatalogStore.SetUnavailable(true)
	}
	target.writeData(0, generateBlock(2))
	for index := range f.Nodes {
		f.CrashNode(index)
	}
	for index, node := range f.Nodes {
		node.Disk = vfs.NewCrashableMem()
		f.StartNode(index)
	}
	f.manager = f.Nodes[4].Manager

	_, err := f.manager.Attach(f.ctx, volume.AttachRequest{Name: "data", Node: f.Nodes[1].Name, Force: true})
	require.ErrorIs(t, err, volume.ErrDataLost)
	require.Len(t, f.Nodes[1].Manager.ListLostLogs(), 1)
	_, err = f.manager.Clone(f.ctx, volume.CloneRequest{Source: "data", Name: "clone", At: instant})
	require.NoError(t, err)
	f.attachVolume("clone", 0).requireData(0, generateBlock(1))
}

func TestSpaceCanBeFreedWhileATailHasNoRoom(t *testing.T) {
	f := newFixture(t, volumetest.Options{Limits: smallLimits})
	attached, detached, deleted := f.createDisk("attached"), f.createDisk("detached"), f.createDisk("deleted")
	for index, target := range []disk{attached, detached} {
		target.writeData(0, generateBlock(index))
		target.writeData(0, generateBlock(10))
	}
	require.NoError(t, f.manager.ApplyRetention(f.ctx))
	f.Pool.SetHooks(pooltest.Hooks{BeforePut: func(_ context.Context, _ []block.Block, options pool.PutOptions) error {
		if options.Reserve >= blockstore.IndexReserve {
			return nil
		}
		return pool.ErrFull
	}})
	for _, target := range []disk{attached, detached, deleted} {
		target.writeData(0, generateBlock(11))
	}
	attached.writeData(block.Size, generateData(12, int(smallLimits.VolumeBytes)))
	require.ErrorIs(t, attached.tryWrite(0, generateBlock(13)), syscall.ENOSPC)

	_, err := f.manager.Map(f.ctx, "attached", 0, volume.Instant{})
	require.ErrorIs(t, err, volume.ErrPoolFull)
	f.detachVolume("detached")
	require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "deleted", Force: true}))
	f.waitUntil("the overwritten blocks are collected", func() bool {
		f.Clock.Advance(20 * time.Minute)
		require.NoError(t, f.manager.ApplyRetention(f.ctx))
		f.collectGarbage()
		return !f.hasBlock(generateBlock(0)) && !f.hasBlock(generateBlock(1))
	})

	f.Pool.SetHooks(pooltest.Hooks{})
	for _, name := range []string{"attached", "detached"} {
		requireSameBytes(t, generateBlock(11), f.readAt(name, volume.Instant{})[:block.Size])
	}
}

func TestPurgeSucceedsDespiteAConcurrentChangeOfTheRecord(t *testing.T) {
	for name, changeRecord := range map[string]func(*fixture) error{
		"purge": func(f *fixture) error { return getError(f.Nodes[0].Manager.Purge(f.ctx, "data")) },
		"update": func(f *fixture) error {
			_, err := f.Nodes[0].Manager.SetHold(f.ctx, "data", false)
			return err
		},
	} {
		for step := 1; step <= 2; step++ {
			t.Run(fmt.Sprintf("%s/%d", name, step), func(t *testing.T) {
				f := newFixture(t, volumetest.Options{})
				f.createVolume("data", volumeBytes)
				require.NoError(t, f.manager.Delete(f.ctx, volume.DeleteRequest{Name: "data"}))
				ctx, paused, resume := f.armPause(step)
				result := make(chan error, 1)
				go func() { result <- getError(f.manager.Purge(ctx, "data")) }()
				require.NoError(t, notify.Wait(f.ctx, paused))
				require.NoError(t, changeRecord(f))
				resume()
				require.NoError(t, f.waitForResult(result))
				_, err := f.manager.Get(f.ctx, "data")
				require.ErrorIs(t, err, volume.ErrNotFound)
			})
		}
	}
}

func TestExpiryBeforeARefusedTailKeepsItsInstantsExact(t *testing.T) {
	f := newFixture(t, volumetest.Options{})
	target := f.createStableDisk("db")
	instants := target.writeVersions(3)
	f.publishVolume("db")
	f.interceptPuts(generateBlock(3), func(context.Context, pool.PutOptions) error { return pool.ErrFull })
	target.writeData(0, generateBlock(3))
	afterWrite := f.readInstant()
	f.detachVolume("db")
	require.NoError(t, f.tryExpire("db", instants[0], instants[2]))

	_, err := f.manager.CreateSnapshot(f.ctx, "db", "without-the-write", afterWrite)
	require.ErrorIs(t, err, volume.ErrPoolFull)
	f.Pool.SetHooks(pooltest.Hooks{})
	f.requireFirstBlock("db", afterWrite, 3)
}
