package fileio

import (
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var lastReaderID atomic.Uint64

// AsyncReader gives StartReads access to an open file. It opens a second descriptor for its first direct read.
type AsyncReader struct {
	id         uint64
	fileSystem vfs.FS
	path       string

	// mutex is held for reading during each system call. Only Close takes it for writing.
	mutex    sync.RWMutex
	buffered vfs.File // Nil after Close.
	// direct stays nil if the file system has no direct I/O.
	direct     vfs.File
	directOnce sync.Once
}

// NewAsyncReader returns a reader of file, which was opened at path. The caller closes the reader before file.
func NewAsyncReader(fileSystem vfs.FS, path string, file vfs.File) *AsyncReader {
	return &AsyncReader{id: lastReaderID.Add(1), fileSystem: fileSystem, path: path, buffered: file}
}

// Close waits for running system calls. Submitted reads complete, and later ones fail with fs.ErrClosed.
func (r *AsyncReader) Close() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.direct != nil {
		_ = r.direct.Close() // The file is read-only.
	}
	r.buffered, r.direct = nil, nil
}

// acquireFiles keeps the descriptors open until releaseFiles. It never waits, so calls may nest. r may be nil.
func (r *AsyncReader) acquireFiles() error {
	if r == nil || !r.mutex.TryRLock() {
		return fs.ErrClosed
	}
	if r.buffered == nil {
		r.mutex.RUnlock()
		return fs.ErrClosed
	}
	return nil
}

func (r *AsyncReader) releaseFiles() { r.mutex.RUnlock() }

func (r *AsyncReader) useBufferedFile(use func(vfs.File) error) error {
	if err := r.acquireFiles(); err != nil {
		return err
	}
	defer r.releaseFiles()
	return use(r.buffered)
}

// prefetchRange starts to load a range into the page cache, and ignores a failure.
func (r *AsyncReader) prefetchRange(offset, length int64) {
	_ = r.useBufferedFile(func(file vfs.File) error { return file.Prefetch(offset, length) })
}

// openDirectFile requires acquireFiles. It returns nil if direct reads are not possible.
func (r *AsyncReader) openDirectFile() vfs.File {
	r.directOnce.Do(func() {
		if r.buffered.Fd() == vfs.InvalidFd {
			return
		}
		file, err := r.fileSystem.Open(r.path)
		if err != nil {
			return
		}
		if err := EnableDirectIO(file); err != nil {
			_ = file.Close() // The file is read-only.
			return
		}
		r.direct = file
	})
	return r.direct
}

func (r *AsyncReader) getID() uint64 {
	if r == nil {
		return 0
	}
	return r.id
}
