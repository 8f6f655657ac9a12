package blockstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/varve-storage/varve/internal/block"
	"github.com/varve-storage/varve/internal/id"
)

const (
	// memTableBytes holds the entries between two checkpoints.
	memTableBytes    = 16 << 20
	filterBitsPerKey = 10
	// backgroundErrorDelay is the backoff that Pebble lacks between failed flushes.
	backgroundErrorDelay = 10 * time.Millisecond
)

// pebbleIndex is a hashIndex on Pebble, without Pebble's write-ahead log.
type pebbleIndex struct {
	database     *pebble.DB
	minimumStamp id.Generation
	// backgroundErrors passes a flush failure to a waiting flush call.
	backgroundErrors chan error
}

// openPebbleIndex opens the index on d. It calls onFailure when background work fails for a cause other than a full disk.
func openPebbleIndex(d *disk, cacheBytes uint64, logger *slog.Logger, onFailure func(error)) (*pebbleIndex, error) {
	index := &pebbleIndex{backgroundErrors: make(chan error)}
	options := &pebble.Options{
		FS:                          d.fs,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		CacheSize:                   int64(cacheBytes) + 2*memTableBytes, // Pebble charges memtables to the cache.
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		BytesPerSync:                maxWriteSize,
		Logger:                      pebbleLogger{logger, onFailure},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onFailure(fmt.Errorf("%w: %s: %w", errIndexCorrupt, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				if errors.Is(err, pebble.ErrCancelledCompaction) {
					return
				}
				if !isOutOfSpace(err) {
					onFailure(convertPebbleError(err))
				}
				select {
				case index.backgroundErrors <- err:
				case <-time.After(backgroundErrorDelay):
				}
			},
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(filterBitsPerKey)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Every lookup of a uniform key overlaps every level, so read-triggered compactions would never stop.
	options.Experimental.ReadSamplingMultiplier = -1

	var err error
	if index.database, err = pebble.Open(d.getPath(indexName), options); err != nil {
		if isDiskFault(err) {
			// Pebble does not mark a malformed OPTIONS file or a missing table as corruption.
			return nil, fmt.Errorf("%w: %w", errIndexCorrupt, err)
		}
		return nil, err
	}
	if _, err := index.readHeader(); err != nil {
		return nil, errors.Join(err, index.close())
	}
	return index, nil
}

func convertPebbleError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", errIndexCorrupt, err)
	}
	return err
}

func (x *pebbleIndex) readHeader() (indexHeader, error) {
	value, closer, err := x.database.Get([]byte{headerKeyTag})
	if errors.Is(err, pebble.ErrNotFound) {
		return indexHeader{}, nil
	} else if err != nil {
		return indexHeader{}, convertPebbleError(err)
	}
	header, err := parseIndexHeader(value)
	return header, errors.Join(err, closer.Close())
}

func (x *pebbleIndex) setMinimumStamp(stamp id.Generation) { x.minimumStamp = stamp }

func (x *pebbleIndex) decodeEntry(key, value []byte) (indexEntry, error) {
	entry, err := parseEntry(key, value)
	entry.Stamp = max(entry.Stamp, x.minimumStamp)
	return entry, err
}

func (x *pebbleIndex) get(hash block.Hash) (indexEntry, error) {
	key := appendEntryKey(make([]byte, 0, 1+block.HashSize), hash)
	value, closer, err := x.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return indexEntry{}, nil
	} else if err != nil {
		return indexEntry{}, convertPebbleError(err)
	}
	entry, err := x.decodeEntry(key, value)
	return entry, errors.Join(err, closer.Close())
}

func (x *pebbleIndex) getMany(hashes []block.Hash) ([]indexEntry, error) {
	iterator, err := x.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, convertPebbleError(err)
	}
	entries := make([]indexEntry, len(hashes))
	var key []byte
	for i := 0; i < len(hashes) && err == nil; i++ {
		if key = appendEntryKey(key[:0], hashes[i]); iterator.SeekPrefixGE(key) {
			entries[i], err = x.decodeEntry(key, iterator.Value())
		} else {
			err = convertPebbleError(iterator.Error())
		}
	}
	return entries, errors.Join(err, iterator.Close())
}

func (x *pebbleIndex) openCursor(hashRange HashRange) (indexCursor, error) {
	lower, upper := getEntryKeyBounds(hashRange)
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, convertPebbleError(err)
	}
	return &pebbleCursor{index: x, iterator: iterator}, nil
}

func (x *pebbleIndex) listPacks() ([]indexedPack, error) {
	iterator, err := x.database.NewIter(&pebble.IterOptions{LowerBound: []byte{packKeyTag}})
	if err != nil {
		return nil, convertPebbleError(err)
	}
	var packs []indexedPack
	for valid := iterator.First(); valid && err == nil; valid = iterator.Next() {
		var parsed indexedPack
		parsed, err = parsePack(iterator.Key(), iterator.Value())
		packs = append(packs, parsed)
	}
	return packs, errors.Join(err, convertPebbleError(iterator.Close()))
}

func (x *pebbleIndex) apply(update indexBatch) error {
	batch := x.database.NewBatch()
	var key, value []byte
	var err error
	for i := range update.changes {
		if change := &update.changes[i]; change.after.exists() {
			key, value = appendEntryKey(key[:0], change.after.Hash), appendEntryValue(value[:0], &change.after)
			err = errors.Join(err, batch.Set(key, value, nil))
		} else {
			key = appendEntryKey(key[:0], change.before.Hash)
			err = errors.Join(err, batch.Delete(key, nil))
		}
	}
	for _, p := range update.packs {
		err = errors.Join(err, batch.Set(appendPackKey(key[:0], p.id), appendPackValue(value[:0], p), nil))
	}
	for _, identifier := range update.removedPacks {
		err = errors.Join(err, batch.Delete(appendPackKey(key[:0], identifier), nil))
	}
	if update.header != nil {
		err = errors.Join(err, batch.Set([]byte{headerKeyTag}, appendIndexHeader(value[:0], *update.header), nil))
	}
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(err, batch.Close())
}

func (x *pebbleIndex) flush(ctx context.Context) error {
	flushed, err := x.database.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case err := <-x.backgroundErrors:
		return convertPebbleError(err)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (x *pebbleIndex) compact(ctx context.Context) error {
	lower, upper := getEntryKeyBounds(AllHashes)
	return convertPebbleError(x.database.Compact(ctx, lower, upper, false))
}

func (x *pebbleIndex) getFileBytes() uint64 { return uint64(x.database.Metrics().Total().TablesSize) }

func (x *pebbleIndex) close() error { return x.database.Close() }

type pebbleCursor struct {
	index     *pebbleIndex
	iterator  *pebble.Iterator
	isStarted bool
}

func (c *pebbleCursor) readNext() (indexEntry, error) {
	var isValid bool
	if c.isStarted {
		isValid = c.iterator.Next()
	} else {
		isValid, c.isStarted = c.iterator.First(), true
	}
	if !isValid {
		return indexEntry{}, convertPebbleError(c.iterator.Error())
	}
	return c.index.decodeEntry(c.iterator.Key(), c.iterator.Value())
}

func (c *pebbleCursor) close() error { return c.iterator.Close() }

// pebbleLogger reports Pebble's fatal errors as index failures, so that they do not end the process.
type pebbleLogger struct {
	logger    *slog.Logger
	onFailure func(error)
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("hash index event", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("hash index error", "error", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.onFailure(fmt.Errorf(format, arguments...))
}
