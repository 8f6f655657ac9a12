package simdisk

import (
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file implements vfs.File.
type file struct {
	disk     *Disk
	inode    *inode
	path     string
	position int64
	isClosed bool
}

// runLocked runs operation under the disk's mutex, unless the file is closed.
func (f *file) runLocked(operation func() error) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if f.isClosed {
		return &fs.PathError{Op: "access", Path: f.path, Err: fs.ErrClosed}
	}
	return operation()
}

func (f *file) Close() error {
	return f.runLocked(func() error {
		f.isClosed = true
		return nil
	})
}

func (f *file) Read(buffer []byte) (int, error) {
	length, err := f.ReadAt(buffer, f.position)
	f.position += int64(length)
	if length > 0 {
		return length, nil
	}
	return 0, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (length int, err error) {
	if err := f.disk.interceptOperation(OperationRead, f.path); err != nil {
		return 0, err
	}
	err = f.runLocked(func() error {
		if errno := f.inode.findReadError(offset, len(buffer)); errno != 0 {
			return &fs.PathError{Op: "read", Path: f.path, Err: errno}
		}
		length = f.inode.readAt(buffer, offset)
		if length < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return length, err
}

func (f *file) Write(data []byte) (int, error) {
	length, err := f.WriteAt(data, f.position)
	f.position += int64(length)
	return length, err
}

// WriteAt writes, on a full disk, the prefix of data that needs no new space.
func (f *file) WriteAt(data []byte, offset int64) (length int, err error) {
	if err := f.disk.interceptOperation(OperationWrite, f.path); err != nil {
		return 0, err
	}
	f.disk.countOperation()
	err = f.runLocked(func() error {
		err := f.allocateSpace(offset + int64(len(data)))
		length = int(max(0, min(int64(len(data)), f.inode.allocatedBytes-offset)))
		if length > 0 {
			f.inode.writeAt(data[:length], offset)
		}
		return err
	})
	return length, err
}

func (f *file) Preallocate(offset, length int64) error {
	return f.runLocked(func() error { return f.allocateSpace(offset + length) })
}

func (f *file) allocateSpace(size int64) error {
	if size > f.inode.allocatedBytes && f.disk.isFull {
		return &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	f.inode.allocatedBytes = max(f.inode.allocatedBytes, int64(countPages(size))*pageSize)
	return nil
}

func (f *file) Sync() error {
	if err := f.disk.interceptOperation(OperationSync, f.path); err != nil {
		return err
	}
	f.disk.countOperation()
	return f.runLocked(func() error {
		f.inode.makeDurable()
		return nil
	})
}

func (f *file) Stat() (info vfs.FileInfo, err error) {
	err = f.runLocked(func() error {
		info = fileInfo{name: path.Base(f.path), size: f.inode.size, isDirectory: f.inode.isDirectory()}
		return nil
	})
	return info, err
}

func (f *file) SyncData() error           { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)  { return false, nil }
func (*file) Prefetch(int64, int64) error { return nil }
func (*file) Fd() uintptr                 { return vfs.InvalidFd }

type fileInfo struct {
	name        string
	size        int64
	isDirectory bool
}

func (i fileInfo) Mode() fs.FileMode {
	if i.isDirectory {
		return fs.ModeDir | 0o700
	}
	return 0o600
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.isDirectory }
func (fileInfo) ModTime() time.Time     { return time.Time{} }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
