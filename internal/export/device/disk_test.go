package device

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/export/blockio"
	"github.com/varve-storage/varve/internal/export/device/kernel"
	"github.com/varve-storage/varve/internal/export/nbd/nbdtest"
	"github.com/varve-storage/varve/internal/volumes/volume"
)

func TestLargestVolumeFitsPartitionedDisk(t *testing.T) {
	for _, sectorSize := range sectorSizes {
		for offset, content := range encodePartitionTable(kernel.Device{SectorSize: sectorSize}, volume.MaxSizeBytes) {
			require.True(t, int(offset)+len(content) <= kernel.PartitionOffset || offset >= kernel.PartitionOffset+volume.MaxSizeBytes, "offset %d", offset)
		}
	}
}

func TestPartitionedDiskMatchesItsImage(t *testing.T) {
	const sizeBytes, maxBlockCount = 64 * block.Size, 16
	const partitionEnd = kernel.PartitionOffset + sizeBytes
	backend, random := nbdtest.NewMemory(sizeBytes), rand.New(rand.NewPCG(1, 1))
	disk := &partitionedDisk{Backend: backend, device: kernel.Device{Label: "label", SectorSize: block.SectorSize512}}
	image := make([]byte, partitionEnd+2*maxBlockCount*block.Size)
	for offset, content := range encodePartitionTable(disk.device, sizeBytes) {
		copy(image[min(offset, block.Offset(len(image))):], content)
	}
	for range 3000 {
		start, length := random.IntN(partitionEnd/block.Size+maxBlockCount)*block.Size, (1+random.IntN(maxBlockCount))*block.Size
		data, results := bytes.Repeat([]byte{byte(1 + random.IntN(255))}, length), make(chan error, 1)
		switch random.IntN(3) {
		case 0:
			require.NoError(t, blockio.Read(t.Context(), disk, block.Offset(start), data))
			require.True(t, bytes.HasPrefix(image[start:], data), "offset %d, length %d", start, length)
			continue
		case 1:
			disk.StartWrite(nil, block.Offset(start), data, func(err error) { results <- err })
		default:
			clear(data)
			disk.StartZero(nil, block.Offset(start), uint64(length), func(err error) { results <- err })
		}
		disk.Dispatch()
		if start < kernel.PartitionOffset || start+length > partitionEnd {
			require.ErrorIs(t, <-results, errOutsidePartition)
			continue
		}
		require.NoError(t, <-results)
		copy(image[start:], data)
	}
	require.Equal(t, image[kernel.PartitionOffset:partitionEnd], backend.CopyContent())
}

func TestNBDResizeWaitsForNoRequest(t *testing.T) {
	s, backend, successor := newTestSet(t), newTestBackend(), newTestBackend()
	received, results := make(chan struct{}), make(chan error)
	defer close(results)
	backend.intercept = func() error {
		close(received)
		return <-results
	}
	file, data := attachAndOpen(t, s, testKey, backend), generateBlocks(t, 1)
	requireKernelNBD(t, file)
	var write errgroup.Group
	startTransfers(&write, file.WriteAt, data, testOffset)
	<-received
	backend.addedBytes.Store(block.Size)
	require.NoError(t, startAttach(t, s, backend)())
	require.NoError(t, getError(file.WriteAt(data, testSize)))

	results <- errStopped
	successor.addedBytes.Store(block.Size)
	require.NoError(t, startAttach(t, s, successor)())
	require.NoError(t, write.Wait())
	require.Equal(t, data, successor.CopyContent()[testOffset:][:block.Size])
}

func TestRescanKeepsNBDPartition(t *testing.T) { runForSectorSizes(t, testRescanKeepsNBDPartition) }

func testRescanKeepsNBDPartition(t *testing.T, s *Set, backend *testBackend) {
	runProgram := func(name string, arguments ...string) []string {
		output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return strings.Fields(string(output))
	}
	file := attachAndOpen(t, s, testKey, backend)
	requireKernelNBD(t, file)
	diskPath := strings.TrimSuffix(file.Name(), "p1")
	// The volume has its own table, with a Linux partition of 256 sectors at sector 256.
	ownTable := generateBlocks(t, 1)
	clear(ownTable)
	copy(ownTable[mbrEntryOffset:], "\x00\x00\x00\x00\x83\x00\x00\x00\x00\x01\x00\x00\x00\x01\x00\x00")
	copy(ownTable[mbrSignatureOffset:], mbrSignature)
	require.NoError(t, getError(file.WriteAt(ownTable, 0)))
	requirePartition := func() {
		size := fmt.Sprint(backend.GetSize())
		require.Equal(t, []string{"1", size, "gpt"}, runProgram("partx", "--noheadings", "--bytes", "--output", "NR,SIZE,SCHEME", diskPath))
		content, err := os.ReadFile(file.Name())
		require.NoError(t, err)
		require.True(t, bytes.Equal(backend.CopyContent()[:backend.GetSize()], content))
	}
	requirePartition()

	backend.addedBytes.Store(block.Size)
	require.NoError(t, startAttach(t, s, backend)())
	runProgram("partx", "--update", diskPath)
	requirePartition()

	disk, err := os.OpenFile(diskPath, os.O_RDWR|unix.O_DIRECT, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, disk.Close()) }()
	require.Error(t, getError(disk.WriteAt(ownTable, 0)))
	require.NoError(t, file.Close())
	// A child of a parallel test holds copies of this process's descriptors between fork and exec.
	runWhenClosed := func(name string, arguments ...string) {
		require.Eventually(t, func() bool { return exec.CommandContext(t.Context(), name, arguments...).Run() == nil }, testTimeout, testTimeout/1000)
	}
	s.Close()
	s = NewSet(s.config) // The next process must generate the table for the same sector size.
	defer s.Close()
	require.NoError(t, startAttach(t, s, backend)())
	runWhenClosed("blockdev", "--rereadpt", diskPath)
	requirePartition()

	runWhenClosed("partx", "--delete", diskPath)
	require.NoFileExists(t, file.Name())
	require.NoError(t, startAttach(t, s, backend)())
	requirePartition()
}
