package device

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/testenv"
)

// restartSet closes s and returns its successor, as a restart of the node does. whileStopped runs between the two.
func restartSet(t *testing.T, s *Set, whileStopped func()) *Set {
	s.Close()
	whileStopped()
	next := NewSet(s.config)
	t.Cleanup(next.Close)
	return next
}

func requireLoopDevice(t *testing.T, device *os.File) {
	if !strings.Contains(device.Name(), "loop") {
		t.Skip("only loop devices have a holder")
	}
}

func killHolder(t *testing.T, s *Set) {
	process, exists := findHolderProcess(s.getHolderConfig().SocketPath)
	require.True(t, exists)
	require.NoError(t, unix.Kill(process.PID, unix.SIGKILL))
	require.Eventually(t, func() bool { return unix.Kill(process.PID, 0) != nil }, testTimeout, time.Millisecond)
}

// newUnreplayedBackend returns a read-only backend with an ext4 whose journal needs a replay.
func newUnreplayedBackend(t *testing.T) *testBackend {
	path := filepath.Join(t.TempDir(), "image")
	for _, arguments := range [][]string{
		{"mkfs.ext4", "-q", "-b", "4096", path, "16M"}, {"debugfs", "-w", "-R", "feature needs_recovery", path},
	} {
		output, err := exec.CommandContext(t.Context(), testenv.RequireProgram(t, arguments[0]), arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	image, err := os.ReadFile(path)
	require.NoError(t, err)
	backend, written := newTestBackend(), make(chan error, 1)
	backend.StartWrite(nil, 0, image, func(err error) { written <- err })
	backend.Dispatch()
	require.NoError(t, <-written)
	backend.readOnly = true
	return backend
}

func requireReplayedJournal(t *testing.T, device *os.File) {
	t.Helper()
	firstBlock := generateBlocks(t, 1)
	require.NoError(t, getError(device.ReadAt(firstBlock, 0)))
	require.Empty(t, detectJournal((*[block.Size]byte)(firstBlock)))
}

func TestFailedDeviceDoesNotTakeOverlayOfItsSuccessor(t *testing.T) {
	s := newTestSet(t)
	backend := newUnreplayedBackend(t)
	failed := attachAndOpen(t, s, testKey, backend)
	requireLoopDevice(t, failed)
	s = restartSet(t, s, func() { killHolder(t, s) })
	successor := attachAndOpen(t, s, testKey, backend)
	require.NotEqual(t, failed.Name(), successor.Name())

	s = restartSet(t, s, func() {})
	require.Equal(t, successor.Name(), attachAndOpen(t, s, testKey, backend).Name())
	requireReplayedJournal(t, successor)
}

func TestDeviceFailsWithoutItsOverlay(t *testing.T) {
	for name, isRestarted := range map[string]bool{"same set": false, "next set": true} {
		t.Run(name, func(t *testing.T) {
			s := newTestSet(t)
			backend := newUnreplayedBackend(t)
			failed := attachAndOpen(t, s, testKey, backend)
			require.NoError(t, os.Remove(getOverlayPath(s.entries[testKey].device.Label)))
			require.Equal(t, failed.Name(), attachAndOpen(t, s, testKey, backend).Name())
			requireReplayedJournal(t, failed)

			if s.Suspend(testKey); isRestarted {
				s = restartSet(t, s, func() {})
			}
			successor := attachAndOpen(t, s, testKey, backend)
			require.Error(t, getError(failed.ReadAt(generateBlocks(t, 1), 0)))
			s = restartSet(t, s, func() {})
			require.Equal(t, successor.Name(), attachAndOpen(t, s, testKey, backend).Name())
			requireReplayedJournal(t, successor)
		})
	}
}

func TestDeviceSurvivesDeletionOfHolderSocketDuringRestart(t *testing.T) {
	s, backend := newTestSet(t), newTestBackend()
	file := attachAndOpen(t, s, testKey, backend)
	requireLoopDevice(t, file)
	s = restartSet(t, s, func() { require.NoError(t, os.Remove(s.getHolderConfig().SocketPath)) })
	require.Equal(t, file.Name(), attachAndOpen(t, s, testKey, backend).Name())
	require.NoError(t, getError(file.WriteAt(generateBlocks(t, 1), 0)))
}

func TestRemovedDeviceIsReplacedWhileItIsOpen(t *testing.T) {
	s, backend := newTestSet(t), newTestBackend()
	removed := attachAndOpen(t, s, testKey, backend)
	s = restartSet(t, s, func() { require.NoError(t, RemoveAll(s.config)) })
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := s.Attach(ctx, testKey, backend, backend.sectorSize)
	require.NoError(t, err)
	successor := attachAndOpen(t, s, testKey, backend)
	require.NotEqual(t, removed.Name(), successor.Name())

	for range 3 { // Both devices have one label, and are listed in random order.
		s = restartSet(t, s, func() {})
		require.Equal(t, successor.Name(), attachAndOpen(t, s, testKey, backend).Name())
		require.NoError(t, getError(successor.WriteAt(generateBlocks(t, 1), 0)))
	}
	require.Error(t, getError(removed.WriteAt(generateBlocks(t, 1), 0)))
}

func TestRestartCompletesOnlyAnInterruptedQueueSetup(t *testing.T) {
	for name, isInterrupted := range map[string]bool{"interrupted creation": true, "operator's setting": false} {
		t.Run(name, func(t *testing.T) {
			s, backend := newTestSet(t), newTestBackend()
			file := attachAndOpen(t, s, testKey, backend)
			queueDirectory := filepath.Join("/sys/block", s.entries[testKey].device.GetName(), "queue")
			readSettings := func() map[string]string {
				settings := map[string]string{}
				for _, attribute := range []string{"scheduler", "wbt_lat_usec", "write_cache", "io_timeout"} {
					content, _ := os.ReadFile(filepath.Join(queueDirectory, attribute))
					settings[attribute] = string(content)
				}
				return settings
			}
			writeSetting := func(attribute, value string) {
				require.NoError(t, os.WriteFile(filepath.Join(queueDirectory, attribute), []byte(value), 0))
			}
			expected := readSettings()
			if strings.Contains(expected["scheduler"], "mq-deadline") {
				writeSetting("scheduler", "mq-deadline")
			}
			if expected["wbt_lat_usec"] != "" {
				writeSetting("wbt_lat_usec", "2000")
			}
			switch {
			case !isInterrupted:
				expected = readSettings()
			case strings.Contains(file.Name(), "loop"):
				writeSetting("write_cache", "write back")
			default:
				writeSetting("io_timeout", "30000")
			}

			s = restartSet(t, s, func() {})
			require.Equal(t, file.Name(), attachAndOpen(t, s, testKey, backend).Name())
			require.Equal(t, expected, readSettings())
		})
	}
}
