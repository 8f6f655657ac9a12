// Package fileio has the file operations that the stores need and vfs.FS lacks.
// The hints to the kernel do nothing on a file without a descriptor.
//
// Invariants:
//   - The kernel owns the buffer of an asynchronous operation until its callback runs.
//   - A synced write reports success only after all of its data is durable.
package fileio

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Alignment is the multiple of the addresses, offsets and lengths of direct I/O.
const Alignment = 4096

// CreateDirectory durably creates directory and its missing parents.
func CreateDirectory(fileSystem vfs.FS, directory string) error {
	if _, err := fileSystem.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := fileSystem.PathDir(directory)
	if parent != directory {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// SyncDirectory makes the names in directory durable.
func SyncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadFile returns the content of path.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

// GetTemporaryPath returns the file that an interrupted ReplaceFile of path can leave, and the next one overwrites.
func GetTemporaryPath(path string) string { return path + ".tmp" }

// ReplaceFile atomically and durably sets the content of path, with mode 0600. It may modify content.
func ReplaceFile(fileSystem vfs.FS, path string, content []byte) error {
	temporaryPath := GetTemporaryPath(path)
	file, err := fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fchmod(int(descriptor), 0o600) // Some file systems have no modes.
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}

// EnableDirectIO makes reads and writes through file bypass the page cache.
func EnableDirectIO(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err
}

// EnableAppend makes Linux put every write of file at its end, whatever the offset. It must follow EnableDirectIO, which undoes it.
func EnableAppend(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags|unix.O_APPEND)
	}
	return err
}

// AllocateSpace extends an empty file to size without writing it. The first write to each block then also syncs metadata.
func AllocateSpace(file vfs.File, size int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(int(file.Fd()), 0, 0, size))
}

// AllocateAligned returns size zero bytes at an address that suits direct I/O.
func AllocateAligned(size int) []byte { return AlignBuffer(make([]byte, size+Alignment)) }

// AlignBuffer returns the len(buffer)-Alignment bytes that start at the first aligned address of buffer.
func AlignBuffer(buffer []byte) []byte {
	start := int(-uintptr(unsafe.Pointer(&buffer[0])) % Alignment)
	end := start + len(buffer) - Alignment
	return buffer[start:end:end]
}

// DisableReadahead keeps a read from loading pages outside its range.
func DisableReadahead(file vfs.File) { adviseKernel(file, 0, 0, unix.FADV_RANDOM) }

// EvictRange drops clean pages from the page cache. A length of zero extends to the end of the file.
func EvictRange(file vfs.File, offset, length int64) {
	adviseKernel(file, offset, length, unix.FADV_DONTNEED)
}

func adviseKernel(file vfs.File, offset, length int64, advice int) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), offset, length, advice) // It fails only on invalid arguments.
	}
}
