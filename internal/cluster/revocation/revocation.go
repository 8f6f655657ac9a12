// Package revocation distributes the serial numbers of revoked certificates to all nodes.
//
// Invariants: a revocation is never withdrawn, and a node enforces the ones that
// it knows across restarts and while the catalog is unavailable. It adds those
// that the catalog lacks, as after the restore of a backup.
package revocation

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/varve-storage/varve/internal/base/clock"
	"github.com/varve-storage/varve/internal/base/notify"
	"github.com/varve-storage/varve/internal/base/pki"
	"github.com/varve-storage/varve/internal/base/retry"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

// Record is the catalog record of one revoked certificate.
type Record struct {
	Serial    string
	Time      clock.Timestamp
	RevokedBy string
}

// List is one node's view of the revoked certificates.
type List struct {
	records *catalog.Collection[Record]
	// caches have equal content, so that one corrupt file withdraws no revocation.
	caches []catalog.CacheFile
	logger *slog.Logger
	// known is keyed by serial number.
	known atomic.Pointer[map[string]Record]

	saveMutex sync.Mutex
	// savedCounts has the number of records in each element of caches.
	savedCounts []int
}

// Open returns the list that was last saved in cache, or in its copy with the suffix ".copy".
func Open(metadata *catalog.Catalog, cache catalog.CacheFile, logger *slog.Logger) (*List, error) {
	list := &List{
		records: catalog.NewCollection[Record](metadata, "revocation"), logger: logger,
		caches: []catalog.CacheFile{cache, {FS: cache.FS, Path: cache.Path + ".copy"}},
	}
	known := map[string]Record{}
	for _, file := range list.caches {
		var saved map[string]Record
		if err := file.LoadIfReadable(&saved, logger); err != nil {
			return nil, err
		}
		maps.Copy(known, saved)
		list.savedCounts = append(list.savedCounts, len(saved))
	}
	list.known.Store(&known)
	return list, nil
}

// IsRevoked does not block.
func (l *List) IsRevoked(identity pki.Identity) bool {
	_, isKnown := (*l.known.Load())[identity.Serial]
	return isKnown
}

// Run follows the catalog until ctx ends. It calls onUpdate after the first read and after each change.
func (l *List) Run(ctx context.Context, onUpdate func()) error {
	var saver sync.WaitGroup
	defer saver.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasFailedSave := make(chan struct{}, 1)
	saver.Go(func() {
		for notify.Wait(ctx, hasFailedSave) == nil {
			_ = retry.UntilSuccess(ctx, l.saveCaches) // It fails only when ctx ends.
		}
	})
	return l.records.Watch(ctx, "", func(records map[string]catalog.Record[Record]) {
		known := maps.Clone(*l.known.Load())
		for serial, record := range records {
			known[serial] = record.Value
		}
		l.known.Store(&known)
		if err := l.saveCaches(); err != nil {
			l.logger.Warn("cannot save the revocation cache; retrying", "error", err)
			notify.Send(hasFailedSave)
		}
		l.addMissingRecords(ctx, records)
		onUpdate()
	})
}

// saveCaches rewrites each file that lacks a known record.
func (l *List) saveCaches() error {
	l.saveMutex.Lock()
	defer l.saveMutex.Unlock()
	known := *l.known.Load()
	for index, file := range l.caches {
		if l.savedCounts[index] == len(known) {
			continue
		}
		if err := file.Save(known); err != nil {
			return err
		}
		l.savedCounts[index] = len(known)
	}
	return nil
}

// addMissingRecords stores the known revocations that are not in stored, unless ctx ends first.
func (l *List) addMissingRecords(ctx context.Context, stored map[string]catalog.Record[Record]) {
	for serial, record := range *l.known.Load() {
		if _, isStored := stored[serial]; isStored {
			continue
		}
		_ = retry.UntilSuccess(ctx, func() error { // Watch returns the error of ctx.
			_, err := l.AddRecord(ctx, record)
			return err
		})
	}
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
