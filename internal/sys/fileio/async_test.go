package fileio

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func createDirectFile(t *testing.T) (file vfs.File, path string) {
	path = filepath.Join(t.TempDir(), "file")
	file, err := vfs.Default.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	require.False(t, SupportsSyncedWrites(file))
	if EnableDirectIO(file) != nil || !SupportsSyncedWrites(file) {
		t.Skipf("the file system of %s has no asynchronous synced writes", path)
	}
	return file, path
}

func writeSynced(t *testing.T, file vfs.File, data []byte, offset int64) error {
	result := make(chan error, 1)
	require.True(t, StartSyncedWrite(file, data, offset, func(err error) { result <- err }))
	return <-result
}

func TestSyncedWritesBeyondTheLimitWriteNothing(t *testing.T) {
	file, path := createDirectFile(t)
	results, resumed := make(chan error, maxSyncedWrites), make(chan struct{})
	// While this callback blocks, no completion frees a slot.
	require.True(t, StartSyncedWrite(file, AllocateAligned(Alignment), 0, func(err error) {
		results <- err
		<-resumed
	}))
	require.NoError(t, <-results)
	content := AllocateAligned((maxSyncedWrites + 1) * Alignment)
	for index := range maxSyncedWrites + 1 {
		page := content[index*Alignment:][:Alignment]
		copy(page, bytes.Repeat([]byte{byte(index + 1)}, Alignment))
		isStarted := StartSyncedWrite(file, page, int64(index)*Alignment, func(err error) { results <- err })
		require.Equal(t, index < maxSyncedWrites, isStarted)
	}
	close(resumed)
	for range maxSyncedWrites {
		require.NoError(t, <-results)
	}
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(content[:maxSyncedWrites*Alignment], actual))
}

func TestRefusedSyncedWritesFreeTheirSlots(t *testing.T) {
	file, path := createDirectFile(t)
	readOnly, err := vfs.Default.Open(path)
	require.NoError(t, err)
	for range 2 * maxSyncedWrites {
		require.False(t, StartSyncedWrite(readOnly, AllocateAligned(Alignment), 0, func(error) { t.Error("done ran for a refused write") }))
	}
	require.NoError(t, readOnly.Close())
	require.NoError(t, writeSynced(t, file, AllocateAligned(Alignment), 0))
}

type descriptorFile struct {
	vfs.File
	descriptor int
}

func (f descriptorFile) Fd() uintptr { return uintptr(f.descriptor) }

func TestShortAndFailedSyncedWritesAreErrors(t *testing.T) {
	createDirectFile(t)
	descriptor, err := unix.MemfdCreate("fixed size", unix.MFD_ALLOW_SEALING|unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Close(descriptor)) }()
	require.NoError(t, unix.Ftruncate(descriptor, hugePageSize))
	_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, unix.F_SEAL_GROW)
	require.NoError(t, err)
	file, data := descriptorFile{descriptor: descriptor}, AllocateAligned(2*Alignment)
	require.ErrorIs(t, writeSynced(t, file, data, hugePageSize-Alignment), io.ErrShortWrite)
	require.ErrorIs(t, writeSynced(t, file, data, hugePageSize), unix.EPERM)
}

func TestSyncFlagReachesTheKernel(t *testing.T) {
	const offset, unknownFlag = 77 * Alignment, 1 << 30
	file, _ := createDirectFile(t)
	require.NoError(t, writeSynced(t, file, AllocateAligned(Alignment), offset))
	queue, err := getWriteQueue()
	require.NoError(t, err)
	slot := slices.IndexFunc(queue.controls, func(control controlBlock) bool { return control.offset == offset })
	require.EqualValues(t, unix.RWF_DSYNC, queue.controls[slot].operationFlags)
	// The refusal shows that the kernel reads its flags from that field.
	invalid := operation{descriptor: file.Fd(), code: operationWrite, flags: unknownFlag, buffer: AllocateAligned(Alignment), finish: func(int64) {}}
	require.Len(t, queue.submitOperations([]operation{invalid}), 1)
}

func TestSyncFlagRequiresLinux416(t *testing.T) {
	for release, expected := range map[string]bool{
		"": false, "3.19.0": false, "4.9.0-19-amd64": false, "4.15.0-20-generic": false, "4.16.0": true, "5.4.0": true, "10.0-rc1": true,
	} {
		require.Equal(t, expected, hasSafeSyncFlag(release), "release %q", release)
	}
}
