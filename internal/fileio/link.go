package fileio

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// CheckLink returns an error if path is known to no longer name an open file, because it was deleted or, unless
// opened is nil, replaced. opened is the status of that file, whose descriptor would hide the loss until the next start.
func CheckLink(fileSystem vfs.FS, path string, opened fs.FileInfo) error {
	current, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err != nil || opened == nil {
		return nil
	}
	actual, hasActual := current.Sys().(*syscall.Stat_t)
	expected, hasExpected := opened.Sys().(*syscall.Stat_t)
	if hasActual && hasExpected && (actual.Dev != expected.Dev || actual.Ino != expected.Ino) {
		return fmt.Errorf("%s was replaced by another file", path)
	}
	return nil
}
