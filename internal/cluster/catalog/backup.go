package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

const backupKey = "backup"

// Backup is a copy of the catalog's records. It contains no blocks.
type Backup struct {
	CreatedAt clock.Timestamp
	Entries   []Entry
}

// CreateBackup copies the catalog and retains every root in the copy until ReleaseBackups.
// Otherwise the next GC cycle would delete the index pages of replaced roots.
//
// Each volume is copied as of its last publish, detached and without its write log. now must have
// passed, and flushed lists the volumes that have published their log since.
func (c *Catalog) CreateBackup(ctx context.Context, now clock.Timestamp, flushed ...id.Volume) (Backup, error) {
	copier := backupCopier{catalog: c, time: now, flushed: slices.Sorted(slices.Values(flushed))}
	entries, err := copier.copyWithRootSet(requireConfirmation(ctx))
	return Backup{CreatedAt: now, Entries: entries}, err
}

// backupCopier holds the parameters of one backup.
type backupCopier struct {
	catalog *Catalog
	time    clock.Timestamp
	// flushed is sorted.
	flushed []id.Volume
}

// copyEntry returns the backup's copy of entry, if it has one, and the pin that retains the copy's root, if that is not zero.
func (b backupCopier) copyEntry(entry Entry) (copies []Entry, pin Pin, err error) {
	c := b.catalog
	switch {
	case c.volumes.containsKey(entry.Key):
		entry, err = editEntry(entry, func(volume *Volume) {
			if _, isFlushed := slices.BinarySearch(b.flushed, volume.ID); isFlushed {
				volume.Segments = nil
			}
			volume.advanceIdleTime(b.time)
			volume.Attachment, volume.Segments, volume.GCHold, volume.LeaseOutstanding, volume.LostTail = nil, nil, nil, false, nil
			pin = Pin{Root: volume.Root, Volume: volume.ID, Imports: volume.Imports}
		})
	case c.snapshots.containsKey(entry.Key):
		var snapshot Snapshot
		err = decodeValue(entry, &snapshot)
		pin = Pin{Root: snapshot.Root, Volume: snapshot.Volume, Imports: snapshot.Imports}
	case c.pins.containsKey(entry.Key):
		if err = decodeValue(entry, &pin); pin.Purpose == PinBackup || pin.Owner != (Member{}) {
			return nil, Pin{}, err
		}
	}
	pin.ID, pin.Purpose, pin.BackupTime = 0, PinBackup, b.time
	return []Entry{entry}, pin, err
}

// ReleaseBackups ends the retention for the backups created before a time, interrupted ones
// included, and returns the number of those backups.
func (c *Catalog) ReleaseBackups(ctx context.Context, before clock.Timestamp, conditions ...Option) (backupCount int, err error) {
	setTimes, setsErr := c.releaseRootSets(ctx, before, conditions)
	pinTimes, pinsErr := c.releaseBackupPins(ctx, before, conditions)
	times := slices.Concat(setTimes, pinTimes)
	slices.Sort(times)
	return len(slices.Compact(times)), errors.Join(setsErr, pinsErr)
}

// ListBackupPins returns the roots that backups retain. A root of several backups may have only the time of the newest.
func (c *Catalog) ListBackupPins(ctx context.Context) ([]Pin, error) {
	pins, pinsErr := c.ListPins(ctx)
	sets, setsErr := c.rootSets.List(ctx, "")
	pins, err := c.appendRootSets(ctx, pins, sets, 0)
	return slices.DeleteFunc(pins, func(pin Pin) bool { return pin.Purpose != PinBackup }), errors.Join(pinsErr, setsErr, err)
}

// GetBackupTimes returns the times of the oldest and the newest backup, which may be in progress. Both are zero if all are released.
func (c *Catalog) GetBackupTimes(ctx context.Context) (times clock.Interval, err error) {
	addTime := func(backupTime clock.Timestamp) {
		times = clock.Interval{Earliest: min(cmp.Or(times.Earliest, backupTime), backupTime), Latest: max(times.Latest, backupTime)}
	}
	sets, setsErr := c.rootSets.List(ctx, "")
	for _, set := range sets {
		if set.Value.State != rootSetReleased {
			addTime(set.Value.BackupTime)
		}
	}
	pins, pinsErr := c.ListPins(ctx)
	for _, pin := range pins {
		if pin.Purpose == PinBackup {
			addTime(pin.BackupTime)
		}
	}
	return times, errors.Join(setsErr, pinsErr)
}

// ReleaseBackupImport removes from all backups the roots that read through an aborted move. They would stop every GC cycle.
// conditions apply only if there is such a root.
func (c *Catalog) ReleaseBackupImport(ctx context.Context, moveID id.Move, conditions ...Option) error {
	if _, _, err := c.listSettledRootSets(ctx); err != nil {
		return err
	}
	pins, err := c.pins.List(ctx, "")
	pins = slices.DeleteFunc(pins, func(pin Record[Pin]) bool {
		return pin.Value.Purpose != PinBackup || !slices.Contains(pin.Value.Imports, moveID)
	})
	return errors.Join(err, c.pins.DeleteListed(ctx, pins, conditions...),
		c.removeBackupRoots(ctx, "", func(root backupRoot) bool { return slices.Contains(root.Imports, moveID) }, conditions...))
}

// ConfirmCommitsThrough records that a salvaged backup has every commit that preceded instant.
func (b Backup) ConfirmCommitsThrough(instant clock.Timestamp) (err error) {
	volumes := New(nil).volumes
	for index := 0; index < len(b.Entries) && err == nil; index++ {
		if volumes.containsKey(b.Entries[index].Key) {
			b.Entries[index], err = editEntry(b.Entries[index], func(volume *Volume) { volume.advanceIdleTime(instant) })
		}
	}
	return err
}

// ListBackupRecords returns the records of one collection in backup.
func ListBackupRecords[T any](backup Backup, collectionName string) (records []Record[T], err error) {
	collection := &Collection[T]{name: collectionName, prefix: collectionName + "/"}
	for _, entry := range backup.Entries {
		if collection.containsKey(entry.Key) {
			record, err := collection.decodeRecord(entry)
			if err != nil {
				return nil, err
			}
			records = append(records, record)
		}
	}
	return records, nil
}

// CountVolumes returns the number of volumes in the backup, deleted ones included.
func (b Backup) CountVolumes() (count int) {
	volumes := New(nil).volumes
	for _, entry := range b.Entries {
		if volumes.containsKey(entry.Key) {
			count++
		}
	}
	return count
}

// EncodeBackup returns the content of a backup file.
func EncodeBackup(backup Backup) ([]byte, error) { return encodeValue(backupKey, nonce{}, backup) }

// DecodeBackup parses a backup file. It returns ErrCorrupt for a damaged or unrelated file.
func DecodeBackup(content []byte) (backup Backup, err error) {
	err = decodeValue(Entry{Key: backupKey, Value: content}, &backup)
	return backup, err
}

func (c *Collection[T]) containsKey(storeKey string) bool {
	return strings.HasPrefix(storeKey, c.prefix)
}

func newEntry(key string, value any) (Entry, error) {
	encoded, err := encodeValue(key, nonce{}, value)
	return Entry{Key: key, Value: encoded}, err
}

// editEntry returns a copy of entry with the value that edit leaves.
func editEntry[T any](entry Entry, edit func(*T)) (Entry, error) {
	var value T
	if err := decodeValue(entry, &value); err != nil {
		return Entry{}, err
	}
	edit(&value)
	return newEntry(entry.Key, value)
}
