package simdisk

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

func createFile(t *testing.T, content []byte) (*Disk, vfs.File) {
	disk := New(1 << 30)
	require.NoError(t, fileio.ReplaceFile(disk, "/file", content))
	opened, err := disk.OpenReadWrite("/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	return disk, opened
}

func readFile(t *testing.T, disk *Disk) []byte {
	content, err := fileio.ReadFile(disk, "/file")
	require.NoError(t, err)
	return content
}

func TestFileEqualsAByteSliceAndItsCloneStaysUnchanged(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 0)), []byte{1}
	disk, opened := createFile(t, expected)
	for range 200 {
		clone, previous := disk.Clone(), bytes.Clone(expected)
		data, offset := bytes.Repeat([]byte{byte(random.IntN(4))}, 1+random.IntN(3*pageSize)), random.IntN(len(expected)+pageSize)
		_, err := opened.WriteAt(data, int64(offset))
		require.NoError(t, err)
		expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
		copy(expected[offset:], data)
		require.Equal(t, expected, readFile(t, disk))
		require.Equal(t, previous, readFile(t, clone))
	}
}

func TestPowerLossKeepsSyncedDataAndAnySubsetOfTheRest(t *testing.T) {
	synced := bytes.Repeat([]byte{1}, pageSize+10)
	disk, opened := createFile(t, synced)
	_, err := opened.WriteAt(bytes.Repeat([]byte{2}, pageSize), int64(len(synced)))
	require.NoError(t, err)
	require.NoError(t, disk.MkdirAll("/unsynced", 0o700))
	contents, directoryOutcomes := map[string]bool{}, map[bool]bool{}
	for seed := range uint64(1000) {
		clone := disk.Clone()
		clone.DropUnsynced(seed)
		content := readFile(t, clone)
		require.Equal(t, synced, content[:len(synced)])
		_, err := clone.Stat("/unsynced")
		contents[string(content)], directoryOutcomes[err == nil] = true, true
	}
	require.Len(t, contents, 5, "the old size, or the new size with any subset of two pages")
	require.Len(t, directoryOutcomes, 2)
}

func TestFullDiskWritesOnlyAllocatedSpace(t *testing.T) {
	disk, opened := createFile(t, nil)
	require.NoError(t, opened.Preallocate(0, pageSize))
	disk.SetFull(true)
	length, err := opened.Write(make([]byte, 2*pageSize))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Equal(t, pageSize, length)
}

func TestBadSectorFailsReadsUntilItIsWrittenAndSparesAnEarlierClone(t *testing.T) {
	disk, content := New(1<<20), bytes.Repeat([]byte{1}, pageSize)
	file, err := disk.Create("/file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, err)
	cloned, err := disk.Clone().Open("/file")
	require.NoError(t, err)
	disk.DamageFile("/file", BadSectors, 1, rand.New(rand.NewPCG(1, 0)))

	_, err = cloned.ReadAt(content, 0)
	require.NoError(t, err)
	for _, writtenBytes := range []int{sectorSize, pageSize} {
		_, err = file.ReadAt(content[:1], pageSize-1)
		require.Error(t, err)
		_, err = file.WriteAt(content[:writtenBytes], 0)
		require.NoError(t, err)
	}
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
}
