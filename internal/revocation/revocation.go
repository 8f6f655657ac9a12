// Package revocation distributes the serial numbers of revoked certificates to all nodes.
//
// Invariants: a revocation is never withdrawn, and a node enforces the ones that
// it knows across restarts and while the catalog is unavailable.
package revocation

import (
	"context"
	"log/slog"
	"maps"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/clock"
	"github.com/varve-storage/varve/internal/pki"
)

// Record is the catalog record of one revoked certificate.
type Record struct {
	Serial    string
	Time      clock.Timestamp
	RevokedBy string
}

// List is one node's view of the revoked certificates.
type List struct {
	records   *catalog.Collection[Record]
	cachePath string
	logger    *slog.Logger
	serials   atomic.Pointer[map[string]bool]
}

// Open returns the list that was last saved at cachePath.
func Open(metadata *catalog.Catalog, cachePath string, logger *slog.Logger) (*List, error) {
	serials := map[string]bool{}
	if err := catalog.LoadCacheFile(cachePath, &serials, logger); err != nil {
		return nil, err
	}
	list := &List{records: catalog.NewCollection[Record](metadata, "revocation"), cachePath: cachePath, logger: logger}
	list.serials.Store(&serials)
	return list, nil
}

// IsRevoked does not block.
func (l *List) IsRevoked(identity pki.Identity) bool { return (*l.serials.Load())[identity.Serial] }

// Run follows the catalog until ctx ends. It calls onUpdate after the first read and after each change.
func (l *List) Run(ctx context.Context, onUpdate func()) error {
	return l.records.Watch(ctx, "", func(records map[string]catalog.Record[Record]) {
		serials := maps.Clone(*l.serials.Load())
		for serial := range records {
			serials[serial] = true
		}
		if previous := l.serials.Swap(&serials); len(*previous) != len(serials) {
			if err := catalog.SaveCacheFile(l.cachePath, serials); err != nil {
				l.logger.Warn("cannot save the revocation cache", "error", err)
			}
		}
		onUpdate()
	})
}

// AddRecord revokes a certificate. If it is already revoked, the first record is kept and returned.
func (l *List) AddRecord(ctx context.Context, record Record) (Record, error) {
	stored, err := l.records.Update(ctx, record.Serial, func(value *Record, exists bool) error {
		if !exists {
			*value = record
		}
		return nil
	})
	return stored.Value, err
}

// ListRecords reads all revocations from the catalog.
func (l *List) ListRecords(ctx context.Context) ([]catalog.Record[Record], error) {
	return l.records.List(ctx, "")
}
