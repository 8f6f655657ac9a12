package device

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/export/device/holder"
	"github.com/varve-storage/varve/internal/export/device/kernel"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

const (
	testSize = 16 << 20
	// testOffset is far from the ranges that the kernel and udev probe.
	testOffset  = 9 << 20
	testTimeout = time.Minute
)

var (
	errStopped = errors.New("backend has stopped")
	testKey    = Key{Volume: 1 << 63, Attachment: 2}
)

// TestMain stands in for the commands of the varve binary that a Set runs.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) < 3 || os.Args[1] != "device":
		m.Run()
	case os.Args[2] == "hold":
		err = holder.Run(context.Background(), os.Args[4], true)
	default:
		err = kernel.RunControl(context.Background(), os.Args[3], os.Stdout)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type testBackend struct {
	*nbdtest.Memory
	addedBytes atomic.Uint64
	readOnly   bool
	sectorSize block.SectorSize
	// intercept, if set, can delay or fail the reads and writes of the MiB at testOffset.
	intercept func() error
}

func newTestBackend() *testBackend {
	return &testBackend{Memory: nbdtest.NewMemory(2 * testSize), sectorSize: block.SectorSize512}
}

func (b *testBackend) GetSize() uint64  { return testSize + b.addedBytes.Load() }
func (b *testBackend) IsReadOnly() bool { return b.readOnly }

func (b *testBackend) isIntercepted(offset block.Offset) bool {
	return b.intercept != nil && offset>>20 == testOffset>>20
}

func (b *testBackend) StartWrite(client *scheduling.Client, offset block.Offset, data []byte, done func(error)) {
	if b.isIntercepted(offset) {
		go func() { done(b.intercept()) }()
	} else {
		b.Memory.StartWrite(client, offset, data, done)
	}
}

func (b *testBackend) StartRead(ctx context.Context, offset block.Offset, buffer []byte, done func(error)) {
	if b.isIntercepted(offset) {
		go func() { done(b.intercept()) }()
		return
	}
	b.Memory.StartRead(ctx, offset, buffer, done)
}

// newBlockingBackend returns a backend whose intercepted requests wait. waitAndRelease
// waits until count are in flight at once, and then ends them with result.
func newBlockingBackend(t *testing.T, result error) (backend *testBackend, waitAndRelease func(count int32)) {
	var inFlight atomic.Int32
	ctx, release := context.WithCancel(t.Context())
	backend = newTestBackend()
	backend.intercept = func() error {
		inFlight.Add(1)
		<-ctx.Done()
		return result
	}
	return backend, func(count int32) {
		defer release()
		require.Eventually(t, func() bool { return inFlight.Load() == count }, testTimeout, time.Millisecond)
	}
}

func newTestSet(t *testing.T) *Set {
	t.Parallel()
	testenv.RequireBlockDevices(t)
	s := NewSet(Config{Owner: rand.Text(), IsBackendStopped: func(err error) bool { return errors.Is(err, errStopped) }})
	t.Cleanup(func() {
		s.Close()
		require.NoError(t, RemoveAll(s.config))
		require.Eventually(t, func() bool {
			devices, err := s.listDevices()
			_, socketErr := os.Stat(s.getHolderConfig().SocketPath)
			return err == nil && len(devices) == 0 && os.IsNotExist(socketErr)
		}, testTimeout, 10*time.Millisecond)
	})
	return s
}

func attachAndOpen(t *testing.T, s *Set, key Key, backend *testBackend) *os.File {
	path, err := s.Attach(t.Context(), key, backend, backend.sectorSize)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_DIRECT, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// generateBlocks returns random data with the alignment that O_DIRECT needs.
func generateBlocks(t *testing.T, count int) []byte {
	data, err := unix.Mmap(-1, 0, count*block.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(data)) })
	_, _ = rand.Read(data)
	return data
}

func getError(_ int, err error) error { return err }

// startTransfers calls transfer concurrently for each block of data.
// Block n is at 2n blocks from offset, because the kernel may merge adjacent requests.
func startTransfers(group *errgroup.Group, transfer func([]byte, int64) (int, error), data []byte, offset int) {
	for start := 0; start < len(data); start += block.Size {
		group.Go(func() error { return getError(transfer(data[start:][:block.Size], int64(offset+2*start))) })
	}
}

func TestWriteDiscardAndWriteZeroes(t *testing.T) {
	backend := newTestBackend()
	file := attachAndOpen(t, newTestSet(t), testKey, backend)
	expected, actual := generateBlocks(t, 1000), generateBlocks(t, 1000)
	require.NoError(t, getError(file.WriteAt(expected, 0)))
	for index, command := range []uintptr{unix.BLKDISCARD, unix.BLKZEROOUT} {
		extent := [2]uint64{uint64(index*400+1) * block.Size, 300 * block.Size}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), command, uintptr(unsafe.Pointer(&extent)))
		require.Zero(t, errno)
		clear(expected[extent[0]:][:extent[1]])
	}
	require.NoError(t, cmp.Or(file.Sync(), getError(file.ReadAt(actual, 0))))
	require.Equal(t, expected, actual)
	require.Equal(t, expected, backend.CopyContent()[:len(expected)])
}

func TestOpenDeviceGrows(t *testing.T) {
	s, backend := newTestSet(t), newTestBackend()
	file, data := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)
	require.ErrorIs(t, getError(file.WriteAt(data, testSize)), unix.ENOSPC)
	backend.addedBytes.Store(block.Size)
	require.Equal(t, file.Name(), attachAndOpen(t, s, testKey, backend).Name())
	require.NoError(t, getError(file.WriteAt(data, testSize)))
	require.Equal(t, data, backend.CopyContent()[testSize:][:block.Size])
	require.ErrorIs(t, getError(file.WriteAt(data, testSize+block.Size)), unix.ENOSPC)
}

func TestReadOnlyBackendMakesReadOnlyDevice(t *testing.T) {
	backend := newTestBackend()
	backend.readOnly = true
	file := attachAndOpen(t, newTestSet(t), testKey, backend)
	require.ErrorIs(t, getError(file.WriteAt(generateBlocks(t, 1), 0)), unix.EPERM)
	require.NoError(t, getError(file.ReadAt(generateBlocks(t, 1), 0)))
}

func TestBackendErrorFailsOnlyItsRequest(t *testing.T) {
	backend := newTestBackend()
	backend.intercept = func() error { return io.ErrUnexpectedEOF }
	file, data := attachAndOpen(t, newTestSet(t), testKey, backend), generateBlocks(t, 1)
	require.ErrorIs(t, getError(file.WriteAt(data, testOffset)), unix.EIO)
	require.ErrorIs(t, getError(file.ReadAt(data, testOffset)), unix.EIO)
	require.NoError(t, getError(file.WriteAt(data, 0)))
}

func TestConcurrentRequestsAreResentToNextBackend(t *testing.T) {
	for name, isRestarted := range map[string]bool{"same set": false, "next set": true} {
		t.Run(name, func(t *testing.T) {
			const depth = 16
			s, successor := newTestSet(t), newTestBackend()
			backend, waitAndRelease := newBlockingBackend(t, errStopped)
			file, written, read := attachAndOpen(t, s, testKey, backend), generateBlocks(t, depth), generateBlocks(t, depth)
			for start := 0; start < len(written); start += block.Size {
				successor.StartWrite(nil, block.Offset(testOffset+2*start), written[start:][:block.Size], func(error) {})
			}
			var group errgroup.Group
			startTransfers(&group, file.ReadAt, read, testOffset)
			startTransfers(&group, file.WriteAt, written, testOffset+2*len(read))
			waitAndRelease(2 * depth)
			require.Eventually(t, func() bool { return s.entries[testKey].session.ctx.Err() != nil }, testTimeout, time.Millisecond)
			if isRestarted {
				s.Close()
				s = NewSet(s.config)
				defer s.Close()
			}
			require.NoError(t, s.Prune(func(key Key) (bool, error) { return key != testKey, nil }))
			require.Equal(t, file.Name(), attachAndOpen(t, s, testKey, successor).Name())
			require.NoError(t, group.Wait())
			require.Equal(t, written, read)
			content := successor.CopyContent()[testOffset+2*len(read):]
			for start := 0; start < len(written); start += block.Size {
				require.Equal(t, written[start:][:block.Size], content[2*start:][:block.Size])
			}
		})
	}
}

func TestPruneFailsWaitingRequestsAndSparesAttachedDevices(t *testing.T) {
	s := newTestSet(t)
	backend, waitAndRelease := newBlockingBackend(t, errStopped)
	stale, data := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)
	neighbor := attachAndOpen(t, s, Key{Volume: 3, Attachment: 4}, newTestBackend())
	var group errgroup.Group
	startTransfers(&group, stale.WriteAt, data, testOffset)
	waitAndRelease(1)
	s.Suspend(testKey)
	require.NoError(t, s.Prune(func(Key) (bool, error) { return true, nil }))
	require.Error(t, group.Wait())
	require.Error(t, getError(stale.ReadAt(data, 0)))
	require.NoError(t, getError(neighbor.WriteAt(data, 0)))

	require.NoError(t, stale.Close())
	require.Eventually(t, func() bool { return unix.Access(stale.Name(), unix.F_OK) != nil }, testTimeout, 10*time.Millisecond)
	require.NotEqual(t, stale.Name(), attachAndOpen(t, s, Key{Volume: 5, Attachment: 6}, newTestBackend()).Name())
}

func TestFindUserNamesProcess(t *testing.T) {
	s := newTestSet(t)
	file := attachAndOpen(t, s, testKey, newTestBackend())
	user, err := s.FindUser(t.Context(), testKey)
	require.NoError(t, err)
	require.Contains(t, user, file.Name()+" is open in process")
}

// A later release finds the devices of this one by their labels.
func TestLabelFormatIsUnchanged(t *testing.T) {
	set := NewSet(Config{Owner: "issuer/node"})
	defer set.cancel()
	require.Equal(t, "varve1-14bad0a29d923333-0000000000000001-00000000000000ff", set.formatLabel(layoutWholeDisk, Key{1, 255}))
	require.Equal(t, "varve2-14bad0a29d923333-0000000000000001-00000000000000ff", set.formatLabel(layoutPartitioned, Key{1, 255}))
}

func TestQueueNeitherFlushesNorDelaysRequests(t *testing.T) {
	s := newTestSet(t)
	attachAndOpen(t, s, testKey, newTestBackend())
	readSetting := func(name string) string {
		content, _ := os.ReadFile(filepath.Join("/sys/block", s.entries[testKey].device.GetName(), "queue", name))
		return string(content)
	}
	require.Equal(t, "write through\n", readSetting("write_cache"))
	require.Contains(t, readSetting("scheduler"), "[none]")
	require.Contains(t, []string{"", "0\n"}, readSetting("wbt_lat_usec"))
	if s.entries[testKey].device.Driver == kernel.DriverLoop {
		require.Equal(t, "2\n", readSetting("rq_affinity"))
	}
}
