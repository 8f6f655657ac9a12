package devices

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/sys/atomicfile"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const (
	workerCount    = 8
	workerFileSize = 1 << 20
	maxWriteBlocks = 8
)

// fileWorkload overwrites one file per worker with synchronous direct I/O, and checks a read after each write.
type fileWorkload struct {
	ctx     context.Context // It ends at the first error.
	cancel  context.CancelFunc
	workers *errgroup.Group
	// contents holds what each file must contain. Each element belongs to its worker.
	contents [workerCount][]byte

	mutex        sync.Mutex
	writeCounts  [workerCount]int
	longestStall time.Duration
}

func startFileWorkload(t *testing.T, f mountedFileSystem) *fileWorkload {
	ctx, cancel := context.WithCancel(t.Context())
	w := &fileWorkload{cancel: cancel}
	w.workers, w.ctx = errgroup.WithContext(ctx)
	for index := range workerCount {
		file, err := os.OpenFile(getWorkerPath(f, index), os.O_RDWR|os.O_CREATE|os.O_SYNC|unix.O_DIRECT, 0o600)
		require.NoError(t, err)
		require.NoError(t, file.Truncate(workerFileSize))
		buffer, err := unix.Mmap(-1, 0, maxWriteBlocks*block.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
		require.NoError(t, err)
		w.contents[index] = make([]byte, workerFileSize)
		w.workers.Go(func() error { return errors.Join(w.runWorker(index, file, buffer), file.Close(), unix.Munmap(buffer)) })
	}
	w.waitForProgress(t)
	return w
}

func getWorkerPath(f mountedFileSystem, index int) string {
	return filepath.Join(f.directory, "worker-"+strconv.Itoa(index))
}

func (w *fileWorkload) runWorker(index int, file *os.File, buffer []byte) error {
	random, content := mathrand.New(mathrand.NewPCG(1, uint64(index))), w.contents[index]
	drawOffset := func() int64 { return random.Int64N(workerFileSize/block.Size-maxWriteBlocks) * block.Size }
	for w.ctx.Err() == nil {
		startTime := time.Now()
		data, writeOffset, readOffset := buffer[:(1+random.IntN(maxWriteBlocks))*block.Size], drawOffset(), drawOffset()
		_, _ = rand.Read(data)
		if _, err := file.WriteAt(data, writeOffset); err != nil {
			return err
		}
		copy(content[writeOffset:], data)
		if _, err := file.ReadAt(data, readOffset); err != nil {
			return err
		}
		if !bytes.HasPrefix(content[readOffset:], data) {
			return fmt.Errorf("%s has wrong data in the %d bytes at offset %d", file.Name(), len(data), readOffset)
		}
		w.mutex.Lock()
		w.writeCounts[index]++
		w.longestStall = max(w.longestStall, time.Since(startTime))
		w.mutex.Unlock()
	}
	return nil
}

// waitForProgress waits until every worker has completed more writes, and returns the longest stall since its last call.
func (w *fileWorkload) waitForProgress(t *testing.T) (longestStall time.Duration) {
	t.Helper()
	w.mutex.Lock()
	clear(w.writeCounts[:])
	w.mutex.Unlock()
	var writeCounts [workerCount]int
	defer func() {
		if t.Failed() {
			t.Logf("completed writes of each worker: %d", writeCounts)
		}
	}()
	harness.WaitUntil(t, "all workers make progress", func() bool {
		require.NoError(t, context.Cause(w.ctx))
		w.mutex.Lock()
		defer w.mutex.Unlock()
		longestStall, w.longestStall = max(longestStall, w.longestStall), 0
		writeCounts = w.writeCounts
		return slices.Min(writeCounts[:]) >= 20
	})
	return longestStall.Round(time.Millisecond)
}

// stopAndVerify requires that no request failed, and that a new mount has a clean file system with every write.
func (w *fileWorkload) stopAndVerify(t *testing.T, f mountedFileSystem) {
	t.Helper()
	w.stopWorkers(t)
	f.unmountAndCheck(t)
	w.verifyFiles(t, f.device)
}

// verifyFiles mounts device, and requires every write of the stopped workers.
func (w *fileWorkload) verifyFiles(t *testing.T, device string) {
	t.Helper()
	f := mountDevice(t, device, "ro")
	for index, expected := range w.contents {
		requireFileContent(t, getWorkerPath(f, index), expected)
	}
	f.unmount(t)
}

func (w *fileWorkload) stopWorkers(t *testing.T) {
	t.Helper()
	w.cancel()
	require.NoError(t, w.workers.Wait())
}

func writeSyncedFile(t *testing.T, path string, content []byte) {
	t.Helper()
	require.NoError(t, atomicfile.Write(path, content))
}

func requireFileContent(t *testing.T, path string, expected []byte) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "%s has wrong content", path)
}
