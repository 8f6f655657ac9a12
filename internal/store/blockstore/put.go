package blockstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/defect"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/sys/scheduling"
)

// maxBatchCount bounds the blocks of one index update, and so the size of one append.
const maxBatchCount = 2048

// Put durably stores blocks with a stamp of at least generation. It does not
// verify their hashes or retain them. After an error, any subset may be stored.
func (s *Store) Put(ctx context.Context, blocks []block.Block, generation id.Generation, options PutOptions) error {
	s.putBlockCount.Add(uint64(len(blocks)))
	stamped := make([]StampedBlock, len(blocks))
	for i, b := range blocks {
		stamped[i] = StampedBlock{Block: b, Stamp: generation}
	}
	return s.PutStamped(ctx, stamped, options)
}

// PutStamped is Put with a stamp per block.
func (s *Store) PutStamped(ctx context.Context, blocks []StampedBlock, options PutOptions) error {
	items := make([]putItem, len(blocks))
	for i, b := range blocks {
		entry, err := describeBlock(b.Hash, b.Encoded)
		if err != nil {
			return err
		}
		entry.Stamp = b.Stamp
		items[i] = putItem{Entry: entry, payload: b.Encoded}
	}
	_, err := s.putItems(ctx, items, options)
	return err
}

// RaiseStamps is a put without payloads: it reads only Hash and Stamp of each
// entry. It returns the hashes of which the store has no intact copy.
func (s *Store) RaiseStamps(ctx context.Context, entries []Entry) (missing []block.Hash, err error) {
	items := make([]putItem, len(entries))
	for i, entry := range entries {
		items[i].Entry = entry
	}
	return s.putItems(ctx, items, PutOptions{Reserve: stampReserve})
}

// putItem has no payload if it only raises a stamp.
type putItem struct {
	Entry
	payload block.Encoded
}

// describeBlock returns the entry of an encoded block, without a stamp.
func describeBlock(hash block.Hash, encoded block.Encoded) (Entry, error) {
	contentSize, err := encoded.ContentLength()
	if err != nil {
		return Entry{}, fmt.Errorf("block %s: %w", hash, err)
	}
	if len(encoded) > maxPayloadSize {
		return Entry{}, fmt.Errorf("block %s: %w: encoded length %d exceeds %d", hash, block.ErrCorrupt, len(encoded), maxPayloadSize)
	}
	return Entry{Hash: hash, StoredSize: uint32(len(encoded)), ContentSize: uint32(contentSize)}, nil
}

func (s *Store) putItems(ctx context.Context, items []putItem, options PutOptions) (missing []block.Hash, err error) {
	e, err := s.acquireEngine()
	if err != nil {
		return nil, err
	}
	defer e.release()

	items = mergeDuplicates(items)
	var highestStamp id.Generation
	for i := range items {
		items[i].Stamp = max(items[i].Stamp, e.index.minimumStamp)
		highestStamp = max(highestStamp, items[i].Stamp)
	}
	if err := e.disks.raiseLabels(fileHeader{highestStamp: highestStamp}); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(items, maxBatchCount) {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		hashes := collectHashes(batch, func(item *putItem) block.Hash { return item.Hash })
		err := e.updater.updateEntries(hashes, func(current []indexEntry) error {
			batchMissing, err := e.putBatch(batch, current, options)
			missing = append(missing, batchMissing...)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return missing, nil
}

// mergeDuplicates keeps the first item of each hash, with the highest stamp. It
// preserves the order, so blocks that were written in sequence are read with one read.
func mergeDuplicates(items []putItem) []putItem {
	positions, merged := make(map[block.Hash]int, len(items)), items[:0]
	for _, item := range items {
		if position, exists := positions[item.Hash]; exists {
			merged[position].Stamp = max(merged[position].Stamp, item.Stamp)
		} else {
			positions[item.Hash], merged = len(merged), append(merged, item)
		}
	}
	return merged
}

// putBatch writes what current lacks. The caller holds the hash locks.
func (e *engine) putBatch(items []putItem, current []indexEntry, options PutOptions) (missing []block.Hash, err error) {
	states, err := e.reader.checkCopies(items, current)
	if err != nil {
		return nil, err
	}
	records, changes := make([]record, 0, len(items)), make([]indexChange, 0, len(items))
	var corrupt []indexEntry
	var storedCount int
	for i, item := range items {
		scheduling.YieldCorePeriodically(i)
		before, stamp := current[i], max(item.Stamp, current[i].Stamp)
		switch {
		case states[i] == copyIntact && (stamp == before.Stamp || defect.IsEnabled(defect.SkipStampRaise)):
		case states[i] == copyIntact:
			after := before
			after.Stamp = stamp
			records, changes = append(records, newRecord(item.Hash, stamp, nil)), append(changes, indexChange{before: before, after: after})
		case item.payload != nil:
			item.Stamp = stamp
			records = append(records, newRecord(item.Hash, stamp, item.payload))
			changes = append(changes, indexChange{before: before, after: indexEntry{Entry: item.Entry}})
			storedCount++
		default:
			missing = append(missing, item.Hash)
			if states[i] == copyCorrupt {
				corrupt = append(corrupt, before)
			}
		}
	}
	if storedCount == 0 && options.Reserve < IndexReserve {
		options.Reserve = IndexReserve
	}
	e.updater.discardEntries(corrupt)
	if err := e.updater.commitChanges(records, changes, e.reserves.getReserveAccess(options.Reserve)); err != nil {
		return nil, err
	}
	e.metrics.storedBlocks.Add(float64(storedCount))
	e.metrics.deduplicatedBlocks.Add(float64(len(items) - storedCount - len(missing)))
	return missing, nil
}

type copyState uint8

const (
	copyAbsent copyState = iota
	copyIntact
	copyCorrupt
	copyUnreadable
)

// checkCopies returns the state of each item's stored copy.
func (r *copyReader) checkCopies(items []putItem, current []indexEntry) ([]copyState, error) {
	states := make([]copyState, len(items))
	for first := 0; first < len(items); first += maxReadCount {
		err := r.visitPayloads(current[first:min(first+maxReadCount, len(items))], func(index int, payload block.Encoded) (err error) {
			index += first
			if current[index].exists() {
				states[index], err = r.checkCopy(&items[index], &current[index], payload)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return states, nil
}

// checkCopy repeats the read if payload is nil, to distinguish a corrupt record from a failed disk.
func (r *copyReader) checkCopy(item *putItem, entry *indexEntry, payload block.Encoded) (_ copyState, err error) {
	verify := func(stored block.Encoded) error {
		if bytes.Equal(stored, item.payload) {
			return nil
		}
		return verifyPayload(item.Hash, stored)
	}
	if payload != nil {
		err = verify(payload)
	} else {
		err = r.readPayload(entry, verify)
	}
	switch {
	case err == nil, errors.Is(err, block.ErrCorrupt) && defect.IsEnabled(defect.TrustStoredCopy):
		return copyIntact, nil
	case errors.Is(err, block.ErrCorrupt):
		return copyCorrupt, nil
	case errors.Is(err, errCopyUnreadable):
		return copyUnreadable, nil
	}
	return copyUnreadable, err
}
