package fileio

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// IsUnlinked reports whether path is known to no longer name the open file, because it was deleted or replaced.
// The descriptor would hide that until the next start.
func IsUnlinked(fileSystem vfs.FS, path string, opened fs.FileInfo) bool {
	current, err := fileSystem.Stat(path)
	if err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	actual, hasActual := current.Sys().(*syscall.Stat_t)
	expected, hasExpected := opened.Sys().(*syscall.Stat_t)
	return hasActual && hasExpected && (actual.Dev != expected.Dev || actual.Ino != expected.Ino)
}
