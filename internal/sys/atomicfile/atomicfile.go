// Package atomicfile replaces small files so that a crash leaves the old or the new content.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// Write durably and atomically replaces the file at path, with mode 0600. If path is a symbolic link, it replaces the link's target.
func Write(path string, content []byte) error {
	path, err := ResolveTarget(path)
	if err != nil {
		return err
	}
	removeLeftovers(path)
	file, err := os.CreateTemp(filepath.Dir(path), getTemporaryPrefix(path)+"*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The file is already gone if only the directory sync failed.
	}
	return err
}

// ResolveTarget returns the path, without symbolic links, of the regular file that Write replaces or creates.
func ResolveTarget(path string) (string, error) {
	for {
		// Stat fails for a cycle of links, and for a link that the kernel refuses to follow.
		if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
			return "", fmt.Errorf("%s is not a regular file", path)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		directory, name := filepath.Split(path)
		directory, err := filepath.EvalSymlinks(directory + ".")
		if err != nil {
			return "", err
		}
		path = filepath.Join(directory, name)
		target, err := os.Readlink(path)
		if errors.Is(err, syscall.EINVAL) || errors.Is(err, fs.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
		if path = target; !filepath.IsAbs(target) {
			path = directory + "/" + target // Join would apply ".." before the links that precede it.
		}
	}
}

// Rename renames oldPath within its directory and syncs that directory.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return fileio.SyncDirectory(vfs.Default, filepath.Dir(newPath))
}
