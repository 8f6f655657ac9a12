package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/base/retry"
)

// A root set retains the roots of one backup in a few records.
//
// The set is pending from before the backup's listing until all its chunks are stored. ListRoots reads
// only at a revision without a pending set. So a GC cycle either marks the set, or read its roots before
// the listing, and then retains whatever a later root names.
//
// Backups are released in the order of their times, so a set omits the roots that a newer one has.
type rootSet struct {
	BackupTime clock.Timestamp
	State      rootSetState
}

type rootSetState string

const (
	rootSetPending  rootSetState = "pending"
	rootSetComplete rootSetState = "complete"
	// rootSetReleased retains nothing. Its chunks are being deleted.
	rootSetReleased rootSetState = "released"
)

// backupRoot is an element of a chunk of a root set.
type backupRoot struct {
	_       struct{} `cbor:",toarray"`
	Root    block.Hash
	Volume  id.Volume
	Imports []id.Move
}

const (
	backupKeyPrefix = "backup/"
	// rootsPerChunk gives records of about 360 KiB.
	rootsPerChunk = 8192
	// pendingRootSetTimeout is how long ListRoots waits for a backup before it makes that backup start again.
	pendingRootSetTimeout  = 10 * time.Second
	pendingRootSetInterval = 50 * time.Millisecond
)

// getRootSetKey returns keys in the order of backupTime.
func getRootSetKey(backupTime clock.Timestamp) string { return fmt.Sprintf("%020d", int64(backupTime)) }

// requireRootSet fails the transaction with ErrNotFound unless the set of backupTime has the expected state.
func (c *Catalog) requireRootSet(backupTime clock.Timestamp, expected rootSetState) Option {
	return func(tx *Transaction) error {
		record, _, err := c.rootSets.Read(tx, getRootSetKey(backupTime))
		if err == nil && record.Value.State != expected {
			return c.rootSets.wrapError(record.Key, ErrNotFound)
		}
		return err
	}
}

// listEntriesForBackup returns all entries but those of root sets, at one revision.
func (c *Catalog) listEntriesForBackup(ctx context.Context) ([]Entry, error) {
	for {
		before, revision, err := c.listEntries(ctx, ListRequest{Before: backupKeyPrefix})
		if err != nil {
			return nil, err
		}
		after, _, err := c.listEntries(ctx, ListRequest{After: backupKeyPrefix + "\x7f", Revision: revision})
		if !errors.Is(err, ErrCompacted) {
			return append(before, after...), err
		}
	}
}

// copyWithRootSet copies all records at one revision.
func (b backupCopier) copyWithRootSet(ctx context.Context) ([]Entry, error) {
	// Each attempt has its own key, so a delayed deletion cannot affect a later one.
	for setTime := b.time; ; setTime++ {
		entries, roots, err := b.storeRootSet(ctx, setTime)
		if err == nil {
			return entries, b.catalog.shrinkPreviousRootSet(ctx, setTime, roots)
		}
		if !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrExists) {
			return nil, err
		}
	}
}

// storeRootSet returns ErrNotFound if the set was released before it was complete.
func (b backupCopier) storeRootSet(ctx context.Context, setTime clock.Timestamp) (copies []Entry, roots []backupRoot, err error) {
	c, key := b.catalog, getRootSetKey(setTime)
	_, err = c.Transact(ctx, func(tx *Transaction) error {
		return c.rootSets.createRecord(tx, key, rootSet{BackupTime: setTime, State: rootSetPending})
	})
	if err != nil {
		return nil, nil, err
	}
	if copies, roots, err = b.copyAllEntries(ctx); err != nil {
		return nil, nil, err
	}
	storeAndCopy := func(storeKey string, value any) error {
		entry, err := newEntry(storeKey, value)
		if copies = append(copies, entry); err == nil {
			_, err = c.Transact(ctx, c.requireRootSet(setTime, rootSetPending), func(tx *Transaction) error { return tx.putValue(storeKey, value) })
		}
		return err
	}
	for index, chunk := range slices.Collect(slices.Chunk(roots, rootsPerChunk)) {
		if err := storeAndCopy(fmt.Sprintf("%s%s/%d", c.rootChunks.prefix, key, index), chunk); err != nil {
			return nil, nil, err
		}
	}
	err = storeAndCopy(c.rootSets.prefix+key, rootSet{BackupTime: setTime, State: rootSetComplete})
	return copies, roots, err
}

func (b backupCopier) copyAllEntries(ctx context.Context) (copies []Entry, roots []backupRoot, err error) {
	entries, err := b.catalog.listEntriesForBackup(ctx)
	for _, entry := range entries {
		copied, pin, err := b.copyEntry(entry)
		if err != nil {
			return nil, nil, err
		}
		copies = append(copies, copied...)
		if !pin.Root.IsZero() {
			roots = append(roots, backupRoot{Root: pin.Root, Volume: pin.Volume, Imports: pin.Imports})
		}
	}
	return copies, roots, err
}

// shrinkPreviousRootSet removes roots, which the set of setTime has, from the newest set before it.
func (c *Catalog) shrinkPreviousRootSet(ctx context.Context, setTime clock.Timestamp, roots []backupRoot) error {
	sets, err := c.rootSets.List(ctx, "")
	sets = slices.DeleteFunc(sets, func(set Record[rootSet]) bool {
		return set.Value.BackupTime >= setTime || set.Value.State != rootSetComplete
	})
	if len(sets) == 0 {
		return err
	}
	volumeByRoot := make(map[block.Hash]id.Volume, len(roots))
	for _, root := range roots {
		volumeByRoot[root.Root] = root.Volume
	}
	err = c.removeBackupRoots(ctx, sets[len(sets)-1].Key+"/", func(root backupRoot) bool {
		volume, isRetained := volumeByRoot[root.Root]
		return isRetained && volume == root.Volume
	}, c.requireRootSet(setTime, rootSetComplete))
	if errors.Is(err, ErrNotFound) {
		return nil // The set was released.
	}
	return err
}

// removeBackupRoots removes roots from the chunks under keyPrefix, in one transaction with conditions for each chunk.
func (c *Catalog) removeBackupRoots(ctx context.Context, keyPrefix string, isRemoved func(backupRoot) bool, conditions ...Option) error {
	chunks, err := c.rootChunks.List(ctx, keyPrefix)
	for _, chunk := range chunks {
		if err != nil || !slices.ContainsFunc(chunk.Value, isRemoved) {
			continue
		}
		_, err = c.Transact(ctx, append(slices.Clip(conditions), func(tx *Transaction) error {
			current, _, err := c.rootChunks.Read(tx, chunk.Key)
			if remaining := slices.DeleteFunc(current.Value, isRemoved); len(remaining) > 0 {
				return errors.Join(err, c.rootChunks.Write(tx, chunk.Key, remaining))
			}
			return errors.Join(err, c.rootChunks.Remove(tx, chunk.Key))
		})...)
	}
	return err
}

// releaseRootSets returns the times of the sets that it deletes.
func (c *Catalog) releaseRootSets(ctx context.Context, before clock.Timestamp, conditions []Option) (times []clock.Timestamp, err error) {
	sets, err := c.rootSets.List(ctx, "")
	for _, set := range sets {
		if err == nil && set.Value.BackupTime < before {
			times, err = append(times, set.Value.BackupTime), c.deleteRootSet(ctx, set, conditions...)
		}
	}
	return times, err
}

// deleteRootSet releases set if the conditions hold, and then deletes its records.
func (c *Catalog) deleteRootSet(ctx context.Context, set Record[rootSet], conditions ...Option) error {
	set.Value.State = rootSetReleased
	if _, err := c.Transact(ctx, append(conditions, c.rootSets.PutRecord(set.Key, set.Value))...); err != nil {
		return err
	}
	chunks, err := c.rootChunks.List(ctx, set.Key+"/")
	if err == nil {
		err = c.rootChunks.DeleteListed(ctx, chunks)
	}
	if err != nil {
		return err
	}
	return c.rootSets.Delete(ctx, set.Key)
}

// listSettledRootSets returns the sets at a revision at which none is pending.
func (c *Catalog) listSettledRootSets(ctx context.Context) ([]Record[rootSet], id.Revision, error) {
	for start := time.Now(); ; {
		sets, revision, err := c.rootSets.listAtRevision(ctx, "", 0)
		index := slices.IndexFunc(sets, func(set Record[rootSet]) bool { return set.Value.State == rootSetPending })
		switch {
		case index < 0:
			return sets, revision, err
		case time.Since(start) < pendingRootSetTimeout:
			err = retry.Sleep(ctx, pendingRootSetInterval)
		default:
			err = c.deleteRootSet(ctx, sets[index], c.requireRootSet(sets[index].Value.BackupTime, rootSetPending))
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return nil, 0, err
		}
	}
}

// appendRootSets appends the roots of the complete sets to pins, those of the newest set first.
func (c *Catalog) appendRootSets(ctx context.Context, pins []Pin, sets []Record[rootSet], revision id.Revision) ([]Pin, error) {
	if len(sets) == 0 {
		return pins, nil
	}
	setsByKey := map[string]rootSet{}
	for _, set := range sets {
		setsByKey[set.Key] = set.Value
	}
	chunks, _, err := c.rootChunks.listAtRevision(ctx, "", revision)
	for _, chunk := range slices.Backward(chunks) {
		key, _, _ := strings.Cut(chunk.Key, "/")
		if set := setsByKey[key]; set.State == rootSetComplete {
			for _, root := range chunk.Value {
				pins = append(pins, Pin{Root: root.Root, Volume: root.Volume, Imports: root.Imports, Purpose: PinBackup, BackupTime: set.BackupTime})
			}
		}
	}
	return pins, err
}
