package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/sys/atomicfile"
	"github.com/varve-storage/varve/test/e2e/harness"
)

// repeatInBackground calls step with rising indexes. The result ends that, and requires that no call has failed.
func repeatInBackground(t *testing.T, step func(index int) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var loop errgroup.Group
	loop.Go(func() (err error) {
		for index := 0; err == nil && ctx.Err() == nil; index++ {
			err = step(index)
		}
		return err
	})
	return func() {
		cancel()
		require.NoError(t, loop.Wait())
	}
}

// startVerification runs `varve verify` repeatedly on the same volumes. Each run checks the records of all.
func startVerification(t *testing.T, cluster *harness.Cluster, flags ...string) (stopAndCheck func()) {
	directory := t.TempDir()
	arguments := append([]string{"verify", "--duration", "8s", "--volumes", "2", "--rate", "100", "--keep"}, flags...)
	return repeatInBackground(t, func(index int) error {
		recordPath := filepath.Join(directory, strconv.Itoa(index))
		output, err := cluster.NewCommand(harness.NewContext(t), t, slices.Concat(arguments, []string{"--out", recordPath})...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("run %d of varve verify: %w\n%s", index, err, output)
		}
		arguments = append(arguments, "--resume", recordPath)
		return nil
	})
}

// startFileWrites keeps syncing new files to a mounted device of node, and checks them through a new mount.
func startFileWrites(t *testing.T, cluster *harness.Cluster, node string) (stopAndCheck func()) {
	device := cluster.CreateAndAttachVolume(t, "files-"+node, 512<<20, "--device", "--node", node).Device
	directory := t.TempDir()
	harness.RunProgram(t, "mkfs.ext4", "-q", device)
	harness.RunProgram(t, "mount", device, directory)
	t.Cleanup(func() { _ = unix.Unmount(directory, unix.MNT_DETACH) }) // It is mounted only after a failure.
	unmount := func() {
		harness.WaitUntil(t, device+" is unmounted", func() bool { return unix.Unmount(directory, 0) == nil })
	}
	var contents [][]byte
	stop := repeatInBackground(t, func(index int) error {
		time.Sleep(20 * time.Millisecond)
		contents = append(contents, harness.GenerateBytes(8<<10))
		return atomicfile.Write(filepath.Join(directory, strconv.Itoa(index)), contents[index])
	})
	return func() {
		stop()
		unmount()
		harness.RunProgram(t, "e2fsck", "-f", "-n", device)
		harness.RunProgram(t, "mount", "-o", "ro", device, directory)
		require.NotEmpty(t, contents)
		for index, expected := range contents {
			actual, err := os.ReadFile(filepath.Join(directory, strconv.Itoa(index)))
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual), "file %d on %s has wrong content", index, device)
		}
		unmount()
	}
}
