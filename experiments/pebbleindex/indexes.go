package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/store/hashindex"
)

// index is what the block store needs from a hash index.
type index interface {
	Get(block.Hash) (hashindex.Entry, error)
	GetMany([]block.Hash) ([]hashindex.Entry, error)
	applyChanges([]hashindex.Change) error
	// startFlush waits for the previous flush. Merges run in the background.
	startFlush() error
	waitForMerges() error
	countEntries(lastPrefix uint64) (int, error)
	// finishAndClose returns the bytes that flushes and merges have written.
	finishAndClose() (writtenBytes uint64, err error)
}

type tieredIndex struct {
	*hashindex.Index
	flushes, merges errgroup.Group
}

func openTieredIndex(directory string) (index, error) {
	opened, _, err := hashindex.Open(hashindex.Config{FS: vfs.Default, Directory: directory})
	x := &tieredIndex{Index: opened}
	x.merges.SetLimit(1)
	return x, err
}

func (x *tieredIndex) applyChanges(changes []hashindex.Change) error {
	x.Apply(changes)
	return nil
}

func (x *tieredIndex) startFlush() error {
	err := x.flushes.Wait()
	x.Freeze(nil)
	skipYield := func() error { return nil }
	x.flushes.Go(func() error {
		defer x.merges.TryGo(func() error { return x.Merge(skipYield) })
		return errors.Join(x.Flush(skipYield), x.MergeExcessRuns(skipYield))
	})
	return err
}

func (x *tieredIndex) countEntries(lastPrefix uint64) (count int, err error) {
	cursor, err := x.OpenCursor(hashindex.Range{Last: lastPrefix})
	if err != nil {
		return 0, err
	}
	defer cursor.Close()
	for ; ; count++ {
		if entry, err := cursor.ReadNext(); err != nil || !entry.Exists() {
			return count, err
		}
	}
}

func (x *tieredIndex) waitForMerges() error { return errors.Join(x.flushes.Wait(), x.merges.Wait()) }

func (x *tieredIndex) finishAndClose() (uint64, error) {
	defer x.Close()
	err := x.waitForMerges()
	fmt.Printf("%+v\n", x.GetStatistics())
	return x.GetStatistics().WrittenBytes, err
}

type pebbleIndex struct {
	database *pebble.DB
	flushed  <-chan struct{}
}

func openPebbleIndex(directory string, cacheBytes int64, isReadOnly bool) (index, error) {
	const memTableBytes = 16 << 20
	options := &pebble.Options{
		DisableWAL:                  true,
		ReadOnly:                    isReadOnly,
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		CacheSize:                   cacheBytes + 2*memTableBytes, // Pebble charges memtables to the cache.
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		MaxOpenFiles:                math.MaxInt16,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Every lookup of a uniform key overlaps every level, so read-triggered compactions would never stop.
	options.Experimental.ReadSamplingMultiplier = -1
	database, err := pebble.Open(directory, options)
	return &pebbleIndex{database: database}, err
}

func decodeEntry(hash block.Hash, value []byte) hashindex.Entry {
	readField := func() uint64 {
		field, length := binary.Uvarint(value)
		value = value[length:]
		return field
	}
	return hashindex.Entry{
		Hash: hash, Pack: uint32(readField()), Offset: uint32(readField()),
		StoredSize: uint32(readField()), ContentSize: uint32(readField()), Stamp: id.Generation(readField()),
	}
}

func (x *pebbleIndex) Get(hash block.Hash) (hashindex.Entry, error) {
	value, closer, err := x.database.Get(hash[:])
	if err != nil {
		return hashindex.Entry{}, err
	}
	return decodeEntry(hash, value), closer.Close()
}

func (x *pebbleIndex) GetMany(hashes []block.Hash) ([]hashindex.Entry, error) {
	iterator, err := x.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	entries := make([]hashindex.Entry, len(hashes))
	for i := 0; i < len(hashes) && iterator.Error() == nil; i++ {
		if iterator.SeekPrefixGE(hashes[i][:]) {
			entries[i] = decodeEntry(hashes[i], iterator.Value())
		}
	}
	return entries, iterator.Close()
}

func (x *pebbleIndex) applyChanges(changes []hashindex.Change) (err error) {
	batch := x.database.NewBatch()
	var value []byte
	for i := range changes {
		e := &changes[i].Entry
		value = value[:0]
		for _, field := range []uint64{uint64(e.Pack), uint64(e.Offset), uint64(e.StoredSize), uint64(e.ContentSize), uint64(e.Stamp)} {
			value = binary.AppendUvarint(value, field)
		}
		err = errors.Join(err, batch.Set(e.Hash[:], value, nil))
	}
	return errors.Join(err, batch.Commit(pebble.NoSync), batch.Close())
}

func (x *pebbleIndex) startFlush() (err error) {
	if x.flushed != nil {
		<-x.flushed
	}
	x.flushed, err = x.database.AsyncFlush()
	return err
}

func (x *pebbleIndex) countEntries(lastPrefix uint64) (count int, err error) {
	iterator, err := x.database.NewIter(&pebble.IterOptions{UpperBound: binary.BigEndian.AppendUint64(nil, lastPrefix+1)})
	if err != nil {
		return 0, err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if entry := decodeEntry(block.Hash(iterator.Key()), iterator.Value()); entry.Exists() {
			count++
		}
	}
	return count, iterator.Close()
}

func (x *pebbleIndex) waitForMerges() error {
	if x.flushed != nil {
		<-x.flushed
		for x.database.Metrics().Compact.NumInProgress > 0 {
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

func (x *pebbleIndex) finishAndClose() (writtenBytes uint64, err error) {
	err = x.waitForMerges()
	for _, level := range x.database.Metrics().Levels {
		writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted
	}
	return writtenBytes, errors.Join(err, x.database.Close())
}
