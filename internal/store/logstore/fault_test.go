package logstore

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// addSyncHook returns a file system that runs hook before each fdatasync, which fails with its error.
func addSyncHook(disk vfs.FS, hook func() error) vfs.FS {
	return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			return hook()
		}
		return nil
	}))
}

// The crash points include those in the creation, recycling and relocation of files.
func TestPowerLossBeforeAnySyncKeepsAcknowledgedBatches(t *testing.T) {
	type crash struct {
		disk         *vfs.MemFS
		acknowledged id.Sequence
	}
	disk, crashes := vfs.NewCrashableMem(), make(chan crash)
	var acknowledged, syncCount atomic.Uint64
	var mutex sync.Mutex
	captureCrash := func(operation errorfs.Op) error {
		mutex.Lock() // No write may start while an image is taken.
		defer mutex.Unlock()
		if operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		through, random := id.Sequence(acknowledged.Load()), rand.New(rand.NewPCG(syncCount.Add(1), 0))
		crashes <- crash{createTornImage(t, disk, random), through}
		return nil
	}
	store := openStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(captureCrash)), firstBoot)
	go func() {
		defer close(crashes)
		assert.NoError(t, store.OpenSegment(t.Context(), testVolume, testSegment))
		assert.NoError(t, store.OpenSegment(t.Context(), testVolume, otherSegment))
		for sequence := id.Sequence(1); sequence <= 40; sequence++ {
			assert.NoError(t, store.startAppend(otherSegment, newBatch(sequence, 300<<10), 0, func(error) {}))
			assert.NoError(t, store.appendBatch(testSegment, newBatch(sequence, int(sequence)*200)))
			acknowledged.Store(uint64(sequence))
			store.Trim(otherSegment, sequence)
		}
		assert.NoError(t, store.Close())
	}()
	for crashed := range crashes {
		restarted, err := Open(Config{FS: crashed.disk, Directory: testDirectory, Boot: firstBoot + 1})
		require.NoError(t, err)
		state := testStore{restarted, t}.sealAndVerify(testSegment)
		if crashed.acknowledged > 0 && assert.NotEmpty(t, state.Runs) {
			assert.Equal(t, IntegrityUnknown, state.Integrity, "a torn write is not corruption")
			assert.EqualValues(t, 1, state.Runs[0].First)
			assert.Greater(t, state.Runs[0].End, crashed.acknowledged)
		}
		require.NoError(t, restarted.Close())
	}
}

func TestSealWaitsForAcceptedAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delaySync := func() error { time.Sleep(time.Second); return nil }
		store := openStore(t, addSyncHook(vfs.NewMem(), delaySync), firstBoot, testSegment)
		for sequence := id.Sequence(1); sequence <= 2; sequence++ {
			require.NoError(t, store.startAppend(testSegment, newBatch(sequence, 10), sequence-1, func(error) {}))
			synctest.Wait()
		}
		require.Equal(t, SealState{[]Run{{1, 3, 3}}, IntegrityComplete, 1}, store.sealAndVerify(testSegment))
	})
}

func TestFailedSyncIsNotAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		var isFailing atomic.Bool
		failSync := func() error {
			if isFailing.Load() {
				return unix.EIO
			}
			return nil
		}
		store := openStore(t, addSyncHook(disk, failSync), firstBoot, testSegment)
		store.appendRange(testSegment, 1, 2, 10)
		isFailing.Store(true)
		for range 10 {
			require.ErrorIs(t, store.appendBatch(testSegment, newBatch(2, 10)), unix.EIO)
		}
		require.ErrorIs(t, store.OpenSegment(t.Context(), testVolume, otherSegment), unix.EIO)
		isFailing.Store(false)
		time.Sleep(2 * allocationRetryInterval)
		store.appendRange(testSegment, 3, 4, 10)

		runs := []Run{{1, 2, 2}, {3, 4, 4}}
		require.Equal(t, runs, store.sealAndVerify(testSegment).Runs)
		restarted := openStore(t, disk.CrashClone(vfs.CrashCloneCfg{}), firstBoot+1)
		require.Equal(t, SealState{Runs: runs, Integrity: IntegrityUnknown}, restarted.sealAndVerify(testSegment))
	})
}

func TestFullDiskRefusesAppendsUntilTrim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, isFull := limitSpace(vfs.NewMem())
		isFull.Store(false)
		store := openStore(t, disk, firstBoot, testSegment)
		synctest.Wait()
		isFull.Store(true)
		store.appendRange(testSegment, 1, 8, MaxBodySize)
		synctest.Wait()
		require.ErrorIs(t, store.appendBatch(testSegment, newBatch(8, MaxBodySize)), ErrFull)
		require.True(t, store.NeedsDestage())
		// The rest of the last file is for attachments and recoveries.
		require.NoError(t, store.OpenSegment(t.Context(), testVolume, otherSegment))
		require.NoError(t, store.CopyBatches(t.Context(), testVolume, testSegment, []Batch{newBatch(8, MaxBodySize)}))
		store.Trim(testSegment, 3)
		synctest.Wait()
		store.appendRange(testSegment, 9, 10, MaxBodySize)
		require.Equal(t, []Run{{4, 10, 10}}, store.sealAndVerify(testSegment).Runs)
	})
}

func TestFlippedBitIsReportedAsLossAfterRestart(t *testing.T) {
	for distance := -entryHeaderSize; distance <= 0; distance += 4 {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 4, 100)
		require.NoError(t, store.Close())
		flipBit(t, disk, newBatch(2, 100).Body, distance)
		expected := SealState{Runs: []Run{{1, 2, 2}, {3, 4, 4}}, Integrity: IntegrityLost}
		require.Equal(t, expected, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment), "distance %d", distance)
	}
}

func TestFlippedBitIsReportedAsLossAfterRead(t *testing.T) {
	disk := vfs.NewMem()
	store := openStore(t, disk, firstBoot, testSegment)
	store.appendRange(testSegment, 1, 3, 100)
	flipBit(t, disk, newBatch(2, 100).Body, 0)
	_, err := store.ReadBatches(testSegment, 2, 3, 1)
	require.ErrorIs(t, err, ErrCorrupt)
	expected := SealState{Runs: []Run{{1, 2, 2}}, Integrity: IntegrityLost}
	require.Equal(t, expected, store.sealAndVerify(testSegment))
	require.NoError(t, store.Close())
	require.Equal(t, expected, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment))
}

func TestEmptyDiskIsReportedAsLoss(t *testing.T) {
	require.Equal(t, IntegrityLost, openStore(t, vfs.NewMem(), firstBoot+1).sealAndVerify(testSegment).Integrity)
}

func TestSlowCommitIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncDuration atomic.Int64
		disk := addSyncHook(vfs.NewMem(), func() error {
			time.Sleep(time.Duration(syncDuration.Load()))
			return nil
		})
		registry := prometheus.NewRegistry()
		store := openWithConfig(t, Config{FS: disk, Directory: testDirectory, Boot: firstBoot, Registerer: registry}, testSegment)
		store.appendRange(testSegment, 1, 4, 100)
		syncDuration.Store(int64(scheduling.StallThreshold))
		store.appendRange(testSegment, 4, 6, 100)
		families, err := registry.Gather()
		require.NoError(t, err)
		counts := map[string]float64{}
		for _, family := range families {
			counts[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
		}
		require.EqualValues(t, 2, counts["varve_logstore_slow_commits_total"])
	})
}
