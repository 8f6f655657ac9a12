package device

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/block"
)

// newStalledBackend returns a backend whose intercepted requests succeed after release, or at the end of the test.
func newStalledBackend(t *testing.T) (backend *testBackend, waitForRequest, release func()) {
	var hasRequest atomic.Bool
	ctx, release := context.WithCancel(t.Context())
	backend = newTestBackend()
	backend.intercept = func() error {
		hasRequest.Store(true)
		<-ctx.Done()
		return nil
	}
	return backend, func() { require.Eventually(t, hasRequest.Load, testTimeout, time.Millisecond) }, release
}

func requireUser(t *testing.T, s *Set) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	user, err := s.FindUser(ctx, testKey)
	require.NoError(t, err)
	require.Contains(t, user, "is open in process")
}

func waitUntilUnused(t *testing.T, s *Set) {
	t.Helper()
	// A child of a parallel test holds copies of this process's descriptors between fork and exec.
	require.Eventually(t, func() bool {
		user, err := s.FindUser(t.Context(), testKey)
		return err == nil && user == ""
	}, testTimeout, 10*time.Millisecond)
}

func TestFindUserSeesOtherPathAndMapping(t *testing.T) {
	s := newTestSet(t)
	path, err := s.Attach(t.Context(), testKey, newTestBackend(), block.SectorSize512)
	require.NoError(t, err)
	// The file system of t.TempDir may forbid device files.
	otherPath := filepath.Join("/dev", "varve-test-"+s.ownerID)
	var attributes unix.Stat_t
	require.NoError(t, unix.Stat(path, &attributes))
	require.NoError(t, unix.Mknod(otherPath, unix.S_IFBLK|0o600, int(attributes.Rdev)))
	file, err := os.Open(otherPath)
	require.NoError(t, os.Remove(otherPath))
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	requireUser(t, s)

	mapping, err := unix.Mmap(int(file.Fd()), 0, block.Size, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	requireUser(t, s)
	require.NoError(t, unix.Munmap(mapping))
	waitUntilUnused(t, s)
}

func TestFindUserDoesNotWaitForWriteBackOfOpenDevice(t *testing.T) {
	s := newTestSet(t)
	backend, _, release := newStalledBackend(t)
	file, err := os.OpenFile(attachAndOpen(t, s, testKey, backend).Name(), os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	defer release()
	require.NoError(t, getError(file.WriteAt(generateBlocks(t, 1), testOffset)))
	requireUser(t, s)
}

func TestFindUserSeesDeviceDuringResizeAndWhileSuspended(t *testing.T) {
	s := newTestSet(t)
	backend, waitForRequest, release := newStalledBackend(t)
	var read errgroup.Group
	startTransfers(&read, attachAndOpen(t, s, testKey, backend).ReadAt, generateBlocks(t, 1), testOffset)
	waitForRequest()
	backend.addedBytes.Store(block.Size)
	waitForResize := startAttach(t, s, backend)
	requireUser(t, s)
	release()
	require.NoError(t, errors.Join(waitForResize(), read.Wait()))

	s.Suspend(testKey)
	requireUser(t, s)
}
