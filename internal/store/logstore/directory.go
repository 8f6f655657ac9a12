package logstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const (
	// Releases of format version 1 ignore names with filePrefix.
	filePrefix      = "wal-"
	fileSuffix      = ".log"
	temporarySuffix = ".tmp"
)

// directory has the operations on the names of a store.
type directory struct {
	fileSystem vfs.FS
	path       string
}

func formatFileName(number uint32) string {
	return fmt.Sprintf("%s%08d%s", filePrefix, number, fileSuffix)
}

func parseFileName(name, prefix string) (number uint32, isValid bool) {
	rest, hasPrefix := strings.CutPrefix(name, prefix)
	digits, hasSuffix := strings.CutSuffix(rest, fileSuffix)
	parsed, err := strconv.ParseUint(digits, 10, 32)
	return uint32(parsed), hasPrefix && hasSuffix && err == nil
}

func (d directory) getPath(name string) string { return d.fileSystem.PathJoin(d.path, name) }

func (d directory) syncNames() error { return fileio.SyncDirectory(d.fileSystem, d.path) }

func (d directory) createDirectory() error {
	if err := d.fileSystem.MkdirAll(d.path, 0o700); err != nil {
		return err
	}
	return fileio.SyncDirectory(d.fileSystem, d.fileSystem.PathDir(d.path))
}

// restoreDirectory creates the directory again if another program has deleted it, but not its parent.
func (d directory) restoreDirectory() error {
	if fileio.CheckLink(d.fileSystem, d.path, nil, 0) == nil || fileio.CheckLink(d.fileSystem, d.fileSystem.PathDir(d.path), nil, 0) != nil {
		return nil
	}
	return d.createDirectory()
}

// removeDurably ignores the names that do not exist.
func (d directory) removeDurably(names ...string) error {
	for _, name := range names {
		if err := d.fileSystem.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return d.syncNames()
}

// readSmallFile reads the disk, and not the page cache. A killed process can leave unsynced content, which mustSync makes durable first.
func (d directory) readSmallFile(name string, mustSync bool) (content []byte, err error) {
	file, err := d.fileSystem.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	if mustSync {
		err = file.Sync()
	}
	if err == nil {
		fileio.EvictRange(file, 0, 0)
		content, err = io.ReadAll(file)
	}
	return content, errors.Join(err, file.Close())
}
