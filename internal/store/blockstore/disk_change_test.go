package blockstore

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

func TestPowerLossWhileADiskIsReplacedLosesNothing(t *testing.T) {
	var injector faultInjector
	var mutex sync.Mutex
	var images []*vfs.MemFS
	fs, random, blocks := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2)), makeBlocks(0, 64)
	store := openStore(t, makeConfig(injector.wrapFS(fs), "/disk1"))
	putBlocks(t, store, blocks, 1)
	putBlocks(t, store, blocks, 2)
	injector.setFunction(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * random.IntN(2), RNG: random}))
		}
		return nil
	})
	require.NoError(t, store.AddDisk("/disk2"))
	require.NoError(t, store.RemoveDisk(t.Context(), "/disk1", false))
	injector.setFunction(nil)
	require.Zero(t, store.CountLosses())
	require.NoError(t, checkBlocks(store, blocks, 2))
	_, err := fs.Stat("/disk1")
	require.Error(t, err)
	require.NotEmpty(t, listFiles(t, fs, "/disk2", ".pack"))

	requireIntact := func(config Config) {
		recovered := openStore(t, config)
		require.NoError(t, checkBlocks(recovered, blocks, 2))
		require.Zero(t, recovered.CountLosses())
		require.NoError(t, recovered.Close())
	}
	requireIntact(makeConfig(fs.CrashClone(vfs.CrashCloneCfg{}), "/disk2"))
	mutex.Lock()
	defer mutex.Unlock()
	for _, image := range images {
		requireIntact(makeConfig(image, "/disk1", "/disk2"))
	}
}

func TestPutsBesideDiskChangesAreKept(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	var isDone atomic.Bool
	var storedCount atomic.Int64
	var writer errgroup.Group
	writer.Go(func() error {
		for !isDone.Load() && storedCount.Load() < 2000 {
			if err := store.Put(t.Context(), makeBlocks(int(storedCount.Load()), 4), 1, PutOptions{}); err == nil {
				storedCount.Add(4)
			} else if !errors.Is(err, ErrUnavailable) {
				return err
			}
		}
		return nil
	})
	for round := range 5 {
		require.NoError(t, store.AddDisk("/disk1"))
		putBlocks(t, store, makeBlocks(1e6+32*round, 32), 1)
		require.NoError(t, store.RemoveDisk(t.Context(), "/disk1", false))
	}
	isDone.Store(true)
	require.NoError(t, writer.Wait())
	require.NoError(t, checkBlocks(store, append(makeBlocks(0, int(storedCount.Load())), makeBlocks(1e6, 5*32)...), 1))
	require.Zero(t, store.CountLosses())
	requireConsistentCounters(t, store)
}

func TestRemovedDiskHandsOverItsIndexSegments(t *testing.T) {
	fs := &fullFirstDiskFS{FS: vfs.NewMem()}
	config, blocks := makeConfig(fs, "/disk1"), makeBlocks(0, 400)
	config.CheckpointChangeCount = 16
	store := openStore(t, config)
	fs.isFull.Store(true)
	putBlocks(t, store, blocks, 1)
	require.NotEmpty(t, listFiles(t, fs, "/disk1/"+indexOverflowName, ".segment"))
	require.ErrorIs(t, store.RemoveDisk(t.Context(), "/disk1", false), ErrChangeRefused, "no other disk has space")
	putBlocks(t, store, makeBlocks(1000, 8), 1)

	fs.isFull.Store(false)
	require.NoError(t, store.RemoveDisk(t.Context(), "/disk1", false))
	require.NoError(t, checkBlocks(store, blocks, 1))
	require.Zero(t, store.CountLosses(), "a rebuild of the index counts as a loss")
}

func TestRefusedOrInterruptedDiskChangeLeavesTheDiskInUse(t *testing.T) {
	var injector faultInjector
	fs, blocks := vfs.NewMem(), makeBlocks(0, 64)
	store := openStore(t, makeConfig(injector.wrapFS(fs), "/disk1"))
	putBlocks(t, store, blocks, 1)
	require.NoError(t, fs.MkdirAll("/used/data", 0o700))
	require.ErrorIs(t, store.AddDisk("/used"), ErrChangeRefused)
	require.ErrorIs(t, store.RemoveDisk(t.Context(), "/disk0", true), ErrChangeRefused)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, store.RemoveDisk(canceled, "/disk1", true), context.Canceled)
	before := store.GetUsage().Disks[1].PackBytes
	putBlocks(t, store, makeBlocks(100, 32), 1)
	require.Greater(t, store.GetUsage().Disks[1].PackBytes, before)

	injector.setFunction(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, "/disk1") && operation.Kind != errorfs.OpFileClose {
			return unix.EIO
		}
		return nil
	})
	require.Eventually(t, func() bool { return errors.Is(store.RemoveDisk(t.Context(), "/disk1", false), ErrDiskFailed) }, testTimeout, pollInterval)
	require.NoError(t, store.RemoveDisk(t.Context(), "/disk1", true))
	require.False(t, store.HasSkippedData())
	require.Positive(t, store.CountLosses())
	require.NotEmpty(t, listFiles(t, fs, "/disk1", ".pack"))
}
