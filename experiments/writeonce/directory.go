package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/store/hashindex"
	"github.com/varve-storage/varve/internal/sys/fileio"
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
// and those of the blocks that its node wrote, which only save a hop. Their keys are from computeDirectoryKey.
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
	d.applyEntries(decodeLocations(content))
	return d, nil
}

func (d *blockDirectory) applyEntries(locations []hashindex.Entry) {
	changes := make([]hashindex.Change, len(locations))
	for position, location := range locations {
		changes[position] = hashindex.Change{Entry: location, Replaces: !location.Exists()}
	}
	d.index.Apply(changes)
}

// computeDirectoryKey gives each writer's copy of a block an entry of its own, in the partition of hash.
// A writer can therefore collect its copies without the roots of other nodes.
func computeDirectoryKey(hash block.Hash, writer nodeIndex) block.Hash {
	hash[block.HashSize-1] ^= byte(writer)
	return hash
}

// startLookup is hashindex.Index.StartGetMany for keys. Its results have the hashes of the blocks.
func (d *blockDirectory) startLookup(keys []block.Hash, done func([]hashindex.Entry, error)) {
	d.index.StartGetMany(keys, func(found []hashindex.Entry, err error) {
		for position, entry := range found {
			found[position].Hash = computeDirectoryKey(entry.Hash, segmentID(entry.Pack).getWriter())
		}
		done(found, err)
	})
}

// storeEntries returns after the sync.
func (d *blockDirectory) storeEntries(encoded []byte) error {
	locations := decodeLocations(encoded)
	if len(locations)*locationSize != len(encoded) {
		return fmt.Errorf("%d bytes contain only %d valid directory entries", len(encoded), len(locations))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.journal.WriteAt(encoded, d.journalOffset)
	if err := errors.Join(err, d.journal.SyncData()); err != nil {
		return err
	}
	d.journalOffset += int64(len(encoded))
	d.applyEntries(locations)
	return nil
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
