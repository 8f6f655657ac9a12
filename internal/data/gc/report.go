package gc

import (
	"context"
	"errors"
	"time"

	"github.com/varve-storage/varve/internal/base/block"
	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
	"github.com/varve-storage/varve/internal/store/blockstore"
)

const reportKey = "last"

// Census classifies the copies that a sweep examined.
type Census struct {
	// Live copies belong to the present state of a volume that is not deleted.
	Live blockstore.Totals
	// History copies belong only to past instants, snapshots, pins or deleted volumes.
	History blockstore.Totals
	// Recent copies were put during the cycle. The next cycle classifies them.
	Recent  blockstore.Totals
	Deleted blockstore.Totals
}

func (c *Census) add(other Census) {
	c.Live.Add(other.Live)
	c.History.Add(other.History)
	c.Recent.Add(other.Recent)
	c.Deleted.Add(other.Deleted)
}

// Report is the result of one cycle, summed over the nodes that swept. Field names are part of the stored format.
type Report struct {
	Generation id.Generation
	EndTime    clock.Timestamp
	// Duration excludes the wait before the floor is raised.
	Duration time.Duration
	Census
	// FreedBytes went back to the file systems.
	FreedBytes uint64
	// Problems names the nodes that keep their garbage until a later cycle, and why.
	Problems []string `cbor:",omitempty"`
	// OldestBackupTime is that of the oldest catalog backup that pins a root, or zero.
	OldestBackupTime clock.Timestamp `cbor:",omitempty"`
	// InputDigest covers the roots, nodes and placement table of the cycle.
	InputDigest block.Hash
	// Overhead is the result of computeOverhead at the end of the cycle.
	Overhead float64 `cbor:",omitempty"`
	// Failure is the error of a later cycle that found an unreadable index page.
	Failure string `cbor:",omitempty"`
}

func findOldestBackupTime(pins []catalog.Pin) (oldest clock.Timestamp) {
	for _, pin := range pins {
		if pin.Purpose == catalog.PinBackup && (oldest == 0 || pin.BackupTime < oldest) {
			oldest = pin.BackupTime
		}
	}
	return oldest
}

func openReports(store *catalog.Catalog) *catalog.Collection[Report] {
	return catalog.NewCollection[Report](store, "gc-reports")
}

// GetLastReport returns the report of the newest completed cycle, or the zero Report if there is none.
func GetLastReport(ctx context.Context, store *catalog.Catalog) (Report, error) {
	record, err := openReports(store).Get(ctx, reportKey)
	if errors.Is(err, catalog.ErrNotFound) {
		return Report{}, nil
	}
	return record.Value, err
}

func saveReport(ctx context.Context, store *catalog.Catalog, report Report) error {
	_, err := openReports(store).Update(ctx, reportKey, func(last *Report, _ bool) error {
		if last.Generation < report.Generation {
			*last = report
		}
		return nil
	})
	return err
}

func saveFailure(ctx context.Context, store *catalog.Catalog, generation id.Generation, failure error) error {
	_, err := openReports(store).Update(ctx, reportKey, func(last *Report, _ bool) error {
		if last.Generation < generation {
			last.Failure = failure.Error()
		}
		return nil
	})
	return err
}
