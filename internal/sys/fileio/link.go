package fileio

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrFileLost reports that another program has deleted, replaced or truncated an open file.
var ErrFileLost = errors.New("open file is lost")

// CheckLink returns ErrFileLost if path is known to no longer name an open file, because it was deleted or replaced,
// or if that is shorter than minSize. Its descriptor would hide the loss until the next start.
// opened is the status of that descriptor, or nil to accept a replacement.
func CheckLink(fileSystem vfs.FS, path string, opened fs.FileInfo, minSize int64) error {
	current, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrFileLost, err)
	}
	if err == nil && current.Size() < minSize {
		return fmt.Errorf("%w: %s was truncated to size %d, expected at least %d", ErrFileLost, path, current.Size(), minSize)
	}
	if err != nil || opened == nil {
		return nil
	}
	actual, hasActual := current.Sys().(*syscall.Stat_t)
	expected, hasExpected := opened.Sys().(*syscall.Stat_t)
	if hasActual && hasExpected && (actual.Dev != expected.Dev || actual.Ino != expected.Ino) {
		return fmt.Errorf("%w: %s was replaced by another file", ErrFileLost, path)
	}
	return nil
}
