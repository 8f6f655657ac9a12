package catalog

import (
	"context"
	"slices"

	"github.com/varve-storage/varve/internal/base/clock"
)

// releaseBackupPins deletes the pin records of backups, which version.Cluster1 has stored, and returns the BackupTime of each.
func (c *Catalog) releaseBackupPins(ctx context.Context, before clock.Timestamp, conditions []Option) (times []clock.Timestamp, err error) {
	records, err := c.pins.List(ctx, "")
	if err != nil {
		return nil, err
	}
	records = slices.DeleteFunc(records, func(pin Record[Pin]) bool { return pin.Value.Purpose != PinBackup || pin.Value.BackupTime >= before })
	for _, pin := range records {
		times = append(times, pin.Value.BackupTime)
	}
	return times, c.pins.DeleteListed(ctx, records, conditions...)
}
