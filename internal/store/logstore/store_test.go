package logstore

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/base/id"
)

func TestBatchesSurviveRestartOnRealFiles(t *testing.T) {
	for _, isBuffered := range []bool{false, true} {
		t.Run(fmt.Sprint("BufferedIO ", isBuffered), func(t *testing.T) {
			config := Config{Directory: t.TempDir(), Boot: firstBoot, BufferedIO: isBuffered}
			store := openWithConfig(t, config, testSegment)
			store.appendRange(testSegment, 12, 14, 100)
			store.appendRange(testSegment, 1, 10, MaxBodySize)
			store.appendRange(testSegment, 12, 13, 100)
			continued := newBatch(14, 5)
			continued.Continued = true
			require.NoError(t, store.appendBatch(testSegment, continued))
			runs := []Run{{1, 10, 10}, {12, 15, 14}}
			require.Equal(t, SealState{Runs: runs, Integrity: IntegrityComplete}, store.sealAndVerify(testSegment))
			require.NoError(t, store.Close())

			config.Boot++
			require.Equal(t, SealState{Runs: runs, Integrity: IntegrityUnknown}, openWithConfig(t, config).sealAndVerify(testSegment))
		})
	}
}

func TestOnlyOpenSegmentsAcceptAppends(t *testing.T) {
	disk := vfs.NewMem()
	const sealed, dropped, unknown, restarted = 1, 2, 3, 4
	store := openStore(t, disk, firstBoot, sealed, dropped, restarted)
	requireRefusal := func(segmentID id.Segment) {
		require.False(t, store.IsWritable(segmentID))
		require.ErrorIs(t, store.appendBatch(segmentID, newBatch(2, 1)), ErrSealed)
	}
	store.sealAndVerify(sealed)
	requireRefusal(sealed)
	require.ErrorIs(t, store.OpenSegment(t.Context(), testVolume, sealed), ErrSealed)
	store.DropSegment(SegmentInfo{ID: dropped})
	requireRefusal(dropped)
	require.NoError(t, store.CopyBatches(t.Context(), testVolume, unknown, []Batch{newBatch(1, 1)}))
	requireRefusal(unknown)
	require.Equal(t, []Run{{1, 2, 2}}, store.sealAndVerify(unknown).Runs)

	store.appendRange(restarted, 1, 2, 1)
	require.NoError(t, store.Close())
	store = openStore(t, disk, firstBoot+1)
	requireRefusal(restarted)
}

func TestInvalidBatchesAreRefused(t *testing.T) {
	store := openStore(t, vfs.NewMem(), firstBoot, testSegment)
	for _, batch := range []Batch{{First: 1}, {Count: 1}, {First: 1<<64 - 1, Count: 2}, newBatch(1, MaxBodySize+1)} {
		require.Error(t, store.appendBatch(testSegment, batch))
	}
	require.Empty(t, store.sealAndVerify(testSegment).Runs)
}

func TestDropSparesASegmentThatHasBecomeUsed(t *testing.T) {
	store := openStore(t, vfs.NewMem(), firstBoot, testSegment)
	unused := store.ListSegments()[0]
	store.appendRange(testSegment, 1, 2, 1)
	store.DropSegment(unused)
	require.Equal(t, []SegmentInfo{{ID: testSegment, Volume: testVolume, Oldest: 1, IsUsed: true}}, store.ListSegments())
	store.DropSegment(store.ListSegments()[0])
	require.Zero(t, store.GetUsage().LiveBytes)
}

func TestUnpublishedVolumeDoesNotRetainAllFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment, otherSegment)
		const end = 300 // The busy segment fills 100 files.
		for sequence := id.Sequence(1); sequence < end; sequence++ {
			store.appendRange(testSegment, sequence, sequence+1, 100)
			store.appendRange(otherSegment, sequence, sequence+1, MaxBodySize)
			store.Trim(otherSegment, sequence)
			synctest.Wait()
		}
		require.LessOrEqual(t, store.GetUsage().FileBytes, int64(maxSparseFiles+minSpareFiles+3)*MinFileSize)
		require.NoError(t, store.Close())
		expected := SealState{Runs: []Run{{1, end, end}}, Integrity: IntegrityUnknown}
		require.Equal(t, expected, openStore(t, disk, firstBoot+1).sealAndVerify(testSegment))
	})
}

func TestStoreGrowsAndShrinksAndForgetsRecycledEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		store := openStore(t, disk, firstBoot, testSegment, otherSegment)
		synctest.Wait()
		require.EqualValues(t, 3*MinFileSize, store.GetUsage().FileBytes)
		store.appendRange(testSegment, 1, 3000, 5000)
		store.Trim(testSegment, 3000)
		time.Sleep(2 * shrinkDelay)
		require.EqualValues(t, (maxIdleSpareFiles+1)*MinFileSize, store.GetUsage().FileBytes)

		store.appendRange(otherSegment, 1, 450, 5000)
		synctest.Wait()
		require.NoError(t, store.Close())
		store = openStore(t, disk, firstBoot+1)
		// Only the file that both segments share was not recycled.
		trimmed := store.sealAndVerify(testSegment)
		require.Equal(t, IntegrityUnknown, trimmed.Integrity)
		require.Len(t, trimmed.Runs, 1)
		require.Greater(t, trimmed.Runs[0].First, id.Sequence(3000-MinFileSize/alignUp(5000)))
		require.Equal(t, []Run{{1, 450, 450}}, store.sealAndVerify(otherSegment).Runs)
	})
}

func TestPreallocatedFilesAreKeptAndLimitedByFreeSpace(t *testing.T) {
	for freeBytes, expectedBytes := range map[uint64]int64{1 << 40: 40 << 20, 2000 << 20: 20 << 20} {
		synctest.Test(t, func(t *testing.T) {
			disk := vfs.NewMem()
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes})
			config := Config{FS: disk, Directory: "log", Boot: firstBoot, MaxFileSize: MinFileSize, PreallocatedBytes: 40 << 20}
			for range 2 {
				store := openWithConfig(t, config)
				time.Sleep(2 * shrinkDelay)
				require.Equal(t, expectedBytes, store.GetUsage().FileBytes)
				require.NoError(t, store.Close())
				config.Boot++
			}
		})
	}
}
