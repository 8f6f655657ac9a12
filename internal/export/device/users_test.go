package device

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/export/device/kernel"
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

	// A child of a parallel test may close the last copy of file at its exec. With a dirty page, it would wait for the closed Set.
	release()
	require.NoError(t, file.Sync())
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

func TestFindUserSeesUserOfStackedLoopDevice(t *testing.T) {
	s := newTestSet(t)
	path, err := s.Attach(t.Context(), testKey, newTestBackend(), block.SectorSize512)
	require.NoError(t, err)
	// `losetup --find` could take a device that a parallel test has added and not yet configured.
	stacked, err := kernel.AllocateDevice(filepath.Join(stateDirectory, "counter"), kernel.DriverLoop, strings.TrimPrefix(path, "/"))
	require.NoError(t, err)
	require.NoError(t, exec.CommandContext(t.Context(), testenv.RequireProgram(t, "losetup"), stacked.GetPath(), path).Run())
	defer func() { require.NoError(t, stacked.Remove(t.Context())) }()
	waitUntilUnused(t, s) // The kubelet keeps an idle loop device on each raw block volume.

	file, err := os.Open(stacked.GetPath())
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	requireUser(t, s)
}

func TestFindUserIgnoresOnlyUdevItself(t *testing.T) {
	for name, isUser := range map[string]bool{"cloudevents-db": true, "systemd-udevd": false} {
		t.Run(name, func(t *testing.T) {
			s, program := newTestSet(t), filepath.Join(t.TempDir(), name)
			require.NoError(t, os.Symlink(testenv.RequireProgram(t, "sleep"), program))
			command, file := exec.CommandContext(t.Context(), program, "600"), attachAndOpen(t, s, testKey, newTestBackend())
			command.Stdin = file
			require.NoError(t, command.Start())
			t.Cleanup(func() { _ = command.Wait() })
			require.NoError(t, file.Close())
			require.Eventually(t, func() bool {
				user, err := s.FindUser(t.Context(), testKey)
				return err == nil && (isUser && strings.Contains(user, name) || !isUser && user == "")
			}, testTimeout, 10*time.Millisecond)
		})
	}
}

func TestFindUserSeesLoopDeviceWhoseBackingPathIsNotVisible(t *testing.T) {
	s := newTestSet(t)
	path, err := s.Attach(t.Context(), testKey, newTestBackend(), block.SectorSize512)
	require.NoError(t, err)
	// Once it is deleted, this path resolves no more than that of another container.
	otherPath := filepath.Join("/dev", "varve-test-"+s.ownerID)
	stacked, err := kernel.AllocateDevice(filepath.Join(stateDirectory, "counter"), kernel.DriverLoop, otherPath[1:]+" (deleted)")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "losetup"), stacked.GetPath(), otherPath)
	var attributes unix.Stat_t
	require.NoError(t, unix.Stat(path, &attributes))
	require.NoError(t, unix.Mknod(otherPath, unix.S_IFBLK|0o600, int(attributes.Rdev)))
	require.NoError(t, errors.Join(command.Run(), os.Remove(otherPath)))
	defer func() { require.NoError(t, stacked.Remove(t.Context())) }()
	waitUntilUnused(t, s)

	file, err := os.Open(stacked.GetPath())
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	requireUser(t, s)

	// The mount point of a device that another container has bound is a regular file here.
	require.NoError(t, os.WriteFile("/"+stacked.Label, nil, 0o600))
	defer func() { require.NoError(t, os.Remove("/"+stacked.Label)) }()
	requireUser(t, s)
}

func TestFindUserNamesMountInOtherNamespace(t *testing.T) {
	s, backend, mountPath := newTestSet(t), newTestBackend(), t.TempDir()
	path, err := s.Attach(t.Context(), testKey, backend, block.SectorSize512)
	require.NoError(t, err)
	require.NoError(t, exec.CommandContext(t.Context(), testenv.RequireProgram(t, "mkfs.ext4"), "-q", path).Run())
	// The shell unmounts when its input ends.
	command := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec", `mount "$0" "$1"; echo; read -r line || umount "$1"`, path, mountPath)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	defer func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) }()
	require.NoError(t, getError(output.Read(make([]byte, 1))))

	user, err := s.FindUser(t.Context(), testKey)
	require.NoError(t, err)
	require.Contains(t, user, fmt.Sprintf("is mounted at %s in the mount namespace of process %d (sh)", mountPath, command.Process.Pid))
}
