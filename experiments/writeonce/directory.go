package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/fileio"
	"github.com/varve-storage/varve/internal/hashindex"
)

const (
	journalName  = "journal"
	locationSize = block.HashSize + 20
	// flushEntryCount is the number of entries in memory at which the index is flushed.
	flushEntryCount = 128 << 10
)

func encodeLocations(locations ...hashindex.Entry) []byte {
	buffer := make([]byte, 0, len(locations)*locationSize)
	for _, location := range locations {
		buffer = append(buffer, location.Hash[:]...)
		for _, field := range [...]uint32{location.Pack, location.Offset, location.StoredSize, location.ContentSize} {
			buffer = byteOrder.AppendUint32(buffer, field)
		}
		buffer = byteOrder.AppendUint32(buffer, crc32.ChecksumIEEE(buffer[len(buffer)-locationSize+4:]))
	}
	return buffer
}

// decodeLocations skips torn entries.
func decodeLocations(buffer []byte) (locations []hashindex.Entry) {
	for encoded := range slices.Chunk(buffer, locationSize) {
		if len(encoded) == locationSize && crc32.ChecksumIEEE(encoded[:locationSize-4]) == byteOrder.Uint32(encoded[locationSize-4:]) {
			fields := encoded[block.HashSize:]
			locations = append(locations, hashindex.Entry{
				Hash: block.Hash(encoded), Pack: byteOrder.Uint32(fields), Offset: byteOrder.Uint32(fields[4:]),
				StoredSize: byteOrder.Uint32(fields[8:]), ContentSize: byteOrder.Uint32(fields[12:]),
			})
		}
	}
	return locations
}

// blockDirectory maps hashes to locations in segments. It has the entries that its node owns, which are durable,
// and those of the blocks that its node wrote, which only save a hop. A later copy of a block replaces the entry.
type blockDirectory struct {
	index *hashindex.Index
	fs    vfs.FS
	path  string

	mutex sync.Mutex
	// journal has the owned entries since the last flush.
	journal       vfs.File
	journalOffset int64
}

func openBlockDirectory(fileSystem vfs.FS, path string) (*blockDirectory, error) {
	index, _, indexErr := hashindex.Open(hashindex.Config{FS: fileSystem, Directory: fileSystem.PathJoin(path, "index")})
	journal, openErr := fileSystem.OpenReadWrite(fileSystem.PathJoin(path, journalName), vfs.WriteCategoryUnspecified)
	content, readErr := fileio.ReadFile(fileSystem, fileSystem.PathJoin(path, journalName))
	if err := errors.Join(indexErr, openErr, readErr, fileio.SyncDirectory(fileSystem, path)); err != nil {
		return nil, err
	}
	d := &blockDirectory{index: index, fs: fileSystem, path: path, journal: journal, journalOffset: int64(roundUp(len(content), locationSize))}
	d.cacheLocations(decodeLocations(content))
	return d, nil
}

func (d *blockDirectory) cacheLocations(locations []hashindex.Entry) {
	changes := make([]hashindex.Change, len(locations))
	for position, location := range locations {
		changes[position] = hashindex.Change{Entry: location, Replaces: !location.Exists()}
	}
	d.index.Apply(changes)
}

func (d *blockDirectory) getCurrentLocations(locations []hashindex.Entry) ([]hashindex.Entry, error) {
	hashes := make([]block.Hash, len(locations))
	for position, location := range locations {
		hashes[position] = location.Hash
	}
	return d.index.GetMany(hashes)
}

// storeLocations returns after the sync. duplicateCount is the number of blocks of which another writer has a copy.
func (d *blockDirectory) storeLocations(encoded []byte, refusesDuplicates bool) (duplicateCount int, err error) {
	locations := decodeLocations(encoded)
	if len(locations)*locationSize != len(encoded) {
		return 0, fmt.Errorf("%d bytes contain only %d valid directory entries", len(encoded), len(locations))
	}
	added := slices.DeleteFunc(slices.Clone(locations), func(location hashindex.Entry) bool { return !location.Exists() })
	previous, err := d.getCurrentLocations(added)
	if err != nil {
		return 0, err
	}
	for position, location := range previous {
		if location.Exists() && segmentID(location.Pack).getWriter() != segmentID(added[position].Pack).getWriter() {
			duplicateCount++
		}
	}
	if refusesDuplicates && duplicateCount > 0 {
		return duplicateCount, fmt.Errorf("%w: two nodes have written the same block, and history expires", errors.ErrUnsupported)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err = d.journal.WriteAt(encoded, d.journalOffset)
	if err := errors.Join(err, d.journal.SyncData()); err != nil {
		return 0, err
	}
	d.journalOffset += int64(len(encoded))
	d.cacheLocations(locations)
	return duplicateCount, nil
}

// flushIndex does nothing while fewer than minEntryCount entries are in memory.
func (d *blockDirectory) flushIndex(minEntryCount int) error {
	if d.index.CountUnflushed() < minEntryCount {
		return nil
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	proceed := func() error { return nil }
	d.index.Freeze(nil)
	if err := d.index.Flush(proceed); err != nil {
		return err
	}
	journal, err := d.fs.Create(d.fs.PathJoin(d.path, journalName), vfs.WriteCategoryUnspecified)
	if err := errors.Join(err, d.journal.Close(), fileio.SyncDirectory(d.fs, d.path)); err != nil {
		return err
	}
	d.journal, d.journalOffset = journal, 0
	return d.index.Merge(proceed)
}
