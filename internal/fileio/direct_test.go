package fileio

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDirectBuffersAreAlignedAndDisjoint(t *testing.T) {
	var buffers []DirectBuffer
	for index := range 60 { // They exceed the huge pages.
		length := []int{0, Alignment, unitSize, 3*unitSize + Alignment, hugePageSize, hugePageSize + Alignment}[index%6]
		buffer := GetDirectBuffer(length)
		require.Len(t, buffer.Bytes, length)
		require.True(t, length == 0 || uintptr(unsafe.Pointer(&buffer.Bytes[0]))%Alignment == 0)
		copy(buffer.Bytes, bytes.Repeat([]byte{byte(index)}, length))
		buffers = append(buffers, buffer)
	}
	for index, buffer := range buffers {
		require.Equal(t, len(buffer.Bytes), bytes.Count(buffer.Bytes, []byte{byte(index)}))
		buffer.Release()
	}
	require.Zero(t, hugePages.usedUnits)
}

func TestDirectReadsReportOnlyTheBytesThatTheyRead(t *testing.T) {
	const readCount = 2 * maxDirectReads
	path, content := filepath.Join(t.TempDir(), "file"), make([]byte, (readCount-2)*Alignment+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, ReplaceFile(vfs.Default, path, bytes.Clone(content)))
	var readers sync.WaitGroup
	for range 4 {
		file, err := vfs.Default.Open(path)
		require.NoError(t, err)
		_ = EnableDirectIO(file) // The contract also holds on a file system without direct I/O.
		readers.Go(func() {
			var reads []*DirectRead
			for index := readCount - 1; index >= 0; index-- {
				reads = append(reads, &DirectRead{Buffer: AllocateAligned(Alignment), Offset: int64(index) * Alignment})
			}
			var done sync.WaitGroup
			done.Add(len(reads))
			StartDirectReads(file, reads, done.Done)
			assert.NoError(t, file.Close())
			done.Wait()
			for _, read := range reads {
				assert.True(t, bytes.HasPrefix(content[min(int(read.Offset), len(content)):], read.Buffer[:read.ReadLength]), "offset %d", read.Offset)
			}
		})
	}
	readers.Wait()
}

func TestRefusedDirectReadsFreeTheirSlots(t *testing.T) {
	directory, err := vfs.Default.OpenDir(os.TempDir())
	require.NoError(t, err)
	var done sync.WaitGroup
	reads := []*DirectRead{{Buffer: AllocateAligned(Alignment)}, {Buffer: AllocateAligned(Alignment)}}
	done.Add(len(reads))
	StartDirectReads(directory, reads, done.Done)
	done.Wait()
	require.NoError(t, directory.Close())
	require.Zero(t, reads[0].ReadLength+reads[1].ReadLength)
	queue, err := getReadQueue()
	require.NoError(t, err)
	require.Len(t, queue.freeSlots, maxDirectReads)
}
