package logstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

var superblockNames = [...]string{"superblock.0", "superblock.1"}

// superblockCopies stores the superblock in files that it overwrites one after the other. Nothing depends on
// a version before all copies have it, so any valid copy suffices. It is not safe for concurrent use.
type superblockCopies struct {
	directory
	// stored is the version that all copies have, if isCurrent.
	stored    superblock
	isCurrent bool
	// firstIndex is the copy to write first: one that is damaged or older, so that a torn write leaves a valid one.
	firstIndex int
	// isUnreadable marks the copies whose last read gave an I/O error. An overwrite need not repair those.
	isUnreadable [len(superblockNames)]bool
}

// readCopy returns ErrCorrupt for a missing copy too.
func (c *superblockCopies) readCopy(index int, mustSync bool) (superblock, error) {
	encoded, err := c.readSmallFile(superblockNames[index], mustSync)
	if c.isUnreadable[index] = fileio.IsMediaError(err); errors.Is(err, fs.ErrNotExist) {
		return superblock{}, ErrCorrupt
	} else if err != nil {
		return superblock{}, err
	}
	return decodeSuperblock(encoded)
}

// load sets c.stored to the newest valid copy. It leaves the zero value if all are missing or corrupt.
func (c *superblockCopies) load() error {
	var readErr error
	for index, name := range superblockNames {
		decoded, err := c.readCopy(index, true)
		switch {
		case err == nil && decoded.Sequence > c.stored.Sequence:
			c.stored, c.firstIndex = decoded, (index+1)%len(superblockNames)
		case err == nil || errors.Is(err, ErrCorrupt):
		case fileio.IsMediaError(err):
			readErr = fmt.Errorf("read %s: %w; repair the disk", name, err)
		default:
			return fmt.Errorf("read %s: %w", name, err)
		}
	}
	if c.stored.Sequence == 0 {
		return readErr
	}
	return nil
}

// verify makes the next write replace a copy that is missing, damaged or outdated.
func (c *superblockCopies) verify() {
	for index := range superblockNames {
		decoded, err := c.readCopy(index, false)
		if c.isCurrent && (errors.Is(err, ErrCorrupt) || fileio.IsMediaError(err) || err == nil && decoded.Sequence != c.stored.Sequence) {
			c.isCurrent, c.firstIndex = false, index
		}
	}
}

// write stores next in all copies, with room for minFileCount files. After an error, each has either version.
func (c *superblockCopies) write(next superblock, minFileCount int) error {
	if c.isCurrent && minFileCount == 0 && c.stored.hasSameContent(next) {
		return nil
	}
	next.Sequence = c.stored.Sequence + 1
	wasCurrent, encoded := c.isCurrent, next.encode(minFileCount)
	c.stored, c.isCurrent = next, false
	for range superblockNames {
		if err := c.writeCopy(c.firstIndex, slices.Clone(encoded), wasCurrent); err != nil {
			return fmt.Errorf("write %s: %w", superblockNames[c.firstIndex], err)
		}
		c.firstIndex = (c.firstIndex + 1) % len(superblockNames)
	}
	c.isCurrent = true
	return nil
}

// writeCopy needs no space unless the copy is missing, grows, or has a sector that cannot be written.
func (c *superblockCopies) writeCopy(index int, encoded []byte, isNameSynced bool) error {
	path := c.getPath(superblockNames[index])
	if c.isUnreadable[index] && fileio.ReplaceFile(c.fileSystem, path, slices.Clone(encoded)) == nil {
		c.isUnreadable[index] = false
		return nil
	}
	if _, err := c.fileSystem.Stat(path); err != nil {
		return errors.Join(c.restoreDirectory(), fileio.ReplaceFile(c.fileSystem, path, encoded))
	}
	file, err := c.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(encoded, 0)
	if err = errors.Join(err, file.SyncData(), file.Close()); fileio.IsMediaError(err) {
		return fileio.ReplaceFile(c.fileSystem, path, encoded)
	} else if err != nil || isNameSynced {
		return err
	}
	return c.syncNames()
}
