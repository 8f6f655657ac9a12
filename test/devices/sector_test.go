package devices

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/testenv"
	"github.com/varve-storage/varve/internal/sys/fileio"
	"github.com/varve-storage/varve/test/e2e/harness"
)

const sectorSize = 512

func TestSectorsOfFileSystems(t *testing.T) {
	cluster := startCluster(t)
	t.Run("XFSImage", func(t *testing.T) { testXFSImage(t, cluster) })
	t.Run("GPTImage", func(t *testing.T) { testGPTImage(t, cluster) })
	t.Run("RestoreOfSmallWrites", func(t *testing.T) { testRestoreOfSmallWrites(t, cluster) })
	t.Run("ConcurrentSmallWrites", func(t *testing.T) { testConcurrentSmallWrites(t, cluster) })
}

// importImage copies a file that formatImage has filled into a new volume, and returns the volume's device.
func importImage(t *testing.T, cluster *harness.Cluster, name string, formatImage func(path string)) string {
	path := filepath.Join(t.TempDir(), "image")
	harness.RunProgram(t, "truncate", "--size", fmt.Sprint(volumeSize), path)
	formatImage(path)
	harness.RunProgram(t, "nbdcopy", path, cluster.CreateAndAttachVolume(t, name, volumeSize, "--node", "a-0").URI)
	return attachDevice(t, cluster, name, "a-0")
}

func testXFSImage(t *testing.T, cluster *harness.Cluster) {
	live := mountDevice(t, importImage(t, cluster, "xfs", func(path string) { harness.RunProgram(t, "mkfs.xfs", "-q", "-s", "size=512", path) }), "rw")
	content := harness.GenerateBytes(100_000)
	writeSyncedFile(t, filepath.Join(live.directory, "file"), content)
	// The replay of this journal writes single sectors.
	view := mountDevice(t, attachDevice(t, cluster, "xfs", "a-1", "--at", harness.FormatTime(time.Now())), "ro,nouuid")
	requireFileContent(t, filepath.Join(view.directory, "file"), content)
	for _, f := range []mountedFileSystem{view, live} {
		f.unmount(t)
		harness.RunProgram(t, "xfs_repair", "-n", f.device)
	}
}

func testGPTImage(t *testing.T, cluster *harness.Cluster) {
	device := importImage(t, cluster, "gpt", func(path string) {
		command := exec.CommandContext(t.Context(), testenv.RequireProgram(t, "sfdisk"), "--no-tell-kernel", path)
		command.Stdin = strings.NewReader("label: gpt\nstart=2048, size=1001\nstart=3049, size=20000\n")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
	table := harness.RunProgram(t, "partx", "--raw", "--noheadings", "--output", "SCHEME,START,SECTORS", "-", device)
	require.Equal(t, "gpt 2048 1001\ngpt 3049 20000\n", table)
}

func openDirect(t *testing.T, device string) *os.File {
	file, err := os.OpenFile(device, os.O_RDWR|unix.O_DIRECT, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func testRestoreOfSmallWrites(t *testing.T, cluster *harness.Cluster) {
	const sizeBytes, maxSectorCount = 4 * block.Size, 11
	cluster.CreateVolume(t, "restore", sizeBytes)
	file := openDirect(t, attachDevice(t, cluster, "restore", "a-2"))
	image, actual, random := fileio.AllocateAligned(sizeBytes), fileio.AllocateAligned(sizeBytes), rand.New(rand.NewPCG(1, 1))
	imagesByInstant := map[string][]byte{}
	for index := range 60 {
		offset := sectorSize * random.IntN(sizeBytes/sectorSize-maxSectorCount)
		length := copy(image[offset:], harness.GenerateBytes(sectorSize*(1+random.IntN(maxSectorCount))))
		_, err := file.WriteAt(image[offset:][:length], int64(offset))
		require.NoError(t, err)
		_, err = file.ReadAt(actual[sectorSize:], sectorSize)
		require.NoError(t, err)
		require.Equal(t, image[sectorSize:], actual[sectorSize:])
		if index%10 == 0 {
			imagesByInstant[harness.FormatTime(time.Now())] = bytes.Clone(image)
		}
	}
	require.NoError(t, file.Close())
	for instant, expected := range imagesByInstant {
		cluster.Run(t, "volume", "restore", "restore", "--force", "--to", instant)
		cluster.AttachVolume(t, "restore").RequireContent(t, 0, expected)
	}
}

// testConcurrentSmallWrites has writers whose records share blocks and cross their boundaries, while the node crashes.
func testConcurrentSmallWrites(t *testing.T, cluster *harness.Cluster) {
	const writerCount, recordSize, writeCount = 8, 3 * sectorSize, 200
	cluster.CreateVolume(t, "concurrent", writerCount*recordSize)
	file := openDirect(t, attachDevice(t, cluster, "concurrent", "a-3"))
	instants := make(chan string, writerCount)
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() (err error) {
			record := fileio.AllocateAligned(recordSize)
			for version := 1; version <= writeCount; version++ {
				if copy(record, bytes.Repeat([]byte{byte(version)}, recordSize)); err == nil {
					_, err = file.WriteAt(record, int64(writer*recordSize))
				}
				if version == 20*(writer+1) {
					instants <- harness.FormatTime(time.Now())
				}
			}
			return err
		})
	}
	instants <- <-instants
	cluster.KillNodes(t, "a-3")
	cluster.StartNode(t, "a-3")
	require.NoError(t, writers.Wait())
	close(instants)
	cluster.AttachVolume(t, "concurrent").RequireContent(t, 0, bytes.Repeat([]byte{writeCount}, writerCount*recordSize))
	for instant := range instants {
		content := cluster.AttachVolume(t, "concurrent", "--at", instant).ReadBytes(t, 0, writerCount*recordSize)
		for offset := 0; offset < len(content); offset += recordSize {
			require.Equal(t, recordSize, bytes.Count(content[offset:][:recordSize], content[offset:][:1]), "record at offset %d is torn at %s", offset, instant)
		}
	}
}

func TestCopiesKeepTheSectorSize(t *testing.T) {
	source := startCluster(t, "--clusters", "a,b")
	destination := source.SelectCluster("b")
	require.Contains(t, source.RequireFailure(t, 2, "volume", "create", "invalid", "--size", "1Mi", "--sector-size", "1024"), "use 512 or 4096")
	for expected, other := range map[int]string{512: "4K", 4096: "512"} {
		requireSectorSize := func(cluster *harness.Cluster, name, node string, attachFlags ...string) {
			t.Helper()
			require.Equal(t, expected, cluster.ShowVolume(t, name).SectorSize)
			require.Equal(t, fmt.Sprintln(expected), harness.RunProgram(t, "blockdev", "--getss", attachDevice(t, cluster, name, node, attachFlags...)))
		}
		name := fmt.Sprint(expected)
		source.CreateVolume(t, name, 1<<20, "--sector-size", name)
		require.Equal(t, expected, source.CreateVolume(t, name, 1<<20).SectorSize)
		require.Contains(t, source.RequireFailure(t, 1, "volume", "create", name, "--size", "1Mi", "--sector-size", other), "sector size "+name)
		source.Run(t, "snapshot", "create", name, "empty")
		requireSectorSize(source, name, "a-0", "--at", "empty")
		source.Run(t, "volume", "restore", name, "--to", "empty")
		requireSectorSize(source, name, "a-0")
		source.Run(t, "volume", "move", name, "--to", "b", "--warm", "0s")
		requireSectorSize(destination, name, "b-0")
		destination.Run(t, "volume", "delete", name, "--force")
		destination.Run(t, "volume", "clone", name, name+"-clone", "--at", "empty")
		requireSectorSize(destination, name+"-clone", "b-1")
	}
}
