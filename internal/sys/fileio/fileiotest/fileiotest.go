// Package fileiotest injects faults into the asynchronous writes to real files.
package fileiotest

import (
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// FS is the real file system, with a hook in the files of OpenReadWrite.
type FS struct {
	vfs.FS
	// Directory is empty at first, and is removed when the test ends.
	Directory string
	hook      atomic.Pointer[func(descriptor uintptr) uintptr]
}

// NewFS skips the test if the temporary directory does not support fileio.StartSyncedWrite.
func NewFS(t testing.TB) *FS {
	probe, err := vfs.Default.Create(filepath.Join(t.TempDir(), "probe"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer func() { require.NoError(t, probe.Close()) }()
	if fileio.EnableDirectIO(probe) != nil || !fileio.SupportsSyncedWrites(probe) {
		t.Skip("the temporary directory has no asynchronous synced writes")
	}
	return &FS{FS: vfs.Default, Directory: t.TempDir()}
}

// SetHook makes hook select the descriptor of each asynchronous write to a file that has been written
// before. That excludes the opening of a new log file. hook may block.
func (f *FS) SetHook(hook func(descriptor uintptr) uintptr) { f.hook.Store(&hook) }

// OpenReadWrite implements vfs.FS.
func (f *FS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	if err != nil {
		return nil, err
	}
	return &hookedFile{File: file, fileSystem: f}, nil
}

type hookedFile struct {
	vfs.File
	fileSystem *FS
	isHooked   atomic.Bool
}

func (f *hookedFile) Write(data []byte) (int, error) {
	f.isHooked.Store(true)
	return f.File.Write(data)
}

func (f *hookedFile) Fd() uintptr {
	if hook := f.fileSystem.hook.Load(); hook != nil && f.isHooked.Load() {
		return (*hook)(f.File.Fd())
	}
	return f.File.Fd()
}
