package logstore

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/id"
)

// badSectorFS fails each read that includes content.
type badSectorFS struct {
	vfs.FS
	content []byte
}

type badSectorFile struct {
	vfs.File
	content []byte
}

func (f badSectorFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return badSectorFile{file, f.content}, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if bytes.Contains(buffer[:count], f.content) {
		return 0, unix.EIO
	}
	return count, err
}

func TestBadSectorFailsOnlyItsOwnBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, badSectorFS{vfs.NewMem(), newBatch(3, 100).Body}, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 5, 100)
		batches, err := store.ReadBatches(testSegment, 1, 5, readWindowSize)
		require.NoError(t, err)
		require.Len(t, batches, 2)
		_, err = store.ReadBatches(testSegment, 3, 5, readWindowSize)
		require.ErrorIs(t, err, unix.EIO)
		batches, err = store.ReadBatches(testSegment, 4, 5, readWindowSize)
		require.NoError(t, err)
		require.Len(t, batches, 1)
	})
}

func TestStartLoadsTheBatchesAroundABadSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := badSectorFS{vfs.NewMem(), newBatch(3, 100).Body}
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 5, 100)
		require.NoError(t, store.Close())
		state, err := openStore(t, disk, firstBoot+1).Seal(t.Context(), testSegment, firstBoot)
		require.NoError(t, err)
		require.NotEqual(t, IntegrityComplete, state.Integrity)
		require.Equal(t, []Run{{1, 3, 3}, {4, 5, 5}}, state.Runs)
	})
}

func TestFileWithABadSectorIsKeptUntilAllOfItIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := vfs.NewMem()
		var isRepaired atomic.Bool
		disk := repairableFS{badSectorFS{memory, newBatch(3, 100).Body}, &isRepaired}
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 5, 100)
		for index := range id.Boot(2) {
			require.NoError(t, store.Close())
			store = openStore(t, disk, firstBoot+1+index)
			require.Equal(t, index == 0, store.HasDamagedFile(), "only the first start has batches to relocate")
			time.Sleep(time.Minute)
			require.False(t, store.HasDamagedFile())
			require.NoError(t, store.Scrub(t.Context()))
			require.ErrorContains(t, store.EraseDiscarded(t.Context()), "was not erased")
			require.Equal(t, SealState{Runs: []Run{{1, 3, 3}, {4, 5, 5}}, Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
		}
		isRepaired.Store(true)
		time.Sleep(replacementTimeout)
		require.NoError(t, store.EraseDiscarded(t.Context()))
		expected := SealState{Runs: []Run{{1, 5, 5}}, Integrity: IntegrityLost}
		require.Equal(t, expected, store.sealAndVerify(testSegment))
		require.NoError(t, store.Close())
		require.Equal(t, expected, openStore(t, memory, firstBoot+3).sealAndVerify(testSegment))
	})
}

func TestReadableBatchesOutlastTheDeletionOfAFileWithABadSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := createUsedDisk(t)
		store := openStore(t, badSectorFS{disk, newBatch(1, 100).Body}, firstBoot+1)
		require.NoError(t, disk.Remove(firstFilePath+unreadableSuffix))
		time.Sleep(replacementTimeout)
		require.NoError(t, store.EraseDiscarded(t.Context()))
		require.NoError(t, store.Close())
		require.Equal(t, SealState{Runs: []Run{{2, 3, 3}}, Integrity: IntegrityLost}, openStore(t, disk, firstBoot+2).sealAndVerify(testSegment))
	})
}

func TestStartLoadsTheBatchesAfterAnUnreadableHeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openStore(t, badSectorFS{createUsedDisk(t), []byte(fileMagic)}, firstBoot+1)
		time.Sleep(replacementTimeout)
		require.Equal(t, SealState{Runs: []Run{{1, 3, 3}}, Integrity: IntegrityLost}, store.sealAndVerify(testSegment))
	})
}

// repairableFS is badSectorFS until isRepaired is set.
type repairableFS struct {
	badSectorFS
	isRepaired *atomic.Bool
}

type repairableFile struct {
	badSectorFile
	isRepaired *atomic.Bool
}

func (f repairableFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return repairableFile{badSectorFile{file, f.content}, f.isRepaired}, err
}

func (f repairableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isRepaired.Load() {
		return f.File.ReadAt(buffer, offset)
	}
	return f.badSectorFile.ReadAt(buffer, offset)
}
