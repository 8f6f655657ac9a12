package diskcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/sys/fileio"
)

const fileNameFormat = "%016x.cache"

// fileNumber counts the files in order of creation.
type fileNumber uint64

type cacheFile struct {
	number fileNumber
	file   vfs.File
	reader *fileio.AsyncReader
	// sizeBytes is guarded like Cache.usedBytes.
	sizeBytes int64
}

func (f *cacheFile) close() {
	f.reader.Close()
	_ = f.file.Close() // The file is read-only.
}

func (c *Cache) getPath(number fileNumber) string {
	return c.config.FS.PathJoin(c.config.Directory, fmt.Sprintf(fileNameFormat, number))
}

// findFile returns nil for an evicted file. It requires c.mutex.
func (c *Cache) findFile(lowBits uint16) *cacheFile {
	for _, file := range slices.Backward(c.files) {
		if uint16(file.number) == lowBits {
			return file
		}
	}
	return nil
}

// openFile makes an existing file the newest. It requires c.writeMutex.
func (c *Cache) openFile(number fileNumber) error {
	path := c.getPath(number)
	file, err := c.config.FS.Open(path)
	if err != nil {
		return err
	}
	information, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	fileio.DisableReadahead(file)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.files = append(c.files, &cacheFile{number: number, file: file, reader: fileio.NewAsyncReader(c.config.FS, path, file), sizeBytes: information.Size()})
	c.usedBytes, c.nextNumber = c.usedBytes+information.Size(), number+1
	return nil
}

// listFileNumbers returns the files of the cache in ascending order. It ignores all other names in the directory.
func (c *Cache) listFileNumbers() (numbers []fileNumber, err error) {
	names, err := c.config.FS.List(c.config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		var number fileNumber
		if _, scanErr := fmt.Sscanf(name, fileNameFormat, &number); scanErr == nil && name == fmt.Sprintf(fileNameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// openFiles opens the files of an earlier run.
func (c *Cache) openFiles() ([]*cacheFile, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	numbers, err := c.listFileNumbers()
	for _, number := range numbers {
		err = errors.Join(err, c.openFile(number))
	}
	_, evictErr := c.evictFiles(0)
	return slices.Clone(c.files), errors.Join(err, evictErr)
}

// loadFiles indexes the files of an earlier run, each up to its first damaged chunk.
func (c *Cache) loadFiles(ctx context.Context) error {
	files, err := c.openFiles()
	for _, file := range files {
		for offset := int64(0); offset < min(file.sizeBytes, maxFileBytes) && err == nil && ctx.Err() == nil; {
			reads := []fileio.Read{{Reader: file.reader, Offset: offset, Length: pageSize}}
			buffer := fileio.ReadAll(reads, fileio.BypassCache)
			entries, length := parseChunkHeader(reads[0].Bytes)
			buffer.Release()
			if length == 0 || offset+int64(length) > file.sizeBytes {
				break
			}
			c.indexChunk(file, offset, entries)
			offset += int64(length)
		}
	}
	return err
}

func (c *Cache) indexChunk(file *cacheFile, offset int64, entries []chunkEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	page := uint32(offset/pageSize) + 1
	for _, entry := range entries {
		c.index.setLocation(entry.key, location{file: uint16(file.number), page: page, size: entry.size})
		page += uint32(entry.size.countPages())
	}
}

// sealActiveFile requires c.writeMutex.
func (c *Cache) sealActiveFile() {
	if c.active != nil {
		_ = c.active.Close() // Reads detect lost writes.
		c.active = nil
	}
}

// closeOldestFile requires c.writeMutex.
func (c *Cache) closeOldestFile() fileNumber {
	if len(c.files) == 1 {
		c.sealActiveFile()
	}
	c.mutex.Lock()
	oldest := c.files[0]
	c.files, c.usedBytes = slices.Delete(c.files, 0, 1), c.usedBytes-oldest.sizeBytes
	c.mutex.Unlock()
	oldest.close()
	return oldest.number
}

// closeFiles empties the cache but keeps its directory. It requires c.writeMutex.
func (c *Cache) closeFiles() {
	c.queue.discardChunks()
	c.sealActiveFile() // It is not in c.files if openFile has failed.
	for len(c.files) > 0 {
		c.closeOldestFile()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.index.sets, c.history.fingerprints, c.isFull = nil, nil, false
}

// Clear durably removes all blocks.
func (c *Cache) Clear() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.closeFiles()
	numbers, err := c.listFileNumbers()
	for _, number := range numbers {
		err = errors.Join(err, c.config.FS.Remove(c.getPath(number)))
	}
	syncErr := fileio.SyncDirectory(c.config.FS, c.config.Directory)
	if !errors.Is(syncErr, fs.ErrNotExist) {
		err = errors.Join(err, syncErr)
	}
	if err != nil {
		return fmt.Errorf("clear the disk cache: %w", err)
	}
	return nil
}
