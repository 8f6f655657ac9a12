package logstore

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// truncatingFS calls truncate directly before each write to the last page of a file.
type truncatingFS struct {
	vfs.FS
	truncate func()
}

type truncatingFile struct {
	vfs.File
	truncate func()
}

func (f truncatingFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return truncatingFile{file, f.truncate}, err
}

// Fd prevents asynchronous commits, which would bypass WriteAt.
func (truncatingFile) Fd() uintptr { return vfs.InvalidFd }

func (f truncatingFile) WriteAt(data []byte, offset int64) (int, error) {
	if offset == MinFileSize-pageSize {
		f.truncate()
	}
	return f.File.WriteAt(data, offset)
}

func TestNoCommitRestoresTheSizeOfATruncatedFile(t *testing.T) {
	t.Parallel()
	const end, bodySize = MinFileSize/pageSize - 2, pageSize - entryHeaderSize
	directory := t.TempDir()
	var isTruncated atomic.Bool
	disk := truncatingFS{vfs.Default, func() {
		isTruncated.Store(os.Truncate(filepath.Join(directory, filepath.Base(firstFilePath)), 0) == nil)
	}}
	store := openWithConfig(t, Config{FS: disk, Directory: directory, Boot: firstBoot}, testSegment)
	store.appendRange(testSegment, 1, end, bodySize)
	err := store.appendBatch(testSegment, newBatch(end, bodySize))
	require.Equal(t, isTruncated.Load(), err != nil, "the append returned %v", err)
}
