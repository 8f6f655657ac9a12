package fileio

import (
	"bytes"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func createReader(t *testing.T, fileSystem vfs.FS, seed byte, length int) (*AsyncReader, []byte) {
	directory, err := os.MkdirTemp("/var/tmp", "varve-test-") // TMPDIR may be in memory.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	path, content := filepath.Join(directory, "file"), make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	require.NoError(t, fileSystem.MkdirAll(directory, 0o700))
	require.NoError(t, ReplaceFile(fileSystem, path, bytes.Clone(content)))
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	DisableReadahead(file)
	EvictRange(file, 0, 0)
	reader := NewAsyncReader(fileSystem, path, file)
	t.Cleanup(func() {
		reader.Close()
		require.NoError(t, file.Close())
	})
	return reader, content
}

func TestReadsReturnAnyRangesOfSeveralFiles(t *testing.T) {
	const fileLength = 16<<20 + 100
	var readers [3]*AsyncReader
	contents := map[*AsyncReader][]byte{}
	for index, fileSystem := range []vfs.FS{vfs.Default, vfs.Default, vfs.NewMem()} {
		reader, content := createReader(t, fileSystem, byte(index), fileLength)
		readers[index], contents[reader] = reader, content
	}
	var group sync.WaitGroup
	for policy := range BypassCache + 1 {
		group.Go(func() {
			random := rand.New(rand.NewPCG(uint64(policy), 0))
			for _, count := range []int{0, 1, 30, 2 * maxDirectReads} {
				reads := []Read{{}, {Reader: readers[0], Offset: fileLength - 200, Length: 200}}
				for range count {
					length := 1 + random.IntN(2*Alignment)
					reads = append(reads, Read{Reader: readers[random.IntN(len(readers))], Offset: int64(random.IntN(fileLength - length)), Length: length})
				}
				for range 3 { // A first miss, a repeated miss and a hit.
					buffer := ReadAll(reads, policy)
					for _, read := range reads {
						assert.NoError(t, read.Err)
						assert.True(t, bytes.Equal(contents[read.Reader][read.Offset:][:read.Length], read.Bytes), "offset %d", read.Offset)
					}
					buffer.Release()
				}
			}
		})
	}
	group.Wait()
}

func TestFailedReadsAffectNoOtherFileAndFreeTheirSlots(t *testing.T) {
	intact, content := createReader(t, vfs.Default, 0, Alignment)
	short, _ := createReader(t, vfs.Default, 0, 100)
	closed, _ := createReader(t, vfs.Default, 0, Alignment)
	closed.Close()
	directory, err := vfs.Default.OpenDir(os.TempDir())
	require.NoError(t, err)
	refusing := &AsyncReader{id: lastReaderID.Add(1), buffered: directory, direct: directory}
	refusing.directOnce.Do(func() {})
	defer refusing.Close()
	var reads []Read
	for _, reader := range []*AsyncReader{intact, short, closed, nil, refusing} {
		reads = append(reads, Read{Reader: reader, Length: Alignment})
	}
	defer ReadAll(reads, BypassCache).Release()
	require.Equal(t, content, reads[0].Bytes)
	require.ErrorIs(t, reads[1].Err, io.EOF)
	require.ErrorIs(t, reads[2].Err, fs.ErrClosed)
	require.ErrorIs(t, reads[3].Err, fs.ErrClosed)
	require.Error(t, reads[4].Err)
	queue, err := getReadQueue()
	require.NoError(t, err)
	require.Len(t, queue.freeSlots, maxDirectReads)
}
