package membership

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/varve-storage/varve/internal/base/id"
	"github.com/varve-storage/varve/internal/cluster/catalog"
)

const catalogIDKey = "catalog"

func newIdentityCollection(metadata *catalog.Catalog) *catalog.Collection[id.Catalog] {
	return catalog.NewCollection[id.Catalog](metadata, "identity")
}

// GetCatalogID returns the ID of a catalog, which is empty until a node has joined it.
func GetCatalogID(ctx context.Context, metadata *catalog.Catalog) (id.Catalog, error) {
	record, err := newIdentityCollection(metadata).Get(ctx, catalogIDKey)
	if errors.Is(err, catalog.ErrNotFound) {
		return "", nil
	}
	return record.Value, err
}

// verifyCatalogID keeps a node that holds blocks out of a new, empty catalog, whose
// garbage collector would delete them all.
func (a *Agent) verifyCatalogID(ctx context.Context) error {
	identities := newIdentityCollection(a.catalog)
	var catalogID id.Catalog
	_, err := a.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		record, exists, err := identities.Read(tx, catalogIDKey)
		catalogID = record.Value
		switch {
		case err != nil:
			return err
		case a.catalogID != "" && a.catalogID != catalogID:
			return fmt.Errorf("%w (%s): restore that catalog from a backup, or empty the data directory to discard its blocks", ErrForeignCatalog, a.catalogID)
		case exists:
			return nil
		}
		catalogID = id.Catalog(rand.Text())
		return identities.Write(tx, catalogIDKey, catalogID)
	})
	if err != nil || a.catalogID == catalogID {
		return err
	}
	if a.config.SaveCatalogID != nil {
		if err := a.config.SaveCatalogID(catalogID); err != nil {
			return err
		}
	}
	a.catalogID = catalogID
	return a.saveCache()
}

// ReportStoreAvailability keeps the state of this node's block store in its record. It
// must start after Registered, and returns nil when ctx ends.
func (a *Agent) ReportStoreAvailability(ctx context.Context, getAvailability func() (isAvailable bool, changed <-chan struct{})) error {
	for wasAvailable := true; ctx.Err() == nil; {
		isAvailable, changed := getAvailability()
		if isAvailable != wasAvailable {
			err := a.updateNode(ctx, a.config.Self.Name, func(record *nodeRecord) {
				if record.Boot == a.config.Self.Boot {
					record.StoreFailed = !isAvailable
				}
			})
			if err != nil && ctx.Err() == nil && !errors.Is(err, catalog.ErrNotFound) { // Run reports a removal.
				return fmt.Errorf("record the availability of the block store: %w", err)
			}
			wasAvailable = isAvailable
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// SetCapacity records the capacity of this node after a change of its disks.
func (a *Agent) SetCapacity(ctx context.Context, capacityBytes uint64) error {
	a.changedCapacityBytes.Store(capacityBytes)
	return a.updateNode(ctx, a.config.Self.Name, func(record *nodeRecord) {
		if record.Boot == a.config.Self.Boot {
			record.CapacityBytes = capacityBytes
		}
	})
}

func (a *Agent) requireOwnRecord(tx *catalog.Transaction) error {
	record, exists, err := a.records.Read(tx, nodeKeyPrefix+string(a.config.Self.Name))
	if err != nil {
		return err
	}
	return a.checkOwnRecord(&record.Value, exists)
}
