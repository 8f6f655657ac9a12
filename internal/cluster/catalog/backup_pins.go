package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
)

const (
	// bulkConcurrency bounds the transactions that one operation on many records has in flight.
	bulkConcurrency = 32
	// maxCopyAttemptCount bounds the pins of one backup.
	maxCopyAttemptCount = 3
)

// copyWithPins retains each root with a pin record, which a garbage collector of
// version.Cluster1 understands. Records with a root are copied at different revisions.
func (b backupCopier) copyWithPins(ctx context.Context) (entries []Entry, err error) {
	for range maxCopyAttemptCount {
		if entries, err = b.tryCopyWithPins(ctx); !errors.Is(err, ErrConflict) {
			break
		}
	}
	return entries, err
}

// tryCopyWithPins returns ErrConflict if a volume leaves the cluster between the listing and its copy.
func (b backupCopier) tryCopyWithPins(ctx context.Context) ([]Entry, error) {
	// A pin without a root makes GetBackupTimes include this backup from before its listing.
	marker, markerErr := b.catalog.CreatePin(ctx, Pin{Purpose: PinBackup, BackupTime: b.time})
	markerEntry, encodeErr := newEntry(b.catalog.pins.prefix+marker.ID.String(), marker)
	entries, err := b.catalog.listEntriesForBackup(ctx)
	if err := cmp.Or(markerErr, encodeErr, err); err != nil {
		return nil, err
	}
	copies := make([][]Entry, len(entries))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(bulkConcurrency)
	for index, entry := range entries {
		group.Go(func() (err error) {
			var pin Pin
			copies[index], pin, err = b.copyEntry(entry)
			if err == nil && !pin.Root.IsZero() {
				copies[index], err = b.copyAndPinEntry(groupContext, entry)
			}
			return err
		})
	}
	err = group.Wait()
	return append(slices.Concat(copies...), markerEntry), err
}

// copyAndPinEntry reads a record and pins its root in one transaction. The result is the copy and the pin.
func (b backupCopier) copyAndPinEntry(ctx context.Context, listed Entry) (copies []Entry, err error) {
	pinID := id.NewRandom[id.Pin]()
	_, err = b.catalog.Transact(ctx, func(tx *Transaction) error {
		copies = nil
		entry, err := tx.readEntry(listed.Key)
		if err != nil || entry.Value == nil {
			return cmp.Or(err, b.checkRemovedEntry(listed))
		}
		copied, pin, err := b.copyEntry(entry)
		pin.ID = pinID
		pinEntry, pinErr := newEntry(b.catalog.pins.prefix+pinID.String(), pin)
		copies = slices.Concat(copied, []Entry{pinEntry})
		return cmp.Or(err, pinErr, AddPin(pin)(tx))
	})
	return copies, err
}

// checkRemovedEntry refuses the omission of a volume that may have moved away. The listed
// record of its move lacks the volume too, so no backup of either cluster might have it.
func (b backupCopier) checkRemovedEntry(listed Entry) error {
	if !b.catalog.volumes.containsKey(listed.Key) {
		return nil
	}
	record, err := b.catalog.volumes.decodeRecord(listed)
	if err == nil && record.Value.DeletedAt == 0 {
		return fmt.Errorf("volume %q left the cluster during the backup; repeat the backup: %w", record.Value.Name, ErrConflict)
	}
	return err
}

// releaseBackupPins returns the BackupTime of each pin that it deletes.
func (c *Catalog) releaseBackupPins(ctx context.Context, before clock.Timestamp) (times []clock.Timestamp, err error) {
	records, err := c.pins.List(ctx, "")
	if err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(pin Record[Pin]) bool { return pin.Value.Purpose != PinBackup || pin.Value.BackupTime >= before })
	for _, pin := range records {
		times = append(times, pin.Value.BackupTime)
	}
	return times, c.pins.DeleteListed(ctx, records)
}
