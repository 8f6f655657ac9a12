package logstore

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/testenv"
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

func TestKnownIssueStartSkipsTheBatchesAroundABadSector(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := badSectorFS{vfs.NewMem(), newBatch(3, 100).Body}
		store := openStore(t, disk, firstBoot, testSegment)
		store.appendRange(testSegment, 1, 5, 100)
		require.NoError(t, store.Close())
		state, err := openStore(t, disk, firstBoot+1).Seal(t.Context(), testSegment, firstBoot)
		require.NoError(t, err)
		require.NotEqual(t, IntegrityComplete, state.Integrity)
		var violation error
		if expected := []Run{{1, 3, 3}, {4, 5, 5}}; !slices.Equal(expected, state.Runs) {
			violation = fmt.Errorf("the store has the runs %v, expected %v", state.Runs, expected)
		}
		testenv.ExpectFailure(t, violation)
	})
}
