// Package atomicfile replaces small files so that a crash leaves the old or the new content.
package atomicfile

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/fileio"
)

// Write durably and atomically replaces the file at path, with mode 0600.
func Write(path string, content []byte) error {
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

// Rename renames oldPath within its directory and syncs that directory.
func Rename(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return fileio.SyncDirectory(vfs.Default, filepath.Dir(newPath))
}
