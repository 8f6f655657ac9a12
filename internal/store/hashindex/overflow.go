package hashindex

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

// findSegmentPath returns the path in Config.Directory unless an overflow directory has the file.
func (c Config) findSegmentPath(name string) string {
	for _, directory := range c.OverflowDirectories {
		path := c.FS.PathJoin(directory, name)
		if _, err := c.FS.Stat(path); err == nil {
			return path
		}
	}
	return c.getPath(name)
}

// createSegmentFile uses Config.Directory unless SelectOverflow names another one, and that takes the file.
func (c Config) createSegmentFile(name string) (vfs.File, error) {
	if c.SelectOverflow != nil {
		if directory := c.SelectOverflow(); directory != "" {
			if file, err := createDurableEntry(c.FS, directory, name); err == nil {
				return file, nil
			}
		}
	}
	return c.FS.Create(c.getPath(name), vfs.WriteCategoryUnspecified)
}

// createDurableEntry syncs directory at once, because a manifest write syncs only its own.
func createDurableEntry(fileSystem vfs.FS, directory, name string) (vfs.File, error) {
	if err := fileio.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	path := fileSystem.PathJoin(directory, name)
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if err := fileio.SyncDirectory(fileSystem, directory); err != nil {
		return nil, errors.Join(err, file.Close(), fileSystem.Remove(path))
	}
	return file, nil
}

// removeSegmentFile leaves a file in an overflow directory that has failed. Open removes it once it can.
func (c Config) removeSegmentFile(name string) error {
	path := c.findSegmentPath(name)
	err := c.FS.Remove(path)
	if path != c.getPath(name) || len(c.OverflowDirectories) > 0 && errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
