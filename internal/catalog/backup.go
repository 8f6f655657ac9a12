package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/id"
)

const (
	backupKey = "backup"
	// backupConcurrency bounds the transactions that one backup has in flight.
	backupConcurrency = 32
)

// Backup is a copy of the catalog's records. It contains no blocks.
type Backup struct {
	CreatedAt clock.Timestamp
	Entries   []Entry
}

// CreateBackup copies the catalog and pins every root in the copy until ReleaseBackups.
// Without the pins, the next GC cycle would delete the index pages of replaced roots.
// Each volume is copied as of its last publish, detached and without its write log.
func (c *Catalog) CreateBackup(ctx context.Context, now clock.Timestamp) (Backup, error) {
	entries, _, err := c.listEntries(ctx, "", 0)
	if err != nil {
		return Backup{}, err
	}
	copies := make([][]Entry, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backupConcurrency)
	for index, entry := range entries {
		group.Go(func() (err error) {
			copies[index], err = c.copyEntry(ctx, entry, Pin{Purpose: PinBackup, BackupTime: now})
			if errors.Is(err, ErrNotFound) {
				return nil // The record was deleted after the listing.
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return Backup{}, err
	}
	return Backup{CreatedAt: now, Entries: slices.Concat(copies...)}, nil
}

// copyEntry returns the backup's entries for one catalog entry.
func (c *Catalog) copyEntry(ctx context.Context, entry Entry, pin Pin) ([]Entry, error) {
	switch {
	case c.volumes.containsKey(entry.Key):
		return c.volumes.copyWithPin(ctx, entry.Key, func(volume *Volume) Pin {
			volume.Attachment, volume.Segments, volume.GCHold, volume.LeaseOutstanding = nil, nil, nil, false
			pin.Root, pin.Volume, pin.Imports = volume.Root, volume.ID, volume.Imports
			return pin
		})
	case c.snapshots.containsKey(entry.Key):
		return c.snapshots.copyWithPin(ctx, entry.Key, func(snapshot *Snapshot) Pin {
			pin.Root, pin.Volume, pin.Imports = snapshot.Root, snapshot.Volume, snapshot.Imports
			return pin
		})
	case c.pins.containsKey(entry.Key):
		record, err := c.pins.decodeRecord(entry)
		if err != nil || record.Value.Purpose == PinBackup || record.Value.Owner != (Member{}) {
			return nil, err
		}
		return c.pins.copyWithPin(ctx, entry.Key, func(original *Pin) Pin {
			pin.Root, pin.Volume, pin.Imports = original.Root, original.Volume, original.Imports
			return pin
		})
	}
	return []Entry{entry}, nil
}

// copyWithPin reads a record and pins its root in one transaction. prepare may change
// the copy, and returns the pin. The result is the copy and the pin.
func (c *Collection[T]) copyWithPin(ctx context.Context, storeKey string, prepare func(*T) Pin) ([]Entry, error) {
	key, pinID := strings.TrimPrefix(storeKey, c.prefix), id.NewRandom[id.Pin]()
	var value T
	var pin Pin
	_, err := c.catalog.Transact(ctx, func(tx *Transaction) error {
		record, exists, err := c.Read(tx, key)
		if !exists {
			return cmp.Or(err, ErrNotFound)
		}
		value = record.Value
		pin = prepare(&value)
		pin.ID = pinID
		return AddPin(pin)(tx)
	})
	if err != nil {
		return nil, err
	}
	valueEntry, valueErr := newEntry(storeKey, value)
	pinEntry, pinErr := newEntry(c.catalog.pins.prefix+pinID.String(), pin)
	return []Entry{valueEntry, pinEntry}, errors.Join(valueErr, pinErr)
}

// ReleaseBackups deletes the pins of the backups created before a time, interrupted ones
// included, and returns the number of those backups.
func (c *Catalog) ReleaseBackups(ctx context.Context, before clock.Timestamp) (backupCount int, err error) {
	pins, err := c.ListPins(ctx)
	if err != nil {
		return 0, err
	}
	released := map[clock.Timestamp]struct{}{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(backupConcurrency)
	for _, pin := range pins {
		if pin.Purpose == PinBackup && pin.BackupTime < before {
			released[pin.BackupTime] = struct{}{}
			group.Go(func() error { return c.RemovePin(ctx, pin.ID) })
		}
	}
	return len(released), group.Wait()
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
