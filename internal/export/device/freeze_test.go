package device

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
)

// isFreezingQueue reports whether a child process of s waits for the requests in flight.
func isFreezingQueue(s *Set) bool {
	threads, _ := filepath.Glob("/proc/[0-9]*/task/*")
	return slices.ContainsFunc(threads, func(thread string) bool {
		containsText := func(name, text string) bool {
			content, _ := os.ReadFile(filepath.Join(thread, name))
			return bytes.Contains(content, []byte(text))
		}
		return containsText("wchan", "blk_mq_freeze_queue") && containsText("cmdline", s.ownerID)
	})
}

// startAttach returns once Attach has ended or waits for the requests in flight.
func startAttach(t *testing.T, s *Set, backend *testBackend) (waitForResult func() error) {
	result := make(chan error, 1)
	go func() {
		_, err := s.Attach(t.Context(), testKey, backend, backend.sectorSize)
		result <- err
	}()
	require.Eventually(t, func() bool { return len(result) > 0 || isFreezingQueue(s) }, testTimeout, 10*time.Millisecond)
	return func() error {
		require.Eventually(t, func() bool { return len(result) > 0 }, testTimeout, time.Millisecond)
		return <-result
	}
}

func TestDeviceResumesAfterBackendStopsDuringResize(t *testing.T) {
	for name, test := range map[string]struct{ hasLateWrite, isFormat1 bool }{
		"write before the resize":             {},
		"write during the resize":             {hasLateWrite: true},
		"write before the resize in format 1": {isFormat1: true},
		"write during the resize in format 1": {hasLateWrite: true, isFormat1: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, backend, successor := newTestSet(t), newTestBackend(), newTestBackend()
			s.config.omitsPartitions = test.isFormat1
			received, results := make(chan struct{}, 2), make(chan error)
			defer close(results)
			backend.intercept = func() error {
				received <- struct{}{}
				return <-results
			}
			file, data := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)
			hasGrown := func() bool {
				sizeBytes, _ := file.Seek(0, io.SeekEnd)
				return sizeBytes == testSize+block.Size
			}
			var writes errgroup.Group
			startTransfers(&writes, file.WriteAt, data, testOffset)
			<-received

			backend.addedBytes.Store(block.Size)
			waitForResize := startAttach(t, s, backend)
			if test.hasLateWrite {
				startTransfers(&writes, file.WriteAt, data, testOffset)
				results <- nil
				require.Eventually(t, func() bool { return len(received) > 0 && (hasGrown() || isFreezingQueue(s)) }, testTimeout, 10*time.Millisecond)
			}
			results <- errStopped
			_ = waitForResize() // The result depends on the kernel.

			successor.addedBytes.Store(block.Size)
			require.NoError(t, startAttach(t, s, successor)())
			require.True(t, hasGrown())
			if err := writes.Wait(); !test.hasLateWrite || !test.isFormat1 || !strings.Contains(file.Name(), "nbd") { // See session.stop.
				require.NoError(t, err)
			}
			require.NoError(t, getError(file.WriteAt(data, testSize)))
			require.Equal(t, data, successor.CopyContent()[testSize:][:block.Size])
		})
	}
}

func TestRefusedNBDSocketIsOfferedAgain(t *testing.T) {
	s, backend, successor := newTestSet(t), newTestBackend(), newTestBackend()
	received := make(chan struct{})
	backend.intercept = func() error {
		close(received)
		<-t.Context().Done()
		return errStopped
	}
	file, data := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)
	requireKernelNBD(t, file)
	var write errgroup.Group
	startTransfers(&write, file.WriteAt, data, testOffset)
	<-received
	next := NewSet(s.config)
	defer next.Close()
	waitForAttach := startAttach(t, next, successor)
	s.Close()
	require.NoError(t, waitForAttach())
	require.NoError(t, write.Wait())
	require.Equal(t, data, successor.CopyContent()[testOffset:][:block.Size])
}

func requireKernelNBD(t *testing.T, device *os.File) {
	if !strings.Contains(device.Name(), "nbd") {
		t.Skip("needs the kernel module nbd; test/devices/kernelnbd runs this test")
	}
}

func TestUnpartitionedNBDDeviceResumesAfterCrashDuringResize(t *testing.T) {
	s, backend, successor := newTestSet(t), newTestBackend(), newTestBackend()
	s.config.omitsPartitions = true
	received, results := make(chan struct{}, 2), make(chan error)
	defer close(results)
	backend.intercept = func() error {
		received <- struct{}{}
		return <-results
	}
	file, data := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)
	requireKernelNBD(t, file)
	crashed := s.entries[testKey].session
	var writes errgroup.Group
	startTransfers(&writes, file.WriteAt, data, testOffset)
	<-received
	backend.addedBytes.Store(block.Size)
	waitForResize := startAttach(t, s, backend)
	startTransfers(&writes, file.WriteAt, data, testOffset)
	results <- nil
	<-received
	require.Eventually(t, func() bool { return isFreezingQueue(s) }, testTimeout, 10*time.Millisecond)

	// The kernel sees a crash as a closed socket with an unanswered request.
	crashed.cancel()
	crashed.replaceServer(nil)
	t.Logf("result of the interrupted resize: %v", waitForResize())

	successor.addedBytes.Store(block.Size)
	require.NoError(t, startAttach(t, s, successor)())
	t.Logf("result of the interrupted write: %v", writes.Wait())
	require.NoError(t, getError(file.WriteAt(data, testSize)))
	require.Equal(t, data, successor.CopyContent()[testSize:][:block.Size])
	interval, err := os.ReadFile(filepath.Join("/sys/block", filepath.Base(file.Name()), "queue/io_timeout"))
	require.NoError(t, err)
	require.Equal(t, "2000\n", string(interval))
}

func TestDeviceResumesWhileQueueAttributeIsWritten(t *testing.T) {
	for name, isFormat1 := range map[string]bool{"format 1": true, "format 2": false} {
		t.Run(name, func(t *testing.T) {
			s, successor := newTestSet(t), newTestBackend()
			s.config.omitsPartitions = isFormat1
			backend, waitAndRelease := newBlockingBackend(t, errStopped)
			file, data := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)
			var write errgroup.Group
			startTransfers(&write, file.WriteAt, data, testOffset)
			waitAndRelease(1)
			s.Suspend(testKey)
			// The last argument lets isFreezingQueue find the process.
			path := filepath.Join("/sys/block", s.entries[testKey].device.GetName(), "queue/nr_requests")
			tuner := exec.CommandContext(t.Context(), "sh", "-c", "echo 64 >"+path, s.ownerID)
			require.NoError(t, tuner.Start())
			require.Eventually(t, func() bool { return isFreezingQueue(s) }, testTimeout, 10*time.Millisecond)

			require.NoError(t, startAttach(t, s, successor)())
			require.NoError(t, write.Wait())
			require.NoError(t, tuner.Wait())
			require.Equal(t, data, successor.CopyContent()[testOffset:][:block.Size])
		})
	}
}

func TestContextAbortsResizeThatWaitsForRead(t *testing.T) {
	s := newTestSet(t)
	s.config.omitsPartitions = true // The resize of a partition waits for no request.
	backend, waitForRequest, _ := newStalledBackend(t)
	var read errgroup.Group
	startTransfers(&read, attachAndOpen(t, s, testKey, backend).ReadAt, generateBlocks(t, 1), testOffset)
	waitForRequest()
	backend.addedBytes.Store(block.Size)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		_, err := s.Attach(ctx, testKey, backend, backend.sectorSize)
		result <- err
	}()
	require.Eventually(t, func() bool { return len(result) > 0 || isFreezingQueue(s) }, testTimeout, 10*time.Millisecond)
	cancel()
	require.Eventually(t, func() bool { return len(result) > 0 }, testTimeout, time.Millisecond)
	s.Suspend(testKey)
	require.NoError(t, s.Prune(func(Key) (bool, error) { return true, nil }))
	require.Error(t, read.Wait())
}

func TestUnpartitionedNBDDeviceResendsPromptlyAfterTwoRestarts(t *testing.T) {
	const defaultRequestTimeout = 30 * time.Second
	s := newTestSet(t)
	s.config.omitsPartitions = true
	file := attachAndOpen(t, s, testKey, newTestBackend())
	requireKernelNBD(t, file)
	s.Suspend(testKey)
	var write errgroup.Group
	startTransfers(&write, file.WriteAt, generateBlocks(t, 1), testOffset) // Its timer starts at the next reconnection.
	backend, waitAndRelease := newBlockingBackend(t, errStopped)
	waitForAttach := startAttach(t, s, backend)
	waitAndRelease(1)
	start := time.Now()
	require.NoError(t, waitForAttach())
	s.Suspend(testKey)

	require.NoError(t, startAttach(t, s, newTestBackend())())
	require.NoError(t, write.Wait())
	require.Less(t, time.Since(start), defaultRequestTimeout*2/3)
}
