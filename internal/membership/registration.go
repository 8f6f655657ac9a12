package membership

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/varve-storage/varve/internal/catalog"
	"github.com/varve-storage/varve/internal/retry"
)

// nameConflictTimeout is how long a new process waits for a predecessor at another address to count as down.
const nameConflictTimeout = 3 * livenessTimeout

// verifyCatalogID keeps a node that holds blocks out of a new, empty catalog, whose
// garbage collector would delete them all.
func (a *Agent) verifyCatalogID(ctx context.Context) error {
	identities := catalog.NewCollection[string](a.catalog, "identity")
	var catalogID string
	_, err := a.catalog.Transact(ctx, func(tx *catalog.Transaction) error {
		record, exists, err := identities.Read(tx, "catalog")
		catalogID = record.Value
		switch {
		case err != nil:
			return err
		case a.catalogID != "" && a.catalogID != catalogID:
			return fmt.Errorf("%w (%s): restore that catalog from a backup, or empty the data directory to discard its blocks", ErrForeignCatalog, a.catalogID)
		case exists:
			return nil
		}
		catalogID = rand.Text()
		return identities.Write(tx, "catalog", catalogID)
	})
	if err != nil || a.catalogID == catalogID {
		return err
	}
	a.catalogID = catalogID
	return a.saveCache()
}

// registerNode makes this process the owner of the node's name.
func (a *Agent) registerNode(ctx context.Context) error {
	for waited := time.Duration(0); ; waited += heartbeatInterval {
		if err := a.markUp(ctx, a.claimName); !errors.Is(err, ErrNameInUse) || waited >= nameConflictTimeout {
			return err
		}
		if err := retry.Sleep(ctx, heartbeatInterval); err != nil {
			return err
		}
	}
}

// claimName replaces a predecessor at the same address at once: this process listens on
// that address, so the predecessor has exited.
func (a *Agent) claimName(tx *catalog.Transaction) error {
	self := a.config.Self
	previous, _, nodeErr := a.records.Read(tx, nodeKeyPrefix+string(self.Name))
	_, isUp, livenessErr := a.records.Read(tx, livenessKeyPrefix+string(self.Name))
	if err := errors.Join(nodeErr, livenessErr); err != nil {
		return err
	}
	record := previous.Value
	if isUp && record.Address != self.Address {
		return a.newNameInUseError(record.Address)
	}
	record.Boot, record.Address, record.Zone, record.CapacityBytes = self.Boot, self.Address, self.Zone, self.CapacityBytes
	record.StoreFailed = false
	if record.State == Destroyed {
		record.State = Active
	}
	return errors.Join(a.records.Write(tx, nodeKeyPrefix+string(self.Name), record), a.recordVersionSupport(tx))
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

func (a *Agent) requireOwnRecord(tx *catalog.Transaction) error {
	record, exists, err := a.records.Read(tx, nodeKeyPrefix+string(a.config.Self.Name))
	if err != nil {
		return err
	}
	return a.checkOwnRecord(&record.Value, exists)
}
